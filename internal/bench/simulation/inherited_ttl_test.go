package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
)

// P6, P8: TestShortOutageAfterACrashLoopHidesNoLiveMember, where the observer loses its leader during the outage, and the
// live device has not resumed since the last start.
func TestFailoverDuringAnOutageAfterACrashLoopHidesNoLiveMember(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		home, observer, live := f.Servers[serverB], f.devices[1], f.devices[3]
		for index := range 8 {
			f.join(serverB, fmt.Sprint("silent", index)).Close()
			f.restartServer(serverB, func(*Server) error { time.Sleep(time.Second); return nil })
			time.Sleep(5 * time.Second)
		}
		f.requireNoError(live.verifyResumed())
		f.Network.Cut(live.hostName, home.Name)
		f.restartServer(serverB, func(*Server) error { return nil })
		time.Sleep(2 * time.Second)
		f.restartServer(serverB, func(*Server) error {
			f.Network.HealAll()
			f.nodes[0].CutPower()
			time.Sleep(limits.ConvergenceTimeout)
			return nil
		})
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(live.verifyResumed())
		if count := observer.countChanges(client.MemberRemoved, live.id); count != 0 {
			f.Errorf("the observer removed the live device %d times, expected 0", count)
		}
	})
}
