package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A record that returns late enters the log as it is, so only a compaction can remove the erased stay again.
func TestLateRecordWithAnErasedStayRequestsACompaction(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		f.setRetention(nil)
		a, roomID := f.servers["a"], f.shareRoom("a")
		a.visitCall("zoe", roomID)
		late := &pb.LogRecord{}
		for _, stored := range a.listHistory(roomID) {
			if stored.Stream.Class == event.ClassCall {
				late.Events = append(late.Events, stored.Signed)
			}
		}
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		if needsCompaction := must(a.engine.options.Store.NeedsLogCompaction()); len(late.Events) != 2 || needsCompaction {
			t.Fatalf("the stay has %d events and needsCompaction is %t, expected 2 and false", len(late.Events), needsCompaction)
		}
		a.retentionPeriod = nil // Its worker would take the request.
		a.replayLate(wire.Encode(late))
		f.expectCallEventCounts(roomID, a.getUserID("zoe"), map[string]int{"a": 0})
		if !must(a.engine.options.Store.NeedsLogCompaction()) {
			t.Error("the log has the erased stay again, and no compaction is requested")
		}
	})
}
