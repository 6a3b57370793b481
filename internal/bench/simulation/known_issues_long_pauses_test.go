//go:build knownissues

package simulation

import (
	"slices"
	"testing"
	"time"
)

// P2: TestSeriesOfPausesHidesASilentMemberFromTheDevicesOfItsServer with two long pauses.
func TestTwoLongPausesHideASilentMemberFromTheDevicesOfItsServer(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		observer, silent := f.join(serverA, "observer"), f.join(serverA, "silent")
		f.waitUntil(10*time.Second, f.verifyCall(observer, silent))
		silent.disconnect()
		for range 2 {
			if *omitsTrigger {
				time.Sleep(30 * time.Second)
			} else {
				f.pauseServer(serverA, 30*time.Second)
			}
			time.Sleep(1500 * time.Millisecond)
		}
		if actual := observer.listRoster(); slices.Contains(actual, "silent") {
			f.Errorf("63 s after the last keep-alive of silent, the roster of observer is %v", actual)
		}
	})
}
