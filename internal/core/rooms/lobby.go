package rooms

import (
	"cmp"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// prefetchInterval is the least time between two bootstraps for lobbies that leave the server outside the room.
const prefetchInterval = 20 * time.Second

var errLobbyDiskBehind = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, limits.LobbyInterval, "the server's disk is behind, so it serves no lobby")

// LobbyAccess is what a lobby may see of a room.
type LobbyAccess struct {
	// IsKnown is set if the server has the room's roster, and HasNames if the user may also see who is in it.
	IsKnown, HasNames bool
	// IsClosed and ForbidsSending are those of pb.LobbyRoster.
	IsClosed, ForbidsSending bool
}

// PrepareLobby does the part of a device's join that does not name its user in an event: it loads, fetches or enters the room. It calls
// finish in this iteration or a later one, with an error if the device could not join now.
func (t *Table) PrepareLobby(roomID, userID, deviceID string, finish func(LobbyAccess, error)) {
	t.attemptLobby(roomID, userID, deviceID, roomsync.Request{ArrivedAt: t.Now}, finish)
}

func (t *Table) attemptLobby(roomID, userID, deviceID string, request roomsync.Request, finish func(LobbyAccess, error)) {
	checkDevice := func() error { return cmp.Or(t.CheckReady(), t.Accounts.CheckAccess(userID, deviceID)) }
	if err := cmp.Or(apierror.WrapInvalidArgument(event.ValidateRoomID(roomID)), checkDevice()); err != nil {
		finish(LobbyAccess{}, err)
		return
	}
	if t.Pipeline.IsBehind(t.Now) {
		finish(LobbyAccess{}, errLobbyDiskBehind)
		return
	}
	if r := t.Loaded[roomID]; r != nil && !r.HasCurrentGraph() && t.Now < r.nextPrefetchAt {
		r.usedAt = t.Now
		finish(LobbyAccess{}, nil)
		return
	}
	t.WithCurrentRoom(roomID, userID, func(r *Room, err error) {
		var access LobbyAccess
		if err = cmp.Or(err, checkDevice()); err == nil {
			access, err = r.admitLobby(userID, request)
		}
		isEnqueued := t.EnqueueIfBusy(err, func() { t.attemptLobby(roomID, userID, deviceID, request, finish) })
		if !isEnqueued {
			finish(access, err)
		}
	})
}

func (r *Room) admitLobby(userID string, request roomsync.Request) (LobbyAccess, error) {
	if err := cmp.Or(r.RequireOperation(roomsync.UseState, request), r.checkJoin(userID, request), r.checkWaitingExclusion(userID), r.GetSettings().CheckSupport()); err != nil {
		return LobbyAccess{}, err
	}
	isMember := r.GetState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
	if err := r.AuthorizeJoin(userID); err != nil && !isMember {
		return LobbyAccess{}, err
	}
	if err := r.EnterAsServer(); err != nil {
		return LobbyAccess{}, err
	}
	if !r.HasCurrentGraph() {
		r.nextPrefetchAt = r.table.Now.Add(prefetchInterval)
		return LobbyAccess{}, nil
	}
	// The waits of GetRoster, without which a call that the server has just entered would look empty.
	if err := cmp.Or(r.RequireOperation(roomsync.ReadEvents, request), r.RequireOperation(roomsync.ListMembers, request), r.RequireRoster(false)); err != nil {
		return LobbyAccess{}, err
	}
	isClosed, forbidsSending := r.Stage.previewJoin(userID)
	return LobbyAccess{IsKnown: true, IsClosed: isClosed, ForbidsSending: forbidsSending, HasNames: isMember || r.GetSettings().GetValue(roomgraph.LobbyNames) == "true"}, nil
}
