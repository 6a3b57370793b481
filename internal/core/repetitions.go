package core

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file writes again what a resolution of room version 2 has undone; see room.RevertedEvent.

// repetitionReason marks the member events that no user has requested.
const repetitionReason = "written by the server, to repeat an event that was undone"

// contentionTimeout bounds the wait for another server's repetition; see room.RevertedEvent.IsContended. It exceeds the
// longest supported round trip.
const contentionTimeout = 5 * time.Second

// repeatRevertedEvents follows each resolution of peers' events in the same turn, so that no request or device sees the
// state without them. It also runs in each seal of a dirty room, and at each tick for as long as it reports that the room waits.
func (e *Engine) repeatRevertedEvents(r *room) (isWaiting bool) {
	if !r.getState().MayHaveRevertedEvents() || !r.Own.IsParticipant {
		r.contendedAt = 0
		return false
	}
	// A part of this server's own history can show an event as reverted that the rest repeats or replaces.
	e.updateRestoreSource(r)
	if e.recovery.IsRenewing() && !r.control.IsBusy() && !r.hasPendingReplay() && r.restoreSource == nil {
		e.commitRepetitions(r)
	}
	if isWaiting = r.getState().MayHaveRevertedEvents(); isWaiting {
		e.markTimed(r)
	}
	return isWaiting
}

// updateRestoreSource sets restoreSource while a peer offers control events of this server, and clears it once they are attached.
// The first events of a lost room precede the summary that offers the rest.
func (e *Engine) updateRestoreSource(r *room) {
	remotes, source := r.ListRemoteOrigins(), r.restoreSource
	if source != nil && !source.HasSummary() && e.options.Directory.IsActive(source.Peer.Name) {
		return
	}
	if index := slices.IndexFunc(remotes, (*replication.Origin).MayOfferOwnControlEvents); index >= 0 {
		r.restoreSource = remotes[index]
	} else if source != nil && !r.control.HasWaitingEvents(e.options.ServerName) {
		r.restoreSource = nil
	}
}

// checkRevertedRestrictions fails if a reverted lock, ban or kick forbids userID to join.
func (r *room) checkRevertedRestrictions(userID string) error {
	if err := r.control.RefreshRevertedEvents(); err != nil {
		return r.convertGraphError(err)
	}
	return r.getState().CheckRevertedRestrictions(userID)
}

// HasRevertedExclusion reports whether a ban or kick of userID awaits its repetition. It is false until the search is
// finished and a heal is over, because a part of the history can show an event as reverted that the rest replaces.
func (r *room) HasRevertedExclusion(userID string) bool {
	_, membership := r.getState().GetRevertedExclusion(userID)
	return membership != pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED && !r.getState().MayHaveRevertedEvents() && !r.DeferDecision()
}

// IsEndedByRevertedExclusion is HasRevertedExclusion for a local entry, which a kick spares if the entry may belong to a
// later join that release 0.2 did not record.
func (r *room) IsEndedByRevertedExclusion(entry *roster.Entry) bool {
	return r.HasRevertedExclusion(entry.UserID) && !r.getState().MayFollowUnrecordedJoin(entry.UserID, r.ListEntryParents(entry.ID))
}

// keepUnrecordedJoinParents gives body the control parents of the entry that it updates, if a kick spares that entry. They
// are the only record that the join preceded a lock.
func (r *room) keepUnrecordedJoinParents(body *pb.Event) {
	update := body.GetCallEntry()
	if update.GetRevision() == 0 || !r.getState().HasRevertedRestrictions() {
		return
	}
	if _, membership := r.getState().GetRevertedExclusion(body.Sender); membership == pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED {
		return
	}
	parentIDs := r.ListEntryParents(event.ComputeMembershipID(r.ID, body.Sender, update.DeviceId, update.PublicKey))
	if r.getState().MayFollowUnrecordedJoin(body.Sender, parentIDs) && !r.precedesServerExit(parentIDs) {
		body.ControlParents = parentIDs
	}
}

// precedesServerExit reports whether only its date would hide a call event with parentIDs from some former server.
func (r *room) precedesServerExit(parentIDs [][]byte) bool {
	state, undated := r.getState(), &event.Event{Body: &pb.Event{ControlParents: parentIDs}}
	return slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *replication.Origin) bool {
		return !remote.IsParticipant && state.WasAdmitted(remote.Peer.Name) && state.BuildReadFilter(remote.Peer.Name)(undated)
	})
}

// commitRepetitions leaves the rest to the next call if the graph becomes busy.
func (e *Engine) commitRepetitions(r *room) {
	found, err := r.control.FindRevertedEvents()
	if err != nil {
		return
	}
	isWaiting := false
	for _, reverted := range found {
		if reverted.IsContended {
			if r.contendedAt = cmp.Or(r.contendedAt, e.now); e.now.Sub(r.contendedAt) < contentionTimeout {
				isWaiting = true
				continue
			}
		}
		repetition := r.control.BuildRepetition(reverted.ID)
		if repetition == nil {
			return
		}
		err := e.commitRepetition(r, repetition, reverted.Substitute)
		if r.control.IsBusy() {
			return
		}
		if err != nil {
			e.options.Logger.Warn("a concurrent event has undone a membership or a moderator's event, which cannot be repeated", "room", r.ID, "event", reverted.ID, "error", err)
		}
	}
	if !isWaiting {
		r.contendedAt = 0
		r.getState().FinishRepetitions()
		if r.getState().HasRevertedRestrictions() {
			e.calls.RecheckRoom(r.call)
		}
	}
}

// commitRepetition writes repetition in the name of its sender, or of substitute if the sender has lost the permission.
// It leaves another server's event to that server while its sender is permitted.
func (e *Engine) commitRepetition(r *room, repetition *pb.Event, substitute string) error {
	if !r.control.HasQuotaForRepetitions() {
		return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "the server has used a quarter of its quota of control events")
	}
	member, isPermitted := repetition.GetMember(), r.getState().Authorize(repetition) == nil
	switch {
	case member.GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN:
		return e.repeatJoin(r, member.UserId, isPermitted, substitute)
	case !isPermitted && substitute != "":
		repetition.Sender = substitute
		if member != nil {
			member.Reason = cmp.Or(member.Reason, repetitionReason)
		}
	case event.GetServerName(repetition.Sender) != e.options.ServerName:
		return nil
	}
	return e.commitAsFormerMember(r, repetition)
}

// repeatJoin invites a user whose join a later lock has dropped, and joins a local one. Another server does both for its
// own user, unless it has no member left or runs an earlier release. The user can then accept the invite of lockSender.
func (e *Engine) repeatJoin(r *room, userID string, isPermitted bool, lockSender string) error {
	home, inviter := event.GetServerName(userID), lockSender
	isLocal := home == e.options.ServerName
	if isLocal && r.getState().GetMembership(lockSender) != pb.RoomMembership_ROOM_MEMBERSHIP_JOIN {
		inviter = r.getState().FindJoinedUser(home)
	}
	if !isPermitted && (isLocal || !r.getState().HasServer(home) || e.options.GetRoomSupport(home) == federation.SupportNone) {
		if _, err := e.commitEvent(r, event.NewMemberBody(inviter, userID, pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, repetitionReason)); err != nil {
			return err
		}
	}
	if !isLocal {
		return nil
	}
	_, err := e.commitEvent(r, event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, repetitionReason))
	return err
}

// commitAsFormerMember is commitEvent, but a sender who has left is joined to the room for this one event, if the join
// rule permits that. It always does after a lost lock.
func (e *Engine) commitAsFormerMember(r *room, body *pb.Event) error {
	sender := body.Sender
	if r.findRoomDenial(sender).GetCause() != pb.DenialCause_DENIAL_CAUSE_LEFT_ROOM {
		_, err := e.commitEvent(r, body)
		return err
	}
	if _, err := e.commitEvent(r, event.NewMemberBody(sender, sender, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, repetitionReason)); err != nil {
		return err
	}
	_, bodyErr := e.commitEvent(r, body)
	_, leaveErr := e.commitEvent(r, event.NewMemberBody(sender, sender, pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, repetitionReason))
	return errors.Join(bodyErr, leaveErr)
}
