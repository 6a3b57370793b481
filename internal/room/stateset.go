package room

import (
	"math"
	"math/bits"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/paged"
)

// stateSet is a room state, stored as the set of the indexes of its events: a persistent bitmap
// trie in a setArena. States share their common subtries, so comparing them costs time in
// proportion to their difference. The zero stateSet is empty.
//
// The value is a reference to the root block:
//
//	bit  31     the block is mutable: it belongs to this set alone
//	bits 28-30  the height; a leaf has height 0
//	bits 0-27   one more than the index of the block
//
// A set of a lower height than its context requires stands for child 0 of an otherwise empty block.
type stateSet uint32

const (
	mutableFlag stateSet = 1 << 31
	heightShift          = 28
	blockMask   stateSet = 1<<heightShift - 1

	maxHeight = 7
	fanout    = 8
	wordBits  = 32
)

// MaxBlockCount is 4 GiB of blocks, and leaves half of blockMask for the event that reaches it. An event that
// merges two long branches can add a block for every 224 events of the room. Only tests change it.
var MaxBlockCount = 1 << (heightShift - 1)

// block holds 256 bits in a leaf, and otherwise 8 stateSet references.
type block [fanout]uint32

func (s stateSet) getHeight() int  { return int(s &^ mutableFlag >> heightShift) }
func (s stateSet) isMutable() bool { return s&mutableFlag != 0 }

// getSpan returns the number of node indexes under one word of a block at height.
func getSpan(height int) nodeIndex { return wordBits << (3 * height) }

func getWordIndex(index nodeIndex, height int) nodeIndex { return index >> (5 + 3*height) % fanout }

// setArena stores the blocks of all sets of one graph. Frozen blocks live as long as the graph.
// The owner of a set with mutable blocks must freeze or release it.
type setArena struct {
	blocks paged.Array[stateSet, block]
	// free lists released blocks.
	free []stateSet
}

func (a *setArena) getBlock(set stateSet) *block { return a.blocks.At(set&blockMask - 1) }

// loadBlock returns the root of set as a block of height, which is at least the height of set.
func (a *setArena) loadBlock(set stateSet, height int) block {
	if set == 0 || set.getHeight() < height {
		return block{uint32(set)}
	}
	return *a.getBlock(set)
}

func (a *setArena) allocateBlock(content block, height int) stateSet {
	var set stateSet
	if last := len(a.free) - 1; last >= 0 {
		set, a.free = a.free[last], a.free[:last]
		*a.getBlock(set) = content
	} else {
		set = a.blocks.Append(content) + 1
	}
	return mutableFlag | stateSet(height)<<heightShift | set
}

func (a *setArena) contains(set stateSet, index nodeIndex) bool {
	for set != 0 {
		height := set.getHeight()
		if index >= fanout*getSpan(height) {
			return false
		}
		word := a.getBlock(set)[getWordIndex(index, height)]
		if height == 0 {
			return word>>(index%wordBits)&1 != 0
		}
		set, index = stateSet(word), index&(getSpan(height)-1)
	}
	return false
}

// toggle returns set with index inserted, or removed if it was present. It modifies the mutable blocks of set,
// which is invalid afterwards.
func (a *setArena) toggle(set stateSet, index nodeIndex) stateSet {
	height := set.getHeight()
	for index >= fanout*getSpan(height) {
		height++
	}
	if !set.isMutable() || set.getHeight() < height {
		set = a.allocateBlock(a.loadBlock(set, height), height)
	}
	wordIndex := getWordIndex(index, height)
	word := a.getBlock(set)[wordIndex]
	if height == 0 {
		word ^= 1 << (index % wordBits)
	} else {
		word = uint32(a.toggle(stateSet(word), index&(getSpan(height)-1)))
	}
	a.getBlock(set)[wordIndex] = word
	return set
}

// freeze makes set immutable, so that other sets can share its blocks.
func (a *setArena) freeze(set stateSet) stateSet {
	if set.isMutable() && set.getHeight() > 0 {
		children := a.getBlock(set)
		for i, child := range children {
			children[i] = uint32(a.freeze(stateSet(child)))
		}
	}
	return set &^ mutableFlag
}

// release frees the mutable blocks of set.
func (a *setArena) release(set stateSet) {
	if !set.isMutable() {
		return
	}
	if set.getHeight() > 0 {
		for _, child := range a.getBlock(set) {
			a.release(stateSet(child))
		}
	}
	a.free = append(a.free, set&blockMask)
}

// merge returns the union of frozen sets, and visits each index that some but not all of them hold.
func (a *setArena) merge(sets []stateSet, visit func(nodeIndex)) stateSet {
	return a.mergeSubtries(sets, 0, visit)
}

func (a *setArena) mergeSubtries(sets []stateSet, offset nodeIndex, visit func(nodeIndex)) stateSet {
	height := 0
	for _, set := range sets {
		height = max(height, set.getHeight())
	}
	blocks := make([]block, 0, limits.MaxControlParentCount)
	union := a.loadBlock(sets[0], height)
	var difference block
	for _, set := range sets {
		blocks = append(blocks, a.loadBlock(set, height))
		for i, word := range &blocks[len(blocks)-1] {
			difference[i] |= word ^ union[i]
		}
	}
	children := make([]stateSet, 0, limits.MaxControlParentCount)
	for i, word := range difference {
		wordOffset := offset + nodeIndex(i)*getSpan(height)
		if height == 0 {
			union[i] |= word
			visitBits(word, wordOffset, visit)
		} else if word != 0 {
			children = children[:0]
			for j := range blocks {
				if j == 0 || blocks[j][i] != blocks[j-1][i] {
					children = append(children, stateSet(blocks[j][i]))
				}
			}
			union[i] = uint32(a.mergeSubtries(children, wordOffset, visit))
		}
	}
	for j := range blocks {
		if blocks[j] == union {
			return sets[j]
		}
	}
	return a.allocateBlock(union, height)
}

// visitDifference visits each index that exactly one of two sets holds, adding offset to it.
func (a *setArena) visitDifference(first, second stateSet, offset nodeIndex, visit func(nodeIndex)) {
	height := max(first.getHeight(), second.getHeight())
	firstBlock, secondBlock := a.loadBlock(first, height), a.loadBlock(second, height)
	for i, word := range firstBlock {
		wordOffset := offset + nodeIndex(i)*getSpan(height)
		if height == 0 {
			visitBits(word^secondBlock[i], wordOffset, visit)
		} else if word != secondBlock[i] {
			a.visitDifference(stateSet(word), stateSet(secondBlock[i]), wordOffset, visit)
		}
	}
}

// findFirstDifference returns the least index that exactly one of two sets holds, plus offset, or math.MaxUint32.
func (a *setArena) findFirstDifference(first, second stateSet, offset nodeIndex) nodeIndex {
	height := max(first.getHeight(), second.getHeight())
	firstBlock, secondBlock := a.loadBlock(first, height), a.loadBlock(second, height)
	for i, word := range firstBlock {
		wordOffset := offset + nodeIndex(i)*getSpan(height)
		if word == secondBlock[i] {
			continue
		}
		if height == 0 {
			return wordOffset + nodeIndex(bits.TrailingZeros32(word^secondBlock[i]))
		}
		if found := a.findFirstDifference(stateSet(word), stateSet(secondBlock[i]), wordOffset); found != math.MaxUint32 {
			return found
		}
	}
	return math.MaxUint32
}

func visitBits(word uint32, offset nodeIndex, visit func(nodeIndex)) {
	for ; word != 0; word &= word - 1 {
		visit(offset + nodeIndex(bits.TrailingZeros32(word)))
	}
}
