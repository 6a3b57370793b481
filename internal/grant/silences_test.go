package grant

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// isNaivelySilenced applies the rules to all events, which are in the order of their stamps.
func isNaivelySilenced(events []*event.Event, levels map[string]int64, userID string) (isSilenced bool) {
	for _, next := range events {
		content, senderLevel := next.Body.GetCallGrant(), levels[next.Body.Sender]
		switch outranks := senderLevel > levels[userID]; {
		case content.UserId == userID && len(content.GrantedKinds) > 0:
			isSilenced = isSilenced || outranks || levels[userID] < 50
		case senderLevel >= 50 && (content.UserId == "" || content.UserId == userID && outranks):
			isSilenced = false
		}
	}
	return isSilenced
}

// All senders share a server, where a grant could supersede another's. The levels are drawn last, like a later demotion.
func TestSilenceDependsOnNoOrderAndSurvivesAReload(t *testing.T) {
	userIDs := []string{"@x:a", "@y:a", "@z:a"}
	rapid.Check(t, func(t *rapid.T) {
		events := make([]*event.Event, rapid.IntRange(1, 12).Draw(t, "count"))
		for index := range events {
			content := &pb.CallGrant{StampUs: int64(index), UserId: rapid.SampledFrom(append(userIDs, "")).Draw(t, "user"), RevokedKinds: []pb.GrantKind{silence}}
			if content.UserId != "" && rapid.Bool().Draw(t, "is_silence") {
				content.GrantedKinds, content.RevokedKinds = content.RevokedKinds, []pb.GrantKind{floor, hand}
			}
			events[index] = newEvent(index+1, rapid.SampledFrom(userIDs).Draw(t, "sender"), content)
		}
		var table, reloaded Table
		for _, arrived := range rapid.Permutation(events).Draw(t, "order") {
			table.Add(arrived, elapsed.Epoch, true)
		}
		for current := range table.List() {
			reloaded.Add(current.Event, elapsed.Epoch, true)
		}
		policy := &Policy{HasStage: true, Levels: map[string]int64{}, Moderators: map[string]bool{}}
		policy.HasLostGrants = func(string, [][]byte) bool { return false }
		policy.GetLevelAt = func(userID string, _ [][]byte) int64 { return policy.Levels[userID] }
		for _, userID := range userIDs {
			policy.Levels[userID] = rapid.SampledFrom([]int64{0, 50, 60}).Draw(t, "level")
			policy.Moderators[userID] = policy.Levels[userID] >= 50
		}
		for _, checked := range []*Table{&table, &reloaded} {
			for _, userID := range userIDs {
				if actual, expected := checked.FindSilence(policy, userID, elapsed.Epoch) != nil, isNaivelySilenced(events, policy.Levels, userID); actual != expected {
					t.Fatalf("%s is silenced: %t, expected %t", userID, actual, expected)
				}
			}
		}
	})
}

func TestSilencesLeaveCapacityForOthers(t *testing.T) {
	var table Table
	addSilences := func(senderID string) {
		for table.HasCapacity(senderID, false, true) {
			count := table.Count("a")
			added := newEvent(0, senderID, &pb.CallGrant{UserId: fmt.Sprintf("@%d:a", count), GrantedKinds: []pb.GrantKind{silence}})
			binary.BigEndian.PutUint64(added.ID[:], uint64(count))
			table.Add(added, elapsed.Epoch, true)
		}
	}
	if addSilences("@first:a"); !table.HasCapacity("@other:a", false, true) {
		t.Error("one moderator has used up the silences of the others")
	}
	for number := range 20 {
		addSilences(fmt.Sprintf("@accomplice%d:a", number))
	}
	actual := []bool{table.HasCapacity("@other:a", false, true), table.HasCapacity("@other:a", false, false), table.HasCapacity(chair, true, true)}
	if expected := []bool{false, true, true}; !slices.Equal(actual, expected) {
		t.Errorf("the capacity for a moderator's silence, its floor and the owner's silence is %v, expected %v", actual, expected)
	}
}
