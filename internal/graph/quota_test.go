package graph

import (
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Bans of guests can use a user's whole share of the ordinary events.
func TestSettingHasTheLimitsOfAJoinRule(t *testing.T) {
	const quota, owner = Quota(1 << 17), "@owner:a"
	for _, sender := range []string{owner, "@moderator:a"} {
		serverLimit, userLimit := quota.selectLimits(&pb.Event{Sender: sender, Content: &pb.Event_RoomSetting{RoomSetting: &pb.RoomSetting{}}}, owner)
		expectedServerLimit, expectedUserLimit := quota.selectLimits(&pb.Event{Sender: sender, Content: &pb.Event_JoinRules{JoinRules: &pb.JoinRules{}}}, owner)
		if serverLimit != expectedServerLimit || userLimit != expectedUserLimit {
			t.Errorf("a setting of %s has the limits %d and %d, expected %d and %d", sender, serverLimit, userLimit, expectedServerLimit, expectedUserLimit)
		}
	}
}
