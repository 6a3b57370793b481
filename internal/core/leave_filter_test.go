package core

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestLeaveFilterContainsEveryLeaveAndFewOthers(t *testing.T) {
	getID := func(index int) event.MembershipID { return sha256.Sum256(fmt.Append(nil, index)) }
	const leaveCount, otherCount = 20, 1000
	filter := leaveFilter{isComplete: true}
	for index := range leaveCount {
		filter.addLeave(getID(index))
	}
	falsePositiveCount := 0
	for index := range leaveCount + otherCount {
		if isContained := filter.mayContain(getID(index)); index < leaveCount && !isContained {
			t.Errorf("the filter lacks leave %d", index)
		} else if index >= leaveCount && isContained {
			falsePositiveCount++
		}
	}
	if falsePositiveCount > otherCount/20 {
		t.Errorf("the filter contains %d of %d other IDs, expected at most 5%%", falsePositiveCount, otherCount)
	}
}

func TestLeaveIsFinalInARoomLoadedFromTheStore(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		departed := a.join("u", roomID)
		departed.leave()
		time.Sleep(time.Second)
		a.crash()
		a.start()
		time.Sleep(time.Second)
		retry := &testDevice{server: a, userID: departed.userID, roomID: roomID, publicKey: departed.publicKey, additions: make(map[string]int)}
		retry.connect(false)
		if reason := retry.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_HANG_UP {
			t.Errorf("the repeated join ended with %v, expected a hang-up", reason)
		}
		f.expectRoster(roomID, abc[:1])
	})
}
