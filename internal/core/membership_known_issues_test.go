//go:build knownissues

package core

import (
	"fmt"
	"testing"

	"github.com/rollcall/rollcall/internal/core/requests"
)

func TestInviteByANonModeratorDoesNotRevealAJoinedUser(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@member:a")
		r.enterRoom("@stayed:a")
		must(r.changeMember("@member:a", "@stranger:a", requests.ActionInvite))
		if _, err := r.changeMember("@member:a", "@stayed:a", requests.ActionInvite); err != nil {
			t.Errorf("the invite of a joined user returned %v, and that of a stranger a receipt", err)
		}
	})
}

func TestEveryMemberCanLeaveAfterTheCreatorHasUsedItsQuota(t *testing.T) {
	const memberCount = testControlQuota / 8
	setControlQuota(t, testControlQuota)
	runModeratedRoom(t, func(r moderatedRoom) {
		for index := range memberCount {
			r.enterRoom(fmt.Sprintf("@member%d:a", index))
		}
		for err := error(nil); err == nil; {
			_, err = r.changeMember("@owner:a", "@target:a", requests.ActionBan)
		}
		for index := range memberCount {
			userID := fmt.Sprintf("@member%d:a", index)
			if _, err := r.changeMember(userID, userID, requests.ActionLeave); err != nil {
				t.Fatalf("leave %d of %d returned %v", index+1, memberCount, err)
			}
		}
	})
}
