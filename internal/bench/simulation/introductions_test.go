package simulation

import (
	"fmt"
	"testing"
	"time"
)

// simulateLinkedServers runs test in a room with a member on each of the first two of four servers, which are all linked.
func simulateLinkedServers(t *testing.T, test func(f *fixture, members []*device)) {
	simulateRoom(t, 4, func(f *fixture) {
		for server, s := range f.Servers {
			s.SetSyncDelay(0)
			f.join(server, fmt.Sprint("linker", server))
		}
		f.createRoom()
		members := []*device{f.join(serverA, "a"), f.join(serverB, "b")}
		time.Sleep(time.Second)
		test(f, members)
	})
}

func TestIntroductionSavesAFirstJoinHalfARoundTrip(t *testing.T) {
	simulateLinkedServers(t, func(f *fixture, members []*device) {
		members = append(members, f.startDevice(deviceOptions{server: serverC, id: "c", latency: time.Microsecond}))
		time.Sleep(defaultRoundTrip * 7 / 4)
		f.requireNoError(members[2].verifyResumed())
		if roster := members[2].listRoster(); len(roster) != len(members) {
			f.Errorf("the roster is %v, expected the member of serverB too, before its answer to the newcomer could have arrived", roster)
		}
		f.waitUntil(time.Second, f.verifyCall(members...))
	})
}

func TestIntroductionConnectsServersThatEnterTogether(t *testing.T) {
	simulateLinkedServers(t, func(f *fixture, _ []*device) {
		joiners := []*device{
			f.startDevice(deviceOptions{server: serverC, id: "c", latency: time.Microsecond}),
			f.startDevice(deviceOptions{server: serverC + 1, id: "d", latency: time.Microsecond}),
		}
		time.Sleep(defaultRoundTrip * 11 / 4)
		f.requireNoError(verifyMedia(joiners, joiners))
	})
}
