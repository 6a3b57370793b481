package room

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file checks the resolved state of random graphs against invariants. It has its own auth rules, and reads only
// a Graph's state and its dropped events.

var historyUsers = []string{creator, "@u1:b", "@u2:c", "@u3:d", "@u4:e", "@u5:f", "@u6:g"}

type operation string

const (
	opJoin, opLeave, opInvite, opKick, opBan, opUnban operation = "join", "leave", "invite", "kick", "ban", "unban"
	opLevel, opLock, opUnlock, opUpgrade              operation = "level", "lock", "unlock", "upgrade"
)

// roomValues has each user's membership under its number, its level under levelOffset more, and the join rule.
type roomValues [joinRuleOffset + 1]int64

const levelOffset, joinRuleOffset = 7, 14

type historyEvent struct {
	operation      operation
	sender, target int
	level          int64
	isBaseline     bool
	isVersion4     bool
	// ancestors has a bit for each ancestor's index, and values is the state at the parents.
	ancestors uint64
	values    roomValues
}

func (e *historyEvent) getEffect() (key int, value int64) {
	switch e.operation {
	case opLevel:
		return levelOffset + e.target, e.level
	case opLock:
		return joinRuleOffset, int64(inviteOnly)
	case opUnlock:
		return joinRuleOffset, int64(public)
	case opJoin:
		return e.target, int64(membershipJoin)
	case opInvite:
		return e.target, int64(membershipInvite)
	case opBan:
		return e.target, int64(membershipBan)
	case opUpgrade:
		return -1, 0
	}
	return e.target, int64(membershipLeave)
}

// isPermitted is the table of permissions in docs/rooms.md.
func (e *historyEvent) isPermitted(values roomValues) bool {
	sender, target := pb.RoomMembership(values[e.sender]), pb.RoomMembership(values[e.target])
	senderLevel, targetLevel := values[levelOffset+e.sender], values[levelOffset+e.target]
	isInside, isModerator := sender == membershipJoin || sender == membershipInvite, sender == membershipJoin && senderLevel >= 50
	switch e.operation {
	case opJoin:
		return isInside || (sender != membershipBan && values[joinRuleOffset] == int64(public))
	case opLeave:
		return isInside
	case opInvite:
		return sender == membershipJoin && target != membershipJoin && target != membershipBan && (isModerator || !e.isVersion4)
	case opKick, opUnban:
		return isModerator && senderLevel > targetLevel && (target == membershipBan) == (e.operation == opUnban)
	case opBan:
		return isModerator && senderLevel > targetLevel
	case opLevel:
		mayChange := e.level <= senderLevel && (e.sender == e.target || targetLevel < senderLevel)
		if isTransfer := e.level > maxLevel; senderLevel > maxLevel {
			mayChange = e.sender != e.target && (mayChange && !isTransfer || isTransfer && e.level <= senderLevel+2 && targetLevel <= senderLevel)
		}
		return isModerator && (e.target != 0 || e.isVersion4) && (mayChange || e.level == targetLevel)
	case opUpgrade:
		return sender == membershipJoin
	}
	return isModerator
}

func (e *historyEvent) listInputKeys() []int {
	switch e.operation {
	case opJoin:
		return []int{e.sender, joinRuleOffset}
	case opLeave:
		return []int{e.sender}
	}
	return []int{e.sender, e.target, levelOffset + e.sender, levelOffset + e.target}
}

// history is a room of at most 64 events, indexed like its nodes.
type history struct {
	*fixture
	steps []*historyEvent
	// base is the last event of newHistory.
	base int
}

// newHistory returns a public room in which users 0 to 4 are joined. User 1 has level 100, and users 2 and 3 have 50.
func newHistory(t failer, roomVersion uint32) *history {
	h := &history{fixture: newEmptyFixtureOfVersion(t, roomVersion), steps: []*historyEvent{{operation: opUpgrade}}}
	h.base = h.sendStep(opUnlock, 0, 0, h.sendLevel(0, 1, 100, h.sendStep(opJoin, 0, 0, 0)))
	for user := 1; user <= 4; user++ {
		h.base = h.sendStep(opJoin, user, user, h.base)
	}
	h.base = h.sendLevel(0, 3, 50, h.sendLevel(0, 2, 50, h.base))
	return h
}

func (h *history) sendStep(operation operation, sender, target int, parents ...int) int {
	h.t.Helper()
	return h.addStep(historyEvent{operation: operation, sender: sender, target: target}, int64(len(h.steps)), parents)
}

func (h *history) sendLevel(sender, target int, level int64, parents ...int) int {
	h.t.Helper()
	return h.addStep(historyEvent{operation: opLevel, sender: sender, target: target, level: level}, int64(len(h.steps)), parents)
}

func (h *history) addStep(step historyEvent, createdAtMs int64, parents []int) int {
	h.t.Helper()
	var ids []event.ID
	for _, parent := range parents {
		ids = append(ids, h.events[parent].ID)
	}
	step.ancestors, step.isVersion4 = h.collectAncestors(parents), h.roomVersion == event.RoomVersion4
	view := h.buildView(step.ancestors)
	step.values = readValues(view)
	sender, target := historyUsers[step.sender], historyUsers[step.target]
	_, value := step.getEffect()
	body := setMembership(sender, target, pb.RoomMembership(value))
	switch step.operation {
	case opLevel:
		body = view.BuildLevelChange(target, step.level)
		body.Sender = sender
	case opLock, opUnlock:
		body = setJoinRule(sender, pb.JoinRule(value))
	case opUpgrade:
		body = NewUpgradeBody(sender, event.RoomVersion3)
	case opKick:
		body.Intent = intentKick
	case opUnban:
		body.Intent = intentUnban
	}
	body.IsBaseline = step.isBaseline
	h.sendAt(setTimestamp(body, createdAtMs), ids...)
	h.steps = append(h.steps, &step)
	return len(h.steps) - 1
}

func (h *history) collectAncestors(parents []int) (ancestors uint64) {
	for _, parent := range parents {
		ancestors |= h.steps[parent].ancestors | 1<<parent
	}
	return ancestors
}

// buildView returns the graph of a server that has only the events in set.
func (h *history) buildView(set uint64) *Graph {
	view := NewGraph(h.roomID)
	view.Load(func() {
		for index, added := range h.events {
			if set>>index&1 != 0 {
				must(view.Add(added))
			}
		}
	})
	return view
}

func readValues(graph *Graph) (values roomValues) {
	levels := readAllLevels(graph).content.Users
	for user, userID := range historyUsers {
		values[user], values[levelOffset+user] = int64(graph.GetMembership(userID)), levels[userID]
	}
	values[joinRuleOffset] = int64(graph.GetJoinRule())
	return values
}

func (h *history) isAncestor(a, b int) bool { return h.steps[b].ancestors>>a&1 != 0 }

// generateSteps simulates three servers that merge at random, each from heads. A tenth of the events has old parents.
func (h *history) generateSteps(random *rand.Rand, heads []int, stepCount int) {
	for range stepCount {
		server := random.IntN(len(heads))
		parents, createdAtMs := []int{heads[server]}, int64(len(h.steps))
		if other := pick(random, heads...); random.IntN(3) == 0 && other != parents[0] && !h.isAncestor(other, parents[0]) {
			parents = append(slices.DeleteFunc(parents, func(own int) bool { return h.isAncestor(own, other) }), other)
		}
		if random.IntN(10) == 0 {
			parents, createdAtMs = []int{3 + random.IntN(len(h.steps)-3)}, random.Int64N(60)
		}
		values := readValues(h.buildView(h.collectAncestors(parents)))
		for range 30 {
			step := historyEvent{
				operation: pick(random, opJoin, opJoin, opJoin, opLeave, opInvite, opKick, opBan, opUnban, opLevel, opLevel, opLock, opUnlock),
				sender:    random.IntN(levelOffset), target: random.IntN(levelOffset), level: pick[int64](random, 0, 0, 50, 75, 100),
			}
			if step.operation == opJoin || step.operation == opLeave {
				step.target = step.sender
			}
			if step.isVersion4 = h.roomVersion == event.RoomVersion4; step.isVersion4 && random.IntN(2) == 0 && values[levelOffset+step.sender] > maxLevel {
				step.operation, step.level = opLevel, values[levelOffset+step.sender]+transferStep
				if step.sender != 0 && values[levelOffset] > maxLevel {
					step.target, step.level = 0, pick[int64](random, 0, 50)
				}
			}
			// Such a repetition has no effect, which roomValues cannot express.
			if targetLevel := values[levelOffset+step.target]; step.isVersion4 && step.operation == opLevel && step.level == targetLevel && values[levelOffset+step.sender] <= targetLevel {
				continue
			}
			if step.sender%len(heads) == server && step.isPermitted(values) {
				heads[server] = h.addStep(step, createdAtMs, parents)
				break
			}
		}
	}
}

// listContested marks each event that a concurrent event could forbid, or that reads a key of which an ancestor is marked.
func (h *history) listContested() []bool {
	isContested := make([]bool, len(h.steps))
	for index, step := range h.steps {
		for otherIndex, other := range h.steps {
			key, value := other.getEffect()
			if otherIndex == index || !slices.Contains(step.listInputKeys(), key) || h.isAncestor(index, otherIndex) {
				continue
			}
			values := step.values
			values[key] = value
			if h.isAncestor(otherIndex, index) {
				isContested[index] = isContested[index] || isContested[otherIndex]
			} else if other.operation != opLeave && !step.isPermitted(values) {
				isContested[index] = true
			}
		}
	}
	return isContested
}

// findViolation requires that each uncontested descendant of the events in roots has its effect, unless a later event
// of its key has replaced it or a concurrent one is at least as restrictive. It also returns how many events it checked.
func (h *history) findViolation(roots uint64) (checkedCount int, err error) {
	values, isContested := readValues(h.Graph), h.listContested()
	ranks := map[operation]int64{opBan: 5, opKick: 4, opLeave: 3, opJoin: 2, opInvite: 1, opLock: 1}
	getRank := func(step *historyEvent) int64 {
		if step.operation == opLevel {
			return -step.level
		}
		return ranks[step.operation]
	}
	for index, step := range h.steps {
		key, value := step.getEffect()
		if isContested[index] || key < 0 || step.ancestors&roots == 0 {
			continue
		}
		isExplained := values[key] == value
		for otherIndex, other := range h.steps {
			if otherKey, otherValue := other.getEffect(); otherKey == key && !h.isAncestor(otherIndex, index) {
				isOwnLaterRule := key == joinRuleOffset && other.sender == step.sender
				// An uncontested replacement is checked itself, and can lose to an event that is less restrictive than step.
				isReplaced := h.isAncestor(index, otherIndex) && (otherValue == values[key] || !isContested[otherIndex])
				isExplained = isExplained || isReplaced || (otherValue == values[key] && (getRank(other) >= getRank(step) || isOwnLaterRule)) ||
					((h.isAncestor(index, otherIndex) || isOwnLaterRule && otherIndex != index) && h.hasConcurrentValue(otherIndex, values[key]))
			}
		}
		if checkedCount++; !isExplained {
			return checkedCount, fmt.Errorf("key %d is %d, expected %d from event %d (%s of user %d by %d)", key, values[key], value, index, step.operation, step.target, step.sender)
		}
	}
	return checkedCount, nil
}

// hasConcurrentValue reports whether an event that is concurrent with index sets the same key to value.
func (h *history) hasConcurrentValue(index int, value int64) bool {
	key, _ := h.steps[index].getEffect()
	for otherIndex, other := range h.steps {
		if otherKey, otherValue := other.getEffect(); otherKey == key && otherValue == value && !h.isAncestor(otherIndex, index) && !h.isAncestor(index, otherIndex) {
			return true
		}
	}
	return false
}

// expectRevocations requires that the state has no event that a concurrent ban, kick, lock or level of the state forbids.
// It returns the number of such events.
func (h *history) expectRevocations(seed uint64) (forbiddenCount int) {
	h.t.Helper()
	resolved := readValues(h.Graph)
	for winnerIndex, winner := range h.steps {
		if !h.sets.contains(h.current, nodeIndex(winnerIndex)) || !slices.Contains([]operation{opBan, opKick, opLock, opLevel}, winner.operation) {
			continue
		}
		key, value := winner.getEffect()
		for index, step := range h.steps {
			values := step.values
			values[key] = value
			ownKey, _ := step.getEffect()
			if ownKey == key || ownKey < 0 || step.operation == opLeave || h.isAncestor(index, winnerIndex) || h.isAncestor(winnerIndex, index) || step.isPermitted(values) {
				continue
			}
			if h.isUndercut(winnerIndex, index, resolved) || h.isPinned(index) || h.hasConcurrentGrant(index, key, values) {
				continue
			}
			if forbiddenCount++; h.sets.contains(h.current, nodeIndex(index)) {
				h.t.Fatalf("seed %d: the state has event %d (%s), which event %d (%s) forbids", seed, index, step.operation, winnerIndex, winner.operation)
			}
		}
	}
	return forbiddenCount
}

// isUndercut reports whether the event at levelIndex is a level that has lost to a lower, concurrent one, which is the value
// both in resolved and at the parents of the event at index. The state still lists the loser, but it revokes nothing.
func (h *history) isUndercut(levelIndex, index int, resolved roomValues) bool {
	key, value := h.steps[levelIndex].getEffect()
	if h.steps[levelIndex].operation != opLevel || resolved[key] >= value || resolved[key] != h.steps[index].values[key] {
		return false
	}
	for lowerIndex, lower := range h.steps {
		lowerKey, lowerValue := lower.getEffect()
		// An ancestor of index is no descendant of levelIndex, which is concurrent with index.
		if lowerKey == key && lowerValue == resolved[key] && h.isAncestor(lowerIndex, index) && !h.isAncestor(lowerIndex, levelIndex) {
			return true
		}
	}
	return false
}

// hasConcurrentGrant reports whether a concurrent event outweighs revokerKey in values for the event at index: an invite
// outweighs a lock, and one user's level that of another. A dropped grant does not count, nor does a level that another
// concurrent one has replaced or undercut.
func (h *history) hasConcurrentGrant(index, revokerKey int, values roomValues) bool {
	state, dropped := h.resolveWithDropped(h.heads)
	defer h.sets.release(state)
	defer h.sets.release(dropped)
	var candidates []int
	for otherIndex, other := range h.steps {
		key, _ := other.getEffect()
		isGrant := other.operation == opInvite && revokerKey == joinRuleOffset || other.operation == opLevel && key != revokerKey
		if isGrant && !h.sets.contains(dropped, nodeIndex(otherIndex)) && otherIndex != index && !h.isAncestor(otherIndex, index) && !h.isAncestor(index, otherIndex) {
			candidates = append(candidates, otherIndex)
		}
	}
	outcomes := map[int]int64{}
	for _, candidate := range candidates {
		key, value := h.steps[candidate].getEffect()
		isReplaced := slices.ContainsFunc(candidates, func(later int) bool {
			laterKey, _ := h.steps[later].getEffect()
			return laterKey == key && h.isAncestor(candidate, later)
		})
		if previous, hasOutcome := outcomes[key]; !isReplaced && (!hasOutcome || value < previous) {
			outcomes[key] = value
		}
	}
	for key, value := range outcomes {
		granted := values
		if granted[key] = value; h.steps[index].isPermitted(granted) {
			return true
		}
	}
	return false
}

const historySeedCount = 1000

func generateHistory(t failer, roomVersion uint32, seed uint64) *history {
	h, random := newHistory(t, roomVersion), rand.New(rand.NewPCG(seed, 1))
	h.generateSteps(random, []int{h.base, h.base, h.base}, 6+random.IntN(25))
	return h
}

func TestUncontestedEventsHold(t *testing.T) {
	totalCount, forbiddenCount := 0, 0
	for seed := range uint64(historySeedCount) {
		h := generateHistory(t, event.RoomVersion3, seed)
		checkedCount, err := h.findViolation(1)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		totalCount, forbiddenCount = totalCount+checkedCount-h.base, forbiddenCount+h.expectRevocations(seed)
		h.expectOrderIndependence(seed)
	}
	if totalCount < 4*historySeedCount || forbiddenCount < historySeedCount {
		t.Errorf("%d generated events were uncontested and %d forbidden, expected at least %d and %d", totalCount, forbiddenCount, 4*historySeedCount, historySeedCount)
	}
}

// This is the only seed below 18,000 for which isUndercut exempts an event.
func TestUndercutLevelRevokesNoEvent(t *testing.T) {
	const seed = 14994
	generateHistory(t, event.RoomVersion3, seed).expectRevocations(seed)
}

// Servers of earlier releases share rooms of version 2, so its resolution must not change. This also shows that
// findViolation detects its faults.
func TestVersion2ViolatesTheInvariants(t *testing.T) {
	for seed := range uint64(20) {
		if _, err := generateHistory(t, event.RoomVersion, seed).findViolation(1); err != nil {
			return
		}
	}
	t.Error("no graph of version 2 has a violation, expected some")
}

func TestUpgradeKeepsTheStateAndProtectsLaterEvents(t *testing.T) {
	for seed := range uint64(historySeedCount) {
		h, random := generateHistory(t, event.RoomVersion, seed), rand.New(rand.NewPCG(seed, 2))
		var parents []int
		for _, head := range h.heads {
			parents = append(parents, int(head))
		}
		previous, firstIndex := readValues(h.Graph), len(h.steps)
		sender := slices.Index(previous[:levelOffset], int64(membershipJoin))
		if sender < 0 {
			continue
		}
		heads := make([]int, 3)
		for server := range heads {
			heads[server] = h.sendStep(opUpgrade, sender, 0, parents...)
			if actual := readValues(h.Graph); actual != previous {
				t.Fatalf("seed %d: the state is %v after %d upgrades, expected %v", seed, actual, server+1, previous)
			}
		}
		h.generateSteps(random, heads, 20)
		if _, err := h.findViolation(0b111 << firstIndex); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		h.expectOrderIndependence(seed)
	}
}

// expectOrderIndependence adds the events in another order, and also decides all of them again in one resolution.
func (h *history) expectOrderIndependence(seed uint64) {
	h.t.Helper()
	shuffled, random := NewGraph(h.roomID), rand.New(rand.NewPCG(seed, 3))
	for pending := slices.Clone(h.events); len(pending) > 0; {
		i := random.IntN(len(pending))
		if _, isMissing := shuffled.FindMissingParent(pending[i]); !isMissing {
			expectError(h.t, must(shuffled.Add(pending[i])).Rejection, "")
			pending = slices.Delete(pending, i, i+1)
		}
	}
	ancestors := h.mergeAncestors(h.heads)
	full := resolution{Graph: h.Graph, ancestors: ancestors, upgrades: upgradeSet{graph: h.Graph, events: h.listKeyEvents(h.upgradeKey, ancestors)}, revokers: map[keyIndex][]nodeIndex{}}
	decided := full.selectEvents()
	full.decideEvents(decided)
	state, _ := full.applyStatuses(decided)
	if expected := listStateIDs(h.Graph, h.current); !slices.Equal(listStateIDs(shuffled, shuffled.current), expected) || !slices.Equal(listStateIDs(h.Graph, state), expected) {
		h.t.Fatalf("seed %d: the state depends on the order of delivery, or differs in a full resolution", seed)
	}
}
