package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/stream"
)

// forkStayOfZoe gives the sequence numbers of a stay of @zoe:a to the events that writeOther commits after a rollback.
func (f *testFederation) forkStayOfZoe(writeOther func(roomID string)) (roomID string) {
	f.setRetention(nil)
	a := f.servers["a"]
	roomID = f.shareRoom("a", "b")
	a.writeAsRuns(roomID, stream.ReuseThreshold)
	backup := a.copyDisk()
	a.restartWithStreamIndex(0)
	time.Sleep(15 * time.Second)
	a.visitCall("zoe", roomID)

	a.crash()
	a.disk = backup
	a.restartWithStreamIndex(0)
	a.isolate()
	time.Sleep(15 * time.Second)
	writeOther(roomID)
	f.connect("a", "b")
	f.connect("a", "c")
	time.Sleep(10 * time.Second)
	f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"a": 2, "b": 2})
	return roomID
}

// expectLaterCall restarts server a, and requires that all servers, c for the first time, agree on a call and on the stay of @other:a.
func (f *testFederation) expectLaterCall(roomID string, otherEventCount int) {
	f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"a": 0, "b": 0})
	f.expectCallEventCounts(roomID, "@other:a", map[string]int{"a": otherEventCount, "b": otherEventCount})
	f.servers["a"].restart()
	time.Sleep(15 * time.Second)
	for _, name := range abc {
		f.servers[name].join("u", roomID)
		time.Sleep(15 * time.Second)
	}
	time.Sleep(time.Minute)
	f.expectRoster(roomID, abc, "@u:a", "@u:b", "@u:c")
	f.expectCallEventCounts(roomID, "@other:a", map[string]int{"c": otherEventCount})
	f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"c": 0})
}

func TestStayThatSharesItsSequenceNumbersIsErasedAlone(t *testing.T) {
	for name, idleDuration := range map[string]time.Duration{"active room": 0, "idle room": 15 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a := f.servers["a"]
				roomID := f.forkStayOfZoe(func(roomID string) { a.visitCall("other", roomID) })
				time.Sleep(idleDuration)
				a.eraseUser("zoe")
				time.Sleep(time.Minute)
				f.expectLaterCall(roomID, 2)
			})
		})
	}
}

func TestErasureOfAForkedStayWaitsForTheEndOfTheOther(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a := f.servers["a"]
		var other *testDevice
		roomID := f.forkStayOfZoe(func(roomID string) {
			other = a.join("other", roomID)
			a.visitCall("third", roomID)
		})
		a.eraseUser("zoe")
		time.Sleep(time.Minute)
		f.expectRoster(roomID, abc[:2], "@other:a")
		other.leave()
		time.Sleep(3 * time.Minute)
		// Only its join is displaced, and the copy of that follows one of its leave.
		f.expectLaterCall(roomID, 3)
	})
}
