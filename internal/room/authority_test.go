package room

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestLevelChangeIndexAgreesWithALinearSearch(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
	drawUser := func() string { return fmt.Sprintf("@%d:a", random.IntN(20)) }
	searchLinearly := func(index nodeIndex, userID string, isMatch func(previous, next int64) bool) nodeIndex {
		for index != noNode && !isMatch(f.readLevelChange(index, userID)) {
			index = f.nodes.At(index).auth[authPowerLevels]
		}
		return index
	}
	indexes := []nodeIndex{f.keys.At(powerLevelsKey).current}
	for range 300 {
		parent, userID, levels := indexes[max(len(indexes)-1-random.IntN(3), 0)], drawUser(), map[string]int64{}
		maps.Copy(levels, f.readPowerLevels(parent).Users)
		levels[userID] = random.Int64N(5)
		body := setUserLevels(creator, levels)
		body.IntentUserId = []byte(userID)
		index, _ := f.findNode(f.sendAt(body, f.nodes.At(parent).id))
		indexes = append(indexes, index)
	}
	for range 3000 {
		index, userID, level := indexes[random.IntN(len(indexes))], drawUser(), random.Int64N(5)
		actual := [...]nodeIndex{f.findPromotion(index, userID), f.findDemotion(index, userID, level)}
		expected := [...]nodeIndex{
			searchLinearly(index, userID, func(previous, next int64) bool { return previous < next }),
			searchLinearly(index, userID, func(previous, next int64) bool { return previous >= level && next < level }),
		}
		if actual != expected {
			t.Fatalf("the promotion of %s and its demotion below %d at node %d are %v, expected %v", userID, level, index, actual, expected)
		}
	}
}

// BenchmarkListAuthEvents follows one control quota of demotions, of another user or of the ban's target.
func BenchmarkListAuthEvents(b *testing.B) {
	for _, userID := range []string{outsider, member} {
		b.Run(userID, func(b *testing.B) {
			f := newFixture(b)
			for index := range int64(131_072) {
				body := setUserLevels(creator, map[string]int64{moderator: 50, userID: -index})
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
