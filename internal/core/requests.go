package core

import (
	"cmp"
	"context"
	"crypto/rand"
	"iter"
	"maps"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file connects the engine to package requests.

// requestHost implements requests.Host.
type requestHost struct{ *Engine }

func (e requestHost) Write(ctx context.Context, start func(finish func(*event.Event, error))) (*pb.Receipt, error) {
	receipts := make(chan *pb.Receipt, 1)
	err := e.runRequest(ctx, writeLane, func(finish func(error)) {
		if err := e.requireReady(); err != nil {
			finish(err)
			return
		}
		if err := e.admitWrite(ctx); err != nil {
			finish(err)
			return
		}
		start(func(committed *event.Event, err error) {
			var eventID []byte
			if committed != nil {
				eventID = committed.ID[:]
				e.calls.SetRemovalEpoch(committed, writeepoch.GetEpoch(ctx))
			}
			if err == nil {
				e.pipeline.AddReceipt(eventID, needsQuorum(committed), func(receipt *pb.Receipt) { receipts <- receipt })
			}
			finish(err)
		})
	})
	if err != nil {
		return nil, e.confirmRefusal(ctx, err)
	}
	return receive(ctx, e.Engine, receipts)
}

// needsQuorum reports whether the receipt of an API write needs a write quorum of mirrors. Only a room's creation and a user's
// join of a room do not. committed is nil for a write without a new event.
func needsQuorum(committed *event.Event) bool {
	return committed == nil || committed.Body.GetCreate() == nil && committed.Body.GetMember().GetMembership() != pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
}

func (e requestHost) Run(ctx context.Context, change func() error) error {
	return e.confirmRefusal(ctx, e.updateWhenIdle(ctx, readLane, change))
}

func (e requestHost) Read(ctx context.Context, read func() error) error {
	return e.confirmRefusal(ctx, e.await(ctx, read))
}

// confirmRefusal returns a final refusal once the state that caused it is durable, and no other node had replaced this
// one as the leader. Otherwise it returns the cause. A nil or retryable err needs no confirmation.
func (e requestHost) confirmRefusal(ctx context.Context, err error) error {
	if !apierror.IsFinal(err) {
		return err
	}
	return cmp.Or(e.await(ctx, func() error { return nil }), err)
}

func (e requestHost) Wait(ctx context.Context, signal <-chan struct{}) error {
	return e.waitForSignal(ctx, signal)
}

func (e requestHost) RunWithRosters(ctx context.Context, isSelected func(roomID string) bool, change func()) error {
	var request roomsync.Request
	for {
		var changed chan struct{}
		err := e.updateWhenIdle(ctx, controlLane, func() error {
			request.ArrivedAt = cmp.Or(request.ArrivedAt, e.now)
			isComplete := e.recovery.IsServing()
			for roomID := range e.calls.ListAbsentRooms {
				isComplete = isComplete && (!isSelected(roomID) || e.requireRoster(e.rooms[roomID]) == nil)
			}
			if !isComplete {
				changed = e.readinessChanged
				return nil
			}
			for roomID, r := range e.rooms {
				if isSelected(roomID) {
					if err := r.requireOperation(roomsync.ListMembers, request); err != nil {
						return err
					}
				}
			}
			change()
			return nil
		})
		if err != nil || changed == nil {
			return err
		}
		if err := e.waitForSignal(ctx, changed); err != nil {
			return err
		}
	}
}

func (e requestHost) GetTime() clock.Time    { return e.now }
func (e requestHost) CheckReady() error      { return e.requireReady() }
func (e requestHost) CheckLoad() error       { return e.checkLoad() }
func (e requestHost) GetStore() *store.Store { return e.getStore() }
func (e requestHost) CheckStore(err error)   { e.checkStore(err) }

func (e requestHost) FindRoom(roomID string) (*requests.Room, error) {
	r, err := e.findRoom(roomID)
	if r == nil {
		return nil, err
	}
	return r.newRequestRoom(), nil
}

func (e requestHost) ListRooms(isSelected func(roomID string) bool) iter.Seq[*requests.Room] {
	return func(yield func(*requests.Room) bool) {
		for roomID, r := range e.rooms {
			if isSelected(roomID) && !yield(r.newRequestRoom()) {
				return
			}
		}
	}
}

func (e requestHost) ListLoadingRooms() iter.Seq[string] { return maps.Keys(e.loads) }

func (e requestHost) CreateRoom(userID string) (*requests.Room, *event.Event, error) {
	if err := e.accounts.CheckRoomCount(userID); err != nil {
		return nil, nil, err
	}
	content := &pb.RoomCreate{RoomVersion: e.selectRoomVersion(), Nonce: make([]byte, 16)}
	rand.Read(content.Nonce)
	create, err := e.signEvent(nil, &pb.Event{Sender: userID, Content: &pb.Event_Create{Create: content}})
	if err != nil {
		return nil, nil, err
	}
	r, err := e.ensureRoom(create.RoomID)
	if err != nil {
		return nil, nil, err
	}
	e.applyEvent(r, create, fromLocal)
	return r.newRequestRoom(), create, nil
}

func (e requestHost) JoinRoom(ctx context.Context, roomID, userID string, finish func(*event.Event, error)) {
	request := e.request
	e.writeInResidentRoom(ctx, roomID, userID, func(r *room, err error) {
		if err != nil {
			finish(nil, err)
			return
		}
		finish(e.joinRoom(r, userID, request))
	})
}

func (e requestHost) SendToPeer(serverName string, message *pb.ReplicationMessage) bool {
	p := e.ensurePeer(serverName)
	if p.link != nil {
		e.replication.SendToPeer(p.Peer, message)
	}
	return p.link != nil
}

func (r *room) newRequestRoom() *requests.Room {
	return &requests.Room{Room: r.Room, RoomHost: requestRoom{roomState{r}}, Call: r.call, Control: r.control}
}

func (r roomState) CheckRoster() error {
	return cmp.Or(r.engine.requireRoster(r.room), r.engine.requireWholeRoster(r.room))
}

func (r roomState) IsRevoked(serverName string) bool {
	return !r.engine.options.Directory.IsActive(serverName)
}

func (r roomState) CommitEvent(body *pb.Event) (*event.Event, error) {
	committed, err := r.engine.commitEvent(r.room, body)
	if err == nil {
		r.engine.observeLiveEvent(r.room, body)
	}
	return committed, err
}

// requestRoom implements requests.RoomHost.
type requestRoom struct{ roomState }

func (r requestRoom) CheckOperation(operation roomsync.Operation) error {
	return r.requireOperation(operation, r.engine.request)
}

func (r requestRoom) CheckHistory() error {
	return cmp.Or(r.engine.checkResync(r.room), r.engine.replication.CheckHistory(r.Room))
}

// admitWrite is account.Table.AdmitWrite, whose result is void if the store has failed.
func (e *Engine) admitWrite(ctx context.Context) error {
	err := e.accounts.AdmitWrite(ctx)
	return cmp.Or(e.err, err)
}

// RefuseSupersededWrite returns the refusal of the API write of ctx, whose epoch is stale. That is
// writeepoch.ErrSuperseded, after which a client repeats the write, only if the store lacks its request ID.
func (e *Engine) RefuseSupersededWrite(ctx context.Context) error {
	_, err := requestHost{e}.Write(ctx, func(finish func(*event.Event, error)) { finish(nil, writeepoch.ErrSuperseded) })
	return err
}

// writeInResidentRoom is withResidentRoom for the API write of ctx, which a later one may supersede during a bootstrap.
func (e *Engine) writeInResidentRoom(ctx context.Context, roomID, userID string, resume residentRequest) {
	e.withResidentRoom(roomID, userID, func(r *room, err error) {
		if err == nil {
			err = e.admitWrite(ctx)
		}
		resume(r, err)
	})
}
