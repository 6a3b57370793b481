package client

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// MyRoom is a room that the user has joined or is invited to.
type MyRoom struct {
	ID, Name string
	// InviterID is empty once the user has joined. Until then, Level and CallSize are zero.
	InviterID string
	// Level is as RoomState.OwnLevel. CallSize counts devices.
	Level    int64
	CallSize int
	// Ring is zero unless the user is being rung.
	Ring Ring
}

// Ring is a request to join a room's call.
type Ring struct {
	// CallerName is the name in the caller's token, or empty.
	CallerID, CallerName string
}

// DecodeMyRoom converts a room of Services.MyRooms.
func DecodeMyRoom(room *pb.MyRoom) MyRoom {
	ring := Ring{CallerID: room.Ring.GetCallerId(), CallerName: room.Ring.GetCallerName()}
	return MyRoom{ID: room.RoomId, Name: room.Name, InviterID: room.InviterId, Level: room.Level, CallSize: int(room.CallSize), Ring: ring}
}

// WatchMyRooms yields all the user's rooms, in the order of their IDs, at first and after each change. It continues after a
// restart, a failover or an outage, during which only rings end. It ends with ctx, or by yielding a final error.
func (s *Services) WatchMyRooms(ctx context.Context) iter.Seq2[[]MyRoom, error] {
	return func(yield func([]MyRoom, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		list := roomList{changed: make(chan struct{}, 1)}
		var err error
		done := make(chan struct{})
		go func() { err = list.receiveChanges(ctx, s); close(done) }()
		defer func() { cancel(); <-done }()
		var last []MyRoom
		for {
			rooms, ringEnded := list.listRooms()
			if rooms != nil && (last == nil || !slices.Equal(rooms, last)) {
				if last = rooms; !yield(slices.Clone(rooms), nil) {
					return
				}
			}
			select {
			case <-done:
				if err != nil {
					yield(nil, err)
				}
				return
			case <-list.changed:
			case <-ringEnded:
			}
		}
	}
}

// roomList applies a stream on its own goroutine, so that a slow consumer skips states and delays no ring's end.
type roomList struct {
	changed chan struct{}
	// mutex guards the fields below. rooms is nil until the first snapshot.
	mutex    sync.Mutex
	rooms    map[string]MyRoom
	ringEnds map[string]time.Time
}

func (l *roomList) receiveChanges(ctx context.Context, s *Services) error {
	open := func(ctx context.Context) (*connect.ServerStreamForClient[pb.WatchMyRoomsResponse], error) {
		return s.MyRooms.WatchMyRooms(ctx, &pb.WatchMyRoomsRequest{})
	}
	for response, err := range resumeWatch(ctx, open) {
		if err != nil {
			return err
		}
		if response.IsSnapshot || len(response.Rooms)+len(response.RemovedRoomIds) > 0 {
			l.applyResponse(response)
			clock.RaiseSignal(l.changed)
		}
	}
	return nil
}

func (l *roomList) applyResponse(response *pb.WatchMyRoomsResponse) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if response.IsSnapshot {
		l.rooms, l.ringEnds = make(map[string]MyRoom, len(response.Rooms)), map[string]time.Time{}
	}
	for _, roomID := range response.RemovedRoomIds {
		delete(l.rooms, roomID)
		delete(l.ringEnds, roomID)
	}
	for _, room := range response.Rooms {
		l.rooms[room.RoomId] = DecodeMyRoom(room)
		if delete(l.ringEnds, room.RoomId); room.Ring != nil {
			l.ringEnds[room.RoomId] = time.Now().Add(time.Duration(room.Ring.RemainingMs) * time.Millisecond)
		}
	}
}

// listRooms returns nil before the first snapshot. ringEnded is nil, or becomes readable at the next end of a ring.
func (l *roomList) listRooms() (rooms []MyRoom, ringEnded <-chan time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.rooms == nil {
		return nil, nil
	}
	for roomID, end := range l.ringEnds {
		if room := l.rooms[roomID]; !time.Now().Before(end) {
			room.Ring = Ring{}
			l.rooms[roomID] = room
			delete(l.ringEnds, roomID)
		}
	}
	if len(l.ringEnds) > 0 {
		ringEnded = time.After(time.Until(slices.MinFunc(slices.Collect(maps.Values(l.ringEnds)), time.Time.Compare)))
	}
	rooms = slices.AppendSeq(make([]MyRoom, 0, len(l.rooms)), maps.Values(l.rooms))
	slices.SortFunc(rooms, func(a, b MyRoom) int { return cmp.Compare(a.ID, b.ID) })
	return rooms, ringEnded
}
