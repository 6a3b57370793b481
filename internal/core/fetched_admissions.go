package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An invite, unban or unlock in the fetched part of a backlog admits nobody while the rest, which may reverse it, is missing.

// classifyAdmission returns the key of room.fetchedAdmissions for body, if it has one.
func classifyAdmission(body *pb.Event) (userID string, isAdmission bool) {
	if member := body.GetMember(); member != nil {
		isAdmission = member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE || body.Intent == pb.Intent_INTENT_UNBAN
		return member.UserId, isAdmission
	}
	return "", body.GetJoinRules().GetJoinRule() == pb.JoinRule_JOIN_RULE_PUBLIC
}

// checkFetchedAdmission returns a retryable error if only such an event admits userID.
func (r *room) checkFetchedAdmission(userID string) error {
	if r.fetchedAdmissions == nil {
		return nil
	}
	isFetched := r.fetchedAdmissions[userID] || r.fetchedAdmissions[""] && r.getState().GetMembership(userID) != pb.RoomMembership_ROOM_MEMBERSHIP_INVITE
	if isUncertain := isFetched && r.lacksControlEvents() && r.authorizeJoin(userID) == nil; !isUncertain {
		return nil
	}
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second,
		"the server is still fetching events of room %s, which may reverse the invite, unban or unlock that admits %s", r.ID, userID)
}

// lacksControlEvents counts the offers of any peer while roomsync.Backlog is pending. Afterwards it counts only those of a
// server with a moderator, which could exclude the user anyway.
func (r *room) lacksControlEvents() bool {
	return r.sync.IsPending(roomsync.Backlog) && (r.IsFetchingControlEvents() || r.isAwaitingSummary()) || r.control.HasWaitingModeration() || r.lacksModeratorEvents()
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

// advanceFetchedAdmissions removes the admissions that no missing event can reverse.
func (r *room) advanceFetchedAdmissions() {
	isReceiving := r.sync.IsPending(roomsync.Backlog) || !r.engine.recovery.HasReplayed() || r.hasPendingReplay() || r.IsBootstrapping()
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
}

// unmarkNewAdmissions applies observeLiveEvent to each admission that arrived in a backlog, but is newer than the fetched
// part of every incomplete stream.
func (r *room) unmarkNewAdmissions() {
	positions := r.listIncompleteControlStreams()
	for userID := range r.fetchedAdmissions {
		eventID := r.getState().GetJoinRulesEventID()
		if userID != "" {
			member := r.getState().GetMemberEvent(userID)
			if eventID = member.ID; !r.hasControlEventsOf(event.GetServerName(member.Sender)) {
				continue
			}
		}
		if len(positions) == 0 || slices.ContainsFunc(positions, func(position *stream.Position) bool {
			return position.Tip == eventID || position.Complete > 0 && !r.getState().PrecedesEntry(position.Tip, [][]byte{eventID[:]})
		}) {
			continue
		}
		admission, err := r.engine.options.Store.FindControlEvent(r.hash, eventID)
		r.engine.checkStore(err)
		if admission != nil && r.hasControlEventsOf(admission.Stream.Origin) {
			r.engine.observeLiveEvent(r, admission.Body)
		}
	}
}

// hasControlEventsOf reports whether this server has every control event that serverName has named on the present link.
func (r *room) hasControlEventsOf(serverName string) bool {
	remote := r.FindOrigin(serverName)
	return remote != nil && remote.HasSummary() && !remote.HasUnfetchedControlEvents()
}

// listIncompleteControlStreams returns this server's position in each control stream of which a peer has more.
func (r *room) listIncompleteControlStreams() (positions []*stream.Position) {
	for _, remote := range r.ListRemoteOrigins() {
		for _, offer := range remote.ListUnmetControlOffers() {
			position := &stream.Position{Stream: offer.Stream}
			if writer := r.FindOrigin(offer.Stream.Origin); writer != nil {
				position = cmp.Or(writer.Streams.Find(offer.Stream), position)
			}
			positions = append(positions, position)
		}
	}
	return positions
}
