package server

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/edgelink"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// leaseFetchTimeout bounds the wait of a new leader for the leases of a node, which may be the lost one.
const leaseFetchTimeout = 300 * time.Millisecond

// majorityHistory tells a series of failovers from an outage of the server. It is safe for concurrent use.
type majorityHistory struct {
	mutex sync.Mutex // guards the fields below
	// This node has run and heard a majority from startedAt to heardAt, with no gap of limits.MaxLeaderStall.
	startedAt, heardAt clock.Time
}

func (h *majorityHistory) recordContact(now clock.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.Sub(h.heardAt) >= limits.MaxLeaderStall {
		h.startedAt = now
	}
	h.heardAt = now
}

// getStartTime returns since when this node has heard a majority, or zero if it does not.
func (h *majorityHistory) getStartTime(now clock.Time) clock.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.Sub(h.heardAt) >= limits.MaxLeaderStall {
		return 0
	}
	return h.startedAt
}

// getMaxHandoverAge returns the greatest age of the leases from which a new leader continues. Beyond
// limits.MaxHandoverAge the server must have been up throughout, since an outage begins a grace period (P6).
func (h *majorityHistory) getMaxHandoverAge(now clock.Time) time.Duration {
	startedAt := h.getStartTime(now)
	if startedAt == 0 {
		return limits.MaxHandoverAge
	}
	return min(max(now.Sub(startedAt), limits.MaxHandoverAge), limits.MaxSilence)
}

// describeLeases returns this node's replica of the leases, or nil if no leader may continue from it.
func (s *server) describeLeases() *pb.LeaseUpdate {
	return s.edge.DescribeLeases(s.nodes.majority.getMaxHandoverAge(s.Clock.Now()))
}

// findNewestLeases returns the leases from which this node continues as the leader, or nil. Its own replica is old or
// missing if its edge had no link to the last leader, so it then asks the other nodes. replica is nil, or replaces the list in newest.
func (s *server) findNewestLeases(ctx context.Context) (newest *pb.LeaseUpdate, replica call.LeaseReplica, hasOwnReplica bool) {
	ctx, closeStreams := context.WithCancel(ctx)
	defer closeStreams()
	return findNewestLeasesWith(ctx, s, edgelink.NewLeaseFetcher(ctx, s.getEdgeLinkOptions(), link.PurposeLeases))
}

// findNewestLeasesWith is findNewestLeases on the streams of fetcher.
func findNewestLeasesWith(ctx context.Context, s *server, fetcher *edgelink.LeaseFetcher) (newest *pb.LeaseUpdate, replica call.LeaseReplica, hasOwnReplica bool) {
	isRecent := func(leases *pb.LeaseUpdate) bool {
		return leases != nil && s.Clock.Now().Sub(clock.Time(leases.AsOfUs)) <= limits.MaxHandoverAge
	}
	if timeline, reader := s.edge.ReadLeases(); isRecent(timeline) {
		return timeline, reader, true
	}
	own, timeout := s.describeLeases(), leaseFetchTimeout
	if s.Config.Nodes.ServesOnlyDevices {
		// Its replica lacks the keep-alives of the other nodes' devices, so only a voter's counts (P6). No takeover waits for it.
		own, timeout = nil, keepAliveFetchTimeout
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses := s.selectOtherNodes(isVoting)
	replicas, fetchCount := make(chan *pb.LeaseUpdate, len(addresses)), len(addresses)
	for _, address := range addresses {
		go func() { replicas <- s.fetchLeases(ctx, fetcher, address, timeout) }()
	}
	for newest = own; fetchCount > 0 && !isRecent(newest); fetchCount-- {
		if fetched := <-replicas; fetched.GetAsOfUs() > newest.GetAsOfUs() {
			newest = fetched
		}
	}
	return newest, nil, own != nil
}

// fetchLeases returns the replica that the node at address offers, or nil.
func (s *server) fetchLeases(ctx context.Context, fetcher *edgelink.LeaseFetcher, address string, timeout time.Duration) *pb.LeaseUpdate {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	fetched, err := fetcher.FetchLeases(ctx, address)
	if err != nil {
		s.Logger.Debug("cannot fetch the leases of another node", "node", address, "error", err)
	}
	return fetched
}

// deriveDigestSalt returns edge.Options.DigestSalt.
func deriveDigestSalt(secrets *config.Secrets) uint64 {
	mac := hmac.New(sha256.New, secrets.StorageSecret)
	mac.Write([]byte("rollcall.v1 roster digest salt"))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}
