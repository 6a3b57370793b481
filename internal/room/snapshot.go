package room

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/paged"
)

// An event that merges a long fork costs time in proportion to the fork, and a graph can consist of
// such events. A snapshot records what those resolutions gave, so that a load need not repeat them. It
// never becomes wrong, because the outcome of an event depends only on the event's ancestors, and on Graph.KeyOrder.
//
// The encoding has little-endian words of 32 bits:
//
//	header      snapshotVersion, the number of nodes
//	each node   the event ID, the state, twice the dropped set plus 1 if it is rejected, the auth events
//	each block  its words

const (
	// snapshotVersion must change with the encoding, or with the auth rules or state resolution of an existing room version.
	snapshotVersion = 1

	wordSize           = 4
	snapshotHeaderSize = 2 * wordSize
	snapshotNodeSize   = len(event.ID{}) + (2+len(authEvents{}))*wordSize
	snapshotBlockSize  = fanout * wordSize
	// maxSnapshotSize holds about 300,000 events.
	maxSnapshotSize = 64 << 20

	// replayCost is the cost of replaying one event, in units of one visit to a node.
	replayCost = 32
	// maxLoadCostPerEvent is the average load cost above which a snapshot is taken, about 50 µs for each event. A
	// room whose forks are short stays far below it.
	maxLoadCostPerEvent = 128 * replayCost
)

var errMalformedSnapshot = errors.New("malformed graph snapshot")

// NeedsSnapshot reports whether adding the events since the last snapshot again would take more than
// linear time, and a snapshot fits maxSnapshotSize. Taking one costs far less than those events did.
func (g *Graph) NeedsSnapshot() bool {
	return g.loadCost > maxLoadCostPerEvent*int64(g.nodes.Len()) && g.getSnapshotSize() <= maxSnapshotSize
}

func (g *Graph) getSnapshotSize() int {
	return snapshotHeaderSize + int(g.nodes.Len())*snapshotNodeSize + int(g.sets.blocks.Len())*snapshotBlockSize
}

// SnapshotEncoder encodes the events that a graph had at StartSnapshot. The graph may change between two
// chunks: an event's outcome and the blocks of its state never do, and RestoreGraph ignores every other block.
type SnapshotEncoder struct {
	graph                 *Graph
	nextNode, nodeCount   nodeIndex
	nextBlock, blockCount stateSet
}

// StartSnapshot returns an encoder of the graph's present events. It and the encoder's methods may also be called
// during a Yield.
func (g *Graph) StartSnapshot() *SnapshotEncoder {
	g.loadCost = 0
	return &SnapshotEncoder{graph: g, nodeCount: g.nodes.Len(), blockCount: g.sets.blocks.Len()}
}

// EncodeChunk returns about sizeLimit further bytes of the input of RestoreGraph. sizeLimit must exceed 8.
func (s *SnapshotEncoder) EncodeChunk(sizeLimit int) (chunk []byte, isLast bool) {
	chunk = make([]byte, 0, min(sizeLimit, s.graph.getSnapshotSize())+snapshotNodeSize)
	if s.nextNode == 0 {
		chunk = appendWords(chunk, snapshotVersion, uint32(s.nodeCount))
	}
	for ; s.nextNode < s.nodeCount && len(chunk) < sizeLimit; s.nextNode++ {
		source, flags := s.graph.nodes.At(s.nextNode), uint32(0)
		if s.nextNode < s.graph.lineages.Len() {
			flags = uint32(s.graph.lineages.At(s.nextNode).dropped) << 1
		}
		if source.kind == kindRejected {
			flags++
		}
		chunk = appendWords(append(chunk, source.id[:]...), uint32(source.state), flags)
		chunk = appendWords(chunk, source.auth[:]...)
	}
	for ; s.nextBlock < s.blockCount && len(chunk) < sizeLimit; s.nextBlock++ {
		chunk = appendWords(chunk, s.graph.sets.blocks.At(s.nextBlock)[:]...)
	}
	return chunk, s.nextNode == s.nodeCount && s.nextBlock == s.blockCount
}

// RestoreGraph returns the graph that snapshot was taken of. findEvent returns nil for an unknown ID.
// cache is passed to EnablePaging.
func RestoreGraph(roomID string, snapshot []byte, findEvent func(event.ID) *event.Event, cache *paged.Cache, keyOrder KeyOrder) (*Graph, error) {
	if len(snapshot) < snapshotHeaderSize {
		return nil, errMalformedSnapshot
	}
	var header [2]uint32
	body := readWords(snapshot, header[:])
	nodesSize := int64(header[1]) * int64(snapshotNodeSize)
	if header[0] != snapshotVersion || nodesSize > int64(len(body)) || len(body[nodesSize:])%snapshotBlockSize != 0 {
		return nil, errMalformedSnapshot
	}

	g := NewGraph(roomID)
	g.KeyOrder = keyOrder
	g.EnablePaging(cache)
	for encoded := range slices.Chunk(body[nodesSize:], snapshotBlockSize) {
		readWords(encoded, g.sets.blocks.At(g.sets.blocks.Append(block{}))[:])
		cache.Trim()
	}
	positions := make([]blockPosition, g.sets.blocks.Len())
	for encoded := range slices.Chunk(body[:nodesSize], snapshotNodeSize) {
		id, result := decodeNode(encoded)
		found := findEvent(id)
		isRestored := found != nil && g.restoreNode(found, result) && g.validateState(result.state, maxHeight, 0, positions) &&
			g.validateState(result.dropped, maxHeight, 0, positions)
		if !isRestored {
			g.ReleasePages()
			return nil, fmt.Errorf("%w: event %s is absent or inconsistent", errMalformedSnapshot, id)
		}
	}
	for index, position := range positions {
		if position.set == 0 {
			g.sets.free = append(g.sets.free, stateSet(index+1))
		}
	}
	g.resolveHeads()
	return g, nil
}

func decodeNode(encoded []byte) (id event.ID, result outcome) {
	var fields [2]uint32
	readWords(readWords(encoded[len(id):], fields[:]), result.auth[:])
	result.state, result.dropped, result.isRejected = stateSet(fields[0]), stateSet(fields[1]>>1), fields[1]&1 != 0
	return event.ID(encoded), result
}

// restoreNode appends an event with a known outcome, and reports whether it fits the graph.
func (g *Graph) restoreNode(restored *event.Event, result outcome) bool {
	parents, err := g.appendParents(nil, restored)
	if err != nil || g.Has(restored.ID) || g.CheckVersion() != nil {
		return false
	}
	described := describeBody(restored.Body)
	described.followsCreate = isCreateOnly(parents)
	keys := selectAuthKeys(&described, g.findKey(described.sender), g.findKey(described.keyName))
	if described.hasRankedTarget() && g.followsVersion3(parents) {
		keys[authTargetLevel] = powerLevelsKey
	}
	for role, key := range keys {
		if auth := result.auth[role]; auth != noNode && (auth >= g.nodes.Len() || key == noKey || g.nodes.At(auth).key != key) {
			return false
		}
	}
	g.appendEvent(restored.ID, restored.Body.CreatedAtMs, &described, parents, result)
	return true
}

// blockPosition is where a block is in every trie that shares it. It is zero for an unused block.
type blockPosition struct {
	set    stateSet
	offset nodeIndex
}

// validateState reports whether set is a frozen trie of accepted events, and records its blocks in
// positions. It reads a shared block only once.
func (g *Graph) validateState(set stateSet, heightLimit int, offset nodeIndex, positions []blockPosition) bool {
	if set == 0 {
		return true
	}
	blockIndex, height := set&blockMask-1, set.getHeight()
	if set.isMutable() || height > heightLimit || int(blockIndex) >= len(positions) {
		return false
	}
	if positions[blockIndex].set != 0 {
		return positions[blockIndex] == blockPosition{set, offset}
	}
	positions[blockIndex] = blockPosition{set, offset}
	isValid := true
	for i, word := range g.sets.getBlock(set) {
		if wordOffset := offset + nodeIndex(i)*getSpan(height); height > 0 {
			isValid = isValid && g.validateState(stateSet(word), height-1, wordOffset, positions)
		} else {
			visitBits(word, wordOffset, func(index nodeIndex) {
				isValid = isValid && index < g.nodes.Len() && g.nodes.At(index).key != noKey
			})
		}
	}
	return isValid
}

func appendWords[Word ~uint32](encoded []byte, words ...Word) []byte {
	for _, word := range words {
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(word))
	}
	return encoded
}

// readWords fills words and returns the rest of encoded.
func readWords[Word ~uint32](encoded []byte, words []Word) []byte {
	for i := range words {
		words[i] = Word(binary.LittleEndian.Uint32(encoded[i*wordSize:]))
	}
	return encoded[len(words)*wordSize:]
}
