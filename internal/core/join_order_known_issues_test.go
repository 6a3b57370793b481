//go:build knownissues

package core

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestJoinDuringARebootFollowsAnEarlierCallEnd(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		a.reboot()
		time.Sleep(time.Second)
		requestedAt := time.Now()
		time.Sleep(time.Minute)
		a.start()
		time.Sleep(5 * time.Second)
		device := a.joinWithAge("u", "", roomID, requestedAt)
		time.Sleep(time.Second)
		device.expectEndReason(pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
	})
}

// The links of this harness have no hello, like those of a peer that has never heard the previous boot.
func TestRemovalFromARebootedServerEndsAnOvertakenJoin(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
		requestedAt := time.Now()
		a.isolate()
		time.Sleep(time.Second)
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		a.reboot()
		time.Sleep(20 * time.Second)
		device := b.joinWithAge("u", "", roomID, requestedAt)
		time.Sleep(time.Minute)
		a.start()
		time.Sleep(10 * time.Second)
		device.expectEndReason(pb.LeaveReason_LEAVE_REASON_CALL_ENDED)
	})
}

func TestRemovalWithoutAnAgeSparesALaterJoin(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
		link := f.getLink("a", "b")
		link.configure(func() { link.omitsAges, link.extraDelay = true, 2*time.Second })
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		requestedAt := time.Now()
		time.Sleep(5 * time.Second)
		device := b.joinWithAge("u", "", roomID, requestedAt)
		time.Sleep(time.Second)
		device.expectEndReason(pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
	})
}
