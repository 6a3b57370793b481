package room

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// generator extends a room with random events. Rapid draws its seed and the shape of the graph.
type generator struct {
	*fixture
	random *rand.Rand
	users  []string
	// window is how many of the latest events can be parents.
	window, maxParentCount int
	// upgradeInterval is the average number of bodies for each upgrade, or 0 for none.
	upgradeInterval int
}

func newGenerator(t failer, seed uint64, window, maxParentCount int) *generator {
	return &generator{
		fixture:        newFixture(t),
		random:         rand.New(rand.NewPCG(seed, 0)),
		users:          []string{creator, moderator, member, nonMember, "@e:a", "@f:b"},
		window:         window,
		maxParentCount: maxParentCount,
	}
}

func drawGenerator(t *rapid.T) *generator {
	return newGenerator(t, rapid.Uint64().Draw(t, "seed"),
		rapid.SampledFrom([]int{3, 5, 8, 20, 1000}).Draw(t, "window"), rapid.IntRange(1, 4).Draw(t, "maxParentCount"))
}

// drawUpgradingGenerator returns a generator whose room stays at version 2, or is upgraded early or late.
func drawUpgradingGenerator(t *rapid.T) *generator {
	g := drawGenerator(t)
	g.upgradeInterval = rapid.SampledFrom([]int{0, 2, 40}).Draw(t, "upgradeInterval")
	return g
}

func pick[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// generateBody returns a body for the parents whose state is given.
func (g *generator) generateBody(state stateSet) *pb.Event {
	sender, target := pick(g.random, g.users...), pick(g.random, g.users...)
	if g.upgradeInterval > 0 && g.random.IntN(g.upgradeInterval) == 0 && !g.isVersion3(state) {
		return NewUpgradeBody(sender, event.RoomVersion3)
	}
	levels := map[string]int64{}
	for _, userID := range g.users[1:] {
		levels[userID] = pick[int64](g.random, 0, 50, 50, 100)
	}
	body := pick(g.random,
		join(sender), join(sender), join(sender), join(fmt.Sprintf("@new%d:e", len(g.events))), leave(sender),
		invite(sender, target), kick(sender, target), ban(sender, target), setName(sender, target),
		setUserLevels(sender, levels), setJoinRule(sender, pick(g.random, public, public, inviteOnly)),
		removeDevices(sender, pick(g.random, target, ""), g.random.Uint64N(3)))
	body = g.generateIntent(body, target, state)
	now := int64(len(g.events))
	return setTimestamp(body, pick(g.random, now, now, now, now-g.random.Int64N(10), 0, math.MinInt64, math.MaxInt64))
}

// generateIntent gives power levels and another user's leave an intent, which is wrong about 1 time in 4.
func (g *generator) generateIntent(body *pb.Event, target string, state stateSet) *pb.Event {
	if levels := body.GetPowerLevels(); levels != nil {
		sender := body.Sender
		previous := cmp.Or(g.readPowerLevels(g.lookup(state, powerLevelsKey)), &pb.PowerLevels{})
		if g.isVersion3(state) {
			previous = g.collectPowerLevels(state)
		}
		body = buildLevelChange(previous, target, levels.Users[target])
		body.Sender = sender
		switch changed := (powerLevels{content: body.GetPowerLevels()}); g.random.IntN(16) {
		case 0:
			changed.setUserLevel(pick(g.random, g.users...), pick[int64](g.random, 0, 50))
		case 1:
			*listScalarLevels(changed.content)[g.random.IntN(scalarLevelCount)] = new(pick[int64](g.random, 0, 50))
		case 2:
			changed.content.Events = map[string]int64{TypePowerLevels: 0}
		}
	} else if member := body.GetMember(); member.GetMembership() == membershipLeave && member.UserId != body.Sender {
		if body.Intent = intentKick; g.nodes.At(g.lookup(state, g.findKey(member.UserId))).getMembership() == membershipBan {
			body.Intent = intentUnban
		}
	}
	if g.random.IntN(6) == 0 {
		body.Intent = pb.Intent(g.random.IntN(len(pb.Intent_name) + 1))
	}
	return body
}

// generateEvent returns an event that is valid at its parents about 9 times in 10.
func (g *generator) generateEvent() *event.Event {
	var parents []event.ID
	var indexes []nodeIndex
	for range 1 + g.random.IntN(g.maxParentCount) {
		index := len(g.events) - 1 - g.random.IntN(min(g.window, len(g.events)))
		parents, indexes = append(parents, g.events[index].ID), append(indexes, nodeIndex(index))
	}
	state := g.resolveEvents(indexes)
	defer g.sets.release(state)
	for {
		body := g.generateBody(state)
		checked := describeBody(body)
		if _, err := g.authorizeAt(&checked, indexes, state); err == nil || g.random.IntN(15) == 0 {
			return g.buildEvent(body, parents...)
		}
	}
}

func newReference(events []*event.Event) *referenceRoom {
	reference := &referenceRoom{events: map[event.ID]*referenceEvent{}}
	for _, added := range events {
		reference.addEvent(added)
	}
	return reference
}

func expectReferenceState(t failer, graph *Graph, reference *referenceRoom) {
	t.Helper()
	heads, state := reference.resolveHeads()
	if actual := graph.listIDs(graph.heads); !slices.Equal(actual, heads) {
		t.Fatalf("heads are %v, expected %v", actual, heads)
	}
	if actual := listStateIDs(graph, graph.current); !slices.Equal(actual, state) {
		t.Fatalf("state is %v, expected %v", actual, state)
	}
}

func TestGraphAgreesWithReference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := drawGenerator(t)
		reference := newReference(g.events)
		for range 80 {
			added := g.generateEvent()
			rejection, expected := g.addEvent(added).Rejection, reference.addEvent(added)
			if (rejection != nil) != expected.isRejected {
				t.Fatalf("rejection is %v, expected isRejected = %t", rejection, expected.isRejected)
			}
			if actual := listStateIDs(g.Graph, g.nodes.At(g.nodes.Len()-1).state); !slices.Equal(actual, expected.state.listIDs()) {
				t.Fatalf("state after the event is %v, expected %v", actual, expected.state.listIDs())
			}
			expectReferenceState(t, g.Graph, reference)
		}
	})
}

// A wide graph has more heads than one batch of the auth difference, and more events than one leaf.
func TestWideGraphAgreesWithReference(t *testing.T) {
	for seed := range uint64(9) {
		g := newGenerator(t, seed, 4, 2)
		for len(g.heads) <= 2*maxBatchSize || len(g.events) < 300 {
			if len(g.events) == 40 {
				g.window = math.MaxInt
			}
			g.addEvent(g.generateEvent())
		}
		expectReferenceState(t, g.Graph, newReference(g.events))
	}
}

func TestDeliveryOrderDoesNotMatter(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := drawUpgradingGenerator(t)
		for range 60 {
			g.addEvent(g.generateEvent())
		}
		shuffled := NewGraph(g.roomID)
		memberships := map[string]pb.RoomMembership{}
		for pending := slices.Clone(g.events); len(pending) > 0; {
			i := g.random.IntN(len(pending))
			if _, isMissing := shuffled.FindMissingParent(pending[i]); isMissing {
				continue
			}
			result, err := shuffled.Add(pending[i])
			expectError(t, err, "")
			for _, change := range result.Changes {
				if change.Type == TypeMember {
					if change.Previous != memberships[change.UserID] {
						t.Fatalf("change %+v follows membership %v", change, memberships[change.UserID])
					}
					memberships[change.UserID] = change.Current
				}
			}
			pending = slices.Delete(pending, i, i+1)
		}

		if !slices.Equal(listStateIDs(shuffled, shuffled.current), listStateIDs(g.Graph, g.current)) ||
			!slices.Equal(shuffled.GetHeads(), g.GetHeads()) || !maps.Equal(listRemovalCounts(shuffled), listRemovalCounts(g.Graph)) {
			t.Fatalf("the state, the heads or the removals depend on the order of delivery")
		}
		servers := map[string]bool{}
		for userID, membership := range memberships {
			g.expectMembership(userID, membership)
			if membership == membershipJoin {
				servers[event.GetServerName(userID)] = true
			}
		}
		if expected := slices.Sorted(maps.Keys(servers)); !slices.Equal(shuffled.ListServers(), expected) {
			t.Fatalf("servers are %v, expected %v", shuffled.ListServers(), expected)
		}
	})
}

func TestLoadAgreesWithIncrementalResolution(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := drawUpgradingGenerator(t)
		for range 60 {
			g.addEvent(g.generateEvent())
		}
		loaded := NewGraph(g.roomID)
		loaded.Load(func() {
			for _, added := range g.events {
				_, err := loaded.Add(added)
				expectError(t, err, "")
			}
		})
		if !slices.Equal(listStateIDs(loaded, loaded.current), listStateIDs(g.Graph, g.current)) ||
			!maps.Equal(loaded.joinedCounts, g.joinedCounts) || !maps.Equal(listRemovalCounts(loaded), listRemovalCounts(g.Graph)) {
			t.Fatalf("the state, the joined counts or the removals differ after Load")
		}
	})
}

// checkAuthorizedEvents adds eventCount random events and then sends some as an honest server.
func (g *generator) checkAuthorizedEvents(eventCount int) {
	for range eventCount {
		g.addEvent(g.generateEvent())
	}
	for range 10 {
		if body := g.generateBody(g.current); g.Authorize(body) == nil {
			g.send(body)
		}
	}
}

func TestAuthorizedEventIsAccepted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawUpgradingGenerator(t).checkAuthorizedEvents(rapid.SampledFrom([]int{10, 40, 160}).Draw(t, "eventCount"))
	})
}

// needsParentSearch reports whether all heads authorise body, and the first 64 ranked ones do not.
func (g *generator) needsParentSearch(body *pb.Event) bool {
	prepared := describeBody(body)
	auth, err := g.authorizeCurrent(&prepared)
	if err != nil || len(g.heads) <= limits.MaxControlParentCount {
		return false
	}
	parents := g.rankHeads(event.GetServerName(prepared.sender), append(auth[:], g.findCurrent(prepared.keyName)))[:limits.MaxControlParentCount]
	_, err = g.authorizeAt(&prepared, parents, g.resolveCandidates(parents))
	g.releaseCandidates()
	return err != nil
}

func TestPrepareSearchesForParents(t *testing.T) {
	for _, seed := range []uint64{14, 165} {
		g := newGenerator(t, seed, 1000, 1)
		for range 160 {
			g.addEvent(g.generateEvent())
		}
		bodies := make([]*pb.Event, 100)
		for index := range bodies {
			bodies[index] = g.generateBody(g.current)
		}
		index := slices.IndexFunc(bodies, g.needsParentSearch)
		if index < 0 {
			t.Fatalf("seed %d gives no event that needs a search, expected one", seed)
		}
		if err := g.PrepareQuickly(bodies[index]); !errors.Is(err, ErrNeedsResolution) {
			t.Errorf("PrepareQuickly returned %v, expected ErrNeedsResolution", err)
		}
		g.send(bodies[index])
	}
}

func TestStateSetAgreesWithMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var arena setArena
		sets, models := []stateSet{0}, []map[nodeIndex]bool{{}}
		indexes := rapid.SliceOfN(rapid.Uint32Range(0, 1<<20), 1, 12).Draw(t, "indexes")
		for range 30 {
			inputs := rapid.SliceOfN(rapid.IntRange(0, len(sets)-1), 1, 3).Draw(t, "inputs")
			var merged []stateSet
			model, counts := map[nodeIndex]bool{}, map[nodeIndex]int{}
			for _, input := range inputs {
				merged = append(merged, sets[input])
				for index := range models[input] {
					model[index] = true
					counts[index]++
				}
			}
			maps.DeleteFunc(counts, func(_ nodeIndex, count int) bool { return count == len(inputs) })
			var visited []nodeIndex
			set := arena.merge(merged, func(index nodeIndex) { visited = append(visited, index) })
			if expected := slices.Sorted(maps.Keys(counts)); !slices.Equal(visited, expected) {
				t.Fatalf("merge visited %v, expected %v", visited, expected)
			}
			toggled := nodeIndex(rapid.SampledFrom(indexes).Draw(t, "toggled"))
			set = arena.toggle(set, toggled)
			if model[toggled] = !model[toggled]; !model[toggled] {
				delete(model, toggled)
			}
			if rapid.Bool().Draw(t, "isReleased") {
				arena.release(set)
			} else {
				sets, models = append(sets, arena.freeze(set)), append(models, model)
			}
		}
		for i, set := range sets {
			for _, index := range indexes {
				if expected := models[i][nodeIndex(index)]; arena.contains(set, nodeIndex(index)) != expected {
					t.Fatalf("set %d contains %d: expected %t", i, index, expected)
				}
			}
		}
	})
}
