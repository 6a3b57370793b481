package server

import (
	"context"
	"errors"
	"sync"

	"github.com/rollcall/rollcall/internal/edgelink"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A leave needs a commit, but hiding a member does not. So while no leader lasts, each node hides the members whose leases have
// lapsed from its own devices, and reports them to the other servers (P2). See journal/decisions/failures/lapsed-leases.md.

// lapseReporter sends each server at most one report at a time.
type lapseReporter struct {
	*server
	dialer   *federation.Network
	replicas *edgelink.LeaseFetcher
	// isReporting has the names of those servers. reportedCounts has, as an int, the memberships in each one's last applied report.
	isReporting, reportedCounts sync.Map
	reports                     sync.WaitGroup
}

// reportLapses runs until ctx ends.
func reportLapses(ctx context.Context, s *server, replicas *edgelink.LeaseFetcher) {
	reporter := &lapseReporter{server: s, dialer: s.newDialer(), replicas: replicas}
	defer reporter.reports.Wait()
	for s.Clock.Sleep(ctx, getFetchInterval(s.edge)) == nil {
		if !s.needsKeepAlives() {
			reporter.reportedCounts.Clear()
		} else if len(s.edge.ListLapsedLeases()) > 0 && reporter.isInFailoverSeries(ctx) {
			for name, report := range s.edge.HideLapsedMembers(s.edge.ListLapsedLeases()) {
				reporter.startReport(ctx, name, report)
			}
		}
	}
}

// isInFailoverSeries reports whether a leader on this node would continue the leases, and none has lately. After an outage of the
// server it would begin a grace period instead (P6). It merges the keep-alives that it fetches.
func (r *lapseReporter) isInFailoverSeries(ctx context.Context) bool {
	newest, _, _ := findNewestLeasesWith(ctx, r.server, r.replicas)
	r.edge.MergeKeepAlives(newest)
	now := r.Clock.Now()
	return newest != nil && now.Sub(clock.Time(newest.AsOfUs)) > limits.MaxHandoverAge && r.nodes.majority.getStartTime(now) != 0
}

func (r *lapseReporter) startReport(ctx context.Context, name string, report *pb.LapseReport) {
	count := 0
	for _, lapsed := range report.Rooms {
		count += len(lapsed.MembershipPrefixes)
	}
	if reportedCount, _ := r.reportedCounts.Load(name); reportedCount == count {
		return
	}
	if _, isReporting := r.isReporting.LoadOrStore(name, true); isReporting {
		return
	}
	r.reports.Go(func() {
		defer r.isReporting.Delete(name)
		if err := r.dialer.ReportLapses(ctx, name, report); err != nil {
			r.Logger.Debug("cannot report lapsed leases", "peer", name, "error", err)
			return
		}
		r.reportedCounts.Store(name, count)
		r.Logger.Info("reported silent devices while no leader lasts", "peer", name, "membership_count", count)
	})
}

// newDialer returns a Network for single requests, which needs no run.
func (s *server) newDialer() *federation.Network {
	return federation.New(federation.Options{
		ServerName: s.Config.ServerName, Version: s.Version, GetSigningKeys: s.listSigningKeys, Directory: s.Directory,
		Clock: s.Clock, Dial: s.Dial, AddressOverrides: s.Config.Federation.AddressOverrides,
	})
}

func (r *run) handleLapseReport(peerName string, report *pb.LapseReport) error {
	if !r.awaitEngine() {
		return errors.New("the server is stopping")
	}
	return r.engine.HideLapsedEntries(peerName, report)
}
