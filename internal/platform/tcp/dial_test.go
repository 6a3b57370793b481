package tcp

import (
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

func TestLookupOutlivesItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resolver := &Resolver{Query: func(ctx context.Context, _ string) ([]string, error) {
			time.Sleep(5 * time.Second)
			return []string{"192.0.2.1"}, ctx.Err()
		}}
		for _, isResolved := range []bool{false, false, true} {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			addresses, err := resolver.LookupHost(ctx, "a.test")
			cancel()
			if (err == nil) != isResolved {
				t.Errorf("addresses = %v, error = %v, expected isResolved = %v", addresses, err, isResolved)
			}
		}
	})
}

func TestKnownHostResolvesWhateverDNSDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			resolver, latest := &Resolver{}, "192.0.2.0"
			resolver.AddHosts(map[string][]string{"a.test": {latest}})
			for index := range 10 {
				delay := rapid.SampledFrom([]time.Duration{0, refreshTimeout / 2, 5 * time.Second, lookupTimeout}).Draw(t, "delay")
				failure := rapid.SampledFrom([]error{nil, errors.New("server failure")}).Draw(t, "failure")
				answer, expected := "192.0.2."+strconv.Itoa(index+1), latest
				resolver.Query = func(context.Context, string) ([]string, error) {
					time.Sleep(delay)
					return []string{answer}, failure
				}
				if failure == nil {
					latest = answer
				}
				if delay < refreshTimeout {
					expected = latest
				}
				startedAt := time.Now()
				actual, err := resolver.LookupHost(context.Background(), "a.test")
				if err != nil || !slices.Equal(actual, []string{expected}) || time.Since(startedAt) > refreshTimeout {
					t.Fatalf("addresses = %v, error = %v after %v, expected %s", actual, err, time.Since(startedAt), expected)
				}
				time.Sleep(lookupTimeout)
				synctest.Wait()
			}
		})
	})
}

func TestSilentAddressCostsOneAttemptDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		_, address, err := DialFirst(t.Context(), []string{"silent", "refusing", "live"}, func(ctx context.Context, address string) (net.Conn, error) {
			switch address {
			case "live":
				return &net.TCPConn{}, nil
			case "silent":
				<-ctx.Done()
			}
			return nil, errors.New("no connection")
		})
		if err != nil || address != "live" || time.Since(startedAt) != attemptDelay {
			t.Errorf("address = %q, error = %v after %v, expected the live one after %v", address, err, time.Since(startedAt), attemptDelay)
		}
	})
}

func TestDialUsesTheLastAddressesWhileDNSFails(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	defer func(original *Resolver) { DefaultResolver = original }(DefaultResolver)
	DefaultResolver = &Resolver{Query: func(context.Context, string) ([]string, error) { return nil, errors.New("server failure") }}
	DefaultResolver.AddHosts(map[string][]string{"a.test": {"127.0.0.1", "127.0.0.1"}})
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	socket, err := Dial(t.Context(), "tcp", "a.test:"+port)
	if err != nil {
		t.Fatal(err)
	}
	socket.Close()
}

func TestFreshLookupWaitsForTheNewAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resolver := &Resolver{Query: func(context.Context, string) ([]string, error) {
			time.Sleep(5 * time.Second)
			return []string{"192.0.2.2"}, nil
		}}
		resolver.AddHosts(map[string][]string{"a.test": {"192.0.2.1"}})
		if actual, err := resolver.LookupHost(RequireFreshLookup(t.Context()), "a.test"); !slices.Equal(actual, []string{"192.0.2.2"}) {
			t.Errorf("addresses = %v, error = %v, expected the new one", actual, err)
		}
	})
}
