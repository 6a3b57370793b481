package room

import (
	"fmt"
	"math/rand/v2"
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestLevelChangeIndexAgreesWithALinearSearch(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
	drawUser := func() string { return fmt.Sprintf("@%d:a", random.IntN(20)) }
	searchLinearly := func(index nodeIndex, userID string, isMatch func(previous, next int64) bool) nodeIndex {
		for index != noNode && !isMatch(f.readUserLevel(f.nodes.At(index).auth[authPowerLevels], userID), f.readUserLevel(index, userID)) {
			index = f.nodes.At(index).auth[authPowerLevels]
		}
		return index
	}
	indexes := []nodeIndex{f.keys.At(powerLevelsKey).current}
	for range 300 {
		parent := indexes[max(len(indexes)-1-random.IntN(3), 0)]
		body := buildLevelChange(f.readPowerLevels(parent), drawUser(), random.Int64N(5))
		body.Sender = creator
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
	for _, userID := range []string{nonMember, member} {
		b.Run(userID, func(b *testing.B) {
			f := newFixture(b)
			for index := range int64(131_072) {
				body := setUserLevels(creator, map[string]int64{moderator: 50, userID: -1 - index})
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

// A replay checks an event under those of its auth events that other replays have authorised already.
func TestFurtherAuthEventRevokesNoPermission(t *testing.T) {
	f := newFixture(t)
	random := rand.New(rand.NewPCG(1, 0))
	drawUser := func() string { return [...]string{moderator, member, nonMember}[random.IntN(3)] }
	drawLevel := func() int64 { return 25 * random.Int64N(5) }
	drawBody := func() *pb.Event {
		body := &pb.Event{Sender: drawUser(), Intent: pb.Intent(random.IntN(len(pb.Intent_name))), IntentUserId: []byte(drawUser())}
		switch random.IntN(5) {
		case 0:
			body.Content = &pb.Event_JoinRules{JoinRules: &pb.JoinRules{JoinRule: pb.JoinRule(1 + random.IntN(2))}}
		case 1, 2:
			body.Content = setUserLevels(body.Sender, map[string]int64{string(body.IntentUserId): drawLevel()}).Content
		default:
			body.Content = &pb.Event_Member{Member: &pb.RoomMember{UserId: drawUser(), Membership: pb.RoomMembership(1 + random.IntN(4))}}
		}
		return body
	}
	for range 200 {
		levels, change := f.BuildLevelChange(drawUser(), drawLevel()), drawBody()
		levels.Sender, change.Sender = creator, creator
		if change.GetMember().GetMembership() == membershipJoin {
			change.Sender = change.GetMember().UserId
		}
		for _, body := range []*pb.Event{levels, change} {
			if f.Authorize(body) == nil {
				f.send(body)
			}
		}
		for range 1000 {
			body, authority := drawBody(), Authority{drawBody(), drawBody(), drawBody(), drawBody(), drawBody()}
			if body.GetPowerLevels() != nil && getIntendedLevel(body) == f.readUserLevel(f.keys.At(powerLevelsKey).current, string(body.IntentUserId)) {
				continue // It has no effect, whether or not it is permitted.
			}
			subset := authority
			subset[random.IntN(AuthRoleCount)] = nil
			if f.PermitsEvent(body, subset) && !f.PermitsEvent(body, authority) {
				t.Fatalf("%v is permitted under %v, and refused under its superset %v", body, subset, authority)
			}
		}
	}
}
