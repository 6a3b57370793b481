package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/server"
	"github.com/rollcall/rollcall/test/slow"
)

// stormFixture is a server whose devices rejoin at once.
type stormFixture struct {
	*fixture
	// rejoiners are 150 pairs, each in a call of its own. bystander has stayed connected.
	rejoiners []*device
	bystander *device
	// joinCount counts the Join requests that have reached the event loop since the heal.
	joinCount *atomic.Int64
}

// simulateRejoinStorm cuts off the rejoiners until their leases have fired, and runs test from the heal on. The event loop
// then needs joinDuration for each Join.
func simulateRejoinStorm(t *testing.T, joinDuration time.Duration, test func(stormFixture)) {
	simulateRoom(t, 1, func(f *fixture) {
		var isSlow atomic.Bool
		var joinCount atomic.Int64
		home := f.Servers[serverA]
		home.editOptions = func(options *server.Options) {
			options.BeforeJoin = func() {
				if joinCount.Add(1); isSlow.Load() {
					time.Sleep(joinDuration)
				}
			}
		}
		f.restartServer(serverA, nil)
		time.Sleep(limits.GracePeriod)
		bystander := f.join(serverA, "bystander")
		members := slices.Concat(f.joinPairs(150)...)
		for _, member := range members {
			member.disconnect()
		}
		time.Sleep(limits.LeaseDelay + 10*time.Second)
		joinCount.Store(0)
		isSlow.Store(true)
		defer isSlow.Store(false)
		f.Network.HealAll()
		test(stormFixture{f, members, bystander, &joinCount})
	})
}

// The edge's last batch outlasts the run, and its rejoins then read a closed store.
func TestStopDuringARejoinStormDoesNotPanic(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRejoinStorm(t, 50*time.Millisecond, func(f stormFixture) {
		time.Sleep(15 * time.Second)
		home := f.Servers[serverA]
		home.Terminate()
		home.editOptions = nil
		f.requireNoError(home.Start())
		f.waitUntil(30*time.Second, verifyPairs(slices.Collect(slices.Chunk(f.rejoiners, 2))))
	})
}

// joinPairs fills callCount calls with two senders of server A each, which use its nodes in turn.
func (f *fixture) joinPairs(callCount int) (pairs [][]*device) {
	for callIndex := range callCount {
		f.createRoom()
		var pair []*device
		for index := range 2 {
			number := 2*callIndex + index
			pair = append(pair, f.startDevice(deviceOptions{id: fmt.Sprint("member", number), nodeIndex: number % len(f.Servers[serverA].Nodes)}))
		}
		pairs = append(pairs, pair)
	}
	f.waitUntil(time.Minute, verifyPairs(pairs))
	return pairs
}

func verifyPairs(pairs [][]*device) func() error {
	return func() error {
		for _, pair := range pairs {
			if err := verifyMedia(pair, pair); err != nil {
				return err
			}
		}
		return nil
	}
}

// countUnjoined returns how many of devices are not in the phase Joined.
func countUnjoined(devices []*device) int {
	return len(slices.DeleteFunc(slices.Clone(devices), func(d *device) bool { return d.verifyResumed() == nil }))
}

// P3, P5, P6: a refused resume and a rejoin for each device need 30 s of the event loop.
func TestRejoinStormDrainsAtTheRateOfTheEventLoop(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRejoinStorm(t, 50*time.Millisecond, func(f stormFixture) {
		time.Sleep(time.Minute)
		if count := countUnjoined(f.rejoiners); count > 0 {
			f.Errorf("%d devices have not rejoined after %d requests, and the first has the error: %v", count, f.joinCount.Load(), f.rejoiners[0].GetState().Err)
		}
	})
}

// P6: the bystander sends a keep-alive every 4 s.
func TestKeepAlivesPassTheJoinsOfOtherDevices(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRejoinStorm(t, 100*time.Millisecond, func(f stormFixture) {
		time.Sleep(2 * time.Minute)
		f.requireSameMembership(f.bystander)
	})
}

// P6: the keep-alives wait in the leader's own edge, and in the inboxes of both followers.
func TestKeepAlivesOfEveryNodePassItsRejoins(t *testing.T) {
	slow.SkipIfShort(t)
	simulateNodes(t, func(f *nodeFixture) {
		var isSlow atomic.Bool
		for _, node := range f.nodes {
			node.editOptions = func(options *server.Options) {
				options.BeforeJoin = func() {
					if isSlow.Load() {
						time.Sleep(100 * time.Millisecond)
					}
				}
			}
			node.Terminate()
			f.requireNoError(node.Start())
			time.Sleep(limits.GracePeriod)
		}
		var bystanders []*device
		for index := range f.nodes {
			bystanders = append(bystanders, f.joinNode(index, fmt.Sprint("bystander", index)))
		}
		rejoiners := slices.Concat(f.joinPairs(150)...)
		for _, rejoiner := range rejoiners {
			rejoiner.disconnectFromNodes()
		}
		time.Sleep(limits.LeaseDelay + 10*time.Second)
		isSlow.Store(true)
		defer isSlow.Store(false)
		f.Network.HealAll()
		time.Sleep(2 * time.Minute)
		f.requireSameMembership(bystanders...)
		if count := countUnjoined(rejoiners); count > 0 {
			f.Errorf("%d devices have not rejoined", count)
		}
	})
}

// P6: the bystander loses only its connection, while the rejoins need over 30 s of the event loop.
func TestResumePassesTheJoinsOfOtherDevices(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRejoinStorm(t, 200*time.Millisecond, func(f stormFixture) {
		time.Sleep(10 * time.Second)
		f.bystander.host.Crash()
		time.Sleep(3 * time.Minute)
		f.requireSameMembership(f.bystander)
	})
}

// P5: the events of three peers need about half of the event loop, and the joins all of it for 30 s.
func TestJoinsYieldToTheRenewalsOfLatePeers(t *testing.T) {
	slow.SkipIfShort(t)
	const serverCount, joinerCount = 4, 600
	simulateRoom(t, serverCount, func(f *fixture) {
		var isSlow atomic.Bool
		sleepIfSlow := func(duration time.Duration) func() {
			return func() {
				if isSlow.Load() {
					time.Sleep(duration)
				}
			}
		}
		f.Servers[serverA].editOptions = func(options *server.Options) {
			options.BeforeIteration, options.BeforeJoin = sleepIfSlow(time.Millisecond), sleepIfSlow(50*time.Millisecond)
		}
		f.restartServer(serverA, nil)
		time.Sleep(limits.GracePeriod)
		var members, updaters []*device
		for index := range serverCount {
			members = append(members, f.join(index, fmt.Sprint("member", index)))
		}
		f.createRoom()
		f.join(serverA, "observer")
		for index := range 30 {
			updaters = append(updaters, f.startDevice(deviceOptions{server: 1 + index%3, id: fmt.Sprint("updater", index), isListener: true}).waitJoined())
		}
		var roomIDs []string
		for range joinerCount / 10 {
			f.createRoom()
			roomIDs = append(roomIDs, f.roomID)
		}
		isSlow.Store(true)
		defer isSlow.Store(false)
		for _, updater := range updaters {
			f.runUntilCleanup(func(ctx context.Context) {
				for revision := 0; ctx.Err() == nil && isSlow.Load(); revision++ {
					_, _ = updater.Update(ctx, false, fmt.Append(nil, revision)) // It fails only at the end of the test.
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		var joiners []*device
		for index := range joinerCount {
			f.roomID = roomIDs[index%len(roomIDs)]
			joiners = append(joiners, f.startDevice(deviceOptions{id: fmt.Sprint("joiner", index), isListener: true}))
		}
		f.requireThroughout(30*time.Second, func() error { return verifyMedia(members, members) })
		if count := joinerCount - countUnjoined(joiners); count < 30 {
			f.Errorf("%d devices have joined, expected at least 30", count)
		}
	})
}
