package core

import (
	"context"
	"fmt"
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

func TestEveryMemberCanLeaveAfterTheCreatorHasUsedItsQuota(t *testing.T) {
	setControlQuota(t, testControlQuota)
	for _, joinerCount := range []int{testControlQuota / 8, testControlQuota} {
		runModeratedRoom(t, func(r moderatedRoom) {
			var memberIDs []string
			for index := range joinerCount {
				userID := fmt.Sprintf("@member%d:a", index)
				if _, err := r.engine.JoinRoom(context.Background(), r.roomID, userID); err != nil {
					expectRefusalCode(t, "a join of the full room", err, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED)
					break
				}
				memberIDs = append(memberIDs, userID)
			}
			// The creator and the room's first five events take the space of three members.
			if expected := min(joinerCount, testControlQuota*3/8-3); len(memberIDs) != expected {
				t.Fatalf("%d users have joined, expected %d", len(memberIDs), expected)
			}
			must(r.setLevel("@owner:a", memberIDs[0], 50))
			must(r.changeMember(memberIDs[0], "@target:a", requests.ActionBan))
			for err := error(nil); err == nil; {
				_, err = r.changeMember("@owner:a", "@target:a", requests.ActionBan)
			}
			for index, userID := range append(memberIDs, "@owner:a") {
				if _, err := r.changeMember(userID, userID, requests.ActionLeave); err != nil {
					t.Fatalf("leave %d of %d returned %v", index+1, len(memberIDs)+1, err)
				}
			}
		})
	}
}

func TestDeclinedInvitesDoNotUseTheReserveOfMembers(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runModeratedRoom(t, func(r moderatedRoom) {
		const inviteCount = testControlQuota/16 + 1
		for index := range inviteCount {
			must(r.changeMember("@owner:a", fmt.Sprintf("@invited%d:a", index), requests.ActionInvite))
		}
		for err := error(nil); err == nil; {
			_, err = r.changeMember("@owner:a", "@target:a", requests.ActionBan)
		}
		for index := range inviteCount {
			if _, err := r.engine.LeaveRoom(context.Background(), r.roomID, fmt.Sprintf("@invited%d:a", index)); err != nil {
				expectRefusalCode(t, "a decline", err, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED)
			}
		}
		if _, err := r.engine.LeaveRoom(context.Background(), r.roomID, "@owner:a"); err != nil {
			t.Errorf("the leave of a member returned %v", err)
		}
	})
}
