package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
)

func TestEntrantsFindEachOtherAfterTheirRestarts(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.servers["a"].createRoom()
		f.cut("b", "c")
		devices := []*testDevice{f.servers["b"].join("u", roomID), f.servers["c"].join("u", roomID)}
		time.Sleep(2*linkDelay + time.Millisecond)
		f.servers["a"].crash()
		time.Sleep(time.Second)
		for index, name := range abc[1:] {
			f.expectRoster(roomID, []string{name}, "@u:"+name)
			f.servers[name].restart()
			devices[index].connect(true)
		}
		time.Sleep(10 * time.Second)
		f.expectRoster(roomID, abc[1:], "@u:b", "@u:c")
		for _, name := range abc[1:] {
			if markers := must(f.servers[name].engine.options.Store.ListFetchMarkers()); len(markers) > 0 {
				t.Errorf("server %s has the markers %v after the confirmation, expected none", name, markers)
			}
		}
	})
}

// Server a bans the user for whom b has entered, and dies without b's join. Only c, which b does not know, has the ban.
func TestUnconfirmedEntrantLearnsOfItsUsersBan(t *testing.T) {
	for _, wasInRoom := range []bool{false, true} {
		runFederation(t, abc, func(f *testFederation) {
			a, b := f.servers["a"], f.servers["b"]
			roomID := a.createRoom()
			if wasInRoom {
				must(0, b.joinRoom("earlier", roomID))
				b.leaveRoom("earlier", roomID)
				time.Sleep(time.Minute)
			}
			b.join("u", roomID)
			time.Sleep(2*linkDelay + time.Millisecond)
			b.isolate()
			b.join("second", roomID)
			a.applyMemberAction("owner", roomID, "@u:b", requests.ActionBan)
			f.servers["c"].join("u", roomID)
			time.Sleep(3 * time.Second)
			f.expectRoster(roomID, []string{"b"}, "@second:b", "@u:b")
			a.crash()
			f.connect("b", "c")
			time.Sleep(10 * time.Second)
			f.expectRoster(roomID, abc[1:], "@second:b", "@u:c")
		})
	}
}
