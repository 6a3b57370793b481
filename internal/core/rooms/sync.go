package rooms

import (
	"iter"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file connects a room to the state machine of package roomsync.

// CheckOperation has no side effect.
func (r *Room) CheckOperation(operation roomsync.Operation, request roomsync.Request) roomsync.Verdict {
	return r.sync.CheckOperation(operation, request, r.table.Now)
}

// RecordWait has the room's queue and parked joins resumed when the verdict on operation may have changed.
func (r *Room) RecordWait(operation roomsync.Operation) {
	r.sync.RecordWait(operation, r.table.Now)
	r.table.Replication.RemindParticipants(r.Room)
	r.markTimed()
}

// IsBlocked reports whether an operation that belongs to no request may not proceed.
func (r *Room) IsBlocked(operation roomsync.Operation) bool {
	return r.CheckOperation(operation, roomsync.Request{}) != roomsync.Proceed
}

// RequireOperation returns a *BusyError for roomsync.Wait, and a retryable error for roomsync.Retry.
// roomsync.ListMembers also waits until the roster of an adopted room shows the own entries.
func (r *Room) RequireOperation(operation roomsync.Operation, request roomsync.Request) error {
	switch r.CheckOperation(operation, request) {
	case roomsync.Wait:
		r.RecordWait(operation)
		return NewBusyError(r.ID)
	case roomsync.Retry:
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second,
			"server %s is still fetching events of room %s, which may change the answer", r.table.ServerName, r.ID)
	}
	if operation == roomsync.ListMembers && r.lacksOwnRenewal {
		return r.table.Deferred.awaitFinalization(r)
	}
	return nil
}

// StartSync begins each of reasons whose completion condition does not hold already.
func (r *Room) StartSync(reasons ...roomsync.Reason) {
	for _, reason := range reasons {
		// Only a Backlog can begin again while it is pending. Each summary calls this, and a condition may read every offer.
		if (reason == roomsync.Backlog || !r.sync.IsPending(reason)) && (roomFacts{r}).GetProgress(reason) != roomsync.Complete {
			r.sync.Start(reason, r.table.Now)
			r.markTimed()
		}
	}
}

// startIdleRoomSync makes requests wait until the other participants of a room that was just loaded have been heard.
func (r *Room) startIdleRoomSync() {
	if r.GetControlProgress(r.isAwaited) != roomsync.Complete {
		r.StartSync(roomsync.ControlEvents, roomsync.Entries)
	}
}

// advanceSync reports whether the room needs a further call.
func (r *Room) advanceSync() bool {
	hasKeptEntries := r.sync.IsAwaited(roomsync.Backlog)
	ended, isChanged := r.sync.Advance(r.table.Now)
	if ended.Has(roomsync.Backlog) {
		r.Backlog.awaitedRenewals = nil
		if hasKeptEntries {
			r.applyExclusions()
		}
	}
	if ended&roomsync.LoadReasons != 0 {
		r.table.Replication.HandleGraphChange(r.Room)
	} else if ended.Has(roomsync.Entries) || ended.Has(roomsync.UndecidedEntries) || ended.Has(roomsync.RetainedEntries) {
		r.MarkDirty()
	}
	hasMarkers := r.Backlog.advanceFetchMarkers()
	r.table.Replication.ResumeBootstrappingPeers(r.Room)
	if isChanged || ended&roomsync.LoadReasons != 0 {
		r.table.ResumeWaiting(r.ID)
	}
	return hasMarkers || !r.sync.IsIdle()
}

// hasPendingReplay reports whether events from a mirror are still being attached.
func (r *Room) hasPendingReplay() bool { return r.sync.IsPending(roomsync.Replay) }

// isAwaited is false for a peer whose timeout had passed before the room's last outage.
func (r *Room) isAwaited(p *replication.Peer) bool {
	return p.IsLinked() || !r.sync.FollowsOutage(r.table.Now) || !r.table.Outages.IsSilent(p.Name, false, r.table.Now)
}

// roomFacts implements roomsync.Facts.
type roomFacts struct{ *Room }

func (r roomFacts) GetProgress(reason roomsync.Reason) roomsync.Progress {
	proofs := selectProgress(reason < roomsync.Entries && r.Control.IsProving(), roomsync.Unanswered)
	switch reason {
	case roomsync.Replay:
		return selectProgress(r.Control.HasPendingReplay(), roomsync.Fetching)
	case roomsync.Proofs:
		return max(proofs, selectProgress(r.Control.HasPendingReplay(), roomsync.Unanswered))
	case roomsync.PeerEvents:
		return max(proofs, r.GetEventProgress(r.isAwaited))
	case roomsync.ControlEvents:
		return max(proofs, r.GetControlProgress(r.isAwaited), selectProgress(r.Control.HasWork(), roomsync.Unanswered))
	case roomsync.Entries:
		return max(r.GetEntryProgress(r.isAwaited), selectProgress(r.IsJoining(), roomsync.Fetching))
	case roomsync.Backlog:
		return selectProgress(r.Backlog.isReceivingBacklog(), roomsync.Fetching)
	case roomsync.OutageControlEvents:
		return r.GetControlProgress(nil)
	case roomsync.OutageEntries:
		return r.GetOutageProgress(r.table.Outages.GetEndTime(), r.table.Now)
	case roomsync.UndecidedEntries:
		// P8: resumes wait, so a late adoption adds only the shorter timeout.
		progress := max(roomsync.Unanswered, selectProgress(r.sync.FollowsOutage(r.table.Now), roomsync.Fetching))
		return selectProgress(slices.ContainsFunc(r.Call.UndecidedEntries, entryDecider(r).awaitsDecision), progress)
	case roomsync.RetainedEntries:
		return selectProgress(len(r.Call.RetainedEntries) > 0, roomsync.Fetching)
	default:
		return selectProgress(r.Backlog.hasUnfinishedBacklog(), roomsync.Missing)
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

// ObserveSummary follows each summary of a peer.
func (r *Room) ObserveSummary() {
	r.Backlog.hasCheckedAdmissions = false
	r.Backlog.writeServerMarkers()
	if r.sync.FollowsOutage(r.table.Now) && r.table.Recovery.HasReplayed() {
		r.StartSync(roomsync.OutageControlEvents, roomsync.OutageEntries)
	}
	if r.sync.IsPending(roomsync.ControlEvents) {
		r.advanceSync()
	}
}

// CheckRequest is RequireOperation for the API request that is being attempted.
func (r *Room) CheckRequest(operation roomsync.Operation) error {
	return r.RequireOperation(operation, r.table.Request)
}
