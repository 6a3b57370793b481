package room

import (
	"math"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxForeignTimestamp is the greatest timestamp of another server that Prepare follows. It leaves
// 2^62 increments before an overflow.
const maxForeignTimestamp = math.MaxInt64 / 2

// GetHeads returns the heads of the graph, sorted. Of more than limits.MaxControlParentCount heads
// it returns that many, so the parents of a control event should come from Prepare.
func (g *Graph) GetHeads() []event.ID {
	return g.listIDs(g.selectHeads([]nodeIndex{g.keys[powerLevelsKey].current, g.keys[joinRulesKey].current}))
}

// Authorize checks the sender and the content of a control event against the resolved state. A
// refusal is an apierror with the code FORBIDDEN.
func (g *Graph) Authorize(body *pb.Event) error {
	checked := describeBody(body)
	_, err := g.authorizeCurrent(&checked)
	return err
}

// Prepare authorises a local control event and completes it for signing. It sets ControlParents so
// that every server accepts the event, however many heads there are. It also raises CreatedAtMs
// above that of the replaced event, because state resolution orders the two by their timestamps
// whenever a fork still holds the older one.
func (g *Graph) Prepare(body *pb.Event) error {
	prepared := describeBody(body)
	auth, err := g.authorizeCurrent(&prepared)
	if err != nil || prepared.kind == kindCreate {
		return err
	}
	replaced := g.findCurrent(prepared.keyName)
	parents, err := g.selectParents(&prepared, append(auth[:], replaced))
	if err != nil {
		return err
	}
	body.ControlParents = make([][]byte, 0, len(parents))
	for _, id := range g.listIDs(parents) {
		body.ControlParents = append(body.ControlParents, id[:])
	}
	if previous := &g.nodes[replaced]; replaced != noNode && previous.createdAtMs < math.MaxInt64 {
		isLocal := event.GetServerName(g.keys[previous.sender].name) == event.GetServerName(body.Sender)
		if isLocal || previous.createdAtMs <= maxForeignTimestamp {
			body.CreatedAtMs = max(body.CreatedAtMs, previous.createdAtMs+1)
		}
	}
	return nil
}

func (g *Graph) authorizeCurrent(checked *action) (authEvents, error) {
	switch isEmpty := len(g.nodes) == 0; {
	case isEmpty && checked.kind == kindCreate:
		return authEvents{}, nil
	case isEmpty:
		return authEvents{}, forbid("room %s has no create event", g.roomID)
	case checked.kind == kindCreate:
		return authEvents{}, forbid("room %s already has a create event", g.roomID)
	default:
		return g.authorizeAt(checked, g.heads, g.current)
	}
}

// selectParents returns parents at which an event is valid, given that it is valid at all heads
// because of the events in required.
func (g *Graph) selectParents(prepared *action, required []nodeIndex) ([]nodeIndex, error) {
	if len(g.heads) <= limits.MaxControlParentCount {
		return g.heads, nil
	}
	// A subset of the heads can resolve against the event. The required events alone, as parents,
	// exclude every event that is not their ancestor.
	var err error
	for _, parents := range [...][]nodeIndex{g.selectHeads(required), slices.Compact(slices.Sorted(slices.Values(required)))} {
		state := g.resolveEvents(parents)
		_, err = g.authorizeAt(prepared, parents, state)
		g.sets.release(state)
		if err == nil {
			return parents, nil
		}
	}
	return nil, err
}

// selectHeads returns as many heads as an event may name: for each event in required one whose
// state holds it, and then those with the least IDs.
func (g *Graph) selectHeads(required []nodeIndex) []nodeIndex {
	if len(g.heads) <= limits.MaxControlParentCount {
		return g.heads
	}
	heads := slices.SortedFunc(slices.Values(g.heads), func(a, b nodeIndex) int { return g.nodes[a].id.Compare(g.nodes[b].id) })
	selectedCount := 0
	for _, index := range required {
		holder := slices.IndexFunc(heads, func(head nodeIndex) bool { return g.sets.contains(g.nodes[head].state, index) })
		if holder >= selectedCount {
			heads[selectedCount], heads[holder] = heads[holder], heads[selectedCount]
			selectedCount++
		}
	}
	return heads[:limits.MaxControlParentCount]
}

func (g *Graph) listIDs(indexes []nodeIndex) []event.ID {
	ids := make([]event.ID, len(indexes))
	for i, index := range indexes {
		ids[i] = g.nodes[index].id
	}
	slices.SortFunc(ids, event.ID.Compare)
	return ids
}
