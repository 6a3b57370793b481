//go:build knownissues

package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
)

// P3: TestServerThatLostAPeersLeaveDoesNotListTheLeaverAgain of the simulation, while server c keeps the room at version 2.
func TestLostLeaveOfAPeerStaysInARoomOfVersion2(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		f.roomSupports.Store("c", federation.SupportPartial)
		roomID, devices := f.startCall(abc)
		b := f.servers["b"]
		snapshot := b.copyDisk()
		f.servers["c"].isolate()
		devices[0].leave()
		time.Sleep(time.Second)
		f.servers["a"].crash()
		b.crash()
		b.disk = snapshot
		b.start()
		devices[1].connect(true)
		time.Sleep(limits.ConvergenceTimeout)
		f.expectRoster(roomID, []string{"b"}, "@u:b", "@u:c")
	})
}

// P3: TestShortOutageAfterACrashLoopHidesNoLiveMember of the simulation, while server b keeps the room at version 2.
func TestOutageAfterACrashLoopHidesNoLiveMemberInARoomOfVersion2(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.roomSupports.Store("b", federation.SupportPartial)
		roomID, devices := f.startCall(abc[:2])
		a := f.servers["a"]
		for index := range 8 {
			a.join(fmt.Sprint("silent", index), roomID)
			time.Sleep(time.Second)
			a.restart()
			devices[0].connect(true)
			time.Sleep(5 * time.Second)
		}
		a.crash()
		time.Sleep(limits.ConvergenceTimeout)
		if users := f.servers["b"].listUsers(roomID); !slices.Contains(users, "@u:a") {
			t.Errorf("the roster of server b is %v, expected the live member @u:a", users)
		}
	})
}
