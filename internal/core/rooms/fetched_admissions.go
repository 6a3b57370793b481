package rooms

import (
	"cmp"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An invite, unban or unlock in the fetched part of a backlog admits nobody while the rest, which may reverse it, is missing.

// classifyAdmission returns the key of Backlog.fetchedAdmissions for body, if it has one.
func classifyAdmission(body *pb.Event) (userID string, isAdmission bool) {
	if member := body.GetMember(); member != nil {
		isAdmission = member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE || body.Intent == pb.Intent_INTENT_UNBAN
		return member.UserId, isAdmission
	}
	return "", body.GetJoinRules().GetJoinRule() == pb.JoinRule_JOIN_RULE_PUBLIC
}

// checkFetchedAdmission returns a retryable error if only such an event admits userID.
func (b *Backlog) checkFetchedAdmission(userID string) error {
	if b.fetchedAdmissions == nil {
		return nil
	}
	isFetched := b.fetchedAdmissions[userID] || b.fetchedAdmissions[""] && b.GetState().GetMembership(userID) != pb.RoomMembership_ROOM_MEMBERSHIP_INVITE
	if isUncertain := isFetched && b.lacksControlEvents() && b.AuthorizeJoin(userID) == nil; !isUncertain {
		return nil
	}
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second,
		"the server is still fetching events of room %s, which may reverse the invite, unban or unlock that admits %s", b.ID, userID)
}

// checkWaitingLock returns a retryable error if the resolved state admits userID, and an unattached lock would not. An admission that
// has passed the present lock may pass that one too.
func (b *Backlog) checkWaitingLock(userID string) error {
	serverName := graph.Locks{Graph: b.Control}.FindLockingServer(userID, b.table.Directory.IsActive)
	if isUncertain := serverName != "" && b.AuthorizeJoin(userID) == nil; !isUncertain || b.Admissions.GetGate().IsLocked && b.Admissions.findUsable(userID) != nil {
		return nil
	}
	return cmp.Or[error](b.checkSplit(), apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second,
		"server %s has locked room %s, and this server admits no uninvited user until it has the events before that lock", serverName, b.ID))
}

// lacksControlEvents counts the offers of any peer while roomsync.Backlog is pending. Afterwards it counts only those of a
// server with a moderator, which could exclude the user anyway.
func (b *Backlog) lacksControlEvents() bool {
	return b.sync.IsPending(roomsync.Backlog) && (b.IsFetchingControlEvents() || b.isAwaitingSummary()) || b.Control.HasWaitingModeration() || b.lacksModeratorEvents()
}

// observeLiveEvent lets a moderator's new invite, unban or unlock admit without the backlog, as it does on a server that is cut off.
func (b *Backlog) observeLiveEvent(body *pb.Event) {
	userID, isAdmission := classifyAdmission(body)
	if !isAdmission || !b.fetchedAdmissions[userID] {
		return
	}
	if userID == "" || b.GetState().Authorize(event.NewMemberBody(body.Sender, userID, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")) == nil {
		b.setFetchedAdmission(userID, false)
	}
}

// advanceFetchedAdmissions removes the admissions that no missing event can reverse.
func (b *Backlog) advanceFetchedAdmissions() {
	isReceiving := b.sync.IsPending(roomsync.Backlog) || !b.table.Recovery.HasReplayed() || b.hasPendingReplay() || b.IsBootstrapping()
	if len(b.fetchedAdmissions) > 0 && !isReceiving && !b.hasCheckedAdmissions && !b.Control.HasWork() && !b.Control.HasWaitingModeration() {
		b.hasCheckedAdmissions = true
		b.unmarkNewAdmissions()
	}
	if b.fetchedAdmissions != nil && !isReceiving && !b.lacksControlEvents() && !b.Control.HasWork() {
		for userID := range b.fetchedAdmissions {
			b.setFetchedAdmission(userID, false)
		}
		b.fetchedAdmissions = nil
	}
}

// unmarkNewAdmissions applies observeLiveEvent to each admission that arrived in a backlog, but is newer than the fetched
// part of every incomplete stream.
func (b *Backlog) unmarkNewAdmissions() {
	positions := b.listIncompleteControlStreams()
	for userID := range b.fetchedAdmissions {
		eventID := b.GetState().GetJoinRulesEventID()
		if userID != "" {
			member := b.GetState().GetMemberEvent(userID)
			if eventID = member.ID; !b.hasControlEventsOf(event.GetServerName(member.Sender)) {
				continue
			}
		}
		if len(positions) == 0 || slices.ContainsFunc(positions, func(position *stream.Position) bool {
			return position.Tip == eventID || position.Complete > 0 && !b.GetState().PrecedesEntry(position.Tip, [][]byte{eventID[:]})
		}) {
			continue
		}
		admission, err := b.table.Store.FindControlEvent(b.Hash, eventID)
		b.table.CheckStore(err)
		if admission != nil && b.hasControlEventsOf(admission.Stream.Origin) {
			b.observeLiveEvent(admission.Body)
		}
	}
}

// hasControlEventsOf reports whether this server has every control event that serverName has named on the present link.
func (b *Backlog) hasControlEventsOf(serverName string) bool {
	remote := b.FindOrigin(serverName)
	return remote != nil && remote.HasSummary() && !remote.HasUnfetchedControlEvents()
}

// listIncompleteControlStreams returns this server's position in each control stream of which a peer has more.
func (b *Backlog) listIncompleteControlStreams() (positions []*stream.Position) {
	for _, remote := range b.ListRemoteOrigins() {
		for _, offer := range remote.ListUnmetControlOffers() {
			position := &stream.Position{Stream: offer.Stream}
			if writer := b.FindOrigin(offer.Stream.Origin); writer != nil {
				position = cmp.Or(writer.Streams.Find(offer.Stream), position)
			}
			positions = append(positions, position)
		}
	}
	return positions
}
