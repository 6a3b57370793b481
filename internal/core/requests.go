package core

import (
	"cmp"
	"context"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file connects the engine to package requests.

// requestHost implements requests.Host.
type requestHost struct{ *Engine }

func (e requestHost) Write(ctx context.Context, start func(finish func(*event.Event, error))) (*pb.Receipt, error) {
	receipt, _, err := e.WriteToQuorum(ctx, start)
	return receipt, err
}

func (e requestHost) WriteToQuorum(ctx context.Context, start func(finish func(*event.Event, error))) (_ *pb.Receipt, missingMirrors []string, _ error) {
	type result struct {
		receipt        *pb.Receipt
		missingMirrors []string
	}
	results := make(chan result, 1)
	err := e.runRequest(ctx, writeLane, func(finish func(error)) {
		if err := e.rooms.CheckReady(); err != nil {
			finish(err)
			return
		}
		if err := e.rooms.AdmitWrite(ctx); err != nil {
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
				e.loop.Pipeline.AddReceipt(eventID, needsQuorum(committed), func(receipt *pb.Receipt, missingMirrors []string) { results <- result{receipt, missingMirrors} })
			}
			finish(err)
		})
	})
	if err != nil {
		return nil, nil, e.confirmRefusal(ctx, err)
	}
	received, err := receive(ctx, e.Engine, results)
	return received.receipt, received.missingMirrors, err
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

func (e requestHost) RunWithRosters(ctx context.Context, selection rooms.Selection, change func()) error {
	var request roomsync.Request
	for {
		var changed <-chan struct{}
		err := e.updateWhenIdle(ctx, controlLane, func() error {
			request.ArrivedAt = cmp.Or(request.ArrivedAt, e.loop.Now)
			if err := e.rooms.Deferred.RequireSelected(selection); err != nil {
				return err
			}
			isComplete := e.recovery.IsServing()
			for r := range e.calls.ListAbsentRooms() {
				isComplete = isComplete && (!selection.Includes(r.ID) || e.rooms.Loaded[r.ID].RequireRoster(false) == nil)
			}
			if !isComplete {
				changed = e.rooms.ReadinessChanged
				return nil
			}
			for _, r := range rooms.ListSelected(selection, e.rooms.Loaded) {
				if err := r.RequireOperation(roomsync.ListMembers, request); err != nil {
					return err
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

// RefuseSupersededWrite returns the refusal of the API write of ctx, whose epoch is stale. That is
// writeepoch.ErrSuperseded, after which a client repeats the write, only if the store lacks its request ID.
func (e *Engine) RefuseSupersededWrite(ctx context.Context) error {
	_, err := requestHost{e}.Write(ctx, func(finish func(*event.Event, error)) { finish(nil, writeepoch.ErrSuperseded) })
	return err
}

// runRequest calls start in an iteration, and returns the error that start passes to finish, in that iteration or a later one. After
// a *rooms.BusyError it calls start again.
func (e *Engine) runRequest(ctx context.Context, queue lane, start func(finish func(error))) error {
	results := make(chan error, 1)
	var attempt func()
	finish := func(err error) {
		isEnqueued := e.rooms.EnqueueIfBusy(err, attempt)
		if !isEnqueued {
			results <- err
		}
	}
	var request roomsync.Request
	var userID, procedure string
	if e.options.DescribeRequest != nil {
		userID, procedure = e.options.DescribeRequest(ctx)
	}
	attempt = func() {
		if ctx.Err() != nil {
			return
		}
		if procedure != "" {
			if err := e.admitInput(userID, procedure); err != nil {
				finish(err)
				return
			}
		}
		request.ArrivedAt = cmp.Or(request.ArrivedAt, e.loop.Now)
		e.rooms.Request = request
		start(finish)
	}
	if err := e.submit(&task{lane: queue, change: func() error { attempt(); return nil }, needsCommit: true}); err != nil {
		return err
	}
	if len(results) > 0 {
		return <-results
	}
	result, err := receive(ctx, e, results)
	if err != nil {
		_ = e.stage(func() error { return nil }) // A running attempt may still write the caller's variables.
	}
	return cmp.Or(err, result)
}

// updateWhenIdle runs change in an iteration, and again for as long as it fails with a *rooms.BusyError.
func (e *Engine) updateWhenIdle(ctx context.Context, queue lane, change func() error) error {
	return e.runRequest(ctx, queue, func(finish func(error)) { finish(change()) })
}
