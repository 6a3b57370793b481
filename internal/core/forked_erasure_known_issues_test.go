//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/stream"
)

func TestStayThatSharesItsSequenceNumbersIsErasedAlone(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		f.setRetention(nil)
		a := f.servers["a"]
		roomID := f.shareRoom("a", "b")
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
		a.visitCall("other", roomID)
		f.connect("a", "b")
		f.connect("a", "c")
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"a": 2, "b": 2})

		a.eraseUser("zoe")
		time.Sleep(time.Minute)
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"a": 0, "b": 0})
		f.expectCallEventCounts(roomID, "@other:a", map[string]int{"a": 2, "b": 2})

		a.restart()
		time.Sleep(15 * time.Second)
		for _, name := range abc {
			f.servers[name].join("u", roomID)
			time.Sleep(15 * time.Second)
		}
		time.Sleep(time.Minute)
		f.expectRoster(roomID, abc, "@u:a", "@u:b", "@u:c")
		f.expectCallEventCounts(roomID, "@other:a", map[string]int{"c": 2})
	})
}
