package rooms

import (
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/graph"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file connects the rooms to the state machine of package recovery.

// RecordRenewal follows the renewal of this server's own entries, which may complete the recovery.
func (t *Table) RecordRenewal(isFull bool) {
	hasDecided, isServing := t.Recovery.RecordRenewal(t.Now, isFull, len(t.Loads)+t.Deferred.Count() == 0)
	if hasDecided && t.GetLogStatus() == recovery.LogTruncated {
		t.Mirror.ClearLoss(t.GetWrites())
	}
	if isServing {
		t.MarkAllDirty()
		t.Logger.Info("ready", "devices", t.Calls.CountMemberships(), "absent_devices", t.Calls.CountAbsentMemberships(), "rooms", len(t.Loaded)+t.Deferred.Count())
		t.SignalReadiness()
		t.Calls.ResumeJoins("")
	}
}

// SignalReadiness wakes the readers of ReadinessChanged.
func (t *Table) SignalReadiness() {
	close(t.ReadinessChanged)
	t.ReadinessChanged = make(chan struct{})
}

var mirroredLogStatuses = map[mirror.LogStatus]recovery.LogStatus{
	mirror.LogUnverified: recovery.LogUnverified, mirror.LogIntact: recovery.LogIntact, mirror.LogTruncated: recovery.LogTruncated,
}

// GetLogStatus combines the evidence of the mirrors and the peers.
func (t *Table) GetLogStatus() recovery.LogStatus {
	return t.Recovery.GetLogStatus(t.Now, mirroredLogStatuses[t.Mirror.GetLogStatus()])
}

// recordLostEvent precedes the storing of an own event that the disk lacked. The mirror package judges the records that it replays.
func (t *Table) recordLostEvent(createdAt time.Time, source graph.Source) {
	if t.Recovery.RecordLostEvent() {
		t.Mirror.RecordLoss(t.GetWrites())
	}
	if source != graph.FromMirror {
		t.Mirror.RecordLostEvent(createdAt)
	}
}

// CheckReady fails unless the server shows rosters and accepts joins.
func (t *Table) CheckReady() error {
	switch t.Recovery.GetPhase() {
	case recovery.Serving:
		return nil
	case recovery.CatchingUp:
		return t.newUnreadyError("its peers")
	default:
		return t.newUnreadyError("its mirrors")
	}
}

func (t *Table) newUnreadyError(awaited string) error {
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, retryDelay, "server %s is not ready: it is waiting for %s", t.ServerName, awaited)
}

// canListUnresumed reports whether the API may list the members of r whose leaves the disk could have lost. After a known loss
// it waits for their resumes. Otherwise it does so only without another server to compare with, and not beyond P3's 10 s.
func (t *Table) canListUnresumed(r *replication.Room) bool {
	return !r.LacksOwnEvents() && t.GetLogStatus() != recovery.LogTruncated && (t.Replication.HasPeerReplica(r) || t.Recovery.IsGraceProlonged())
}

// RequireRoster fails while the API would omit members of r that are expected back within seconds. With needsWholeRoster, it
// fails until each member that the API cannot list has resumed or expired. So it does in the first grace period after a disk loss,
// in which a resume may also restore a lost join.
func (r *Room) RequireRoster(needsWholeRoster bool) error {
	t := r.table
	if !t.Calls.HasUnresumedMember(r.Call) {
		return nil
	}
	canList := t.canListUnresumed(r.Room)
	canListAll := canList && !t.Calls.HasUnlistedMember(r.Call)
	if (needsWholeRoster || t.GetLogStatus() == recovery.LogTruncated && t.Recovery.AwaitsResumes(t.Now)) && t.Recovery.OmitsUnresumed(t.Now, canList) ||
		t.Recovery.IsListingIncomplete(t.Now, canListAll) {
		return t.newUnreadyError("the room's devices to resume")
	}
	// P8: a peer's summary ends the wait, but the roster follows it only at the next tick.
	if t.Recovery.OmitsUnresumed(t.Now, canListAll) && awaitsPeerReplica(r) || t.Calls.HasPendingListing(r.Call) {
		return t.newUnreadyError("its peers")
	}
	return nil
}

// awaitsPeerReplica reports whether a new leader has yet to hear which of its unresumed members the servers of r show. A start
// hears that in its catch-up, which a failover skips (P8).
func awaitsPeerReplica(r *Room) bool {
	t := r.table
	return AwaitsRenewal(r, 0) && t.Replication.IsAwaitingPeer(r.Room, func(p *replication.Peer) bool { return !t.Outages.IsSilent(p.Name, p.IsLinked(), t.Now) })
}

// CheckLoad refuses new work while the disk is behind. Leaves and keep-alives do not call it.
func (t *Table) CheckLoad() error {
	if !t.Pipeline.IsBehind(t.Now) {
		return nil
	}
	t.Metrics.ShedJoins.Inc()
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second, "server %s is overloaded: its disk is behind", t.ServerName)
}
