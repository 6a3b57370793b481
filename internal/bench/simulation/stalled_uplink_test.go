package simulation

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// lossyUplink discards its writes once isStalled is set, as if every TCP retransmission were lost. Reads still work.
type lossyUplink struct {
	net.Conn
	isStalled atomic.Bool
}

func (c *lossyUplink) Write(chunk []byte) (int, error) {
	if c.isStalled.Load() {
		return len(chunk), nil
	}
	return c.Conn.Write(chunk)
}

// joinWithLossyUplink returns a sender, and a function that stalls the uplink of its latest connection only.
func (f *fixture) joinWithLossyUplink() (sender *device, stallUplink func()) {
	var latest atomic.Pointer[lossyUplink]
	sender = f.startDevice(deviceOptions{id: "sender", wrapConnection: func(connection net.Conn) net.Conn {
		wrapped := &lossyUplink{Conn: connection}
		latest.Store(wrapped)
		return wrapped
	}}).waitJoined()
	return sender, func() { latest.Load().isStalled.Store(true) }
}

// P5. The joiner's key requests must not hide from the sender that its keep-alives are unanswered. An earlier stall lengthens
// the sender's silence timeout, and the delay varies the phase of its keep-alives.
func TestSenderWithAStalledUplinkRedialsDespiteKeyRequests(t *testing.T) {
	for _, hasEarlierStall := range []bool{false, true} {
		for delay := 15 * time.Second; delay < 19*time.Second; delay += 250 * time.Millisecond {
			t.Run(fmt.Sprintf("earlier_stall=%t,delay=%v", hasEarlierStall, delay), func(t *testing.T) {
				simulateRoom(t, 1, func(f *fixture) {
					sender, stallUplink := f.joinWithLossyUplink()
					if hasEarlierStall {
						stallUplink()
					}
					time.Sleep(delay)
					stallUplink()
					receiver := f.join(serverA, "receiver")
					f.waitUntil(10*time.Second, func() error { return verifyMedia([]*device{sender}, []*device{receiver}) })
				})
			})
		}
	}
}

// P5. Roster changes and keys keep arriving at the sender, at several rates and phases of its keep-alives.
func TestSenderWithAStalledUplinkRedialsInABusyCall(t *testing.T) {
	for _, joinInterval := range []time.Duration{300 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		for delay := 5 * time.Second; delay < 9*time.Second; delay += 700 * time.Millisecond {
			t.Run(fmt.Sprintf("join_interval=%v,delay=%v", joinInterval, delay), func(t *testing.T) {
				simulateRoom(t, 1, func(f *fixture) {
					sender, stallUplink := f.joinWithLossyUplink()
					time.Sleep(delay)
					stallUplink()
					deadline := time.Now().Add(10 * time.Second)
					receiver := f.join(serverA, "receiver")
					for index := 0; time.Until(deadline) > joinInterval; index++ {
						time.Sleep(joinInterval)
						f.join(serverA, fmt.Sprint("joiner", index))
					}
					f.waitUntil(time.Until(deadline), func() error { return verifyMedia([]*device{sender}, []*device{receiver}) })
				})
			})
		}
	}
}
