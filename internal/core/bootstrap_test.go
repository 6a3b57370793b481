package core

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
)

// suspendCreator returns a room of a, whose creator m is suspended. An entrant reaches m's quota
// before it has the room's first events, so it has to fetch those by ID.
func (f *testFederation) suspendCreator() (roomID string) {
	roomID, devices := f.startCall([]string{"m", "a"})
	f.muteServer("m")
	a, writer := f.servers["a"], f.servers["m"].newForger(roomID)
	// After a restart, an answer lists streams by incarnation.
	writer.incarnation = event.Incarnation{}
	chain := writer.signChain(testControlQuota, a.listHeads(roomID)...)
	must(0, f.injectEvents("m", "a", roomID, chain...))
	time.Sleep(time.Second)
	must(0, f.injectEvents("m", "a", roomID, a.newForger(roomID).signJoins(1, chain[len(chain)-1].ID)...))
	slices.Reverse(chain)
	must(0, f.injectEvents("m", "a", roomID, chain...))
	time.Sleep(time.Second)
	f.servers["m"].crash()
	a.crash()
	a.start()
	devices[1].connect(true)
	time.Sleep(10 * time.Second)
	return roomID
}

func TestEntrantWaitsForParentsOfASuspendedOrigin(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abm, func(f *testFederation) {
		roomID, b := f.suspendCreator(), f.servers["b"]
		b.join("u", roomID)
		synctest.Wait()
		for deadline := time.Now().Add(replication.BootstrapTimeout); !inspectRoom(b, roomID, (*rooms.Room).IsCreated) && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		if count := b.countMembers(roomID); count != 0 {
			f.t.Fatalf("b has %d members, expected only the create event", count)
		}
		b.join("v", roomID)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:b", "@v:b")
	})
}

func TestWithheldParentDelaysAnEntryAtMostUntilItsTimeout(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abm, func(f *testFederation) {
		roomID := f.suspendCreator()
		must(0, f.injectEvents("b", "a", roomID, f.servers["a"].newForger(roomID).signJoins(1, event.ID{1})...))
		f.servers["b"].join("u", roomID)
		time.Sleep(replication.BootstrapTimeout + time.Second)
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:b")
	})
}
