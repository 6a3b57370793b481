package server

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/edge"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// stallTimeout is the wait for a read, or for any progress of the core, from which a node has no availability. The successor
	// of a core that is merely busy would have more to do.
	stallTimeout = 3 * time.Second
	// repeatedStallTimeout applies for stallMemory after a stall, so that nodes whose disks are all slow do not pass the
	// leadership around. A failover after it still completes a join in 10 s (P8).
	repeatedStallTimeout = 6 * time.Second
	stallMemory          = time.Minute

	stallProblem = "a read of its disk or a turn of its core does not return"
)

var errStalled = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the server is not ready: this node has stalled or lacks CPU time")

// probeCore passes the readiness of the core to the other nodes while this one leads, until ctx ends. It blocks with the core.
func (s *server) probeCore(ctx context.Context) {
	for s.Clock.Sleep(ctx, nodePollInterval) == nil {
		if current, err := s.peekRun(); err == nil {
			startedAt := s.nodes.probes.beginOperation()
			reason := describeError(current.engine.CheckReady())
			s.nodes.probes.endOperation(startedAt)
			current.leadership.SetUnreadyReason(reason)
		}
	}
}

// watchSigningKey keeps keyProblem and the node's failed checks current until ctx ends. A newer directory can arrive from another node at any time.
func (s *server) watchSigningKey(ctx context.Context) {
	for s.Clock.Sleep(ctx, nodePollInterval) == nil {
		var problem string
		if err := s.checkSigningKey(); errors.Is(err, directory.ErrKeyNotCurrent) {
			problem = "its key file is out of date: " + err.Error()
		}
		s.nodes.keyProblem.Store(&problem)
		if local := s.nodes.getMember(); local != nil {
			local.SetFailedChecks(s.listFailedLocalChecks())
		}
	}
}

// stallDetector finds a read or a turn of the core that does not return.
type stallDetector struct {
	stalledAt clock.Time
	isStalled bool
	// idleDuration is the time for which the core has had progressCount.
	idleDuration  time.Duration
	progressCount uint64
}

// observeWaits must be called once in each nodePollInterval. It reports whether the node is stalled.
func (d *stallDetector) observeWaits(now clock.Time, probeWait, readWait time.Duration, progressCount uint64) bool {
	if d.idleDuration += nodePollInterval; progressCount != d.progressCount {
		d.progressCount, d.idleDuration = progressCount, nodePollInterval
	}
	wait := max(min(probeWait, d.idleDuration), readWait)
	d.isStalled = wait >= repeatedStallTimeout || wait >= stallTimeout && (d.isStalled || now.Sub(d.stalledAt) >= stallMemory)
	if d.isStalled {
		d.stalledAt = now
	}
	return d.isStalled
}

// watchNode sends the devices to other nodes while this one is cut off, unlinked, stalled or starved, until ctx ends. It still accepts
// them first, so that their resumes count if no other node is up either. It waits for neither the disk nor the core.
func (s *server) watchNode(ctx context.Context, local member) {
	connectedAt, linkedAt, term := s.Clock.Now(), s.Clock.Now(), uint64(0)
	stalls := stallDetector{stalledAt: s.Clock.Now().Add(-stallMemory)}
	var endedRunDuration time.Duration
	var evacuation edge.Evacuation
	for polledAt := s.Clock.Now(); s.Clock.Sleep(ctx, nodePollInterval) == nil; polledAt = s.Clock.Now() {
		now, status, probeWait := s.Clock.Now(), local.GetStatus(), s.nodes.probes.pollLongestWait()
		current, runErr := s.peekRun()
		var progressCount uint64
		if runErr == nil {
			progressCount = current.engine.GetProgressCount()
		}
		measured := *s.nodes.availability.Load()
		if stalls.observeWaits(now, probeWait, s.nodes.reads.pollLongestWait(), progressCount) {
			measured = availability{cause: causeStall}
		}
		problem := measured.describeProblem(status.Nodes, s.Config.Nodes.Address)
		local.SetProblem(cmp.Or(problem, *s.nodes.keyProblem.Load()))
		local.SetCapacity(&pb.NodeCapacity{AvailabilityPercent: measured.statedPercent, LoadPercent: s.nodes.steering.load.Load()})
		// The edge and the key routes use no fsync.
		isEvacuating := status.HasHealthyLeader && problem != "" && measured.cause != causeSync
		if wasEvacuating := s.nodes.isEvacuating.Swap(isEvacuating); isEvacuating && !wasEvacuating {
			s.Logger.Warn("sending the devices and the links of peers to other nodes", "problem", problem)
			s.nodes.endSplices()
		}
		// Without a successor the node goes on leading. The next probe that returns replaces this reason.
		if runErr == nil && probeWait >= repeatedStallTimeout {
			current.leadership.SetUnreadyReason("its leader has stalled: " + stallProblem)
		}
		s.nodes.endLinksThroughLostNodes(status)
		if !status.IsCutOff {
			s.nodes.majority.recordContact(now)
		}
		// The leader does not hear a node that waits for its disk, but the edge needs no disk.
		if voter := s.nodes.current.Load(); !status.IsCutOff || voter != nil && voter.IsInDiskWait(repeatedStallTimeout) && s.edge.HasLink() {
			connectedAt = now
		}
		if !s.isUnlinked(status) || status.Term != term {
			linkedAt, term = now, status.Term
		}
		switch {
		case now.Sub(connectedAt) >= cutOffTimeout:
			s.edge.ShedConnections(nodePollInterval, errCutOff)
		case now.Sub(linkedAt) >= unlinkedTimeout:
			s.edge.ShedConnections(nodePollInterval, errUnlinked)
		case isEvacuating && measured.cause == causeStall || status.HasHealthyLeader && endedRunDuration >= cutOffTimeout:
			s.edge.ShedConnections(min(now.Sub(polledAt), maxWaitWeight), errStalled)
		case isEvacuating:
			// A starved node polls rarely.
			evacuation.ShedConnections(s.edge, min(now.Sub(polledAt), maxWaitWeight), errStalled)
		}
		// The requests and roster streams of a run that cannot stop would neither be answered nor fail.
		if !s.hasEndedRun() {
			endedRunDuration = 0
		} else if endedRunDuration += nodePollInterval; endedRunDuration == cutOffTimeout {
			s.gateway.AbortRequests()
		}
		// A new group has too few members at first, as has one that replaces a node.
		if status.UnreadyReason == "" && len(status.Nodes) >= minNodeCount {
			s.nodes.readyMembers = status.Nodes
		}
	}
}

// hasEndedRun reports whether the run of a Leadership that has ended is still stopping.
func (s *server) hasEndedRun() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current != nil && s.current.leadership.HasEnded()
}
