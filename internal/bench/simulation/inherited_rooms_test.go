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
func TestHandoverKeepsTheExpiryOfEachMember(t *testing.T) {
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

// P6, P8: a new leader waits 1 s for its rooms, and then serves without those that are still loading.
func TestHandoverKeepsTheMembersOfASlowRoom(t *testing.T) {
	t.Parallel()
	for _, loadDuration := range []time.Duration{1010 * time.Millisecond, 1100 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second} {
		for _, handoverCount := range []int{1, 2} {
			for _, isPeerPaused := range []bool{false, true} {
				t.Run(fmt.Sprintf("load=%v/handovers=%d/paused_peer=%t", loadDuration, handoverCount, isPeerPaused), func(t *testing.T) {
					simulateNodesWith(t, Options{LoadDuration: loadDuration}, func(f *nodeFixture) {
						if isPeerPaused {
							f.requireNoError(f.Servers[serverB].Pause())
						}
						for range handoverCount {
							leader := f.findLeaderNode()
							if isPeerPaused { // Only the nodes' memory then has the date of the peer's last renewal.
								f.pauseNodes(limits.MaxLeaderStall+500*time.Millisecond, leader)
							} else {
								leader.Terminate()
								f.requireNoError(leader.Start())
							}
							time.Sleep(1300 * time.Millisecond)
						}
						time.Sleep(limits.ConvergenceTimeout)
						if isPeerPaused {
							f.requireNoError(f.Servers[serverB].Resume())
						}
						f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(f.devices...))
						for _, observer := range f.devices {
							for _, member := range f.devices {
								if count := observer.countChanges(client.MemberRemoved, member.id); count != 0 {
									f.Errorf("device %s removed device %s %d times, expected 0", observer.id, member.id, count)
								}
							}
						}
					})
				})
			}
		}
	}
}
