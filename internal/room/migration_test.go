package room

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
)

var migrationSeedCount = flag.Uint64("migration-seed-count", 60, "the number of random histories of TestMigrationLiftsNoRestriction")

// viewServer returns the reviewed graph of the server of user, which has the events in set, added in a random order.
func (h *history) viewServer(random *rand.Rand, user int, set uint64) *Graph {
	view := NewGraph(h.roomID)
	view.LocalServer = event.GetServerName(historyUsers[user])
	for set != 0 {
		if index := random.IntN(len(h.events)); set>>index&1 != 0 && h.steps[index].ancestors&set == 0 {
			must(view.Add(h.events[index]))
			if set &^= 1 << index; random.IntN(4) == 0 {
				view.ReviewMigration()
			}
		}
	}
	view.ReviewMigration()
	return view
}

// readEnforcedValues is readValues with the retained restrictions in place of the values that lift them.
func readEnforcedValues(view *Graph) roomValues {
	values := readValues(view)
	for user, userID := range historyUsers {
		if view.HasRetainedBan(userID) {
			values[user] = int64(membershipBan)
		} else if view.findRetained(view.findKey(userID)) != noNode {
			values[user] = int64(membershipLeave)
		}
		for _, index := range view.migration.retained {
			if view.readLevelUser(index) == userID {
				values[levelOffset+user] = min(values[levelOffset+user], view.readUserLevel(index, userID))
			}
		}
	}
	if view.findRetained(joinRulesKey) != noNode {
		values[joinRuleOffset] = int64(inviteOnly)
	}
	return values
}

// listRestrictions returns the bans, kicks and locks that set their values in view, or that view retains.
func (h *history) listRestrictions(view *Graph) (restrictions []int) {
	for index, step := range h.steps {
		node, isPresent := view.findNode(h.events[index].ID)
		if isPresent && slices.Contains([]operation{opBan, opKick, opLock}, step.operation) && (view.sets.contains(view.current, node) || slices.Contains(view.migration.retained, node)) {
			restrictions = append(restrictions, index)
		}
	}
	return restrictions
}

// isEnforced reports whether values has the effect of the restriction at index, or the value of a later decision that replaces it.
func (h *history) isEnforced(index int, values roomValues) bool {
	restriction := h.steps[index]
	key, value := restriction.getEffect()
	if values[key] == value || restriction.operation == opKick && values[key] == int64(membershipBan) || restriction.operation == opKick && values[key] == int64(membershipNone) {
		return true
	}
	return slices.ContainsFunc(h.steps, func(later *historyEvent) bool {
		laterKey, laterValue := later.getEffect()
		return later.ancestors>>index&1 != 0 && laterKey == key && (later.operation == opUnban || restriction.operation != opBan && laterValue == values[key])
	})
}

// signUpgrade adds the upgrade of view, and returns its index.
func (h *history) signUpgrade(view *Graph) int {
	body := view.BuildUpgrade()
	if !view.HasLostValues() {
		body.ControlParents = view.ListHeadIDs()
	}
	var parents []int
	for _, id := range body.ControlParents {
		parents = append(parents, slices.IndexFunc(h.events, func(other *event.Event) bool { return other.ID == event.ID(id) }))
	}
	return h.sendStep(opUpgrade, slices.Index(historyUsers, body.Sender), 0, parents...)
}

// One server upgrades a random room of version 2. Others then return with upgrades that they signed on a part of its history.
func TestMigrationLiftsNoRestriction(t *testing.T) {
	var checkedCount, baselineCount, retainedCount int
	for seed := range *migrationSeedCount {
		h, random := newHistory(t, event.RoomVersion), rand.New(rand.NewPCG(seed, 4))
		for user := range 5 {
			h.base = h.addStep(historyEvent{operation: opJoin, sender: user, target: user, isBaseline: seed%4 != 0}, int64(len(h.steps)), []int{h.base})
		}
		h.generateSteps(random, []int{h.base, h.base, h.base}, 15+random.IntN(25))
		version2Count := len(h.steps)
		known := uint64(1)<<version2Count - 1
		var restrictions []int
		for round, user := range random.Perm(5) {
			if round > 0 {
				known = h.collectAncestors([]int{h.base + random.IntN(version2Count-h.base), h.base + random.IntN(version2Count-h.base)})
			}
			signer := h.viewServer(random, user, known)
			if signer.GetMembership(historyUsers[user]) != membershipJoin {
				continue
			}
			if known == 1<<version2Count-1 && len(h.steps) == version2Count {
				restrictions = h.listRestrictions(signer)
			}
			if h.signUpgrade(signer); signer.HasLostValues() {
				baselineCount++
			}
			all := uint64(1)<<len(h.steps) - 1
			view := h.viewServer(random, user, all)
			values := readEnforcedValues(view)
			if other := readEnforcedValues(h.viewServer(random, random.IntN(5), all)); other != values {
				t.Fatalf("seed %d: two servers enforce %v and %v", seed, values, other)
			}
			for _, index := range restrictions {
				if checkedCount++; !h.isEnforced(index, values) {
					t.Fatalf("seed %d: upgrade %d has lifted event %d (%s of user %d)", seed, round, index, h.steps[index].operation, h.steps[index].target)
				}
			}
			retainedCount += len(view.migration.retained)
		}
	}
	t.Logf("%d restrictions checked, %d upgrades at a baseline, %d restrictions retained", checkedCount, baselineCount, retainedCount)
	if minCount := int(*migrationSeedCount / 10); min(checkedCount, baselineCount, retainedCount) < minCount {
		t.Errorf("a count is below %d", minCount)
	}
}
