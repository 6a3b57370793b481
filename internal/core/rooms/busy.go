package rooms

import (
	"errors"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/call"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A room is busy while it loads or catches up, and for its control events while a job resolves its graph. Whatever
// meets a busy room waits in the room's queue, and runs again in the iteration that ends the cause.

// BusyError is the error of an attempt that met a busy room.
type BusyError struct {
	error
	roomID string
}

// NewBusyError returns the error for roomID.
func NewBusyError(roomID string) *BusyError {
	return &BusyError{apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, retryDelay, "the server is computing the state of room %s", roomID), roomID}
}

func (b *BusyError) Unwrap() []error { return []error{b.error, call.ErrBusy} }

// EnqueueIfBusy reports whether err is a *BusyError, and then puts retry in its room's queue.
func (t *Table) EnqueueIfBusy(err error, retry func()) bool {
	busy, isBusy := errors.AsType[*BusyError](err)
	if isBusy {
		t.waiting[busy.roomID] = append(t.waiting[busy.roomID], retry)
	}
	return isBusy
}

// ResumeWaiting runs a room's queue. Parked joins follow it, so that a ban waits for none of them.
func (t *Table) ResumeWaiting(roomID string) {
	if r := t.Loaded[roomID]; r != nil {
		r.Migrate()
	}
	queue := t.waiting[roomID]
	delete(t.waiting, roomID)
	for _, retry := range queue {
		retry()
	}
	t.Calls.ResumeJoins(roomID)
}
