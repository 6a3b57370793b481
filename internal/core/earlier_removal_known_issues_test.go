//go:build knownissues

package core

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestEarlierCallEndUnderAClockThatIsAheadEndsNoRejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		f.runRemovalSchedule(removalSchedule{joinStep: "after the removal", moderatorOffset: time.Hour}, "", pb.LeaveReason_LEAVE_REASON_CALL_ENDED)
	})
}
