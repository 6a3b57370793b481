package gateway

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/admission"
)

func newSuspendedGate() *admission.Gate {
	gate := admission.NewGate(admission.Policy{MaxGroupSize: 1}, func() {})
	gate.Suspend()
	return gate
}

func TestConnectionAtAClosedGateTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, start := startHarness(t, func(options *Options) { options.Gates.Unmarked = newSuspendedGate() }), time.Now()
		dialled, err := h.listener.dial(t.Context(), "", "")
		checkNoError(t, err)
		// Without a request, the HTTP server would close an admitted connection at the same time.
		go func() { _, _ = io.WriteString(dialled, "GET /healthz HTTP/1.0\r\n\r\n") }()
		if _, err := dialled.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || time.Since(start) != helloTimeout {
			t.Errorf("the connection ended with %v after %v, expected a close after %v", err, time.Since(start), helloTimeout)
		}
	})
}
