package core

import (
	"iter"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file connects the engine to the state machine of package roomsync.

// CheckOperation has no side effect.
func (r *room) CheckOperation(operation roomsync.Operation, request roomsync.Request) roomsync.Verdict {
	return r.sync.CheckOperation(operation, request, r.engine.now)
}

// RecordWait has the room's queue and parked joins resumed when the verdict on operation may have changed.
func (r *room) RecordWait(operation roomsync.Operation) {
	r.sync.RecordWait(operation, r.engine.now)
	r.engine.markTimed(r)
}

// isBlocked reports whether an operation that belongs to no request may not proceed.
func (r *room) isBlocked(operation roomsync.Operation) bool {
	return r.CheckOperation(operation, roomsync.Request{}) != roomsync.Proceed
}

// requireOperation returns a *busyError for roomsync.Wait, and a retryable error for roomsync.Retry.
func (r *room) requireOperation(operation roomsync.Operation, request roomsync.Request) error {
	switch r.CheckOperation(operation, request) {
	case roomsync.Wait:
		r.RecordWait(operation)
		return newBusyError(r.ID)
	case roomsync.Retry:
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second,
			"server %s is still fetching events of room %s, which may change the answer", r.engine.options.ServerName, r.ID)
	}
	return nil
}

// startSync begins each of reasons whose completion condition does not hold already.
func (e *Engine) startSync(r *room, reasons ...roomsync.Reason) {
	for _, reason := range reasons {
		if (roomFacts{r}).GetProgress(reason) != roomsync.Complete {
			r.sync.Start(reason, e.now)
			e.markTimed(r)
		}
	}
}

// startIdleRoomSync makes requests wait until the other participants of a room that was just loaded have been heard.
func (e *Engine) startIdleRoomSync(r *room) {
	if r.GetControlProgress(r.isAwaited) != roomsync.Complete {
		e.startSync(r, roomsync.ControlEvents, roomsync.Entries)
	}
}

// advanceSync reports whether the room needs a further call.
func (e *Engine) advanceSync(r *room) bool {
	hasKeptEntries := r.sync.IsAwaited(roomsync.Backlog)
	ended, isChanged := r.sync.Advance(e.now)
	if ended.Has(roomsync.Backlog) {
		r.backlog.awaitedRenewals = nil
		if hasKeptEntries {
			e.applyExclusions(r)
		}
	}
	if ended&roomsync.LoadReasons != 0 {
		e.replication.HandleGraphChange(r.Room)
	} else if ended.Has(roomsync.Entries) {
		e.markDirty(r)
	}
	hasMarkers := r.advanceFetchMarkers()
	e.replication.ResumeBootstrappingPeers(r.Room)
	if isChanged || ended&roomsync.LoadReasons != 0 {
		e.resumeWaiting(r.ID)
	}
	return hasMarkers || !r.sync.IsIdle()
}

// hasPendingReplay reports whether events from a mirror are still being attached.
func (r *room) hasPendingReplay() bool { return r.sync.IsPending(roomsync.Replay) }

// isAwaited is false for a peer whose timeout had passed before the room's last outage.
func (r *room) isAwaited(p *replication.Peer) bool {
	return p.IsLinked() || !r.sync.FollowsOutage(r.engine.now) || !r.engine.outages.IsSilent(p.Name, false, r.engine.now)
}

// roomFacts implements roomsync.Facts.
type roomFacts struct{ *room }

func (r roomFacts) GetProgress(reason roomsync.Reason) roomsync.Progress {
	proofs := selectProgress(reason < roomsync.Entries && r.control.IsProving(), roomsync.Unanswered)
	switch reason {
	case roomsync.Replay:
		return selectProgress(r.control.HasPendingReplay(), roomsync.Fetching)
	case roomsync.Proofs:
		return max(proofs, selectProgress(r.control.HasPendingReplay(), roomsync.Unanswered))
	case roomsync.PeerEvents:
		return max(proofs, r.GetEventProgress(r.isAwaited))
	case roomsync.ControlEvents:
		return max(proofs, r.GetControlProgress(r.isAwaited), selectProgress(r.control.HasWork(), roomsync.Unanswered))
	case roomsync.Entries:
		return max(r.GetEntryProgress(r.isAwaited), selectProgress(r.IsJoining(), roomsync.Fetching))
	case roomsync.Backlog:
		return selectProgress(r.isReceivingBacklog(), roomsync.Fetching)
	case roomsync.OutageControlEvents:
		return r.GetControlProgress(nil)
	case roomsync.OutageEntries:
		return r.GetOutageProgress(r.engine.outages.GetEndTime())
	default:
		return selectProgress(r.hasUnfinishedBacklog(), roomsync.Missing)
	}
}

func selectProgress(isIncomplete bool, progress roomsync.Progress) roomsync.Progress {
	if isIncomplete {
		return progress
	}
	return roomsync.Complete
}

func (r roomFacts) ListPeers() iter.Seq[roomsync.Peer] { return r.ListSyncPeers }

func (r roomState) GetExpectedRemoteCount() int {
	if !r.sync.IsPending(roomsync.Entries) {
		return 0
	}
	return r.GetReportedMemberCount()
}
