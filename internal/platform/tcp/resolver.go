package tcp

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout exceeds the system resolver's default of two attempts of 5 s at each of three name servers.
	lookupTimeout = 35 * time.Second
	// refreshTimeout is how long a caller waits for a lookup while the host's previous addresses are known.
	refreshTimeout = 200 * time.Millisecond
	// maxHostCount bounds Resolver.addresses.
	maxHostCount = 4096
)

// Resolver keeps the last addresses of each host, and returns them while DNS is slow or fails (RFC 8767). Every protocol
// here authenticates its peer, so an outdated address costs only a failed dial. It is safe for concurrent use.
type Resolver struct {
	// Query is the DNS lookup.
	Query func(ctx context.Context, host string) ([]string, error)

	lookups singleflight.Group
	// mutex guards addresses, whose values are immutable.
	mutex     sync.Mutex
	addresses map[string][]string
}

// DefaultResolver serves every dial of the process.
var DefaultResolver = &Resolver{Query: func(ctx context.Context, host string) ([]string, error) {
	return net.DefaultResolver.LookupHost(ctx, host)
}}

type freshLookupKey struct{}

// RequireFreshLookup returns a context under which a lookup or a dial uses no earlier address. It is for a caller that
// takes a decision from which machine answers at a name.
func RequireFreshLookup(ctx context.Context) context.Context {
	return context.WithValue(ctx, freshLookupKey{}, true)
}

// LookupHost is DefaultResolver.LookupHost.
func LookupHost(ctx context.Context, host string) ([]string, error) {
	return DefaultResolver.LookupHost(ctx, host)
}

// LookupHost returns the IP addresses of host in a new slice. The lookup outlives ctx, so a caller whose timeout is
// shorter than the lookup succeeds in a later attempt.
func (r *Resolver) LookupHost(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil {
		return []string{host}, nil
	}
	r.mutex.Lock()
	previous := slices.Clone(r.addresses[host])
	r.mutex.Unlock()
	if ctx.Value(freshLookupKey{}) != nil {
		previous = nil
	}
	if len(previous) > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
	}
	var err error
	select {
	case result := <-r.lookups.DoChan(host, func() (any, error) { return r.refreshHost(host) }):
		if err = result.Err; err == nil {
			return slices.Clone(result.Val.([]string)), nil
		}
	case <-ctx.Done():
		err = &net.DNSError{UnwrapErr: ctx.Err(), Err: "no answer from DNS yet", Name: host, IsTimeout: true}
	}
	if len(previous) > 0 {
		return previous, nil
	}
	return nil, err
}

func (r *Resolver) refreshHost(host string) ([]string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses, err := r.Query(ctx, host)
	if err == nil && len(addresses) == 0 { // The answer of package net for a name under .onion.
		err = &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
	}
	if err == nil {
		r.AddHosts(map[string][]string{host: addresses})
	}
	return addresses, err
}

// AddHosts sets the last addresses of hosts, which the caller must not change afterwards.
func (r *Resolver) AddHosts(hosts map[string][]string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.addresses == nil || len(r.addresses) > maxHostCount {
		r.addresses = map[string][]string{}
	}
	maps.Copy(r.addresses, hosts)
}

// ListHosts returns the last addresses of each host, sorted, since DNS rotates them.
func (r *Resolver) ListHosts() map[string][]string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hosts := map[string][]string{}
	for host, addresses := range r.addresses {
		hosts[host] = slices.Sorted(slices.Values(addresses))
	}
	return hosts
}
