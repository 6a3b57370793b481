//go:build knownissues

package core

import (
	"testing"
	"time"
)

// P6: TestDeviceWithALatePathAndALongRoundTripKeepsItsMembership, at a round trip of 600 ms.
func TestDistantDeviceWithoutAResumeMarkKeepsItsMembershipBesideALegacyPeer(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		_, devices := f.startCall(abc[:2])
		f.restartBesidePeer(true)
		time.Sleep(5*time.Second + 500*time.Millisecond + 2100*time.Millisecond)
		devices[0].connect(true)
		time.Sleep(time.Second)
		if reason := devices[0].getView().endReason; reason != 0 {
			t.Errorf("the membership ended with %v", reason)
		}
	})
}
