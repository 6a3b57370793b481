package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/rooms"
)

func TestStatusCountsTheLoadedRoomsThatHaveMembers(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		expectCallCount := func(step string, expected int) {
			time.Sleep(time.Second)
			if actual := a.engine.GetStatus().CallCount; actual != expected {
				f.t.Errorf("%s: the call count is %d, expected %d", step, actual, expected)
			}
		}
		first, second := a.createRoom(), a.createRoom()
		expectCallCount("without members", 0)
		a.join("u0", first)
		a.join("u1", first).leave()
		last := a.join("u2", second)
		expectCallCount("after the joins", 2)
		last.leave()
		expectCallCount("after the last leave of a room", 1)
		time.Sleep(2 * rooms.IdleTimeout)
		expectCallCount("after the idle timeout", 1)
		a.join("u2", second)
		expectCallCount("after a join of the idle room", 2)
	})
}
