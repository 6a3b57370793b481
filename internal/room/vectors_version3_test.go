package room

import (
	"maps"
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
)

// runWithVersion3 resolves the vector's whole graph. Power levels become one event for each user whose level they
// change, and are compared by value.
func (c vectorCase) runWithVersion3(t *testing.T) {
	graph, heads, expectedLevels := NewGraph(""), map[string]nodeIndex{}, map[string]int64{}
	var sortedIDs []string
	for _, source := range c.Events {
		sortedIDs = append(sortedIDs, source.ID)
	}
	slices.Sort(sortedIDs)
	for _, source := range c.Events {
		var parents []nodeIndex
		for _, name := range source.Parents {
			parents = append(parents, heads[name])
		}
		insertAction := func(added action) {
			id := event.ID{byte(slices.Index(sortedIDs, source.ID)), byte(graph.nodes.Len())}
			expectError(t, graph.insert(id, source.Timestamp, added, parents).Rejection, "")
			parents = []nodeIndex{graph.nodes.Len() - 1}
		}
		converted := source.convertToAction(graph.GetCreator())
		switch converted.kind {
		case kindCreate:
			converted.roomVersion = event.RoomVersion3
			insertAction(converted)
		case kindPowerLevels:
			levels := graph.collectPowerLevels(graph.resolveEvents(parents))
			maps.DeleteFunc(source.Content.Users, func(_ string, level int64) bool { return level == 0 })
			for _, userID := range listChangedNames(levels.Users, source.Content.Users) {
				body := buildLevelChange(levels, userID, source.Content.Users[userID])
				body.Sender = source.Sender
				insertAction(describeBody(body))
			}
			if slices.Contains(c.ExpectedState, source.ID) {
				expectedLevels = source.Content.Users
			}
		default:
			converted.intent = intentKick
			insertAction(converted)
		}
		heads[source.ID] = parents[0]
	}
	for _, source := range c.Events[1:] {
		if expected := slices.Contains(c.ExpectedState, source.ID); source.Type != TypePowerLevels && graph.sets.contains(graph.current, heads[source.ID]) != expected {
			t.Errorf("the state has %s: expected %t", source.ID, expected)
		}
	}
	if actual := graph.GetPowerLevels().Users; !maps.Equal(actual, expectedLevels) {
		t.Errorf("the levels are %v, expected %v", actual, expectedLevels)
	}
}
