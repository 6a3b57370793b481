package core

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestErasureProbeIsConfirmedAfterAPurgeAndDeletesNothing(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.setRetention(nil)
		a, b := f.servers["a"], f.servers["b"]
		roomID, _ := f.startCall(abc[:2])
		a.visitCall("zoe", roomID)
		b.crash()
		var isConfirmed atomic.Bool
		must(0, a.engine.SendErasureProbe("b", func() { isConfirmed.Store(true) }))
		time.Sleep(5 * time.Second)
		if isConfirmed.Load() {
			t.Error("the probe is confirmed while its peer is down")
		}
		b.start()
		time.Sleep(15 * time.Second)
		if served := must(b.engine.options.Store.FindServedPurgeRequest()); served == nil || !isConfirmed.Load() {
			t.Errorf("the served purge request is %q and isConfirmed is %t, expected a purge and its confirmation", served, isConfirmed.Load())
		}
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"a": 2, "b": 2})
	})
}
