package simulation

import (
	"fmt"
	"testing"
	"time"
)

// P5: the restart ends both of each joiner's pending dials at once, which is no evidence of an overload.
func TestJoinersOfALongPausedServerJoinSoonAfterItsRestart(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		home := f.Servers[serverA]
		f.requireNoError(home.Pause())
		var joiners []*device
		for index := range 8 {
			joiners = append(joiners, f.startDevice(deviceOptions{server: serverA, id: fmt.Sprint("joiner", index)}))
		}
		time.Sleep(33 * time.Second)
		home.Crash()
		f.requireNoError(home.Start())
		f.waitUntil(10*time.Second, f.verifyCall(joiners...))
	})
}
