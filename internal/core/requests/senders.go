package requests

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file decides what the sender of a request may do, whether it is a member or an attendee.

func (r *Room) isJoined(userID string) bool {
	return r.GetState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
}

// isModerator reports whether userID may end the call, and so read its attendance.
func (r *Room) isModerator(userID string) bool {
	return r.IsInRoom(userID) && r.GetSettings().GetUserLevel(userID) >= roomgraph.ModeratorLevel
}

// hasLevelFor reports whether userID is a moderator, or body is an invite that its level permits. body may be nil.
func (r *Room) hasLevelFor(userID string, body *pb.Event) bool {
	settings := r.GetSettings()
	return r.isModerator(userID) ||
		body.GetMember().GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE && settings.GetUserLevel(userID) >= settings.GetNumber(roomgraph.InviteLevel)
}

func (r *Room) newNoModeratorError(userID string) error {
	return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "%s does not have the power level of a moderator in room %s", userID, r.ID)
}

// joinBeforeEvent commits the join of an attendee who sends the control event body, since the auth rules accept only members'
// events. It commits nothing for an event that they would refuse after the join.
func (r *Room) joinBeforeEvent(body *pb.Event) error {
	if !r.needsJoinBefore(body) {
		return nil
	}
	if err := r.authorizeEvent(body); err != nil {
		return cmp.Or(r.CheckIdle(), err)
	}
	_, err := r.CommitEvent(event.NewMemberBody(body.Sender, body.Sender, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
	return cmp.Or(err, r.CheckIdle())
}

func isOwnLeave(body *pb.Event) bool {
	return body.GetMember().GetUserId() == body.Sender && body.GetMember().GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE
}

func (r *Room) needsJoinBefore(body *pb.Event) bool {
	return r.Attendees.IsAdmitted(body.Sender) && (!isOwnLeave(body) || r.GetState().GetMembership(body.Sender) != pb.RoomMembership_ROOM_MEMBERSHIP_INVITE)
}

// authorizeEvent returns the refusal that body would get after joinBeforeEvent, and commits nothing.
func (r *Room) authorizeEvent(body *pb.Event) error {
	if !r.needsJoinBefore(body) {
		return r.GetState().Authorize(body)
	}
	if !isOwnLeave(body) && !r.hasLevelFor(body.Sender, body) {
		return r.newNoModeratorError(body.Sender)
	}
	if err := event.ValidateContent(body); err != nil {
		return apierror.WrapInvalidArgument(err)
	}
	if r.Attendees.NeedsInvite(body.Sender) {
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "%s has entered the locked room %s by an admission, and needs an invite to act as its member", body.Sender, r.ID)
	}
	if body.GetCallGrant() != nil { // It is no control event.
		return nil
	}
	return roomgraph.Attendance{Graph: r.GetState()}.AuthorizeAfterJoin(body)
}

// mayHaveAdmission assumes one for another server's absent account only if the room takes knocks.
func (r *Room) mayHaveAdmission(userID string) bool {
	return r.IsInRoom(userID) || r.Admissions.GetGate().KnockWhenLocked && r.Attendees.MayBeInRoom(userID)
}

// inviteAdmittedModerator invites a moderator whom only an admission lets into the room, if inviterID may. The auth rules know no
// admission, so that user could otherwise send no event.
func (r *Room) inviteAdmittedModerator(inviterID, userID string, commit func(*pb.Event, error) error) error {
	invite := event.NewMemberBody(inviterID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, "")
	if r.GetSettings().GetUserLevel(userID) >= roomgraph.ModeratorLevel && r.Attendees.NeedsInvite(userID) && r.authorizeEvent(invite) == nil {
		return commit(invite, nil)
	}
	return nil
}
