package room

import (
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// BenchmarkListAuthEvents finds a promotion below one control quota of power levels, whose intents name userID.
func BenchmarkListAuthEvents(b *testing.B) {
	for _, userID := range []string{outsider, member} {
		b.Run(userID, func(b *testing.B) {
			f := newFixture(b)
			for range 131_072 {
				body := setUserLevels(creator, map[string]int64{moderator: 50})
				body.Intent, body.IntentUserId = pb.Intent_INTENT_DEMOTE, []byte(userID)
				f.send(body)
			}
			content := &pb.Event_Member{Member: &pb.RoomMember{UserId: member, Membership: membershipBan}}
			listed := f.buildEvent(&pb.Event{Sender: moderator, Content: content}, f.GetHeads()...)
			for b.Loop() {
				f.ListAuthEvents(listed)
			}
		})
	}
}
