//go:build knownissues

package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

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

// P5: the limit is below one packet for each device and second, because the simulation saves the packets of TLS.
func TestRestartUnderAShortPacketBudgetMutesNobody(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		pairs := f.joinPairs(150)
		f.Servers[serverA].host.SetPacketLimit(180, 9)
		f.restartServer(serverA, func(*Server) error { time.Sleep(limits.KeyValidity); return nil })
		time.Sleep(10 * time.Second)
		if err := verifyPairs(pairs)(); err != nil {
			f.Errorf("10 s after the start: %v", err)
		}
	})
}

// P3, P5: TestRestoreAndKeysOvertakeARefillAt32Kilobits, at half that rate.
func TestRestoreAndKeysOvertakeARefillAt16Kilobits(t *testing.T) {
	requireRestoreBesideARefill(t, 16_000)
}

// P5: the second rotation starts less than 7 s before its deadline.
func TestSlowReceiverMissesNoFrameAfterRepeatedHangUps(t *testing.T) { simulateSlowReceiver(t, 2) }

// P8: each remaining node can afford one write for each of its devices and second.
func TestDevicesOfALostNodeSettleInTimeUnderAShortPacketBudget(t *testing.T) {
	simulate(t, Options{ServerCount: 1, NodeCounts: []int{3}}, func(f *fixture) {
		pairs, nodes := f.joinPairs(225), f.Servers[serverA].Nodes
		time.Sleep(limits.GracePeriod)
		for _, node := range nodes {
			node.host.SetPacketLimit(230, 11)
		}
		time.Sleep(10 * time.Second)
		f.requireNoError(verifyPairs(pairs)())
		nodes[0].CutPower()
		time.Sleep(10 * time.Second)
		if late := slices.DeleteFunc(slices.Concat(pairs...), func(member *device) bool { return member.verifyResumed() == nil }); len(late) > 0 {
			f.Errorf("%d devices have not resumed 10 s after the loss", len(late))
		}
	})
}

// P1, P8: TestJoinOnADistantPeerSurvivesAFailover on a large server.
func TestJoinOnADistantPeerReachesADeferredRoom(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) { f.requireJoinAcrossAFailover(0, func() {}) })
}

// P1, P8: TestJoinOnADistantPeerSurvivesAFailover with slow fsyncs.
func TestJoinOnADistantPeerSurvivesASlowFailover(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.requireJoinAcrossAFailover(0, func() {
			for _, node := range f.nodes[1:] {
				time.AfterFunc(5*time.Second, node.BeginDiskFault(DiskFault{SyncDelay: 500 * time.Millisecond}))
			}
		})
	})
}

// P5: the server can afford two packets a second for each member, but its kernel answers every dial.
func TestFloodOfJoinersMutesNoMember(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		pairs := f.joinPairs(50)
		time.Sleep(10 * time.Second)
		f.Servers[serverA].host.SetPacketLimit(200, 10)
		f.requireThroughout(20*time.Second, verifyPairs(pairs))
		f.createRoom()
		for index := range 1000 {
			f.startDevice(deviceOptions{id: fmt.Sprint("joiner", index), isListener: true})
			time.Sleep(2 * time.Millisecond)
		}
		for range 30 {
			time.Sleep(time.Second)
			if err := verifyPairs(pairs)(); err != nil {
				f.Fatalf("during the flood: %v", err)
			}
		}
	})
}
