package core

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The control events that a server has missed arrive in parts, and a state between them can exclude a user whom the
// last one admits. So until this server has the whole backlog, it refuses no join for good. While roomsync.Backlog is
// pending, it also keeps the devices of a user whose join a lock or a demotion has dropped. A kick or ban applies at
// once (P4), but provisionally; see package call.

const (
	// maxCurrentConfirmationAge is the greatest age of an origin's confirmation at which its push is no backlog.
	maxCurrentConfirmationAge = limits.RenewalInterval * 3 / 2
	// maxRenewalDelay is the greatest age at which a renewal arrives from a connected server.
	maxRenewalDelay = time.Second
)

// backlogSync has, for the senders of a backlog, the time of the first renewal that follows all that they had queued.
type backlogSync struct {
	// awaitedRenewals concerns each sender's last part, and lasts while roomsync.Backlog is pending.
	awaitedRenewals map[*replication.Origin]clock.Time
	// unfinished concerns its first part and its last restriction. It has no deadline.
	unfinished map[*replication.Origin]unfinishedBacklog
}

type unfinishedBacklog struct {
	awaitedAt clock.Time
	// hasRestriction is set if the state may have a restriction from the backlog. Only then is a fetch marker stored.
	hasRestriction bool
	// isNamed is set once the sender has named the rest, which any server can then supply.
	isNamed bool
}

// observeBacklog must be called before the events that sender has delivered are applied.
func (e *Engine) observeBacklog(r *room, sender *replication.Origin, events []*event.Event) {
	for _, received := range events {
		if received.Stream.Class != event.ClassControl || received.Body.Sequence <= r.GetWatermark(received.Stream).Complete {
			continue
		}
		if userID, isAdmission := classifyAdmission(received.Body); isAdmission && r.Own.IsParticipant && (r.IsFetchingControlEvents() || !sender.HasSummary()) {
			e.extendBacklog(r, sender, received)
			e.setFetchedAdmission(r, userID, true)
		} else if received.Stream.Origin != sender.Peer.Name || e.now.Sub(sender.Entries.GetConfirmedAt()) > maxCurrentConfirmationAge {
			e.extendBacklog(r, sender, received)
		} else if isAdmission && !sender.HasUnfetchedControlEvents() {
			e.observeLiveEvent(r, received.Body)
		}
	}
	e.writeServerMarkers(r)
}

func (e *Engine) extendBacklog(r *room, sender *replication.Origin, received *event.Event) {
	if r.backlog.awaitedRenewals == nil {
		r.backlog.awaitedRenewals = make(map[*replication.Origin]clock.Time)
	}
	_, hasEarlierPart := r.backlog.awaitedRenewals[sender]
	r.backlog.awaitedRenewals[sender], r.hasCheckedAdmissions = r.computeAwaitedRenewal(sender), false
	r.sync.Start(roomsync.Backlog, e.now)
	e.markTimed(r)
	// A server without a moderator counts only for another server's restriction, which it cannot invent.
	isRestriction := mayRestrict(received.Body)
	if r.Own.IsParticipant && (isRestriction || !hasEarlierPart) &&
		(isRestriction && received.Stream.Origin != sender.Peer.Name || r.getState().HasModerator(sender.Peer.Name)) {
		r.markUnfinished(sender, isRestriction)
	}
}

// mayRestrict reports whether body may exclude a user from the room.
func mayRestrict(body *pb.Event) bool {
	_, isAdmission := classifyAdmission(body)
	return !isAdmission && (body.GetJoinRules() != nil || body.GetPowerLevels() != nil || body.GetMember() != nil && body.GetMember().UserId != body.Sender)
}

func (r *room) computeAwaitedRenewal(sender *replication.Origin) clock.Time {
	return max(sender.Peer.ConfirmedAt+1, r.engine.now.Add(-maxRenewalDelay))
}

func (r *room) markUnfinished(sender *replication.Origin, isRestriction bool) {
	if r.backlog.unfinished == nil {
		r.backlog.unfinished = make(map[*replication.Origin]unfinishedBacklog)
	}
	r.backlog.unfinished[sender] = unfinishedBacklog{
		awaitedAt: r.computeAwaitedRenewal(sender), hasRestriction: isRestriction || r.backlog.unfinished[sender].hasRestriction,
		isNamed: sender.HasUnfetchedControlEvents(),
	}
}

// isReceivingBacklog is the completion condition of roomsync.Backlog, negated.
func (r *room) isReceivingBacklog() bool {
	for sender, awaitedAt := range r.backlog.awaitedRenewals {
		if sender.Peer.ConfirmedAt < awaitedAt {
			return true
		}
	}
	if r.sync.IsAwaited(roomsync.Backlog) && r.IsFetchingEventsOf(r.engine.options.ServerName) {
		return true // A lost entry orders its rejoin against the backlog.
	}
	return r.IsFetchingControlEvents() || r.fetchedAdmissions != nil && r.isAwaitingSummary() || r.control.HasWork() || r.control.HasWaitingModeration()
}

// isAwaitingSummary reports whether a sender of the backlog has not yet named its events. Its first answer precedes its summary.
func (r *room) isAwaitingSummary() bool {
	for sender := range r.backlog.awaitedRenewals {
		if !sender.HasSummary() {
			return true
		}
	}
	return false
}

// hasUnfinishedBacklog is the condition of roomsync.UnfinishedBacklog.
func (r *room) hasUnfinishedBacklog() bool {
	return len(r.backlog.unfinished) > 0 || r.Own.IsParticipant && r.lacksModeratorEvents()
}

// lacksModeratorEvents reports whether a server with a moderator has named control events that are missing, on any link.
func (r *room) lacksModeratorEvents() bool {
	return slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *replication.Origin) bool {
		return remote.HasUnfetchedControlEvents() && r.engine.options.Directory.IsActive(remote.Peer.Name) && r.getState().HasModerator(remote.Peer.Name)
	})
}

// removeFinishedSenders also removes those that will send no more. Outside the room, the room's servers decide a rejoin.
func (r *room) removeFinishedSenders() {
	hasLeft := !r.Own.IsParticipant && r.Own.Entries.CountEntries() == 0
	for sender, backlog := range r.backlog.unfinished {
		backlog.isNamed = backlog.isNamed || !sender.IsParticipant || sender.HasSummary() && sender.Peer.ConfirmedAt >= backlog.awaitedAt
		r.backlog.unfinished[sender] = backlog
		if hasLeft || backlog.isNamed && !sender.HasUnfetchedControlEvents() && !r.control.IsBusy() || !r.engine.options.Directory.IsActive(sender.Peer.Name) {
			delete(r.backlog.unfinished, sender)
		}
	}
}

// deferRefusal reports whether a final refusal waits for a backlog, and then records the wait.
func (r *room) deferRefusal() bool {
	isWaiting := r.CheckOperation(roomsync.RefuseJoin, roomsync.Request{}) == roomsync.Wait
	if isWaiting {
		r.RecordWait(roomsync.RefuseJoin)
	}
	return isWaiting
}

// deferDroppedJoin reports whether entry, whose user is not joined, stays in the roster while the backlog arrives.
func (r *room) deferDroppedJoin(entry *roster.Entry) bool {
	return r.sync.IsPending(roomsync.Backlog) && entry.Origin == r.Own.Entries && entry.IsShown() && r.getState().HasDroppedJoin(entry.UserID) &&
		r.control.GetExclusion(entry.UserID, entry.ID) == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && r.deferRefusal()
}

func (e *Engine) applyExclusions(r *room) {
	r.Roster.HideExcluded()
	e.calls.RecheckRoom(r.call)
}
