package simulation

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// lateUpgradeConnection returns the response to the WebSocket upgrade late, as to a device that stalls.
type lateUpgradeConnection struct {
	net.Conn
	delay time.Duration
}

func (c *lateUpgradeConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	time.Sleep(c.delay)
	c.delay = 0
	return count, err
}

// The server dates the resume by its upgrade. The device vanishes before its next periodic keep-alive.
func TestResumeAfterASlowHandshakeGetsAFullLease(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		var isSlow atomic.Bool
		a := f.startDevice(deviceOptions{id: "a", wrapConnection: func(connection net.Conn) net.Conn {
			if !isSlow.Load() {
				return connection
			}
			return &lateUpgradeConnection{Conn: connection, delay: 5500 * time.Millisecond}
		}}).waitJoined()
		b := f.join(serverA, "b")
		isSlow.Store(true)
		a.host.Crash()
		time.Sleep(4 * time.Second)
		f.waitUntil(5*time.Second, a.verifyResumed)
		time.Sleep(100 * time.Millisecond)
		a.disconnect()
		time.Sleep(limits.LeaseDelay - time.Second)
		if actual := b.listRoster(); len(actual) != 2 {
			f.Errorf("the roster is %v one second before the end of the lease of device a, expected a and b", actual)
		}
	})
}

// P5: the restart ends first dials that have waited for long, as an overloaded server does.
func TestJoinsDuringAPauseThatEndsInARestartCompleteInTime(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.requireNoError(f.Servers[serverA].Pause())
		var joiners []*device
		for index := range 20 {
			joiners = append(joiners, f.startDevice(deviceOptions{id: fmt.Sprint("joiner", index)}))
		}
		time.Sleep(13 * time.Second)
		f.Servers[serverA].Crash()
		f.requireNoError(f.Servers[serverA].Start())
		f.waitUntil(10*time.Second, f.verifyCall(joiners...))
	})
}
