//go:build knownissues

package simulation

import (
	"testing"
	"time"
)

// P5: the server cannot tell a joiner's late dial from that of its absent device.
func TestJoinerOfABurstInAGracePeriodHasARetryHintInTime(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		f.limitPacketBudget(200)
		f.join(serverA, "absent").host.PowerOff()
		f.restartServer(serverA, nil)
		time.Sleep(3 * time.Second)
		f.verifyRetryHintsAtLatency(2*time.Millisecond, 490*time.Millisecond)
	})
}
