package core

import (
	"testing"
	"time"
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
