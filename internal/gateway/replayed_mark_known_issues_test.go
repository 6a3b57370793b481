//go:build knownissues

package gateway

import (
	"testing"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// P6: in an overload, a dial without priority waits among the joiners. The replays have the device's latest mark and its address.
func TestReplaysLeaveAMarkItsPriority(t *testing.T) {
	marks := newTestAuthority("secret")
	mark := []byte(marks.issueMark(marks.computeDeviceDigest("@alice:a.example", "laptop"), markIssueTime))
	admitDial := func() bool {
		decoded, isValid := marks.verifyMark(mark, markIssueTime)
		return isValid && marks.admitMarked(decoded, "192.0.2.1", clock.Epoch)
	}
	if !admitDial() {
		t.Fatal("the first dial has no priority")
	}
	for range 1000 {
		admitDial()
	}
	if !admitDial() {
		t.Error("the device's dial has no priority after 1000 replays of its mark")
	}
}
