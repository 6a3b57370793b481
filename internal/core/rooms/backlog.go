package rooms

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/stream"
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

// Backlog is what a room knows of the control events that it lacks. Its first two maps have, for the senders of a backlog, the
// time of the first renewal that follows all that they had queued.
type Backlog struct {
	*Room
	// awaitedRenewals concerns each sender's last part, and lasts while roomsync.Backlog is pending.
	awaitedRenewals map[*replication.Origin]clock.Time
	// unfinished concerns its first part and its last restriction. It has no deadline.
	unfinished map[*replication.Origin]unfinishedBacklog
	// fetchedAdmissions has the users whom a part of an incomplete backlog invites or unbans, and "" if one unlocks the room.
	fetchedAdmissions map[string]bool
	// hasCheckedAdmissions is set if unmarkNewAdmissions has run since the last part of a backlog or summary.
	hasCheckedAdmissions bool
	// writtenOffers has the offers of the stored fetch markers, by server name.
	writtenOffers map[string][]stream.Watermark
	entry         entryMarker
}

type unfinishedBacklog struct {
	awaitedAt clock.Time
	// hasRestriction is set if the state may have a restriction from the backlog. Only then is a fetch marker stored.
	hasRestriction bool
	// isNamed is set once the sender has named the rest, which any server can then supply.
	isNamed bool
}

// ObserveBacklog must be called before the events that sender has delivered are applied.
func (b *Backlog) ObserveBacklog(sender *replication.Origin, events []*event.Event) {
	for _, received := range events {
		if received.Stream.Class != event.ClassControl || received.Body.Sequence <= b.GetWatermark(received.Stream).Complete {
			continue
		}
		if userID, isAdmission := classifyAdmission(received.Body); isAdmission && b.Own.IsParticipant && (b.IsFetchingControlEvents() || !sender.HasSummary()) {
			b.extendBacklog(sender, received)
			b.setFetchedAdmission(userID, true)
		} else if received.Stream.Origin != sender.Peer.Name || b.table.Now.Sub(sender.Entries.GetConfirmedAt()) > maxCurrentConfirmationAge {
			b.extendBacklog(sender, received)
		} else if isAdmission && !sender.HasUnfetchedControlEvents() {
			b.observeLiveEvent(received.Body)
		}
	}
	b.writeServerMarkers()
}

func (b *Backlog) extendBacklog(sender *replication.Origin, received *event.Event) {
	if b.awaitedRenewals == nil {
		b.awaitedRenewals = make(map[*replication.Origin]clock.Time)
	}
	_, hasEarlierPart := b.awaitedRenewals[sender]
	b.awaitedRenewals[sender], b.hasCheckedAdmissions = b.computeAwaitedRenewal(sender), false
	b.sync.Start(roomsync.Backlog, b.table.Now)
	b.markTimed()
	// A server without a moderator counts only for another server's restriction, which it cannot invent.
	isRestriction := mayRestrict(received.Body)
	if b.Own.IsParticipant && (isRestriction || !hasEarlierPart) &&
		(isRestriction && received.Stream.Origin != sender.Peer.Name || b.GetState().HasModerator(sender.Peer.Name)) {
		b.markUnfinished(sender, isRestriction)
	}
}

// mayRestrict reports whether body may exclude a user from the room.
func mayRestrict(body *pb.Event) bool {
	_, isAdmission := classifyAdmission(body)
	return !isAdmission && (body.GetJoinRules() != nil || body.GetPowerLevels() != nil || body.GetMember() != nil && body.GetMember().UserId != body.Sender)
}

func (b *Backlog) computeAwaitedRenewal(sender *replication.Origin) clock.Time {
	return max(sender.Peer.ConfirmedAt+1, b.table.Now.Add(-maxRenewalDelay))
}

func (b *Backlog) markUnfinished(sender *replication.Origin, isRestriction bool) {
	if b.unfinished == nil {
		b.unfinished = make(map[*replication.Origin]unfinishedBacklog)
	}
	b.unfinished[sender] = unfinishedBacklog{
		awaitedAt: b.computeAwaitedRenewal(sender), hasRestriction: isRestriction || b.unfinished[sender].hasRestriction,
		isNamed: sender.HasUnfetchedControlEvents(),
	}
}

// isReceivingBacklog is the completion condition of roomsync.Backlog, negated.
func (b *Backlog) isReceivingBacklog() bool {
	for sender, awaitedAt := range b.awaitedRenewals {
		if sender.Peer.ConfirmedAt < awaitedAt {
			return true
		}
	}
	if b.sync.IsAwaited(roomsync.Backlog) && b.IsFetchingEventsOf(b.table.ServerName) {
		return true // A lost entry orders its rejoin against the backlog.
	}
	return b.IsFetchingControlEvents() || b.fetchedAdmissions != nil && b.isAwaitingSummary() || b.Control.HasWork() || b.Control.HasWaitingModeration()
}

// isAwaitingSummary reports whether a sender of the backlog has not yet named its events. Its first answer precedes its summary.
func (b *Backlog) isAwaitingSummary() bool {
	for sender := range b.awaitedRenewals {
		if !sender.HasSummary() {
			return true
		}
	}
	return false
}

// hasUnfinishedBacklog is the condition of roomsync.UnfinishedBacklog.
func (b *Backlog) hasUnfinishedBacklog() bool {
	return len(b.unfinished) > 0 || b.Own.IsParticipant && b.lacksModeratorEvents()
}

// lacksModeratorEvents reports whether a server with a moderator has named control events that are missing, on any link.
// It reads the offers of those servers only: a room of n servers can have 2n² of them, and each join asks twice.
func (b *Backlog) lacksModeratorEvents() bool {
	if !slices.ContainsFunc(b.ListRemoteOrigins(), (*replication.Origin).HasOffers) {
		return false
	}
	hasModerator := b.GetState().NewModeratorFilter()
	return slices.ContainsFunc(b.ListRemoteOrigins(), func(remote *replication.Origin) bool {
		return remote.HasOffers() && hasModerator(remote.Peer.Name) && !b.IsRevoked(remote.Peer.Name) && remote.HasUnfetchedControlEvents()
	})
}

// removeFinishedSenders also removes those that will send no more. Outside the room, the room's servers decide a rejoin.
func (b *Backlog) removeFinishedSenders() {
	hasLeft := !b.Own.IsParticipant && b.Own.Entries.CountEntries() == 0
	for sender, backlog := range b.unfinished {
		backlog.isNamed = backlog.isNamed || !sender.IsParticipant || sender.HasSummary() && sender.Peer.ConfirmedAt >= backlog.awaitedAt
		b.unfinished[sender] = backlog
		if hasLeft || backlog.isNamed && !sender.HasUnfetchedControlEvents() && !b.Control.IsBusy() || !b.table.Directory.IsActive(sender.Peer.Name) {
			delete(b.unfinished, sender)
		}
	}
}

// deferRefusal reports whether a final refusal waits for a backlog, and then records the wait.
func (b *Backlog) deferRefusal() bool {
	isWaiting := b.CheckOperation(roomsync.RefuseJoin, roomsync.Request{}) == roomsync.Wait
	if isWaiting {
		b.RecordWait(roomsync.RefuseJoin)
	}
	return isWaiting
}

// deferDroppedJoin reports whether entry, whose user is not joined, stays in the roster while the backlog arrives.
func (b *Backlog) deferDroppedJoin(entry *roster.Entry) bool {
	return b.sync.IsPending(roomsync.Backlog) && entry.Origin == b.Own.Entries && entry.IsShown() &&
		(b.GetState().HasDroppedJoin(entry.UserID) || b.Attendees.mayBeReadmitted(entry.UserID)) &&
		b.Control.GetExclusion(entry.UserID, entry.ID) == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && b.deferRefusal()
}
