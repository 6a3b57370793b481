package simulation

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/test/slow"
)

// P5: a shed join must complete once the overload has ended.
func TestJoinersGetInPromptlyAfterALongOverload(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 1, func(f *fixture) { f.requireRedialsAfterOverload(100) })
}

// requireRedialsAfterOverload spreads 200 joiners over callCount calls.
func (f *fixture) requireRedialsAfterOverload(callCount int) {
	roomIDs := make([]string, callCount)
	for index := range roomIDs {
		if index > 0 {
			f.createRoom()
		}
		roomIDs[index] = f.roomID
	}
	f.limitPacketBudget(200)
	endsAt := time.Now().Add(70 * time.Second)
	f.dialUntil(endsAt, 3000)
	time.Sleep(10 * time.Second)
	joiners, hasDialed := make([]*device, 200), make([]atomic.Bool, 200)
	for index := range joiners {
		recordDial := func(connection net.Conn) net.Conn {
			hasDialed[index].Store(time.Now().After(endsAt))
			return connection
		}
		f.roomID = roomIDs[index%len(roomIDs)]
		joiners[index] = f.startDevice(deviceOptions{id: fmt.Sprint("joiner", index), isListener: true, wrapConnection: recordDial})
	}
	time.Sleep(time.Until(endsAt) + 17*time.Second) // The last of the other dials wait for 7 s.
	idleCount := 0
	for index, joiner := range joiners {
		if joiner.verifyResumed() != nil && !hasDialed[index].Load() {
			idleCount++
		}
	}
	if idleCount > 0 {
		f.Errorf("%d waiting joiners have not dialed 10 s after the overload", idleCount)
	}
}

// P5: a dial that is admitted at the end of its wait still needs its handshake, and the answer to its Join.
func TestJoinerHasARosterOrARetryHintInTime(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) { f.verifyTimelyRetryHints(20 * time.Millisecond) })
}

// P5: no later dial takes the slot of one that has waited too long.
func TestJoinerOfABurstHasARosterOrARetryHintInTime(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) { f.verifyTimelyRetryHints(2 * time.Millisecond) })
}

// verifyTimelyRetryHints starts 600 distant joiners, dialInterval apart.
func (f *fixture) verifyTimelyRetryHints(dialInterval time.Duration) {
	f.limitPacketBudget(200)
	f.verifyRetryHintsAtLatency(dialInterval, 400*time.Millisecond)
}

func TestJoinerOfABurstHasARetryHintInTimeAtTheLongestRoundTrip(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		f.limitPacketBudget(200)
		f.verifyRetryHintsAtLatency(2*time.Millisecond, 490*time.Millisecond)
	})
}

func (f *fixture) verifyRetryHintsAtLatency(dialInterval, latency time.Duration) {
	var lateCount atomic.Int32
	var checks sync.WaitGroup
	for index := range 600 {
		joiner := f.startDevice(deviceOptions{id: fmt.Sprint("joiner", index), isListener: index%10 > 0, latency: latency})
		checks.Go(func() {
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				state := joiner.GetState()
				if _, hasHint := errors.AsType[*client.ServerError](state.Err); hasHint || state.Phase == client.Joined {
					return
				}
			}
			lateCount.Add(1)
		})
		time.Sleep(dialInterval)
	}
	checks.Wait()
	if lateCount.Load() > 0 {
		f.Errorf("%d joiners had neither a roster nor a retry hint after 10 s", lateCount.Load())
	}
}
