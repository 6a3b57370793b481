package simulation

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
)

// stallingConnection returns no read before the time in stalledUntil, unless that is nil.
type stallingConnection struct {
	net.Conn
	stalledUntil *atomic.Pointer[time.Time]
}

func (c stallingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if until := c.stalledUntil.Load(); until != nil {
		time.Sleep(time.Until(*until))
	}
	return count, err
}

// P6: the device would not read a refusal, and so never repeat its resume. Its keep-alives reach a running node.
func TestDeviceThatStallsAfterAResumeBetweenTwoLeadersKeepsItsLease(t *testing.T) {
	const stallDuration = 2 * limits.LeaseDelay
	simulateNodes(t, func(f *nodeFixture) {
		var isArmed atomic.Bool
		var stalledUntil atomic.Pointer[time.Time]
		stalling := f.startDevice(deviceOptions{
			id:             "stalling",
			wrapConnection: func(connection net.Conn) net.Conn { return stallingConnection{connection, &stalledUntil} },
			onJoinSent: func() {
				if isArmed.Load() {
					stalledUntil.CompareAndSwap(nil, new(time.Now().Add(stallDuration)))
				}
			},
		}).waitJoined()
		isArmed.Store(true)
		f.nodes[0].Crash()
		time.Sleep(stallDuration + 10*time.Second)
		if count := f.devices[3].countChanges(client.MemberRemoved, stalling.id); count != 0 {
			f.Errorf("the device was removed %d times, expected 0", count)
		}
		f.requireNoError(stalling.verifyResumed())
	})
}
