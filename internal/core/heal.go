package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The control events that a server has missed arrive over many turns, and a state between them can exclude a user whom
// the last one does not. So until this server has the whole backlog, it refuses no join for good, and keeps the devices of
// a user whose join a lock or a demotion has dropped. A kick or ban applies at once (P4), but provisionally; see package call.

const (
	// maxDeferral bounds the wait of a decision, whatever peers send.
	maxDeferral = replication.MaxCatchUpDuration
	// maxCurrentConfirmationAge is the greatest age of an origin's confirmation at which its push is no backlog.
	maxCurrentConfirmationAge = limits.RenewalInterval * 3 / 2
	// maxRenewalDelay is the greatest age at which a renewal arrives from a connected server.
	maxRenewalDelay = time.Second
)

// roomHeal is the time in which a room receives a backlog of control events.
type roomHeal struct {
	// awaitedRenewals has, for each peer that sent a part, the time of the first renewal that follows all that it had queued.
	awaitedRenewals map[*replication.Peer]clock.Time
	// lastEventAt is the arrival of the last part. deferredAt is zero until the first deferral.
	lastEventAt, deferredAt clock.Time
}

// observeBacklog must be called before the events that sender has delivered are applied.
func (e *Engine) observeBacklog(r *room, sender *replication.Origin, events []*event.Event) {
	for _, received := range events {
		if received.Stream.Class != event.ClassControl || received.Body.Sequence <= r.GetWatermark(received.Stream).Complete {
			continue
		}
		if userID, isAdmission := classifyAdmission(received.Body); isAdmission && r.Own.IsParticipant && (r.IsFetchingControlEvents() || !sender.HasSummary()) {
			e.extendHeal(r, sender.Peer)
			e.setFetchedAdmission(r, userID, true)
		} else if received.Stream.Origin != sender.Peer.Name || e.now.Sub(sender.Entries.GetConfirmedAt()) > maxCurrentConfirmationAge {
			e.extendHeal(r, sender.Peer)
		} else if isAdmission && !sender.HasUnfetchedControlEvents() {
			e.observeLiveEvent(r, received.Body)
		}
	}
	e.writeUnmetOffers(r)
}

// classifyAdmission returns the key of room.fetchedAdmissions for body, if it has one.
func classifyAdmission(body *pb.Event) (userID string, isAdmission bool) {
	if member := body.GetMember(); member != nil {
		isAdmission = member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE || body.Intent == pb.Intent_INTENT_UNBAN
		return member.UserId, isAdmission
	}
	return "", body.GetJoinRules().GetJoinRule() == pb.JoinRule_JOIN_RULE_PUBLIC
}

func (e *Engine) extendHeal(r *room, sender *replication.Peer) {
	if r.heal == nil {
		r.heal = &roomHeal{awaitedRenewals: make(map[*replication.Peer]clock.Time)}
		e.markTimed(r)
	}
	r.heal.lastEventAt, r.hasCheckedAdmissions = e.now, false
	r.heal.awaitedRenewals[sender] = max(sender.ConfirmedAt+1, e.now.Add(-maxRenewalDelay))
}

// DeferDecision reports whether a heal is in progress, and then starts maxDeferral.
func (r *room) DeferDecision() bool {
	if r.heal != nil {
		r.heal.deferredAt = cmp.Or(r.heal.deferredAt, r.engine.now)
	}
	return r.heal != nil
}

// hasDeferredDecision reports whether the heal may keep an entry whose user is not joined.
func (r *room) hasDeferredDecision() bool { return r.heal != nil && r.heal.deferredAt != 0 }

// deferDroppedJoin reports whether entry, whose user is not joined, stays in the roster until the heal is over.
func (r *room) deferDroppedJoin(entry *roster.Entry) bool {
	return r.heal != nil && entry.Origin == r.Own.Entries && entry.IsShown() && r.getState().HasDroppedJoin(entry.UserID) &&
		r.control.GetExclusion(entry.UserID, entry.ID) == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && r.DeferDecision()
}

// deferRoomJoin reports whether the state of a heal would refuse userID, or admit it by an event that the rest may reverse.
func (r *room) deferRoomJoin(userID string) bool {
	if r.heal == nil {
		return false
	}
	isJoined := r.getState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
	return (r.control.HasWaitingExclusion(userID) || !isJoined && (r.mayReverseAdmission(userID) || r.authorizeJoin(userID) != nil)) && r.DeferDecision()
}

func (r *room) mayReverseAdmission(userID string) bool {
	return (r.fetchedAdmissions[userID] || r.fetchedAdmissions[""] && r.getState().GetMembership(userID) != pb.RoomMembership_ROOM_MEMBERSHIP_INVITE) &&
		r.lacksControlEvents()
}

// lacksControlEvents believes any peer during a heal. After it, it believes only a server with a moderator, which could
// exclude the user anyway.
func (r *room) lacksControlEvents() bool {
	return r.heal != nil && (r.IsFetchingControlEvents() || r.isAwaitingSummary()) || r.control.HasWaitingModeration() ||
		slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *replication.Origin) bool {
			return remote.HasUnfetchedControlEvents() && r.engine.options.Directory.IsActive(remote.Peer.Name) && r.getState().HasModerator(remote.Peer.Name)
		})
}

// isAwaitingSummary reports whether a sender of the heal has not yet named its events. Its first answer precedes its summary.
func (r *room) isAwaitingSummary() bool {
	return slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *replication.Origin) bool {
		_, isSender := r.heal.awaitedRenewals[remote.Peer]
		return isSender && !remote.HasSummary()
	})
}

// observeLiveEvent lets a moderator's new invite, unban or unlock admit without the backlog, as it does on a server that is cut off.
func (e *Engine) observeLiveEvent(r *room, body *pb.Event) {
	userID, isAdmission := classifyAdmission(body)
	if !isAdmission || !r.fetchedAdmissions[userID] {
		return
	}
	if userID == "" || r.getState().Authorize(event.NewMemberBody(body.Sender, userID, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")) == nil {
		e.setFetchedAdmission(r, userID, false)
	}
}

// checkFetchedAdmission refuses a join that has outlasted maxDeferral, and that only a part of a backlog admits.
func (r *room) checkFetchedAdmission(userID string) error {
	if isUncertain := r.mayReverseAdmission(userID) && r.authorizeJoin(userID) == nil; !isUncertain {
		return nil
	}
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second,
		"the server is still fetching events of room %s, which may reverse the invite, unban or unlock that admits %s", r.ID, userID)
}

// advanceFetchedAdmissions reports whether the backlog of r.fetchedAdmissions is still incomplete.
func (r *room) advanceFetchedAdmissions() bool {
	isReceiving := r.heal != nil || !r.engine.recovery.HasReplayed() || r.hasPendingReplay() || r.IsBootstrapping()
	if len(r.fetchedAdmissions) > 0 && !isReceiving && !r.hasCheckedAdmissions && !r.control.HasWork() && !r.control.HasWaitingModeration() {
		r.hasCheckedAdmissions = true
		r.unmarkNewAdmissions()
	}
	if r.fetchedAdmissions != nil && !isReceiving && !r.lacksControlEvents() && !r.control.HasWork() {
		for userID := range r.fetchedAdmissions {
			r.engine.setFetchedAdmission(r, userID, false)
		}
		r.fetchedAdmissions = nil
	}
	r.engine.writeUnmetOffers(r)
	return r.fetchedAdmissions != nil
}

// advanceHeal reports whether the heal goes on, or its backlog is still incomplete.
func (e *Engine) advanceHeal(r *room) bool {
	defer e.replication.ResumeGuests(r.Room)
	heal := r.heal
	if heal == nil {
		return r.advanceFetchedAdmissions()
	}
	if e.now.Sub(cmp.Or(heal.deferredAt, heal.lastEventAt)) < maxDeferral && r.mayLackBacklog() {
		return true
	}
	r.heal = nil
	if heal.deferredAt != 0 {
		e.applyExclusions(r)
		e.resumeWaiting(r.ID)
	}
	return r.advanceFetchedAdmissions()
}

func (r *room) mayLackBacklog() bool {
	for sender, awaitedAt := range r.heal.awaitedRenewals {
		if sender.ConfirmedAt < awaitedAt {
			return true
		}
	}
	if r.hasDeferredDecision() && r.IsFetchingEventsOf(r.engine.options.ServerName) {
		return true // A lost entry orders its rejoin against the backlog.
	}
	return r.IsFetchingControlEvents() || r.fetchedAdmissions != nil && r.isAwaitingSummary() || r.control.HasWork() || r.control.HasWaitingModeration()
}

func (e *Engine) applyExclusions(r *room) {
	r.Roster.HideExcluded()
	e.calls.RecheckRoom(r.call)
}
