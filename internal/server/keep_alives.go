package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/edge"
	"github.com/rollcall/rollcall/internal/edgelink"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/node/link"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// keepAliveFetchInterval is shorter than an election, so each node is reached between two losses of a leader.
	keepAliveFetchInterval = 500 * time.Millisecond
	keepAliveFetchTimeout  = 2 * time.Second
	// fetchIntervalPerLease lengthens that interval on a large server, whose nodes are busiest just when no leader lasts.
	fetchIntervalPerLease = 15 * time.Microsecond
)

// getFetchInterval returns the time between two rounds of fetches from the other nodes.
func getFetchInterval(devices *edge.Edge) time.Duration {
	_, leases := devices.ReadLeases()
	return min(max(keepAliveFetchInterval, time.Duration(leases.CountLeases())*fetchIntervalPerLease), keepAliveFetchTimeout)
}

// describeKeepAlives returns nil while a leader replicates the leases to this node. A node without a replica answers too,
// since the others take a missing keep-alive for silence (P6).
func (s *server) describeKeepAlives() *pb.LeaseUpdate {
	if s.edge.GetLeaseReplicaAge() <= limits.MaxHandoverAge {
		return nil
	}
	return s.edge.DescribeKeepAlives()
}

func (s *server) needsKeepAlives() bool {
	age := s.edge.GetLeaseReplicaAge()
	return age > limits.MaxHandoverAge && age <= limits.MaxSilence
}

// exchangeKeepAlives copies the other nodes' keep-alives while no leader replicates them, until ctx ends. The leader that ends
// a series of failovers can then tell a silent device (P2) from a live one whose node has just been lost (P6).
func (s *server) exchangeKeepAlives(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		edgelink.ServeLeases(ctx, s.getEdgeLinkOptions(), link.PurposeKeepAlives, s.describeKeepAlives)
	})
	keepAlives := edgelink.NewLeaseFetcher(ctx, s.getEdgeLinkOptions(), link.PurposeKeepAlives)
	replicas := edgelink.NewLeaseFetcher(ctx, s.getEdgeLinkOptions(), link.PurposeLeases)
	tasks.Go(func() { reportLapses(ctx, s, replicas) })
	var runningFetches sync.Map
	// mergeKeepAlives fails at once during an earlier call with the same arguments. Overlapping handshakes would slow a starved node further.
	mergeKeepAlives := func(fetcher *edgelink.LeaseFetcher, address string) (isMerged bool) {
		key := [2]any{fetcher, address}
		if _, isRunning := runningFetches.LoadOrStore(key, true); isRunning {
			return false
		}
		defer runningFetches.Delete(key)
		fetched := s.fetchLeases(ctx, fetcher, address, keepAliveFetchTimeout)
		s.edge.MergeKeepAlives(fetched)
		return fetched != nil
	}
	for round := 0; s.Clock.Sleep(ctx, getFetchInterval(s.edge)) == nil; round++ {
		if !s.needsKeepAlives() {
			keepAlives.CloseIdleStreams()
			replicas.CloseIdleStreams()
			continue
		}
		// A node that does not answer this voter may answer the others, so one of them in turn is asked for all that it has.
		voters := s.selectOtherNodes(isVoting)
		var needsReplica atomic.Bool
		needsReplica.Store(len(voters) > 0 && !s.Config.Nodes.ServesOnlyDevices)
		for _, address := range s.listOtherNodes() {
			tasks.Go(func() {
				if !mergeKeepAlives(keepAlives, address) && needsReplica.Swap(false) {
					mergeKeepAlives(replicas, voters[round%len(voters)])
				}
			})
		}
	}
}
