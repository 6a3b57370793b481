package requests

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/roomlist"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// minResponseInterval lets a burst of changes share one read and one response.
	minResponseInterval = 50 * time.Millisecond
	// ringDeliveryTimeout is how long a ring's request waits for the user's server.
	ringDeliveryTimeout = 3 * time.Second
)

// MyRoomsRequests executes those of MyRoomsService.
type MyRoomsRequests struct{ *Service }

// Caller is the sender of a ring.
type Caller struct{ UserID, Name string }

// WatchMyRooms passes send the rooms of userID, and then each change, until ctx ends.
func (s MyRoomsRequests) WatchMyRooms(ctx context.Context, userID string, send func(*pb.WatchMyRoomsResponse) error) error {
	checkAccess := func() error { return cmp.Or(s.rooms.CheckReady(), s.rooms.Accounts.CheckAccess(userID, "")) }
	err := s.host.Read(ctx, func() error {
		s.rooms.Listings.PublishCallSizes(true)
		return cmp.Or(checkAccess(), s.rooms.Deferred.RequireOnlyLocal())
	})
	if err != nil {
		return err
	}
	w, err := s.rooms.Listings.Hub.AddWatcher(roomlist.Source{
		Store: s.rooms.Store, IsActive: s.rooms.Directory.IsActive,
		GetElapsedTime: func() elapsed.Time { return s.rooms.ElapsedClock.PeekTimeAt(s.rooms.Clock.Now()) },
		WriteListing:   func(hash store.RoomHash) error { return s.writeListing(ctx, hash) },
		WaitForCommit:  func() error { return s.host.Read(ctx, checkAccess) },
	}, userID)
	if err != nil {
		return err
	}
	defer w.Close()
	for {
		response, err := w.ReadChanges()
		if err == nil {
			err = send(response)
		}
		if err == nil {
			err = s.waitForNextResponse(ctx, w.Changed)
		}
		if err != nil {
			return err
		}
	}
}

// writeListing resolves the room outside the event loop, unless it is so large that it needs a background load.
func (s MyRoomsRequests) writeListing(ctx context.Context, hash store.RoomHash) error {
	var roomID string
	var listing *pb.RoomListing
	err := s.rooms.Store.RunRead(func() (err error) {
		if roomID, err = s.rooms.Store.FindRoomID(hash); roomID == "" {
			return err
		}
		return s.rooms.Graphs.ReadStoredState(roomID, func(state *roomgraph.Graph) { listing = rooms.BuildListing(state) })
	})
	if listing == nil && !errors.Is(err, graph.ErrNeedsJob) {
		return err
	}
	return s.host.Run(ctx, func() error {
		defer s.rooms.ApplyWrites()
		if listing == nil {
			r, err := s.rooms.FindRoom(roomID)
			if r != nil {
				s.rooms.Listings.WriteListing(r)
			}
			return err
		}
		// A change since the read has written a later listing.
		stored, err := store.FindRoomListing(s.rooms.GetStore(), hash)
		if s.rooms.CheckStore(err); stored == nil {
			store.PutRoomListing(s.rooms.GetWrites(), hash, listing)
		}
		return nil
	})
}

// RingUser rings the member or invitee typedID for duration, or ends that ring if it is zero.
func (s MyRoomsRequests) RingUser(ctx context.Context, roomID string, caller Caller, typedID string, duration time.Duration) (isDelivered bool, _ error) {
	if duration > limits.MaxRingDuration {
		return false, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "duration_ms is %d, limit is %d", duration.Milliseconds(), limits.MaxRingDuration.Milliseconds())
	}
	var settled <-chan struct{}
	var userID string
	_, err := s.commitRequest(ctx, func() (*event.Event, error) {
		r, err := s.findMemberRoom(roomID, caller.UserID)
		if err != nil {
			return nil, err
		}
		userIDs, err := r.resolveCallee(caller.UserID, typedID)
		if err != nil {
			return nil, r.checkRefusal(err)
		}
		if userID = userIDs[0]; duration > 0 {
			if err := cmp.Or(r.CheckRequest(roomsync.GrantAccess), s.rooms.Notices.AdmitRing(caller.UserID, userID)); err != nil {
				return nil, err
			}
		}
		settled = s.ringUsers(r, caller, userIDs, duration)
		return nil, nil
	})
	if err != nil {
		return false, err
	}
	return s.waitForRing(ctx, settled), nil
}

// resolveCallee returns the login IDs of typedID that are joined or invited. They are of one server.
func (r *Room) resolveCallee(callerID, typedID string) ([]string, error) {
	if !r.hasLevelFor(callerID, event.NewMemberBody(callerID, typedID, pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, "")) {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "%s does not have the invite_level of room %s, which a ring needs", callerID, r.ID)
	}
	result, err := resolveTarget(typedID, func(userID string) bool {
		return r.isJoined(userID) && !event.IsServerUserID(userID) || r.GetState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE
	}, r.listCallUsers)
	if err == nil && !result.IsKnownUser {
		err = apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "user %.80q is neither a member of room %s nor invited; invite with ring_until", typedID, r.ID)
	}
	return result.GetUserIds(), err
}

func (s MyRoomsRequests) ringUsers(r *Room, caller Caller, userIDs []string, duration time.Duration) (settled <-chan struct{}) {
	for _, userID := range userIDs {
		ring := &pb.Notice{UserId: userID, RoomId: r.ID, SenderId: caller.UserID, SenderName: caller.Name}
		if member := r.GetState().GetMemberEvent(userID); member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE {
			ring.InviteId, ring.RoomName = member.ID[:], r.GetState().GetName()
		}
		settled = s.rooms.Notices.Ring(ring, duration)
	}
	return settled
}

func (s MyRoomsRequests) waitForRing(ctx context.Context, settled <-chan struct{}) (isDelivered bool) {
	waitContext, cancel := context.WithTimeout(ctx, ringDeliveryTimeout)
	defer cancel()
	return s.host.Wait(waitContext, settled) == nil // After a timeout, the ring stays stored.
}

// InviteAndRing invites typedID, and rings that user until the time ringUntil of this server's wall clock.
func (s MyRoomsRequests) InviteAndRing(ctx context.Context, roomID string, caller Caller, typedID string, ringUntil time.Time) (*pb.InviteUserResponse, error) {
	loginIDs, err := event.ListLoginIDs(typedID)
	if err != nil {
		return nil, apierror.WrapInvalidArgument(err)
	}
	duration := min(ringUntil.Sub(s.rooms.Clock.WallTime()), limits.MaxRingDuration)
	if duration <= 0 {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "ring_until is %v before the server's clock; RingUser needs no clock", -duration.Round(time.Millisecond))
	}
	endsAt := s.rooms.Clock.Now().Add(duration)
	if err := s.host.Run(ctx, func() error { return s.rooms.Notices.AdmitRing(caller.UserID, loginIDs[0]) }); err != nil {
		return nil, err
	}
	receipt, err := s.ChangeMember(ctx, roomID, caller.UserID, typedID, ActionInvite, "")
	if err != nil {
		return nil, err
	}
	var settled <-chan struct{}
	err = s.host.Read(ctx, func() error {
		r, err := s.findJoinedRoom(roomID, caller.UserID)
		if err == nil {
			settled = s.ringUsers(r, caller, receipt.Moderation.UserIds, max(endsAt.Sub(s.rooms.Now), 0))
		}
		return err
	})
	response := &pb.InviteUserResponse{Receipt: receipt}
	if err == nil {
		response.IsRingDelivered = s.waitForRing(ctx, settled)
	}
	return response, nil
}

// DeclineInvitation closes the notices of userID in a room, and then tries to decline an invite that they have announced.
func (s MyRoomsRequests) DeclineInvitation(ctx context.Context, roomID, userID string) (isRecordedInRoom bool, _ error) {
	if err := event.ValidateRoomID(roomID); err != nil {
		return false, apierror.WrapInvalidArgument(err)
	}
	var isJoined bool
	_, err := s.commitRequest(ctx, func() (_ *event.Event, err error) {
		if err := s.rooms.Accounts.CheckAccess(userID, ""); err != nil {
			return nil, err
		}
		s.rooms.Notices.CloseAll(userID, roomID)
		isJoined, err = store.IsRoomJoined(s.rooms.GetStore(), userID, store.HashRoomID(roomID))
		s.rooms.CheckStore(err)
		return nil, nil
	})
	if err != nil || isJoined {
		return false, err
	}
	_, err = s.host.Write(ctx, func(finish func(*event.Event, error)) { s.rooms.DeclineInvite(ctx, roomID, userID, nil, finish) })
	if _, isAnswer := errors.AsType[*apierror.Error](err); isAnswer {
		return false, nil
	}
	return err == nil, err
}
