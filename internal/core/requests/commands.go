package requests

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// findMemberRoom is like findJoinedRoom, but returns a busy error until the room's resolved state includes every
// acknowledged event, and the other servers' call entries have arrived.
func (s *Service) findMemberRoom(roomID, userID string) (*Room, error) {
	r, err := s.findJoinedRoom(roomID, userID)
	if err != nil {
		return nil, err
	}
	return r, cmp.Or(r.CheckIdle(), r.CheckRequest(roomsync.ReadEvents))
}

// findJoinedRoom is findAdmittingRoom, but refuses an attendee who is neither in the call nor a moderator. That user could
// otherwise read the room and leave no record.
func (s *Service) findJoinedRoom(roomID, userID string) (*Room, error) {
	r, err := s.findAdmittingRoom(roomID, userID)
	if err == nil && !r.isJoined(userID) && !r.isModerator(userID) && !r.Attendees.IsInCall(userID) {
		return nil, cmp.Or(r.CheckIdle(), newNotInRoomError(roomID, userID))
	}
	return r, err
}

func newNotInRoomError(roomID, userID string) error {
	return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s is not in room %s, as a member or as an attendee in its call", userID, roomID)
}

// findAdmittingRoom returns the room if userID has joined it or may attend it, and no ban or kick of userID is waiting to be
// attached to its graph. Any other user gets the same error whether or not the room exists.
func (s *Service) findAdmittingRoom(roomID, userID string) (*Room, error) {
	if err := cmp.Or(apierror.WrapInvalidArgument(event.ValidateRoomID(roomID)), s.rooms.CheckReady(), s.rooms.Accounts.CheckAccess(userID, "")); err != nil {
		return nil, err
	}
	r, err := s.findRoom(roomID)
	switch {
	case r == nil:
	case r.GetState().CheckVersion() != nil:
		err = r.GetState().CheckVersion()
	case r.CheckRequest(roomsync.UseState) != nil:
		err = r.CheckRequest(roomsync.UseState)
	case r.IsInRoom(userID) && !r.Control.HasWaitingExclusion(userID):
		return r, nil
	case r.GetState().GetCreator() != "" && r.GetState().HasDroppedJoin(userID):
		err = cmp.Or(r.CheckIdle(), r.CheckRequest(roomsync.RefuseJoin))
	default:
		err = r.CheckIdle()
	}
	return nil, cmp.Or(err, newNotInRoomError(roomID, userID))
}

// commitControl commits the control event that build returns, as the member userID.
func (s *Service) commitControl(ctx context.Context, roomID, userID string, build func(*Room) (*pb.Event, error)) (*pb.Receipt, error) {
	return s.commitControls(ctx, roomID, userID, s.findJoinedRoom, func(r *Room, commit func(*pb.Event, error) error) error { return commit(build(r)) })
}

// commitControls commits several control events on behalf of userID, in the room that findRoom returns. change calls commit with each
// event, or with the error that prevented building it. The receipt is that of the last event.
func (s *Service) commitControls(ctx context.Context, roomID, userID string, findRoom func(roomID, userID string) (*Room, error),
	change func(r *Room, commit func(*pb.Event, error) error) error,
) (*pb.Receipt, error) {
	var affectedServers []string
	var committedAt clock.Time
	receipt, err := s.commitRequest(ctx, func() (committed *event.Event, err error) {
		r, err := findRoom(roomID, userID)
		if err != nil {
			return nil, err
		}
		removals := rooms.RemovalWriter{Room: r.Room}
		defer removals.CommitRemovals(userID)
		err = change(r, func(body *pb.Event, err error) error {
			if err != nil {
				// While the room's state is being resolved, err may be based on a stale state. The busy error
				// makes the request run again afterwards.
				return cmp.Or(r.CheckIdle(), r.checkRefusal(err))
			}
			if mayGrantAccess(body) {
				if err := r.CheckRequest(roomsync.GrantAccess); err != nil {
					return err
				}
			}
			body.Sender = userID
			if err := r.joinBeforeEvent(body); err != nil {
				return r.checkRefusal(err)
			}
			removals.ObserveEvent(body)
			if committed, err = r.commitModeratorEvent(body); apierror.IsFinal(err) {
				return r.checkRefusal(err)
			}
			affectedServers, committedAt = append(affectedServers, r.listAffectedServers(body)...), s.rooms.Now
			return err
		})
		return committed, err
	})
	if err == nil {
		s.waitForDelivery(ctx, roomID, affectedServers, committedAt)
	}
	return receipt, err
}

// mayGrantAccess reports whether body is an invite, an unban, an unlock, or a change of a level or a setting.
func mayGrantAccess(body *pb.Event) bool {
	return body.GetMember().GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE || body.Intent == pb.Intent_INTENT_UNBAN ||
		body.GetJoinRules().GetJoinRule() == pb.JoinRule_JOIN_RULE_PUBLIC || body.GetPowerLevels() != nil || body.GetRoomSetting() != nil
}

// checkRefusal returns err, unless it is final and the room may lack an event that would change it.
func (r *Room) checkRefusal(err error) error {
	if !apierror.IsFinal(err) {
		return err
	}
	return cmp.Or(r.CheckRequest(roomsync.RefuseRequest), err)
}

// CreateRoom creates a room whose only member is userID. roomVersion is zero for the default.
func (s *Service) CreateRoom(ctx context.Context, userID, name string, joinRule pb.JoinRule, roomVersion uint32) (roomID string, receipt *pb.Receipt, err error) {
	joinRules := &pb.JoinRules{JoinRule: cmp.Or(joinRule, pb.JoinRule_JOIN_RULE_INVITE)}
	settings := []*pb.Event{
		event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""),
		{Sender: userID, Content: &pb.Event_PowerLevels{PowerLevels: &pb.PowerLevels{}}},
		{Sender: userID, Content: &pb.Event_JoinRules{JoinRules: joinRules}},
		// An empty name is written too, so that ListRooms cannot take a later name for the initial one.
		{Sender: userID, Content: &pb.Event_Name{Name: &pb.RoomName{Name: name}}},
	}
	// Checked first, so that a bad setting leaves no partial room.
	for _, body := range settings {
		if err := event.ValidateContent(body); err != nil {
			return "", nil, apierror.WrapInvalidArgument(err)
		}
	}
	receipt, err = s.commitRequest(ctx, func() (*event.Event, error) {
		if err := cmp.Or(s.rooms.Accounts.CheckAccess(userID, ""), s.rooms.CheckLoad()); err != nil {
			return nil, err
		}
		r, create, err := s.rooms.CreateRoom(userID, roomVersion)
		if err != nil {
			return nil, err
		}
		roomID = r.ID
		for _, body := range settings {
			if _, err := r.CommitRequest(body); err != nil {
				return nil, err
			}
		}
		return create, nil
	})
	return roomID, receipt, err
}

// JoinRoom makes userID a member, after bootstrapping the room if this server is not in it.
func (s *Service) JoinRoom(ctx context.Context, roomID, userID string) (*pb.Receipt, error) {
	if err := event.ValidateRoomID(roomID); err != nil {
		return nil, apierror.WrapInvalidArgument(err)
	}
	return s.host.Write(ctx, func(finish func(*event.Event, error)) {
		if err := cmp.Or(s.rooms.Accounts.CheckAccess(userID, ""), s.rooms.CheckLoad()); err != nil {
			finish(nil, err)
			return
		}
		s.rooms.JoinRoom(ctx, roomID, userID, finish)
	})
}

// MemberAction is a change of a user's relation to a room.
type MemberAction struct {
	result pb.RoomMembership
	// intent distinguishes a kick from an unban, which has the same content. A user's own leave has none.
	intent         pb.Intent
	requiresInvite bool
}

// The member actions.
var (
	ActionInvite = MemberAction{result: pb.RoomMembership_ROOM_MEMBERSHIP_INVITE}
	ActionLeave  = MemberAction{result: pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, intent: pb.Intent_INTENT_KICK}
	ActionBan    = MemberAction{result: pb.RoomMembership_ROOM_MEMBERSHIP_BAN}
	ActionUnban  = MemberAction{result: pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, intent: pb.Intent_INTENT_UNBAN}
	// ActionWithdrawInvite is a kick of a user who is invited.
	ActionWithdrawInvite = MemberAction{result: ActionLeave.result, intent: ActionLeave.intent, requiresInvite: true}
)

// anyRelation lists every membership that a user can have in a room's state.
var anyRelation = []pb.RoomMembership{
	pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, pb.RoomMembership_ROOM_MEMBERSHIP_BAN,
}

// ChangeMember applies action on behalf of userID. typedID is the target's user ID as the moderator typed it; see
// resolveTarget.
func (s *Service) ChangeMember(ctx context.Context, roomID, userID, typedID string, action MemberAction, reason string) (*pb.Receipt, error) {
	relations := anyRelation
	switch {
	case action == ActionUnban:
		relations = []pb.RoomMembership{pb.RoomMembership_ROOM_MEMBERSHIP_BAN}
	case action == ActionBan:
		ctx = s.describeBan(roomID, userID, typedID, reason).attachTo(ctx)
	case action.intent == pb.Intent_INTENT_KICK && typedID != userID:
		ctx = s.describeKick(roomID, userID, typedID, reason).attachTo(ctx)
	}
	return s.commitModeration(ctx, roomID, userID, typedID, relations, func(r *Room, targetID string) (*pb.Event, error) {
		if revocation := r.buildBanRevocation(targetID); revocation != nil && action == ActionUnban && r.GetState().GetMembership(targetID) != pb.RoomMembership_ROOM_MEMBERSHIP_BAN {
			return revocation, nil
		}
		if err := r.refuseGuestTarget(targetID, "invite"); err != nil && action == ActionInvite {
			return nil, err
		}
		relation := r.getRelation(targetID)
		switch isBanned := relation == pb.RoomMembership_ROOM_MEMBERSHIP_BAN; {
		case action.requiresInvite && relation != pb.RoomMembership_ROOM_MEMBERSHIP_INVITE &&
			(relation != pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE || !findRecentWrite(ctx, s).isPending()):
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "user %.80q has no open invite", typedID)
		case action == ActionUnban && !isBanned:
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "user %.80q is not banned", typedID)
		case action == ActionLeave && isBanned:
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "user %s is banned already", targetID)
		case action == ActionLeave && relation == pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED && !r.Attendees.MayBeInRoom(targetID): // An attendee whose lease has fired has no entry.
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "user %.80q has never been in the room", typedID)
		}
		body := event.NewMemberBody(userID, targetID, action.result, reason)
		if targetID != userID {
			body.Intent = action.intent
		}
		return body, nil
	})
}

// SetRoomName renames a room.
func (s *Service) SetRoomName(ctx context.Context, roomID, userID, name string) (*pb.Receipt, error) {
	return s.commitControl(ctx, roomID, userID, func(*Room) (*pb.Event, error) {
		return &pb.Event{Content: &pb.Event_Name{Name: &pb.RoomName{Name: name}}}, nil
	})
}

// SetJoinRule locks or unlocks a room.
func (s *Service) SetJoinRule(ctx context.Context, roomID, userID string, joinRule pb.JoinRule) (*pb.Receipt, error) {
	if joinRule == pb.JoinRule_JOIN_RULE_INVITE {
		ctx = s.describeLock(roomID, userID).attachTo(ctx)
	}
	return s.commitControl(ctx, roomID, userID, func(r *Room) (_ *pb.Event, err error) {
		rules := &pb.JoinRules{JoinRule: joinRule}
		if joinRule == pb.JoinRule_JOIN_RULE_INVITE && r.isModerator(userID) {
			rules, err = r.Attendees.BuildLock()
		}
		return &pb.Event{Content: &pb.Event_JoinRules{JoinRules: rules}}, err
	})
}

// SetPowerLevel changes the level of the user typedID.
func (s *Service) SetPowerLevel(ctx context.Context, roomID, userID, typedID string, level int64) (*pb.Receipt, error) {
	ctx = s.describeDemotion(roomID, userID, typedID, level).attachTo(ctx)
	return s.commitModeration(ctx, roomID, userID, typedID, anyRelation, func(r *Room, targetID string) (*pb.Event, error) {
		body := r.GetState().BuildLevelChange(targetID, level)
		switch err := r.getOwnership().CheckLevelChange(userID, targetID, level); {
		case err != nil:
			return nil, err
		case event.IsServerUserID(targetID):
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%s stands for the attendees of its server, and can have no power level", targetID)
		case len(body.GetPowerLevels().GetUsers()) > limits.MaxPowerLevelCount:
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "room %s has reached its limit of %d users with a power level; set another user's to 0", r.ID, limits.MaxPowerLevelCount)
		}
		return body, r.refuseGuestTarget(targetID, "power level")
	})
}

// RemoveFromCall ends the memberships of one device of the user typedID, of all its devices if deviceID is
// empty, or of everyone if typedID is empty.
func (s *Service) RemoveFromCall(ctx context.Context, roomID, userID, typedID, deviceID string) (*pb.Receipt, error) {
	if typedID == userID && deviceID != "" {
		return s.hangUpOwnDevice(ctx, roomID, userID, deviceID)
	}
	if typedID != "" {
		ctx = s.describeRemoval(roomID, userID, typedID, deviceID).attachTo(ctx)
		joined := []pb.RoomMembership{pb.RoomMembership_ROOM_MEMBERSHIP_JOIN}
		return s.commitModeration(ctx, roomID, userID, typedID, joined, func(r *Room, targetID string) (*pb.Event, error) {
			if targetID == userID && !r.isModerator(userID) {
				return nil, apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "%s is no moderator of room %s, and so must name that user_id and one device_id", userID, r.ID)
			}
			if r.Admissions.IsGuest(targetID) {
				deviceID = "" // Only the removal of all devices voids an admission.
			}
			if err := cmp.Or(r.CheckRequest(roomsync.RemoveFromCall), r.checkRemovalTarget(typedID, targetID, deviceID, findRecentWrite(ctx, s) != 0)); err != nil {
				return nil, err
			}
			return r.buildRemoval(userID, targetID, deviceID), nil
		})
	}
	return StageRequests{s}.EndCall(ctx, roomID, userID, false)
}

// checkRemovalTarget accepts a member or an attendee without a matching entry, since a device whose lease has fired is in no roster
// and could rejoin. It does not if the request probably means another entry: one of another login ID of typedID, or one whose
// device ID differs only in case. wasRemoved is set if the same request has been written recently.
func (r *Room) checkRemovalTarget(typedID, targetID, deviceID string, wasRemoved bool) error {
	loginIDs, _ := event.ListLoginIDs(typedID) // resolveMember has validated typedID.
	isAccepted := wasRemoved || r.Attendees.MayBeInRoom(targetID)
	for entry := range r.Roster.ListEntries() {
		if entry.UserID == targetID && (deviceID == "" || entry.Content.DeviceId == deviceID) {
			return nil
		}
		if slices.Contains(loginIDs, entry.UserID) && (deviceID == "" || strings.EqualFold(entry.Content.DeviceId, deviceID)) {
			isAccepted = false
		}
	}
	if !isAccepted {
		return apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "the call has no such device of user %.80q", targetID)
	}
	return nil
}

// maxRepeatedPrefixCount bounds the memberships that a removal takes from the one that it replaces, and so its size.
const maxRepeatedPrefixCount = 1024

// buildRemoval returns an event that removes the matching devices from the call. In the room's state it replaces
// this moderator's previous removal of targetID, so it also names the memberships that were removed earlier. That
// includes those that have left, because one whose lease fired first could rejoin.
func (r *Room) buildRemoval(moderatorID, targetID, deviceID string) *pb.Event {
	removal := &pb.CallRemoval{UserId: targetID}
	for entry := range r.Roster.ListEntries() {
		isMatch := (targetID == "" || entry.UserID == targetID) && (deviceID == "" || entry.Content.DeviceId == deviceID)
		if isMatch || (entry.UserID == targetID && r.Control.GetExclusion(targetID, entry.ID) != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED) {
			removal.MembershipPrefixes = append(removal.MembershipPrefixes, entry.ID.GetPrefix())
		}
	}
	if targetID != "" {
		added := slices.Concat(removal.MembershipPrefixes, r.Call.ListRemovalMarkers(targetID, deviceID))
		repeated := slices.DeleteFunc(r.GetState().ListRemovedPrefixes(moderatorID, targetID), func(prefix uint64) bool { return slices.Contains(added, prefix) })
		removal.MembershipPrefixes = slices.Concat(repeated[max(len(repeated)-maxRepeatedPrefixCount, 0):], added)
	}
	return &pb.Event{Content: &pb.Event_CallRemoval{CallRemoval: removal}}
}
