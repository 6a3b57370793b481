package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
)

// loseLeaderAfterAddition cuts the leader's power once observer lists memberID, and before that batch has reached
// another voter. The next leader needs about 2 s for its link with serverB.
func loseLeaderAfterAddition(f *nodeFixture, observer *device, memberID string, addMember func()) {
	for _, follower := range f.nodes[1:3] {
		f.Network.SetConditions(f.nodes[0].Name, follower.Name, memnet.Conditions{Latency: 25 * time.Millisecond})
	}
	addMember()
	for startedAt := time.Now(); !slices.Contains(observer.listRoster(), memberID); time.Sleep(time.Millisecond) {
		if time.Since(startedAt) > limits.ConvergenceTimeout {
			f.Fatalf("the roster of device %s lacks %s", observer.id, memberID)
		}
	}
	f.cutFromNodes(f.nodes[0])
	f.nodes[0].CutPower()
	for _, node := range f.nodes[1:] {
		f.Network.SetConditions(node.Name, f.Servers[serverB].Name, memnet.Conditions{Latency: 250 * time.Millisecond})
	}
}

func requireRemovalCount(f *nodeFixture, observer *device, memberID string, expectedCount int) {
	f.Helper()
	if count := observer.countChanges(client.MemberRemoved, memberID); count != expectedCount {
		f.Errorf("device %s removed %s %d times, expected %d", observer.id, memberID, count, expectedCount)
	}
}

// P5, P6, P8: only the lost node has shown the joiner, and its device resumes on another.
func TestResumeAfterAFailoverKeepsAMemberOfTheLastBatch(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		var joiner *device
		loseLeaderAfterAddition(f, f.devices[0], "joiner", func() { joiner = f.startDevice(deviceOptions{server: serverB, id: "joiner"}) })
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(verifyDevices(append(f.devices, joiner)...)())
		requireRemovalCount(f, f.devices[0], "joiner", 0)
	})
}

// P8: the resume waits for the joiner's server, but not for longer than the device may be unsettled.
func TestResumeOutlastsTheServerOfAnUndecidedMember(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		loseLeaderAfterAddition(f, f.devices[0], "joiner", func() { f.startDevice(deviceOptions{server: serverB, id: "joiner"}) })
		f.Servers[serverB].CutPower()
		time.Sleep(limits.ConvergenceTimeout - 2*time.Second)
		f.requireNoError(f.devices[0].verifyResumed())
		f.requireThroughout(limits.LeaseDelay, verifyDevices(f.devices[:3]...))
		f.requireSameMembership(f.devices[:3]...)
		requireRemovalCount(f, f.devices[0], "joiner", 1)
	})
}

// expireServerB cuts serverB off until its member has left every roster of serverA.
func expireServerB(f *nodeFixture) {
	f.cutServer(serverB)
	for _, node := range f.nodes {
		f.Network.Cut(node.Name, f.Servers[serverB].Name)
	}
	time.Sleep(limits.EntryTTL + 5*time.Second)
	requireRemovalCount(f, f.devices[0], "b", 1)
}

// P6, P8: the renewal that ends an expiry causes no write, so every edge counts as unchanged.
func TestEarlyAnswerKeepsAMemberThatTheLastRenewalShowed(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		expireServerB(f)
		loseLeaderAfterAddition(f, f.devices[0], "b", f.Network.HealAll)
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(verifyDevices(f.devices...)())
		requireRemovalCount(f, f.devices[0], "b", 1)
	})
}

// P3, P6: a node that never leads has shown the joiner, and the voters have not.
func TestFailoverKeepsAMemberThatAnotherEdgeShows(t *testing.T) {
	t.Parallel()
	changes := map[string]func(*nodeFixture, *device){
		"stays":            nil,
		"leaves":           func(_ *nodeFixture, joiner *device) { joiner.hangUp() },
		"loses its server": func(f *nodeFixture, _ *device) { f.Servers[serverB].CutPower() },
	}
	for name, removeJoiner := range changes {
		t.Run("the member "+name, func(t *testing.T) {
			simulateDeviceNodes(t, func(f *nodeFixture) {
				var joiner *device
				observer, laggingDevice := f.devices[3], f.devices[1]
				loseLeaderAfterAddition(f, observer, "joiner", func() { joiner = f.startDevice(deviceOptions{server: serverB, id: "joiner"}) })
				expectedAdditionCount, expectedRemovalCount := 1, 0
				if removeJoiner != nil {
					removeJoiner(f, joiner)
					expectedAdditionCount, expectedRemovalCount = 0, 1
				}
				time.Sleep(limits.ConvergenceTimeout)
				f.requireNoError(verifyDevices(f.devices[:len(f.nodes)]...)())
				requireRemovalCount(f, observer, "joiner", expectedRemovalCount)
				if count := laggingDevice.countChanges(client.MemberAdded, "joiner"); count != expectedAdditionCount {
					f.Errorf("device %s added the joiner %d times, expected %d", laggingDevice.id, count, expectedAdditionCount)
				}
			})
		})
	}
}
