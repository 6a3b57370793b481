package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/server"
)

// P3 to P6. A server of one or three nodes gets a storm of rejoins, and then 2 to 10 times the joins that its event loop can take.
// Meanwhile its running call keeps every frame and membership, members reconnect and leave in time, and a ban holds. Each
// request then costs the loop one decision.
func TestSlowEventLoopSchedules(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			options := Options{ServerCount: 2, NodeCounts: []int{1 + 2*random.IntN(2)}, RoundTrip: defaultRoundTrip}
			simulate(t, options, func(f *fixture) { f.runSlowEventLoopSchedule(random) })
		})
	}
}

func (f *fixture) runSlowEventLoopSchedule(random *rand.Rand) {
	const rejoinerPairCount, joinerCount = 60, 200
	joinDuration, nodes := time.Duration(20+random.IntN(60))*time.Millisecond, f.Servers[serverA].Nodes
	var isSlow atomic.Bool
	var joinCount atomic.Int64
	for _, node := range nodes {
		node.editOptions = func(options *server.Options) {
			options.BeforeJoin = func() {
				if isSlow.Load() {
					joinCount.Add(1)
					time.Sleep(joinDuration)
				}
			}
		}
		node.Terminate()
		f.requireNoError(node.Start())
		time.Sleep(limits.GracePeriod)
	}
	startDevice := func(id string) *device {
		return f.startDevice(deviceOptions{id: id, nodeIndex: random.IntN(len(nodes))})
	}
	rejoiners := slices.Concat(f.joinPairs(rejoinerPairCount)...)
	var joinerRoomIDs []string
	for range joinerCount / 5 {
		f.createRoom()
		joinerRoomIDs = append(joinerRoomIDs, f.roomID)
	}
	f.createRoom()
	callRoomID, members := f.roomID, []*device{f.join(serverB, "remote"), startDevice("first").waitJoined(), startDevice("second").waitJoined()}
	reconnector, leaver, banned := startDevice("reconnector").waitJoined(), startDevice("leaver").waitJoined(), startDevice("banned").waitJoined()
	for _, rejoiner := range rejoiners {
		rejoiner.disconnectFromNodes()
	}
	time.Sleep(limits.LeaseDelay + 10*time.Second)

	isSlow.Store(true)
	defer isSlow.Store(false)
	f.Network.HealAll()
	f.runUntilCleanup(func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
			if err := verifyMedia(members, members); err != nil && isSlow.Load() {
				f.Error(err)
				return
			}
		}
	})
	var joiners []*device
	spacing := joinDuration / time.Duration(2+random.IntN(9))
	for index := range joinerCount {
		f.roomID = joinerRoomIDs[index%len(joinerRoomIDs)]
		joiners = append(joiners, startDevice(fmt.Sprint("joiner", index)))
		time.Sleep(spacing)
	}
	f.roomID = callRoomID

	// A request of the highest classes waits only for the smallest windows, of 4 requests for each node, and for their growth.
	urgentTimeout := 2*time.Second + time.Duration(8*len(nodes))*joinDuration
	actions := []func(){
		func() {
			reconnector.host.Crash()
			time.Sleep(100 * time.Millisecond)
			f.waitUntil(urgentTimeout, reconnector.verifyResumed)
		},
		func() {
			requestedAt := time.Now()
			if leaver.hangUp(); time.Since(requestedAt) > urgentTimeout {
				f.Errorf("the leave took %v, expected at most %v", time.Since(requestedAt), urgentTimeout)
			}
		},
		func() { f.banUser(banned) },
	}
	random.Shuffle(len(actions), func(first, second int) { actions[first], actions[second] = actions[second], actions[first] })
	for _, act := range actions {
		act()
	}
	time.Sleep(15 * time.Second)
	f.requireNoError(banned.verifyLockout(members...))
	f.requireNoError(leaver.verifyLockout(members...))

	// A rejoin follows a refused resume.
	expectedCount := int64(2*len(rejoiners) + joinerCount + 1)
	f.waitUntil(time.Duration(expectedCount)*joinDuration, func() error {
		if count := countUnjoined(slices.Concat(rejoiners, joiners)); count > 0 {
			return fmt.Errorf("%d devices have not joined", count)
		}
		return nil
	})
	f.requireSameMembership(slices.Concat(members, joiners, []*device{reconnector})...)
	if count := joinCount.Load(); count > expectedCount*11/10 {
		f.Errorf("the event loop got %d joins, expected about %d", count, expectedCount)
	}
}
