package gateway

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// fakeBudget is a Budget whose Wait is the function.
type fakeBudget func(ctx context.Context, class budget.Class) error

func (b fakeBudget) Wait(ctx context.Context, class budget.Class, _ int) error { return b(ctx, class) }

func (fakeBudget) Spend(int)                                      {}
func (fakeBudget) ObserveWrite(string, budget.Socket, clock.Time) {}

// holdClass returns a Budget that admits held only once released is closed.
func holdClass(held budget.Class, released <-chan struct{}) Budget {
	return fakeBudget(func(ctx context.Context, class budget.Class) error {
		if class != held {
			return nil
		}
		select {
		case <-released:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func TestConnectionWithoutBudgetTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, start := startHarness(t, func(options *Options) { options.Budget = holdClass(budget.Handshake, nil) }), time.Now()
		dialled, err := h.listener.dial(t.Context(), "", "")
		checkNoError(t, err)
		// Without a request, the HTTP server would close an admitted connection at the same time.
		go func() { _, _ = io.WriteString(dialled, "GET /healthz HTTP/1.0\r\n\r\n") }()
		if _, err := dialled.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || time.Since(start) != helloTimeout {
			t.Errorf("the connection ended with %v after %v, expected a close after %v", err, time.Since(start), helloTimeout)
		}
	})
}
