package rooms

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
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
