//go:build knownissues

package core

import (
	"context"
	"testing"
	"time"
)

func TestReplayOfTwoConcurrentRulesUndoesNoSuspension(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, now := f.servers["a"], f.clock.WallTime()
		f.startCall(abc[:1])
		must(0, a.engine.Replay(encodeAccessRecord(false, now.Add(time.Hour).UnixMilli(), 0), encodeAccessRecord(true, now.UnixMilli(), 0)))
		if len(must(a.engine.ListDenials(context.Background()))) == 0 {
			t.Error("the lost reinstatement has undone the later suspension")
		}
	})
}
