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
		hold := func(ctx context.Context) {
			_, err := holdSlot(ctx, gate.slots, maxHandshakeSlotTime)
			checkNoError(t, err)
		}
		first, completeFirst := context.WithCancel(t.Context())
		hold(first)
		for range maxHandshakeCount - 1 {
			hold(t.Context())
		}
		time.AfterFunc(time.Millisecond, completeFirst)
		for _, expected := range []time.Duration{time.Millisecond, maxHandshakeSlotTime} {
			hold(t.Context())
			if elapsed := time.Since(start); elapsed != expected {
				t.Errorf("admitted after %v, expected %v", elapsed, expected)
			}
		}
	})
}
