//go:build knownissues

package core

import (
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestEarlierCallEndEndsNoRejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		f.runRemovalSchedule(removalSchedule{joinStep: "after the removal"}, "", pb.LeaveReason_LEAVE_REASON_CALL_ENDED)
	})
}
