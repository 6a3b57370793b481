package engine

import (
	"cmp"
	"context"
	"crypto/rand"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// commitRequest runs change in a turn of a ready server, and waits for the receipt of the event that it returns, which may be nil.
func (e *Engine) commitRequest(ctx context.Context, change func() (*event.Event, error)) (*pb.Receipt, error) {
	return e.awaitReceipt(ctx, func(finish func(*event.Event, error)) { finish(change()) })
}

// awaitReceipt is commitRequest for a change that may finish in a later turn.
func (e *Engine) awaitReceipt(ctx context.Context, start func(finish func(*event.Event, error))) (*pb.Receipt, error) {
	receipts := make(chan *pb.Receipt, 1)
	err := e.runRequest(ctx, writeLane, func(finish func(error)) {
		if err := e.requireReady(); err != nil {
			finish(err)
			return
		}
		start(func(committed *event.Event, err error) {
			var eventID []byte
			if committed != nil {
				eventID = committed.ID[:]
			}
			if err == nil {
				e.pipeline.AddReceipt(eventID, func(receipt *pb.Receipt) { receipts <- receipt })
			}
			finish(err)
		})
	})
	if err != nil {
		return nil, err
	}
	return receive(ctx, e, receipts)
}

// findMemberRoom is findJoinedRoom for a room whose resolved state has every acknowledged event.
func (e *Engine) findMemberRoom(roomID, userID string) (*room, error) {
	r, err := e.findJoinedRoom(roomID, userID)
	if err != nil {
		return nil, err
	}
	return r, r.checkIdle()
}

// findJoinedRoom returns a room that userID has joined, and from which no waiting ban or kick excludes it. Anyone
// else gets the same error whether or not the room exists.
func (e *Engine) findJoinedRoom(roomID, userID string) (*room, error) {
	if err := cmp.Or(newInvalidArgumentError(event.ValidateRoomID(roomID)), e.requireReady(), e.checkAccess(userID, "")); err != nil {
		return nil, err
	}
	r, err := e.findRoom(roomID)
	switch {
	case r == nil:
	case r.getState().CheckVersion() != nil:
		err = r.getState().CheckVersion()
	case r.catchUp != nil:
		err = newBusyError(roomID)
	case r.getState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN && !r.control.HasWaitingExclusion(userID):
		return r, nil
	default:
		err = r.checkIdle()
	}
	return nil, cmp.Or[error](err, apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s is not in room %s", userID, roomID))
}

// commitControl commits the control event that build returns, as the member userID.
func (e *Engine) commitControl(ctx context.Context, roomID, userID string, build func(*room) (*pb.Event, error)) (*pb.Receipt, error) {
	return e.commitControls(ctx, roomID, userID, func(r *room, commit func(*pb.Event, error) error) error { return commit(build(r)) })
}

// commitControls runs change, which passes commit each event of the member userID, or the reason to refuse it.
// The receipt is that of the last event.
func (e *Engine) commitControls(ctx context.Context, roomID, userID string, change func(r *room, commit func(*pb.Event, error) error) error) (*pb.Receipt, error) {
	return e.commitRequest(ctx, func() (committed *event.Event, err error) {
		r, err := e.findJoinedRoom(roomID, userID)
		if err != nil {
			return nil, err
		}
		err = change(r, func(body *pb.Event, err error) error {
			if err != nil {
				// During a resolution, the state that change read may lack an acknowledged event.
				return cmp.Or(r.checkIdle(), err)
			}
			body.Sender = userID
			committed, err = e.commitEvent(r, body)
			return err
		})
		return committed, err
	})
}

// CreateRoom creates a room whose only member is userID.
func (e *Engine) CreateRoom(ctx context.Context, userID, name string, joinRule pb.JoinRule) (roomID string, receipt *pb.Receipt, err error) {
	joinRules := &pb.JoinRules{JoinRule: cmp.Or(joinRule, pb.JoinRule_JOIN_RULE_INVITE)}
	settings := []*pb.Event{
		newMemberEvent(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""),
		{Sender: userID, Content: &pb.Event_PowerLevels{PowerLevels: &pb.PowerLevels{}}},
		{Sender: userID, Content: &pb.Event_JoinRules{JoinRules: joinRules}},
	}
	if name != "" {
		settings = append(settings, &pb.Event{Sender: userID, Content: &pb.Event_Name{Name: &pb.RoomName{Name: name}}})
	}
	// Checked first, so that a bad setting leaves no partial room.
	for _, body := range settings {
		if err := event.ValidateContent(body); err != nil {
			return "", nil, newInvalidArgumentError(err)
		}
	}
	receipt, err = e.commitRequest(ctx, func() (*event.Event, error) {
		if err := cmp.Or(e.checkAccess(userID, ""), e.checkLoad(), e.checkRoomCount(userID)); err != nil {
			return nil, err
		}
		content := &pb.RoomCreate{RoomVersion: event.RoomVersion, Nonce: make([]byte, 16)}
		rand.Read(content.Nonce)
		create, err := e.signEvent(nil, &pb.Event{Sender: userID, Content: &pb.Event_Create{Create: content}})
		if err != nil {
			return nil, err
		}
		roomID = create.RoomID
		r, err := e.ensureRoom(roomID)
		if err != nil {
			return nil, err
		}
		e.applyEvent(r, create, fromLocal)
		for _, body := range settings {
			if _, err := e.commitEvent(r, body); err != nil {
				return nil, err
			}
		}
		return create, nil
	})
	return roomID, receipt, err
}

// JoinRoom makes userID a member, after entering the room if this server is not in it.
func (e *Engine) JoinRoom(ctx context.Context, roomID, userID string) (*pb.Receipt, error) {
	if err := event.ValidateRoomID(roomID); err != nil {
		return nil, newInvalidArgumentError(err)
	}
	return e.awaitReceipt(ctx, func(finish func(*event.Event, error)) {
		if err := cmp.Or(e.checkAccess(userID, ""), e.checkLoad()); err != nil {
			finish(nil, err)
			return
		}
		e.withResidentRoom(roomID, userID, func(r *room, err error) {
			if err != nil {
				finish(nil, err)
				return
			}
			finish(e.joinRoom(r, userID))
		})
	})
}

// MemberAction is a change of a user's relation to a room.
type MemberAction struct {
	result pb.RoomMembership
	// intent distinguishes a kick from an unban, which has the same content. A user's own leave has none.
	intent pb.Intent
}

// The member actions.
var (
	ActionInvite = MemberAction{result: pb.RoomMembership_ROOM_MEMBERSHIP_INVITE}
	ActionLeave  = MemberAction{result: pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, intent: pb.Intent_INTENT_KICK}
	ActionBan    = MemberAction{result: pb.RoomMembership_ROOM_MEMBERSHIP_BAN}
	ActionUnban  = MemberAction{result: pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, intent: pb.Intent_INTENT_UNBAN}
)

// anyRelation has the memberships of every user whom a room knows.
var anyRelation = []pb.RoomMembership{
	pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, pb.RoomMembership_ROOM_MEMBERSHIP_BAN,
}

// ChangeMember applies action to the user typedID on behalf of userID.
func (e *Engine) ChangeMember(ctx context.Context, roomID, userID, typedID string, action MemberAction, reason string) (*pb.Receipt, error) {
	relations := anyRelation
	if action == ActionUnban {
		relations = []pb.RoomMembership{pb.RoomMembership_ROOM_MEMBERSHIP_BAN}
	}
	return e.commitModeration(ctx, roomID, userID, typedID, relations, func(r *room, targetID string) (*pb.Event, error) {
		relation := r.getState().GetMembership(targetID)
		switch isBanned := relation == pb.RoomMembership_ROOM_MEMBERSHIP_BAN; {
		case action == ActionUnban && !isBanned:
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "user %.80q is not banned", typedID)
		case action == ActionLeave && isBanned:
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "user %s is banned already", targetID)
		case action == ActionLeave && relation == pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED:
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "user %.80q has never been in the room", typedID)
		}
		body := newMemberEvent(userID, targetID, action.result, reason)
		if targetID != userID {
			body.Intent = action.intent
		}
		return body, nil
	})
}

// SetRoomName renames a room.
func (e *Engine) SetRoomName(ctx context.Context, roomID, userID, name string) (*pb.Receipt, error) {
	return e.commitControl(ctx, roomID, userID, func(*room) (*pb.Event, error) {
		return &pb.Event{Content: &pb.Event_Name{Name: &pb.RoomName{Name: name}}}, nil
	})
}

// SetJoinRule locks or unlocks a room.
func (e *Engine) SetJoinRule(ctx context.Context, roomID, userID string, joinRule pb.JoinRule) (*pb.Receipt, error) {
	return e.commitControl(ctx, roomID, userID, func(*room) (*pb.Event, error) {
		return &pb.Event{Content: &pb.Event_JoinRules{JoinRules: &pb.JoinRules{JoinRule: joinRule}}}, nil
	})
}

// SetPowerLevel changes the level of the user typedID.
func (e *Engine) SetPowerLevel(ctx context.Context, roomID, userID, typedID string, level int64) (*pb.Receipt, error) {
	return e.commitModeration(ctx, roomID, userID, typedID, anyRelation, func(r *room, targetID string) (*pb.Event, error) {
		return r.getState().BuildLevelChange(targetID, level), nil
	})
}

// RemoveFromCall ends the memberships of one device of the user typedID, of all its devices if deviceID is
// empty, or of everyone if typedID is empty.
func (e *Engine) RemoveFromCall(ctx context.Context, roomID, userID, typedID, deviceID string) (*pb.Receipt, error) {
	if typedID != "" {
		joined := []pb.RoomMembership{pb.RoomMembership_ROOM_MEMBERSHIP_JOIN}
		return e.commitModeration(ctx, roomID, userID, typedID, joined, func(r *room, targetID string) (*pb.Event, error) {
			return r.buildRemoval(targetID, deviceID)
		})
	}
	result := &pb.ModerationResult{}
	receipt, err := e.commitControl(ctx, roomID, userID, func(r *room) (*pb.Event, error) {
		result.EndedMembershipCount = uint32(r.countAdmittedEntries(func(*roster.Entry) bool { return true }))
		return r.buildRemoval("", "")
	})
	return attachResult(receipt, result), err
}

// buildRemoval returns an event that replaces the moderator's previous one, so it repeats what still awaits its leave.
func (r *room) buildRemoval(targetID, deviceID string) (*pb.Event, error) {
	removal := &pb.CallRemoval{UserId: targetID}
	matchCount := 0
	for entry := range r.Roster.ListEntries() {
		isMatch := (targetID == "" || entry.UserID == targetID) && (deviceID == "" || entry.Content.DeviceId == deviceID)
		if isMatch {
			matchCount++
		}
		if isMatch || (entry.UserID == targetID && r.control.GetExclusion(targetID, entry.ID) != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED) {
			removal.MembershipPrefixes = append(removal.MembershipPrefixes, entry.ID.GetPrefix())
		}
	}
	if matchCount == 0 && targetID != "" {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "the call has no such device of user %.80q", targetID)
	}
	if targetID != "" {
		removal.MembershipPrefixes = append(removal.MembershipPrefixes, r.call.ListRemovalMarkers(targetID, deviceID == "")...)
	}
	return &pb.Event{Content: &pb.Event_CallRemoval{CallRemoval: removal}}, nil
}
