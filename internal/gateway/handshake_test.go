package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestHandshakeSlotIsFreedByCompletionOrTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, start := newHandshakeGate(), time.Now()
		first, completeFirst := context.WithCancel(t.Context())
		checkNoError(t, gate.holdSlot(first))
		for range maxHandshakeCount - 1 {
			checkNoError(t, gate.holdSlot(t.Context()))
		}
		time.AfterFunc(time.Millisecond, completeFirst)
		for _, expected := range []time.Duration{time.Millisecond, maxHandshakeSlotTime} {
			checkNoError(t, gate.holdSlot(t.Context()))
			if elapsed := time.Since(start); elapsed != expected {
				t.Errorf("admitted after %v, expected %v", elapsed, expected)
			}
		}
	})
}
