package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestLateReplayOfAnErasedUsersJoinLeavesNoStay(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.setRetention(nil)
		a := f.servers["a"]
		roomID, devices := f.startCall(abc[:2])
		must(0, a.joinRoom("zoe", roomID))
		backup := a.copyDisk()
		a.restart()
		a.isolate()
		time.Sleep(5 * time.Second)
		a.join("zoe", roomID)
		time.Sleep(time.Second)
		lost := &pb.LogRecord{}
		for _, stored := range a.listHistory(roomID) {
			if stored.Stream.Class == event.ClassCall && stored.Body.Sender == "@zoe:a" {
				lost.Events = append(lost.Events, stored.Signed)
			}
		}
		if len(lost.Events) != 1 || must(event.Decode(lost.Events[0])).Body.Sequence != 1 {
			t.Fatalf("the lost run has %d call events of the user, expected its first event", len(lost.Events))
		}
		a.crash()
		a.disk = backup
		a.start()
		devices[0].connect(true)
		time.Sleep(15 * time.Second)
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)

		a.replayLate(wire.Encode(lost))
		devices[0].connect(true)
		time.Sleep(time.Minute)
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"a": 0, "b": 0})
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
	})
}
