package core

import (
	"cmp"
	"context"
	"errors"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A room is busy while it loads or catches up, and for its control events while a job resolves its graph. Whatever
// meets a busy room waits in the room's queue, and runs again in the turn that ends the cause.

// busyError is the error of an attempt that met a busy room.
type busyError struct {
	error
	roomID string
}

func newBusyError(roomID string) *busyError {
	return &busyError{apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, retryDelay, "the server is computing the state of room %s", roomID), roomID}
}

func (b *busyError) Unwrap() []error { return []error{b.error, call.ErrBusy} }

// enqueueIfBusy reports whether err is a *busyError, and then puts retry in its room's queue.
func (e *Engine) enqueueIfBusy(err error, retry func()) bool {
	busy, isBusy := errors.AsType[*busyError](err)
	if isBusy {
		e.waiting[busy.roomID] = append(e.waiting[busy.roomID], retry)
	}
	return isBusy
}

// resumeWaiting runs a room's queue. Parked joins follow it, so that a ban waits for none of them.
func (e *Engine) resumeWaiting(roomID string) {
	if r := e.rooms[roomID]; r != nil {
		e.migrateRoom(r)
	}
	queue := e.waiting[roomID]
	delete(e.waiting, roomID)
	for _, retry := range queue {
		retry()
	}
	e.calls.ResumeJoins(roomID)
}

// runRequest calls start in a turn, and returns the error that start passes to finish, in that turn or a later one. After
// a *busyError it calls start again.
func (e *Engine) runRequest(ctx context.Context, queue lane, start func(finish func(error))) error {
	results := make(chan error, 1)
	var attempt func()
	finish := func(err error) {
		isEnqueued := e.enqueueIfBusy(err, attempt)
		if !isEnqueued {
			results <- err
		}
	}
	var request roomsync.Request
	attempt = func() {
		if ctx.Err() == nil {
			request.ArrivedAt = cmp.Or(request.ArrivedAt, e.now)
			e.request = request
			start(finish)
		}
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

// updateWhenIdle runs change in a turn, and again for as long as it fails with a *busyError.
func (e *Engine) updateWhenIdle(ctx context.Context, queue lane, change func() error) error {
	return e.runRequest(ctx, queue, func(finish func(error)) { finish(change()) })
}
