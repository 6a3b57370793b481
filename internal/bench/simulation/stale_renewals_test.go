package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
)

// P3: server B loses the leave, and reaches only servers that never had it.
func TestServerThatLostAPeersLeaveDoesNotListTheLeaverAgain(t *testing.T) {
	const serverD = 3
	simulateRoom(t, 4, func(f *fixture) {
		a, leaver, b, c, d := f.join(serverA, "a"), f.join(serverA, "leaver"), f.join(serverB, "b"), f.join(serverC, "c"), f.join(serverD, "d")
		f.waitUntil(10*time.Second, f.verifyCall(a, leaver, b, c, d))
		time.Sleep(time.Second)
		f.requireNoError(f.Servers[serverB].CopyData(0))
		f.cutServer(serverC)
		f.cutServer(serverD)
		leaver.hangUp()
		verifyAbsence := func() error {
			if roster, _ := f.readRoster(b); slices.Contains(roster, "leaver") {
				return fmt.Errorf("server B lists the leaver: %v", roster)
			}
			return nil
		}
		f.waitUntil(time.Second, verifyAbsence)
		f.cutServer(serverA)
		f.restartServer(serverB, restoreFirstCopy)
		for _, first := range f.Servers[serverB:] {
			for _, second := range f.Servers[serverB:] {
				f.Network.Heal(first.Name, second.Name)
			}
		}
		f.requireThroughout(limits.ConvergenceTimeout, verifyAbsence)
		f.requireThroughout(10*time.Second, f.verifyCall(b, c, d))
		f.Network.HealAll()
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, c, d))
		f.requireSameMembership(a, b, c, d)
		if count := c.countChanges(client.MemberRemoved, "a"); count != 1 {
			f.Errorf("c removed device a %d times, expected 1", count)
		}
	})
}

func TestServersThatRestartTogetherHideNoMemberOnAThird(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b, c := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")
		f.waitUntil(10*time.Second, f.verifyCall(a, b, c))
		f.restartServer(serverA, func(*Server) error {
			f.restartServer(serverB, func(*Server) error { time.Sleep(3 * time.Second); return nil })
			time.Sleep(limits.ResumeGrace)
			return nil
		})
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, c))
		if count := c.countChanges(client.MemberRemoved, "a"); count != 0 {
			f.Errorf("c removed device a %d times, expected 0", count)
		}
	})
}

// P3: server B starts while a's entry is absent, and server A then restarts with the same absences.
func TestRestartedPeerGetsAnAbsentEntryAfterItsOriginRestartsAgain(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b, c := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")
		f.waitUntil(10*time.Second, f.verifyCall(a, b, c))
		a.host.PowerOff()
		for _, server := range []int{serverA, serverB, serverA} {
			f.Servers[server].Crash()
			time.Sleep(300 * time.Millisecond)
			f.requireNoError(f.Servers[server].Start())
			time.Sleep(700 * time.Millisecond)
		}
		time.Sleep(3 * time.Second)
		if roster, err := f.readRoster(b); !slices.Contains(roster, a.id) {
			f.Errorf("server B lists %v with the error %v, expected device a as on server C", roster, err)
		}
	})
}

// P3: server 1 admits a member while server 0 has no majority, and then dies. A bare majority of server 0 is elected 5.5 s before
// its start time, and refuses server 2's forwarded renewal of that member.
func TestBareMajorityAgreesInTimeOnTheMembersOfADeadPeer(t *testing.T) {
	t.Parallel()
	for _, downtimeSeconds := range []float64{16, 16.5, 17, 17.5} {
		t.Run(fmt.Sprintf("downtime=%vs", downtimeSeconds), func(t *testing.T) {
			simulateScenarioFile(t, fmt.Sprintf(`{"seed": 1, "duration_s": 75, "servers": {"count": 3, "node_counts": [3]}, "network": {"round_trip_ms": 40},
				"call_groups": [{"count": 1, "devices": 9, "servers_per_call": 3, "phases": [
					{"at_s": 0, "action": "join"}, {"at_s": 5, "action": "leave", "count": 1, "servers": [1]}, {"at_s": 15, "action": "join"}]}],
				"faults": [{"at_s": 12, "kind": "kill", "servers": [0], "node": "follower", "for_s": 45},
					{"at_s": 12.5, "kind": "kill", "servers": [0], "node": "leader", "for_s": %v},
					{"at_s": 20, "kind": "kill", "servers": [1], "for_s": 40}]}`, downtimeSeconds))
		})
	}
}
