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
// events. It commits nothing for an event that the sender's level does not permit.
func (r *Room) joinBeforeEvent(body *pb.Event) error {
	sender, member := body.Sender, body.GetMember()
	isOwnLeave := member.GetUserId() == sender && member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE
	switch {
	case !r.Attendees.IsAdmitted(sender), isOwnLeave && r.GetState().GetMembership(sender) == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE:
		return nil
	case !isOwnLeave && !r.hasLevelFor(sender, body):
		return cmp.Or(r.CheckIdle(), r.newNoModeratorError(sender))
	}
	if err := event.ValidateContent(body); err != nil {
		return apierror.WrapInvalidArgument(err)
	}
	_, err := r.CommitEvent(event.NewMemberBody(sender, sender, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
	return cmp.Or(err, r.CheckIdle())
}
