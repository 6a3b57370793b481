package grant

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	floor, next, silence, hand = pb.GrantKind_GRANT_KIND_FLOOR, pb.GrantKind_GRANT_KIND_NEXT, pb.GrantKind_GRANT_KIND_SILENCE, pb.GrantKind_GRANT_KIND_HAND

	chair, deputy, resident = "@chair:a", "@deputy:b", "@resident:c"
)

func newEvent(number int, sender string, content *pb.CallGrant) *event.Event {
	content.DurationMs = uint32(time.Minute.Milliseconds())
	return &event.Event{ID: event.ID{byte(number)}, Stream: event.Stream{Origin: event.GetServerName(sender)}, Body: &pb.Event{Sender: sender, Content: &pb.Event_CallGrant{CallGrant: content}}}
}

// findNaiveGrant is Table.FindGranted over all events.
func findNaiveGrant(events []*event.Event, kind pb.GrantKind, userID string) event.ID {
	var winner *event.Event
	for _, candidate := range events { // They are in the order of their IDs.
		content := candidate.Body.GetCallGrant()
		isAbout := (content.UserId == userID || content.UserId == "") && slices.Contains(slices.Concat(content.GrantedKinds, content.RevokedKinds), kind)
		if isAbout && candidate.Body.Sender != resident && (winner == nil || content.StampUs >= winner.Body.GetCallGrant().StampUs) {
			winner = candidate
		}
	}
	if winner == nil || !slices.Contains(winner.Body.GetCallGrant().GrantedKinds, kind) {
		return event.ID{}
	}
	return winner.ID
}

func TestWinnersDependOnNoOrderAndSurviveAReload(t *testing.T) {
	userIDs, kinds := []string{"@x:a", "@y:b"}, []pb.GrantKind{floor, next, pb.GrantKind_GRANT_KIND_GUEST_BAN}
	rapid.Check(t, func(t *rapid.T) {
		events := make([]*event.Event, rapid.IntRange(1, 12).Draw(t, "count"))
		for index := range events {
			content := &pb.CallGrant{StampUs: rapid.Int64Range(1, 8).Draw(t, "stamp"), UserId: rapid.SampledFrom(append(userIDs, "")).Draw(t, "user")}
			for _, kind := range kinds {
				if effect := rapid.IntRange(0, 2).Draw(t, "effect"); effect == 1 && content.UserId != "" {
					content.GrantedKinds = append(content.GrantedKinds, kind)
				} else if effect == 2 {
					content.RevokedKinds = append(content.RevokedKinds, kind)
				}
			}
			events[index] = newEvent(index+1, rapid.SampledFrom([]string{chair, deputy, resident}).Draw(t, "sender"), content)
		}
		// The deputy's promotion arrives last, and the resident has none.
		var table, reloaded Table
		for _, arrived := range rapid.Permutation(events).Draw(t, "order") {
			table.Add(arrived, elapsed.Epoch, arrived.Body.Sender == chair)
		}
		table.AuthorizeSenders(func(userID string) bool { return userID != resident })
		for current := range table.List() {
			reloaded.Add(current.Event, elapsed.Epoch, current.Body.Sender != resident)
		}
		if keptCount, removedCount := table.Count("a")+table.Count("b")+table.Count("c"), len(table.TakeRemoved()); keptCount+removedCount != len(events) {
			t.Fatalf("%d grants are kept and %d removed, expected %d in all", keptCount, removedCount, len(events))
		}
		for _, checked := range []*Table{&table, &reloaded} {
			for _, kind := range kinds {
				for _, userID := range userIDs {
					var actual event.ID
					if found := checked.FindGranted(kind, userID, elapsed.Epoch); found != nil {
						actual = found.ID
					}
					if expected := findNaiveGrant(events, kind, userID); actual != expected {
						t.Fatalf("%v of %s is event %d, expected %d", kind, userID, actual[0], expected[0])
					}
				}
			}
		}
	})
}

func TestRoles(t *testing.T) {
	const formerModerator = "@former:a"
	type step struct {
		sender string
		kind   pb.GrantKind
	}
	policy := &Policy{HasStage: true, SendLevel: 10, Levels: map[string]int64{chair: 100, deputy: 50}, Moderators: map[string]bool{chair: true, deputy: true}}
	policy.HasLostGrants = func(string, [][]byte) bool { return false }
	policy.GetLevelAt = func(userID string, _ [][]byte) int64 { return policy.Levels[userID] }
	for name, test := range map[string]struct {
		userID   string
		handUs   int64
		steps    []step
		age      time.Duration
		expected pb.StageRole
	}{
		"a raised hand alone":              {resident, 1, nil, 0, pb.StageRole_STAGE_ROLE_AUDIENCE},
		"next":                             {resident, 1, []step{{chair, next}}, 0, pb.StageRole_STAGE_ROLE_NEXT},
		"next, with a lowered hand":        {resident, 0, []step{{chair, next}}, 0, pb.StageRole_STAGE_ROLE_AUDIENCE},
		"next, with a hand raised again":   {resident, 99, []step{{chair, next}}, 0, pb.StageRole_STAGE_ROLE_AUDIENCE},
		"an expired floor":                 {resident, 0, []step{{chair, floor}}, time.Minute, pb.StageRole_STAGE_ROLE_AUDIENCE},
		"a floor after a silence":          {resident, 0, []step{{chair, silence}, {deputy, floor}}, 0, pb.StageRole_STAGE_ROLE_FLOOR},
		"a silence after a floor":          {resident, 0, []step{{chair, floor}, {deputy, silence}}, 0, pb.StageRole_STAGE_ROLE_SILENCED},
		"the floor of a former moderator":  {resident, 0, []step{{formerModerator, floor}}, 0, pb.StageRole_STAGE_ROLE_AUDIENCE},
		"a silence of a former moderator":  {resident, 0, []step{{formerModerator, silence}}, 0, pb.StageRole_STAGE_ROLE_SILENCED},
		"a silence from a higher level":    {deputy, 0, []step{{chair, silence}}, 0, pb.StageRole_STAGE_ROLE_SILENCED},
		"a silence from below a moderator": {chair, 0, []step{{deputy, silence}}, 0, pb.StageRole_STAGE_ROLE_UNSPECIFIED},
	} {
		var table Table
		for index, granted := range test.steps {
			table.Add(newEvent(index, granted.sender, &pb.CallGrant{StampUs: int64(10 + index), UserId: test.userID, GrantedKinds: []pb.GrantKind{granted.kind}}), elapsed.Epoch, true)
		}
		if actual := table.DeriveStage(policy, test.userID, test.handUs, elapsed.Epoch.Add(test.age)).Role; actual != test.expected {
			t.Errorf("%s: the role is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestOldLoweringIsKeptWhileItsHandIsInAnEntry(t *testing.T) {
	var table Table
	table.Add(newEvent(1, chair, &pb.CallGrant{StampUs: 10, RevokedKinds: []pb.GrantKind{hand}}), elapsed.Epoch, true)
	now := elapsed.Epoch.Add(2 * limits.MaxGrantDuration)
	if table.RemoveOld(now, 9); table.DeriveStage(&Policy{}, resident, 9, now).HandRaisedAtUs != 0 {
		t.Error("the lowered hand is raised again")
	}
	if table.RemoveOld(now, 11); !table.IsEmpty() {
		t.Error("the table keeps a grant that lowers no hand")
	}
}

func TestHandCannotExhaustTheClock(t *testing.T) {
	var clock Clock
	clock.ObserveHand(event.MaxStampUs)
	if first, second := clock.NextStamp(time.Unix(1, 0)), clock.NextStamp(time.Unix(0, 0)); first != 1_000_000 || second != first+1 {
		t.Errorf("the stamps are %d and %d, expected 1000000 and 1000001", first, second)
	}
}
