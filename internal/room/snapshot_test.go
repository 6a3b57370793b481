package room

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
)

func newEventFinder(events []*event.Event) func(event.ID) *event.Event {
	eventsByID := make(map[event.ID]*event.Event)
	for _, listed := range events {
		eventsByID[listed.ID] = listed
	}
	return func(id event.ID) *event.Event { return eventsByID[id] }
}

func listParents(graph *Graph) (parents []nodeIndex) {
	for index := range graph.parents.Len() {
		parents = append(parents, *graph.parents.At(index))
	}
	return parents
}

func expectEqualGraphs(t failer, actual, expected *Graph) {
	t.Helper()
	if !slices.Equal(actual.heads, expected.heads) || !slices.Equal(listStateIDs(actual, actual.current), listStateIDs(expected, expected.current)) ||
		!maps.Equal(actual.joinedCounts, expected.joinedCounts) || !maps.Equal(listRemovalCounts(actual), listRemovalCounts(expected)) ||
		!slices.Equal(actual.admittedServers, expected.admittedServers) || !slices.Equal(listParents(actual), listParents(expected)) ||
		!slices.Equal(actual.hiddenHeads, expected.hiddenHeads) {
		t.Fatalf("the heads, the state or a derived field differs")
	}
	for index := range expected.nodes.Len() {
		actualNode, expectedNode := *actual.nodes.At(index), *expected.nodes.At(index)
		hasEqualState := slices.Equal(listStateIDs(actual, actualNode.state), listStateIDs(expected, expectedNode.state))
		if actualNode.state = expectedNode.state; !hasEqualState || actualNode != expectedNode {
			t.Fatalf("node %d is %+v, expected %+v; hasEqualState = %t", index, actualNode, expectedNode, hasEqualState)
		}
	}
}

func TestRestoredGraphEqualsTheOriginalAndGrowsAlike(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := drawUpgradingGenerator(t)
		restored := replayGraph(t, g.events)
		for range 3 {
			for range 20 {
				added := g.generateEvent()
				g.addEvent(added)
				_, err := restored.Add(added)
				expectError(t, err, "")
			}
			var err error
			restored, err = RestoreGraph(g.roomID, restored.takeSnapshot(), newEventFinder(g.events), nil, nil)
			expectError(t, err, "")
			expectEqualGraphs(t, restored, g.Graph)
		}
	})
}

func TestShortForksNeedNoSnapshot(t *testing.T) {
	f := newFixture(t)
	if f.sendJoinsAndBans(2000, 40); f.NeedsSnapshot() {
		t.Errorf("loadCost is %d for %d events, which needs a snapshot", f.loadCost, f.nodes.Len())
	}
}

func TestSnapshotOfAnAbsentEventIsRefused(t *testing.T) {
	f := newFixture(t)
	if _, err := RestoreGraph(f.roomID, f.takeSnapshot(), newEventFinder(f.events[:3]), nil, nil); !errors.Is(err, errMalformedSnapshot) {
		t.Errorf("RestoreGraph = %v, expected %v", err, errMalformedSnapshot)
	}
}

func FuzzRestoreGraph(f *testing.F) {
	g := newGenerator(f, 1, 5, 3)
	for range 20 {
		g.addEvent(g.generateEvent())
	}
	f.Add(g.takeSnapshot())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		restored, err := RestoreGraph(g.roomID, snapshot, newEventFinder(g.events), nil, nil)
		if err != nil {
			return
		}
		if !bytes.Equal(restored.takeSnapshot()[:snapshotHeaderSize], snapshot[:snapshotHeaderSize]) {
			t.Error("the restored graph has another version or number of nodes")
		}
	})
}

func TestNoSnapshotIsNeededJustAboveItsSizeLimit(t *testing.T) {
	f := newFixture(t)
	f.loadCost = 1 << 40
	f.sets.blocks.Grow(stateSet((maxSnapshotSize-len(f.events)*snapshotNodeSize-snapshotHeaderSize)/snapshotBlockSize) - f.sets.blocks.Len())
	isNeededAtLimit := f.NeedsSnapshot()
	if f.sets.blocks.Grow(1); !isNeededAtLimit || f.NeedsSnapshot() {
		t.Errorf("NeedsSnapshot is %t at the limit and %t above it, expected true and false", isNeededAtLimit, f.NeedsSnapshot())
	}
}

func (g *Graph) takeSnapshot() []byte {
	snapshot, _ := g.StartSnapshot().EncodeChunk(maxSnapshotSize)
	return snapshot
}

func TestSnapshotIgnoresTheEventsAddedBetweenItsChunks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := drawGenerator(t)
		for range 30 {
			g.addEvent(g.generateEvent())
		}
		expected, encoder := replayGraph(t, g.events), g.StartSnapshot()
		var snapshot, chunk []byte
		for isLast := false; !isLast; g.addEvent(g.generateEvent()) {
			chunk, isLast = encoder.EncodeChunk(rapid.IntRange(9, 500).Draw(t, "sizeLimit"))
			snapshot = append(snapshot, chunk...)
			// A crash can leave the first chunks only.
			if restored, err := RestoreGraph(g.roomID, snapshot, newEventFinder(g.events), nil, nil); err == nil || isLast {
				expectError(t, err, "")
				expectEqualGraphs(t, restored, expected)
			}
		}
	})
}
