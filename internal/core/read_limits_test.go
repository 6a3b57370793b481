package core

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// offsetWallClock adds offset to the wall time of Clock.
type offsetWallClock struct {
	clock.Clock
	offset time.Duration
}

func (c offsetWallClock) WallTime() time.Time { return c.Clock.WallTime().Add(c.offset) }

// shareRoomWithClockOffset returns a room of abc, whose owner's server a has a wall clock that is wrong by offset.
func (f *testFederation) shareRoomWithClockOffset(offset time.Duration) string {
	a := f.servers["a"]
	a.clock = offsetWallClock{f.clock, offset}
	a.restart()
	time.Sleep(time.Second)
	return f.shareRoom(abc...)
}

// R10: b has received the ban before it is connected to c again.
func TestBannedServerFetchesNoLaterStayIfTheBansClockWasAhead(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.shareRoomWithClockOffset(time.Hour)
		b.isolate()
		f.servers["a"].applyMemberAction("owner", roomID, "@u:c", requests.ActionBan)
		time.Sleep(20 * time.Second)
		b.visitCall("u", roomID)
		f.connect("a", "b")
		time.Sleep(10 * time.Second)
		f.servers["c"].restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@u:b", map[string]int{"b": 2, "c": 0})
	})
}

// D3: c had the stay before it lost its disk.
func TestRestoredFormerServerFetchesEarlierStaysIfTheKicksClockWasBehind(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.shareRoomWithClockOffset(-time.Hour)
		f.servers["b"].visitCall("u", roomID)
		f.servers["a"].applyMemberAction("owner", roomID, "@u:c", requests.ActionLeave)
		time.Sleep(10 * time.Second)
		f.servers["c"].restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@u:b", map[string]int{"b": 2, "c": 2})
	})
}

// D3: the future-dated events exceed a history page.
func TestRestoredFormerServerFetchesTheStaysAfterManyFutureDatedOnes(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc[:2], func(f *testFederation) { f.checkRestoreAfterFutureDatedStays(1500) })
}

// D3: the kick has seen neither the stay nor its control parent, and is dated before both.
func TestRestoredFormerServerFetchesTheStaysThatWereConcurrentWithItsKick(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom(abc...)
		a.isolate()
		a.applyMemberAction("owner", roomID, "@u:c", requests.ActionLeave)
		b.visitCall("concurrent", roomID)
		f.connect("a", "b")
		time.Sleep(10 * time.Second)
		b.visitCall("later", roomID)
		b.restart()
		f.servers["c"].restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@concurrent:b", map[string]int{"b": 2, "c": 2})
		f.expectCallEventCounts(roomID, "@later:b", map[string]int{"b": 2, "c": 0})
	})
}

// R10: b crashes with its link to c up, so it never sees that link end.
func TestBannedServerFetchesNoStayThatARestartedServerRecordedBeforeTheBanArrived(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, c, roomID := f.servers["a"], f.servers["b"], f.servers["c"], f.shareRoomWithClockOffset(time.Hour)
		b.visitCall("u", roomID)
		b.crash()
		a.applyMemberAction("owner", roomID, "@u:c", requests.ActionBan)
		a.crash()
		c.crash()
		b.start()
		time.Sleep(10 * time.Second)
		b.visitCall("u", roomID)
		a.start()
		time.Sleep(10 * time.Second)
		c.start()
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@u:b", map[string]int{"a": 4, "c": 2})
	})
}

func TestServerThatWasDownAtItsKickFetchesTheEarlierStays(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		c, roomID := f.servers["c"], f.shareRoomWithClockOffset(-time.Hour)
		c.crash()
		f.servers["b"].visitCall("u", roomID)
		f.servers["a"].applyMemberAction("owner", roomID, "@u:c", requests.ActionLeave)
		c.start()
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@u:b", map[string]int{"c": 2})
	})
}

// c gets the second stay of a through b alone, so its read limit on a excludes that stay.
func TestExportFailsWithoutAStayThatARevokedServerRelayed(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, c, roomID := f.servers["a"], f.servers["c"], f.shareRoom(abc...)
		a.visitCall("owner", roomID)
		f.cut("a", "c")
		time.Sleep(10 * time.Second)
		a.visitCall("owner", roomID)
		time.Sleep(10 * time.Second)
		c.leaveRoom("u", roomID)
		time.Sleep(10 * time.Second)
		a.visitCall("owner", roomID)
		f.expectCallEventCounts(roomID, "@owner:a", map[string]int{"a": 6, "c": 4})
		f.revokeServer("b")
		a.restart()
		c.restartWithEmptyDisk()
		time.Sleep(time.Minute)
		f.expectCallEventCounts(roomID, "@owner:a", map[string]int{"a": 6, "c": 2})
		expectErrorCode(f.t, c.engine.WaitForResync(f.t.Context()), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "withholds stays")
	})
}

// The later stay follows the ban, of which b may not know. c never gets it (R10), and has the earlier one or says that it may not (D3).
func TestNoClockDisclosesAStayToAFormerServer(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				random := rand.New(rand.NewPCG(seed, 0))
				for _, name := range abc {
					f.servers[name].clock = offsetWallClock{f.clock, time.Duration(random.IntN(5)-2) * time.Hour}
					f.servers[name].restart()
				}
				time.Sleep(3 * time.Second)
				a, b, c, roomID := f.servers["a"], f.servers["b"], f.servers["c"], f.shareRoom(abc...)
				b.visitCall("earlier", roomID)
				if random.IntN(4) > 0 {
					b.isolate()
				}
				a.applyMemberAction("owner", roomID, "@u:c", requests.ActionBan)
				time.Sleep(20 * time.Second)
				b.visitCall("u", roomID) // The user is in the room, so the stay has no new control parent.
				if f.getLink("a", "b") == nil {
					f.connect("a", "b")
				}
				for _, restored := range []*testServer{a, b} {
					if time.Sleep(10 * time.Second); random.IntN(3) > 0 {
						restored.restartWithEmptyDisk()
					}
				}
				time.Sleep(10 * time.Second)
				c.restartWithEmptyDisk()
				time.Sleep(20 * time.Second)
				f.expectCallEventCounts(roomID, "@u:b", map[string]int{"b": 2, "c": 0})
				if c.engine.WaitForResync(f.t.Context()) == nil {
					f.expectCallEventCounts(roomID, "@earlier:b", map[string]int{"c": 2})
				}
			})
		})
	}
}
