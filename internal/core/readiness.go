package core

import (
	"bytes"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file connects the engine to the state machine of package recovery.

const (
	// catchUpRoundTripCount covers a new link, the exchange of summaries, a fetch and a renewal.
	catchUpRoundTripCount = 8
	// maxCatchUpDuration leaves the devices three round trips of P5's allowance.
	maxCatchUpDuration = limits.ConvergenceTimeout - 4*time.Second
)

// MarkRecovered reports that the mirrors have been replayed, and starts the catch-up from peers.
func (e *Engine) MarkRecovered() {
	_ = e.update(func() error { // A stopped engine has nothing to recover.
		e.stepRecovery(recovery.Replayed{})
		e.replication.MarkReplayed()
		e.outages.RecordStall(0, e.now) // The server has fetched nothing so far.
		// An empty record places this run in the log, and gives every receipt an index to wait for.
		e.getWrites()
		e.getLogRecord(0)
		e.accounts.MarkReplayed()
		e.erasures.MarkReplayed()
		e.markAllDirty()
		for _, r := range e.rooms {
			r.MarkNeedsPush()
			e.replication.AskFormerServers(r.Room)
			e.inheritRoom(r)
		}
		for _, p := range slices.Collect(e.replication.ListPeers()) {
			for _, roomID := range p.TakeDeferredRooms() {
				e.requestDeferredRoom(p, roomID)
			}
		}
		e.executeEffects()
		e.advanceRecovery()
		return nil
	})
}

// inheritRoom continues a room's roster from the previous leader's. The server does not wait for its peers after a
// failover, so a room that has nothing to inherit does.
func (e *Engine) inheritRoom(r *room) {
	if e.options.GetPublishedRoom == nil {
		return
	}
	if published := e.options.GetPublishedRoom(r.ID); published != nil {
		e.replication.InheritRoom(r.Room, published)
	} else {
		e.startSync(r, roomsync.PeerEvents)
	}
}

// stepRecovery passes input to the state machine, and executes its effects.
func (e *Engine) stepRecovery(input recovery.Input) {
	e.recovery.Step(e.now, input)
	ready := e.recovery.Ready()
	if ready.MustRecordLoss {
		e.options.Mirror.RecordLoss(e.getWrites())
	}
	if ready.HasDecidedMemberships {
		e.clearLoss()
	}
	if ready.HasCaughtUp || ready.IsServing {
		e.markAllDirty()
	}
	if ready.IsServing {
		e.options.Logger.Info("ready", "devices", e.calls.CountMemberships(), "absent_devices", e.calls.CountAbsentMemberships(), "rooms", len(e.rooms))
		e.signalReadiness()
		e.calls.ResumeJoins("")
	}
}

func (e *Engine) signalReadiness() {
	close(e.readinessChanged)
	e.readinessChanged = make(chan struct{})
}

// isProbed is that of call.Options.
func (e *Engine) isProbed(userID, deviceID string) bool {
	return e.recovery.HasProbes(e.now) && e.recovery.IsProbed(e.now, e.options.ListMarkDigests(userID, deviceID))
}

// detectStall handles a gap in which the process did not run.
func (e *Engine) detectStall(gap time.Duration) {
	if gap >= limits.StallThreshold && e.recovery.GetPhase() != recovery.Loading {
		e.options.Logger.Warn("the process was stalled", "duration", gap)
		if e.options.HasOtherNodes && gap < limits.MaxLeaderStall {
			e.calls.RecordNodeLoss()
		} else {
			e.stepRecovery(recovery.Stalled{Duration: gap})
			e.setCatchUpDeadlines(gap)
		}
		e.outages.RecordStall(gap, e.now)
		e.replication.ExpireOrigins()
	}
}

// setCatchUpDeadlines gives each peer that was heard until a stall of the duration gap the time that its round trip requires.
// A peer that was still awaited after an earlier stall counts as heard.
func (e *Engine) setCatchUpDeadlines(gap time.Duration) {
	for _, p := range e.peers {
		wasAwaited := e.now.Add(-gap) < p.catchUpDeadline
		if gap >= limits.LinkTimeout && (wasAwaited || e.now.Sub(p.ConfirmedAt)-gap <= limits.LinkTimeout) {
			p.catchUpDeadline = e.now.Add(min(catchUpRoundTripCount*p.renewalLag, maxCatchUpDuration))
		} else if wasAwaited {
			p.catchUpDeadline = p.catchUpDeadline.Add(gap)
		}
	}
}

// isAwaitingLeaves reports whether a roster shows members of a peer that has not renewed them since a stall, and still has
// time to. P3: they may have left, and a new stream or a write that the stall delayed would add them.
func (e *Engine) isAwaitingLeaves() bool {
	for _, r := range e.rooms {
		for _, remote := range r.ListRemoteOrigins() {
			if p := e.peers[remote.Peer.Name]; p != nil && e.now < p.catchUpDeadline && remote.Entries.CountShown() > 0 && !remote.Entries.IsCovered() {
				return true
			}
		}
	}
	return false
}

// newLeaseUpdate returns one that has only the timeline of the recovery.
func (e *Engine) newLeaseUpdate() *pb.LeaseUpdate {
	timeline := e.recovery.GetTimeline()
	return &pb.LeaseUpdate{
		AsOfUs: int64(e.now), StartedAtUs: int64(timeline.StartedAt), RenewedAtUs: int64(timeline.RenewedAt),
		GraceStartedAtUs: int64(timeline.GraceStartedAt), GraceDurationUs: int64(timeline.GraceEndsAt - timeline.GraceStartedAt),
		IsGraceAfterFailovers: timeline.IsGraceAfterFailovers,
	}
}

// decodeTimeline returns nil for nil.
func decodeTimeline(update *pb.LeaseUpdate) *recovery.Timeline {
	if update == nil {
		return nil
	}
	return &recovery.Timeline{
		StartedAt: clock.Time(update.StartedAtUs), RenewedAt: clock.Time(update.RenewedAtUs),
		GraceStartedAt: clock.Time(update.GraceStartedAtUs), GraceEndsAt: clock.Time(update.GraceStartedAtUs + update.GraceDurationUs),
		AsOf: clock.Time(update.AsOfUs), IsGraceAfterFailovers: update.IsGraceAfterFailovers,
	}
}

// advanceRecovery runs at each tick.
func (e *Engine) advanceRecovery() {
	// The first catch-up of a run also delays its leases and renewals, so it is never prolonged.
	if e.recovery.GetPhase() == recovery.CatchingUp && (!e.recovery.HasCaughtUp() || !e.isAwaitingLeaves()) {
		e.stepRecovery(recovery.PeerStatus{IsAnyAwaited: e.isAwaitingPeer()})
	}
	e.calls.DecideResumes()
	e.executeEffects()
	e.calls.ScheduleAbsences()
}

// isAwaitingPeer reports whether a peer has yet to renew a shared room, or to return an own event.
func (e *Engine) isAwaitingPeer() bool {
	// A new leader has inherited the rosters.
	if e.options.GetPublishedRoom != nil && !e.recovery.HasCaughtUp() {
		return false
	}
	log := e.getLogStatus()
	includesUnlinked := e.recovery.AwaitsUnlinkedPeers(e.now, log)
	isAwaited := func(p *replication.Peer) bool {
		// The longer timeout covers the setup of a link. After a loss, any peer may have own events.
		return p.IsLinked() || includesUnlinked && (log == recovery.LogTruncated || !e.outages.IsSilent(p.Name, true, e.now))
	}
	for _, r := range e.rooms {
		if e.replication.IsAwaitingPeer(r.Room, isAwaited) {
			return true
		}
	}
	return false
}

var mirroredLogStatuses = map[mirror.LogStatus]recovery.LogStatus{
	mirror.LogUnverified: recovery.LogUnverified, mirror.LogIntact: recovery.LogIntact, mirror.LogTruncated: recovery.LogTruncated,
}

func (e *Engine) getLogStatus() recovery.LogStatus {
	return e.recovery.GetLogStatus(e.now, mirroredLogStatuses[e.options.Mirror.GetLogStatus()])
}

// recordLostEvent precedes the storing of an own event that the disk lacked. The mirror package judges the records that it replays.
func (e *Engine) recordLostEvent(createdAt time.Time, source eventSource) {
	e.stepRecovery(recovery.LostEvent{})
	if source != fromMirror {
		e.options.Mirror.RecordLostEvent(createdAt)
	}
}

// clearLoss forgets a disk loss once every membership of an earlier run is decided.
func (e *Engine) clearLoss() {
	if e.recovery.HasDecidedMemberships() && len(e.loads) == 0 && e.getLogStatus() == recovery.LogTruncated {
		e.options.Mirror.ClearLoss(e.getWrites())
	}
}

// ContinueLeases is call.Machine.ContinueLeases. It must precede Run.
func (e *Engine) ContinueLeases(interrupted *pb.LeaseUpdate) error {
	return e.stage(func() error { e.calls.ContinueLeases(interrupted); return nil })
}

// CheckReady returns nil if the server shows rosters and accepts joins, and otherwise the cause.
func (e *Engine) CheckReady() error { return e.stage(e.requireReady) }

func (e *Engine) requireReady() error {
	switch e.recovery.GetPhase() {
	case recovery.Serving:
		return nil
	case recovery.CatchingUp:
		return e.newUnreadyError("its peers")
	default:
		return e.newUnreadyError("its mirrors")
	}
}

func (e *Engine) newUnreadyError(awaited string) error {
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, retryDelay, "server %s is not ready: it is waiting for %s", e.options.ServerName, awaited)
}

// canListUnresumed reports whether the API may list the members of r whose leaves the disk could have lost. After a known loss
// it waits for their resumes. Otherwise it does so only without another server to compare with, and not beyond P3's 10 s.
func (e *Engine) canListUnresumed(r *replication.Room) bool {
	return !r.LacksOwnEvents() && e.getLogStatus() != recovery.LogTruncated && (e.replication.HasPeerReplica(r) || e.recovery.IsGraceProlonged())
}

// requireRoster fails while the API would omit members of r that are expected back within seconds. After a disk loss,
// no prolonged grace period makes it list them, so it fails for as long as requireWholeRoster.
func (e *Engine) requireRoster(r *room) error {
	if e.getLogStatus() == recovery.LogTruncated {
		if err := e.requireWholeRoster(r); err != nil {
			return err
		}
	}
	if e.calls.HasUnresumedMember(r.call) && e.recovery.IsListingIncomplete(e.now, e.canListUnresumed(r.Room) && !e.calls.HasUnlistedMember(r.call)) {
		return e.newUnreadyError("the room's devices to resume")
	}
	return nil
}

// requireWholeRoster fails until each member of r that the API cannot list has resumed or expired.
func (e *Engine) requireWholeRoster(r *room) error {
	if e.calls.HasUnresumedMember(r.call) && e.recovery.OmitsUnresumed(e.now, e.canListUnresumed(r.Room)) {
		return e.newUnreadyError("the room's devices to resume")
	}
	return nil
}

func (e *Engine) handleReturnedRenewal(p *peer, renewal *pb.Renewal, dating clock.Dating) {
	if !bytes.Equal(renewal.Incarnation, e.options.Incarnation[:]) {
		p.ReturnedAt = dating.ConvertTime(clock.Time(renewal.AsOfUs))
		e.stepRecovery(recovery.ReturnedRenewal{RenewedAt: p.ReturnedAt})
	}
}
