package rooms

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Join makes a local user a member of the room. It returns nil if the user already is one.
func (r *Room) Join(userID string, request roomsync.Request) (*event.Event, error) {
	if err := r.checkJoin(userID, request); err != nil {
		return nil, err
	}
	return r.commitJoin(userID)
}

func (r *Room) checkWaitingExclusion(userID string) error {
	if r.Control.HasWaitingExclusion(userID) {
		return newExclusionError(userID, r.ID)
	}
	return nil
}

// commitJoin is Join after checkJoin.
func (r *Room) commitJoin(userID string) (*event.Event, error) {
	if err := r.checkWaitingExclusion(userID); err != nil || r.GetState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN {
		return nil, err
	}
	err := r.checkSplit()
	if err == nil && !event.IsServerUserID(userID) {
		err = r.table.Accounts.CheckRoomCount(userID)
	}
	if err != nil {
		return nil, err
	}
	r.table.Calls.EndExcludedMembershipsOf(userID)
	committed, err := r.CommitEvent(event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
	return committed, r.explainRefusedJoin(userID, err)
}

func newExclusionError(userID, roomID string) error {
	return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s was banned or kicked from room %s", userID, roomID)
}

// checkJoin fails, with a *BusyError or a retryable error, unless the room is complete enough to admit or refuse userID.
func (r *Room) checkJoin(userID string, request roomsync.Request) error {
	if r.table.CheckQuarantine != nil {
		if err := r.table.CheckQuarantine(r.ID, userID); err != nil {
			return err
		}
	}
	if err := cmp.Or(r.CheckIdle(), r.RequireOperation(roomsync.AdmitJoin, request)); err != nil {
		return err
	}
	isJoined := r.GetState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
	if r.IsBlocked(roomsync.RefuseJoin) && (r.Control.HasWaitingExclusion(userID) || !isJoined && r.AuthorizeJoin(userID) != nil) {
		return r.RequireOperation(roomsync.RefuseJoin, request)
	}
	if isJoined {
		return nil
	}
	err := cmp.Or(r.Backlog.checkFetchedAdmission(userID), r.Backlog.checkWaitingLock(userID))
	if err != nil && r.Backlog.deferRefusal() {
		return NewBusyError(r.ID)
	}
	return err
}

// FindDenial returns why the resolved state has userID outside the room, or nil if it does not. That can be a lifted ban.
func (r *Room) FindDenial(userID string) *pb.Denial {
	switch member := r.GetState().GetRemovalEvent(userID); {
	case member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_BAN:
		return &pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_BANNED, ModeratorId: member.Sender, Reason: member.Reason}
	case member.Membership != pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE:
		return r.Admissions.findDenial(userID)
	case member.Sender == userID:
		return &pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_LEFT_ROOM}
	default:
		return &pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_KICKED, ModeratorId: member.Sender, Reason: member.Reason}
	}
}

// explainRefusedJoin adds the Denial to a refusal of userID's join of the room. It returns any other err as it is.
func (r *Room) explainRefusedJoin(userID string, err error) error {
	refusal, isRefusal := errors.AsType[*apierror.Error](err)
	if !isRefusal || refusal.Code != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
		return err
	}
	if r.GetState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_BAN {
		return refusal.WithDenial(r.FindDenial(userID))
	}
	if r.Admissions.GetGate().KnockWhenLocked && r.Attendees.getAttendance().IsAttendee(userID) {
		return newMustKnockError(userID, r.ID)
	}
	if r.GetState().GetJoinRule() != pb.JoinRule_JOIN_RULE_PUBLIC {
		return refusal.WithDenial(&pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_NOT_INVITED})
	}
	return err
}

// AuthorizeJoin applies the auth rules to a join of userID, unless an admission decides on its entry into the call.
func (r *Room) AuthorizeJoin(userID string) error {
	if r.Admissions.IsGuest(userID) {
		return r.Admissions.authorizeGuest(userID)
	}
	if r.Admissions.findUsable(userID) != nil {
		return nil
	}
	return r.explainRefusedJoin(userID, r.GetState().Authorize(event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, "")))
}

// CurrentRoomRequest waits for this server to have a current copy of a room. The room is unusable with an error.
type CurrentRoomRequest func(*Room, error)

// WithCurrentRoom calls resume in this iteration or a later one.
func (t *Table) WithCurrentRoom(roomID, userID string, resume CurrentRoomRequest) {
	r, err := t.EnsureRoom(roomID)
	if err == nil {
		err = r.GetState().CheckVersion()
	}
	switch {
	case err == nil && r.sync.IsPending(roomsync.ControlEvents):
		resume(r, NewBusyError(roomID))
	case err != nil || r.HasCurrentGraph():
		resume(r, err)
	case r.hasPendingReplay():
		resume(r, NewBusyError(roomID))
	case r.IsJoining() && r.Control.IsBusy():
		resume(r, r.CheckIdle())
	default:
		t.Replication.BootstrapRoom(r.Room, userID, resume)
	}
}

// ConfirmBootstraps follows the joins that bootstraps have admitted. It reports whether it confirmed any.
func (t *Table) ConfirmBootstraps() (hasConfirmed bool) {
	for r := range t.joiningRooms {
		if !r.Control.IsBusy() {
			delete(t.joiningRooms, r)
			t.Replication.ConfirmBootstrap(r.Room)
			hasConfirmed = true
		}
	}
	return hasConfirmed
}

// FinishBootstrap resumes the requests of WithCurrentRoom that result answers.
func (r *Room) FinishBootstrap(result replication.BootstrapResult) {
	if result.Err == nil {
		r.table.joiningRooms[r] = struct{}{}
		r.Backlog.setEntryMarker(r.Attendees.selectEnteringUser(result.UserID))
		r.StartSync(roomsync.Entries)
	}
	for _, request := range result.Requests {
		request.(CurrentRoomRequest)(r, result.Err)
	}
}

// CreateRoom commits the create event of a new room. requestedVersion is zero for the default.
func (t *Table) CreateRoom(userID string, requestedVersion uint32) (*Room, *event.Event, error) {
	roomVersion, err := t.selectRoomVersion(requestedVersion)
	if err := cmp.Or(err, t.Accounts.CheckRoomCount(userID)); err != nil {
		return nil, nil, err
	}
	content := &pb.RoomCreate{RoomVersion: roomVersion, Nonce: make([]byte, 16)}
	rand.Read(content.Nonce)
	create, err := t.SignEvent(nil, &pb.Event{Sender: userID, Content: &pb.Event_Create{Create: content}})
	if err != nil {
		return nil, nil, err
	}
	r, err := t.EnsureRoom(create.RoomID)
	if err != nil {
		return nil, nil, err
	}
	r.ApplyEvent(create, graph.FromLocal)
	return r, create, nil
}

// AdmitWrite is account.Table.AdmitWrite, whose result is void if the store has failed.
func (t *Table) AdmitWrite(ctx context.Context) error {
	err := t.Accounts.AdmitWrite(ctx)
	return cmp.Or(t.Err, err)
}

// writeInCurrentRoom is WithCurrentRoom for the API write of ctx, which a later one may supersede during a bootstrap.
func (t *Table) writeInCurrentRoom(ctx context.Context, roomID, userID string, resume CurrentRoomRequest) {
	t.WithCurrentRoom(roomID, userID, func(r *Room, err error) {
		if err == nil {
			err = t.AdmitWrite(ctx)
		}
		resume(r, err)
	})
}

// JoinRoom joins userID to the room for the API write of ctx, and calls finish in this iteration or a later one. The event
// is nil if userID is a member already.
func (t *Table) JoinRoom(ctx context.Context, roomID, userID string, finish func(*event.Event, error)) {
	request := t.Request
	t.writeInCurrentRoom(ctx, roomID, userID, func(r *Room, err error) {
		if err != nil {
			finish(nil, err)
			return
		}
		finish(r.Join(userID, request))
	})
}

// DeclineInvite bootstraps the room if this server is not in it, because only the room's servers know of the invite. Its leave would
// also end an attendance for good, so it refuses a user who attends without the invite, unless hangUp is set. It then also ends an
// admission, and hangUp ends the user's memberships.
func (t *Table) DeclineInvite(ctx context.Context, roomID, userID string, hangUp func(*Room) (*event.Event, error), finish func(*event.Event, error)) {
	request := t.Request
	t.writeInCurrentRoom(ctx, roomID, userID, func(r *Room, err error) {
		if err == nil && hangUp != nil && r.CheckIdle() == nil && r.Attendees.EndAdmission(userID) {
			finish(hangUp(r))
			return
		}
		if err == nil && r.GetState().GetMembership(userID) != pb.RoomMembership_ROOM_MEMBERSHIP_INVITE {
			err = cmp.Or[error](r.CheckIdle(), r.RequireOperation(roomsync.RefuseRequest, request), apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s is not invited to room %s", userID, roomID))
		}
		if err == nil && r.hasPendingReplay() {
			err = NewBusyError(roomID)
		}
		if err == nil && hangUp == nil && r.Attendees.attendsWithoutInvite(userID) {
			err = apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s stays an attendee of room %s", userID, roomID)
		}
		if err != nil {
			finish(nil, err)
			return
		}
		finish(r.CommitEvent(event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, "")))
	})
}
