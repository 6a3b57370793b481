package core

import (
	"testing"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestCreatorCannotUseUpTheReserveForBansOrLeaves(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@member:a")
		repeatUntilRefused := func(name string, send func(index int) (*pb.Receipt, error)) {
			receiptCount := 0
			_, err := send(0)
			for ; err == nil; _, err = send(receiptCount) {
				receiptCount++
			}
			expectRefusalCode(t, name, err, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED)
			if receiptCount == 0 {
				t.Errorf("the first %s was refused", name)
			}
		}
		repeatUntilRefused("change of a level", func(index int) (*pb.Receipt, error) { return r.setLevel("@owner:a", "@member:a", int64(1+index%2)) })
		repeatUntilRefused("ban", func(int) (*pb.Receipt, error) { return r.changeMember("@owner:a", "@target:a", requests.ActionBan) })
		if _, err := r.changeMember("@member:a", "@member:a", requests.ActionLeave); err != nil {
			t.Errorf("the leave returned %v", err)
		}
	})
}
