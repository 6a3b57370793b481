package room

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// generateBusyRoom returns a room of version 3 to which three servers write in turn. Each lacks the others' events among the
// last lag. createBody returns a server's next request, which is skipped if the server refuses it.
func generateBusyRoom(t failer, eventCount, lag int, createBody func(view *Graph, sender string) *pb.Event) []*event.Event {
	f, senders := newEmptyFixtureOfVersion(t, event.RoomVersion3), []string{creator, moderator, member}
	f.send(join(creator))
	f.send(setJoinRule(creator, public))
	for _, sender := range senders[1:] {
		f.send(join(sender))
		f.send(buildLevelBody(f.Graph, creator, sender, 100))
	}
	views := []*Graph{replayGraph(t, f.events), replayGraph(t, f.events), replayGraph(t, f.events)}
	for len(f.events) < eventCount {
		server := len(f.events) % len(views)
		body := createBody(views[server], senders[server])
		if views[server].Prepare(body) != nil {
			continue
		}
		built := f.buildEvent(body)
		must(views[server].Add(built))
		f.events = append(f.events, built)
		for _, view := range views {
			must(view.Add(f.events[max(0, len(f.events)-lag)]))
		}
	}
	return f.events
}

func buildLevelBody(view *Graph, sender, target string, level int64) *pb.Event {
	body := view.BuildLevelChange(target, level)
	body.Sender = sender
	return body
}

// expectConstantMergeCost requires that the last quarter of a history takes about as many steps as the first. Of
// moderationInterval requests, one is a kick, one sets a level and one the join rule.
func expectConstantMergeCost(t *testing.T, eventCount, lag, moderationInterval int) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 2))
	events := generateBusyRoom(t, eventCount, lag, func(view *Graph, sender string) *pb.Event {
		userID := fmt.Sprintf("@user%d:%s", random.IntN(4), event.GetServerName(sender))
		switch random.IntN(moderationInterval) {
		case 0:
			return setIntent(kick(sender, userID), intentKick, "")
		case 1:
			return buildLevelBody(view, sender, userID, pick[int64](random, 0, 50))
		case 2:
			return setJoinRule(sender, pick(random, public, inviteOnly))
		}
		return pick(random, invite(sender, userID), join(userID), leave(userID))
	})
	graph := NewGraph(events[0].RoomID)
	var stepCounts []int
	for quarter := range slices.Chunk(events, eventCount/4) {
		previousCount := graph.GetStepCount()
		for _, added := range quarter {
			expectError(t, must(graph.Add(added)).Rejection, "")
		}
		stepCounts = append(stepCounts, graph.GetStepCount()-previousCount)
	}
	if limit := stepCounts[0] * 3 / 2; stepCounts[3] > limit {
		t.Errorf("the quarters of the history took %v steps, expected at most %d for the last", stepCounts, limit)
	}
}

func TestMergeCostIsIndependentOfKeyHistory(t *testing.T) {
	expectConstantMergeCost(t, 4000, 4, 60)
}

func TestMergeCostIsIndependentOfOverlappingRevokers(t *testing.T) {
	expectConstantMergeCost(t, 1200, 12, 8)
}
