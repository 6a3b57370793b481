//go:build knownissues

package client_test

import (
	"testing"
	"time"
)

// See test/known-issues/native-cryptor-keeps-an-expired-key.
func TestBlockedLiveKitEngineUsesNoKeyOfALeaver(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		sender, leaver := f.joinLiveKit(0, "sender", true), f.joinLiveKit(1, "leaver", false)
		time.Sleep(time.Second)
		unblock := make(chan struct{})
		defer close(unblock)
		sender.unblock.Store(&unblock)
		requireValue(leaver.Leave(t.Context()))
		time.Sleep(16 * time.Second)
		if frame, isSent := sender.sendFrame(); isSent && leaver.hasEverHeld(frame) {
			t.Errorf("16 s after the leave, the engine sends with the leaver's key; CanSend is %v", sender.keys.CanSend())
		}
	})
}
