package room

import (
	"hash/maphash"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Graph.levelChanges is a persistent binary trie of promotions and demotions, keyed by a hash of the user and the
// direction. Finding a user's last change therefore does not depend on the number of other users' changes. Each
// element is also the root of one version of the trie, which contains that change and those of the preceding power
// levels.

// levelChangeIndex is one more than an index into Graph.levelChanges, or 0 for none.
type levelChangeIndex uint32

// levelChange is the change that an accepted power levels event made to the level of the user that its intent
// names.
type levelChange struct {
	previousLevel, nextLevel int64
	event                    nodeIndex
	// user is the member key of the user whose level changed.
	user keyIndex
	// hash covers the user and the direction. previous is the last earlier change with that hash.
	hash     uint32
	previous levelChangeIndex
	// branches[i] is the last earlier change whose hash first differs from this one in bit i.
	branches [32]levelChangeIndex
}

// linkLevelChange returns a new element for the version of the trie at root. Only its hash and its links are set.
func (g *Graph) linkLevelChange(root levelChangeIndex, userID string, isPromotion bool) levelChange {
	linked := levelChange{hash: uint32(maphash.String(g.seed, userID)) << 1, previous: root}
	if isPromotion {
		linked.hash++
	}
	for bit := 0; bit < len(linked.branches) && linked.previous != 0; bit++ {
		if visited := g.levelChanges.At(linked.previous - 1); (visited.hash^linked.hash)>>bit&1 == 0 {
			linked.branches[bit] = visited.branches[bit]
		} else {
			linked.branches[bit], linked.previous = linked.previous, visited.branches[bit]
		}
	}
	return linked
}

// indexLevelChange sets lastLevelChange of the accepted power levels at index, which set the level of userID, if
// any. replaced is the auth event that has that user's previous level. A repeated level is indexed with the demotions.
func (g *Graph) indexLevelChange(index, replaced nodeIndex, userID string) {
	root := g.nodes.At(replaced).lastLevelChange
	if previousLevel, nextLevel := g.readUserLevel(replaced, userID), g.readUserLevel(index, userID); userID != "" {
		change := g.linkLevelChange(root, userID, previousLevel < nextLevel)
		change.event, change.user, change.previousLevel, change.nextLevel = index, g.internKey(userID), previousLevel, nextLevel
		root = g.levelChanges.Append(change) + 1
		if nextLevel >= defaultModeratorLevel {
			g.keys.At(change.user).wasModerator = true
		}
		if nextLevel > max(previousLevel, maxLevel) {
			g.version4.addTransfer(change.user, index)
		}
	}
	g.nodes.At(index).lastLevelChange = root
}

// findPromotion returns the last promotion of userID up to the power levels at index, or noNode.
func (g *Graph) findPromotion(index nodeIndex, userID string) nodeIndex {
	return g.findLevelChange(index, userID, true, func(previousLevel, nextLevel int64) bool { return previousLevel < nextLevel })
}

// findDemotion returns the last demotion that took userID below level, or noNode. Later demotions are skipped: a
// proof does not need them, and a user can demote itself any number of times.
func (g *Graph) findDemotion(index nodeIndex, userID string, level int64) nodeIndex {
	return g.findLevelChange(index, userID, false, func(previousLevel, nextLevel int64) bool { return previousLevel >= level && nextLevel < level })
}

func (g *Graph) findLevelChange(index nodeIndex, userID string, isPromotion bool, isMatch func(previousLevel, nextLevel int64) bool) nodeIndex {
	for next := g.linkLevelChange(g.nodes.At(index).lastLevelChange, userID, isPromotion).previous; next != 0; g.countStep() {
		change := g.levelChanges.At(next - 1)
		// The second check excludes a collision of hashes.
		if isMatch(change.previousLevel, change.nextLevel) && g.getKeyName(change.user) == userID {
			return change.event
		}
		next = change.previous
	}
	return noNode
}

// WasModerator reports whether userID is the creator, or has had the level of a moderator at any accepted event.
func (g *Graph) WasModerator(userID string) bool {
	return userID == g.creator || g.keys.At(g.findKey(userID)).wasModerator
}

// PromotesToModerator reports whether the stated effect of body gives userID the level of a moderator.
func PromotesToModerator(body *pb.Event, userID string) bool {
	return hasLevelIntent(body, pb.Intent_INTENT_PROMOTE, userID) && getIntendedLevel(body) >= defaultModeratorLevel
}
