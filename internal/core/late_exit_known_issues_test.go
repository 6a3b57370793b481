//go:build knownissues

package core

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestEarlierCallEndThatAPeerReturnsLateEndsNoRejoin(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		must(0, b.joinRoom("u", roomID))
		a.join("u", roomID)
		rollBack := b.prepareRollback()
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		time.Sleep(time.Second)
		device := b.join("u", roomID)
		time.Sleep(time.Second)
		rollBack()
		b.isolate()
		time.Sleep(time.Minute)
		device = device.rejoinAfterEnd()
		time.Sleep(10 * time.Second)
		f.connect("a", "b")
		time.Sleep(10 * time.Second)
		if actual := device.getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			f.t.Errorf("the rejoin has the end reason %v, expected none", actual)
		}
	})
}
