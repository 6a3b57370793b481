package room

import (
	"fmt"
	"testing"
)

func TestLargeResolutionListsEveryLocalInvite(t *testing.T) {
	const inviter, inviteCount = "@inviter:local", maxChangeCount + 100
	f := newFixture(t)
	f.LocalServer = "local"
	base := f.send(join(inviter))
	for index := range inviteCount {
		f.send(invite(inviter, fmt.Sprintf("@user%d:remote", index)))
	}
	endedCount := 0
	for _, change := range f.addEvent(f.buildEvent(setTimestamp(ban(creator, inviter), 1), base)).Changes {
		if change.Previous == membershipInvite {
			endedCount++
		}
	}
	if endedCount != inviteCount {
		t.Errorf("the changes end %d invites, expected %d", endedCount, inviteCount)
	}
}
