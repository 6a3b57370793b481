package gateway

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/rollcall/rollcall/internal/arrival"
	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/tcp"
	"github.com/rollcall/rollcall/internal/wire"
)

func TestMarkedConnectionPassesUnmarkedOnesThatHoldEveryDescriptor(t *testing.T) {
	for _, connectionLimit := range []int{3, 100} {
		listener, err := tcp.Listen("127.0.0.1:0")
		checkNoError(t, err)
		listener.(*tcp.Listener).SetLimit(connectionLimit)
		g := &Gateway{options: Options{Arrivals: arrival.NewTracker(clock.System{}), Gates: Gates{Unmarked: newSuspendedGate()}}}
		// The context ends before the unmarked connections time out.
		ctx, cancel := context.WithTimeout(t.Context(), helloTimeout/2)
		gated := g.startGatedListener(ctx, listener)
		const marked = "GET /v1/device?" + wire.ResumeMark
		for _, request := range []string{"GET /", "GET /", "GET /", marked} {
			dialled, err := tcp.Dial(ctx, "tcp", listener.Addr().String())
			checkNoError(t, err)
			_, err = io.WriteString(dialled, request)
			checkNoError(t, errors.Join(err, dialled.Close()))
		}
		accepted, err := gated.Accept()
		checkNoError(t, err)
		if request, err := io.ReadAll(accepted); err != nil || string(request) != marked {
			t.Errorf("limit %d: the admitted connection has %q and error %v, expected %q", connectionLimit, request, err, marked)
		}
		cancel()
		checkNoError(t, errors.Join(accepted.Close(), listener.Close()))
		g.tasks.Wait()
	}
}
