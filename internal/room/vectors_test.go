package room

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type vectorCase struct {
	Name          string
	Events        []vectorEvent
	StateSets     [][]string `json:"state_sets"`
	ExpectedState []string   `json:"expected_state"`
}

type vectorEvent struct {
	ID           string `json:"event_id"`
	Sender, Type string
	StateKey     string   `json:"state_key"`
	Timestamp    int64    `json:"origin_server_ts"`
	Parents      []string `json:"prev_events"`
	AuthEvents   []string `json:"auth_events"`
	Content      struct {
		Membership string
		JoinRule   string `json:"join_rule"`
		Users      map[string]int64
	}
}

func (e *vectorEvent) convertToAction(roomCreator string) action {
	switch e.Type {
	case TypeCreate:
		return action{kind: kindCreate, sender: e.Sender, roomVersion: event.RoomVersion}
	case TypeMember:
		memberships := map[string]pb.RoomMembership{"invite": membershipInvite, "join": membershipJoin, "leave": membershipLeave, "ban": membershipBan}
		return describeBody(setMembership(e.Sender, e.StateKey, memberships[e.Content.Membership]))
	case TypeJoinRules:
		return describeBody(setJoinRule(e.Sender, map[string]pb.JoinRule{"public": public, "invite": inviteOnly}[e.Content.JoinRule]))
	case TypePowerLevels:
		delete(e.Content.Users, roomCreator) // Version 10 lists the creator, and version 12 must not.
		return describeBody(setUserLevels(e.Sender, e.Content.Users))
	default:
		return action{kind: kindGeneric, sender: e.Sender, keyName: e.Type}
	}
}

func TestStateResolutionVectors(t *testing.T) {
	directory := os.Getenv("ROLLCALL_VECTORS_DIR")
	if directory == "" {
		t.Skip("ROLLCALL_VECTORS_DIR is not set")
	}
	encoded, err := os.ReadFile(filepath.Join(directory, "state-resolution.json"))
	expectError(t, err, "")
	var cases []vectorCase
	expectError(t, json.Unmarshal(encoded, &cases), "")
	if len(cases) == 0 {
		t.Fatal("state-resolution.json has no cases")
	}
	for _, vector := range cases {
		t.Run(vector.Name, vector.run)
		t.Run(vector.Name+"/version 3", vector.runWithVersion3)
	}
}

func (c vectorCase) run(t *testing.T) {
	var names []string
	for _, source := range c.Events {
		names = append(names, source.ID)
	}
	// findIndexes omits the create event, which is implicit in states and in auth events.
	findIndexes := func(selected []string) (indexes []nodeIndex) {
		for index, name := range names {
			if index > 0 && slices.Contains(selected, name) {
				indexes = append(indexes, nodeIndex(index))
			}
		}
		return indexes
	}

	graph := NewGraph("")
	graph.skipsIntents = true
	for index, source := range c.Events {
		id := event.ID{byte(slices.Index(slices.Sorted(slices.Values(names)), source.ID))} // Preserves the order of IDs.
		var parents []nodeIndex
		for _, name := range source.Parents {
			parents = append(parents, nodeIndex(slices.Index(names, name)))
		}
		expectError(t, graph.insert(id, source.Timestamp, source.convertToAction(graph.GetCreator()), parents).Rejection, "")
		auth := slices.Compact(slices.Sorted(slices.Values(append(graph.nodes.At(nodeIndex(index)).auth[:], noNode))))[1:]
		if expected := findIndexes(source.AuthEvents); !slices.Equal(auth, expected) {
			t.Fatalf("auth events of %s are %v, expected %v", source.ID, auth, expected)
		}
	}

	resolved := graph.current
	if c.StateSets != nil {
		states := make([]stateSet, len(c.StateSets))
		for i, selected := range c.StateSets {
			for _, index := range findIndexes(selected) {
				states[i] = graph.sets.freeze(graph.sets.toggle(states[i], index))
			}
		}
		resolved = graph.resolveStates(states)
	}
	actual := []string{names[0]}
	graph.sets.visitDifference(0, resolved, 0, func(index nodeIndex) { actual = append(actual, names[index]) })
	if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(slices.Values(c.ExpectedState))) {
		t.Fatalf("state is %v, expected %v", actual, c.ExpectedState)
	}
}
