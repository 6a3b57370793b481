package core

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRecommitLogsNoErasedEvent(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		f.setRetention(nil)
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:1])
		a.join("zoe", roomID).leave()
		time.Sleep(time.Second)
		orphaned := &pb.LogRecord{}
		for _, stored := range a.listHistory(roomID) {
			if stored.Stream.Class == event.ClassCall {
				orphaned.Events = append(orphaned.Events, stored.Signed)
			}
		}
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		var logged []*pb.SignedEvent
		synctest.Wait() // The loop reads observeLogRecord.
		a.observeLogRecord = func(payload []byte) { logged = append(logged, must(decodeRecord(payload)).Events...) }
		must(0, a.engine.Recommit(context.Background(), [][]byte{wire.Encode(orphaned)}))
		if len(orphaned.Events) != 3 || len(logged) != 1 || must(event.Decode(logged[0])).Body.Sender != "@u:a" {
			t.Errorf("%d of %d events were logged, expected only the join of @u:a of 3", len(logged), len(orphaned.Events))
		}
	})
}
