package room

import (
	"cmp"
	"slices"
)

// The state resolution of version 3 is a function of a set of events that includes their ancestors:
//
//  1. A ban, kick, join rule, invite level or level change revokes each concurrent event that it would have forbidden, unless a
//     concurrent invite or level change permits that event again.
//  2. An event is dropped if a kept event revokes it, or if the kept ones of its ancestors do not authorise it.
//  3. Events that wait for each other are decided by cycles.go.
//  4. Each key gets one of its kept events that have no kept descendant of that key; see winners.go. A transfer pins one; see ownership.go.
//
// README.md has the details.

type eventStatus uint8

const (
	statusUndecided eventStatus = iota
	statusKept
	statusDropped
)

// resolution decides the events of ancestors that selectEvents returns, none of which is below index floor. The others
// have the status that they have at one of the resolved events.
type resolution struct {
	*Graph
	ancestors stateSet
	upgrades  upgradeSet
	retired   retirementSet
	// base has the outcome at that resolved event, and baseState its state. Both are zero if all events are decided again.
	base      lineage
	baseState stateSet
	floor     nodeIndex
	// statuses is indexed from floor.
	statuses []eventStatus
	// revokers caches listRevokers. The last element of each list is the next event to examine, or noNode.
	revokers map[keyIndex][]nodeIndex
	// finalJoinRule is the join rule that descends from all others, or noNode.
	finalJoinRule nodeIndex
	// ignoredGrants has, by event, the grants for which it has waited in a cycle. See isPermittedByGrant.
	ignoredGrants map[nodeIndex][]nodeIndex
}

// resolveRevocations returns the resolution of events under version 3, and the events that it drops. The caller owns
// both.
func (g *Graph) resolveRevocations(events []nodeIndex) (state, dropped stateSet) {
	deepest := slices.MaxFunc(events, func(a, b nodeIndex) int { return cmp.Compare(g.nodes.At(a).depth, g.nodes.At(b).depth) })
	r := resolution{Graph: g, base: *g.lineages.At(deepest), baseState: g.nodes.At(deepest).state}
	if len(events) == 1 {
		return r.baseState, r.base.dropped
	}
	r.ancestors, r.revokers = g.mergeAncestors(events), make(map[keyIndex][]nodeIndex)
	defer g.sets.release(r.ancestors)
	r.upgrades = upgradeSet{graph: g, events: g.listKeyEvents(g.upgradeKey, r.ancestors)}
	r.retired = newRetirementSet(g, r.ancestors)
	defer r.retired.release()
	if r.hasTransferBeyond(deepest) || slices.ContainsFunc(slices.Concat(r.upgrades.events, r.retired.events), func(index nodeIndex) bool { return !g.descendsFrom(deepest, index) }) {
		r.base, r.baseState = lineage{}, 0
	}
	decided := r.selectEvents()
	r.decideEvents(decided)
	return r.applyStatuses(decided)
}

// findOldestAffected returns a lower bound of the events whose status revoker can change. Most bans concern a user
// with no concurrent event. A looser bound would join overlapping bans into a range that spans the room's history.
func (r *resolution) findOldestAffected(revoker nodeIndex) nodeIndex {
	firstConcurrent, source := r.findOldestNonAncestor(revoker, r.ancestors), *r.nodes.At(revoker)
	if source.kind != kindMember || (r.canRevoke(revoker) && r.keys.At(source.key).hasSentForOtherKey) {
		return firstConcurrent
	}
	oldest := revoker
	for index := source.previousOfKey; index >= firstConcurrent; index = r.nodes.At(index).previousOfKey {
		r.countStep()
		if !r.descendsFrom(revoker, index) {
			oldest = index
		}
	}
	return oldest
}

// decisionCost is the cost of deciding one event, in the unit of replayCost.
const decisionCost = 8

func (r *resolution) getStatus(index nodeIndex) eventStatus {
	if index >= r.floor {
		return r.statuses[index-r.floor]
	}
	return r.getBaseStatus(index)
}

func (r *resolution) getBaseStatus(index nodeIndex) eventStatus {
	if r.sets.contains(r.base.dropped, index) {
		return statusDropped
	}
	return statusKept
}

// findFinalJoinRule returns the value for finalJoinRule.
func (r *resolution) findFinalJoinRule() nodeIndex {
	final := r.findKeyEvent(r.ancestors, joinRulesKey)
	for _, rule := range r.listRevokers(joinRulesKey, final, r.ancestors) {
		if !r.descendsFrom(final, rule) {
			return noNode
		}
	}
	return final
}

func (r *resolution) decideEvents(events []nodeIndex) {
	r.finalJoinRule = r.findFinalJoinRule()
	for pending := slices.Clone(events); len(pending) > 0; {
		previousCount := len(pending)
		pending = slices.DeleteFunc(pending, func(index nodeIndex) bool {
			if r.getStatus(index) == statusUndecided {
				r.statuses[index-r.floor] = r.decideEvent(index, &dependencies{})
			}
			return r.getStatus(index) != statusUndecided
		})
		if len(pending) == previousCount {
			r.breakCycles(pending)
		}
	}
}

// dependencies is the undecided events on which an event's status depends.
type dependencies struct {
	concurrent, ancestors []nodeIndex
	// grants has those of concurrent that isPermittedByGrant awaits. It skips ignoredGrants.
	grants, ignoredGrants []nodeIndex
}

// decideEvent returns the status of index. If that is statusUndecided, awaited has the reasons.
func (r *resolution) decideEvent(index nodeIndex, awaited *dependencies) eventStatus {
	r.countStep()
	if kind := r.nodes.At(index).kind; kind == kindUpgrade || kind == kindVersion4 {
		return statusKept
	}
	if r.upgrades.hasLost(index) || r.retired.isRevoked(index) {
		return statusDropped
	}
	if r.nodes.At(index).kind == kindKeyRetirement {
		return statusKept
	}
	// Most events are first joins, which depend on nothing but the join rule.
	if source := r.nodes.At(index); source.isIsolatedJoin && source.auth[authJoinRules] == r.finalJoinRule && r.getStatus(r.finalJoinRule) == statusKept {
		return statusKept
	}
	awaited.ignoredGrants = r.ignoredGrants[index]
	checked := r.newCheckedEvent(index)
	checked.isSettled = r.upgrades.isSettled(index)
	auth := checked.auth
	for role, key := range checked.keys {
		if key == noKey {
			continue
		}
		if checked.isRevocableBy(role) && r.isRevoked(&checked, role, awaited) {
			return statusDropped
		}
		auth[role] = r.findKeptAuthEvent(&checked, role, awaited)
	}
	if r.nodes.At(index).isPowerEvent() && r.keepsAuthority(&checked, auth, awaited) {
		auth[inputSender] = checked.auth[inputSender]
	}
	switch {
	case len(awaited.ancestors) == 0 && auth != checked.auth && !r.permitsEvent(&checked, auth):
		return statusDropped
	case len(awaited.ancestors)+len(awaited.concurrent) == 0:
		return statusKept
	}
	return statusUndecided
}

// isPromotedAfterJoin reports whether the sender's level in auth was set by a moderator who had seen the sender's join.
// The sender's authority then does not rest on the unban that preceded the join, whose signer could still revoke it.
func (r *resolution) isPromotedAfterJoin(checked *checkedEvent, auth authInputs) bool {
	return r.descendsFrom(auth[inputSenderLevel], checked.auth[inputSender])
}

// isRevoked reports whether a kept concurrent event of the key in role forbids checked.
func (r *resolution) isRevoked(checked *checkedEvent, role int, awaited *dependencies) bool {
	// reversals has the concurrent events that permit checked. Each cancels the revokers that it descends from: after
	// a lock and an unlock, or a demotion and a promotion, nothing forbids checked any more.
	var reversals []nodeIndex
	for _, revoker := range r.listRevokers(checked.keys[role], checked.index, r.ancestors) {
		r.totalCost++
		r.countStep()
		if !r.isConcurrent(revoker, checked.index) || r.getStatus(revoker) == statusDropped {
			continue
		}
		auth := checked.auth
		auth[role] = revoker
		if r.permitsEvent(checked, auth) {
			if r.nodes.At(revoker).kind != kindMember {
				reversals = append(reversals, revoker)
			}
			continue
		}
		if (checked.isSettled && r.upgrades.isSettled(revoker)) || slices.ContainsFunc(reversals, func(reversal nodeIndex) bool {
			return r.getStatus(reversal) == statusKept && r.descendsFrom(reversal, revoker)
		}) {
			continue
		}
		if checked.minRevokerLevel > 0 && r.readSenderLevel(r.nodes.At(revoker)) < checked.minRevokerLevel {
			continue
		}
		previousCount := len(awaited.concurrent)
		if r.isPermittedByGrant(checked, auth, role, awaited) {
			continue
		}
		for _, other := range append(slices.Clip(reversals), revoker) {
			if r.getStatus(other) == statusUndecided && r.descendsFrom(other, revoker) {
				awaited.concurrent = append(awaited.concurrent, other)
			}
		}
		if len(awaited.concurrent) == previousCount {
			return true
		}
	}
	return false
}

// grantRoles maps the role of a revoker to the role in which another event can outweigh it.
var grantRoles = map[int]int{inputJoinRules: inputSender, inputSenderLevel: inputTargetLevel, inputTargetLevel: inputSenderLevel}

// isPermittedByGrant reports whether the outcome of the concurrent events of another key permits checked despite the
// revoker in auth[revokerRole]: an invite outweighs a lock, and the sender's promotion that of the target. It returns
// false if it adds to awaited.
func (r *resolution) isPermittedByGrant(checked *checkedEvent, auth authInputs, revokerRole int, awaited *dependencies) bool {
	role, hasRole := grantRoles[revokerRole]
	if !hasRole || checked.keys[role] == noKey {
		return false
	}
	isCandidate := func(index nodeIndex) bool {
		return r.canAffectConcurrent(index) && r.isConcurrent(index, checked.index) && r.getStatus(index) != statusDropped &&
			!slices.Contains(awaited.ignoredGrants, index)
	}
	isGrant := func(index nodeIndex) bool {
		auth[role] = index
		return index != noNode && isCandidate(index) && r.permitsEvent(checked, auth)
	}
	// Waiting for events that cannot permit checked would only add cycles.
	oldest, hasGrant := r.findOldestNonAncestor(checked.index, r.ancestors), false
	for index := range r.scanKeyEvents(checked.keys[role], r.ancestors) {
		if hasGrant = isGrant(index); hasGrant || index < oldest {
			break
		}
	}
	if !hasGrant {
		return false
	}
	previousCount := len(awaited.concurrent)
	winner := r.selectWinnerFrom(oldest, checked.keys[role], r.ancestors, func(index nodeIndex) bool {
		if isCandidate(index) && r.getStatus(index) == statusUndecided {
			awaited.concurrent, awaited.grants = append(awaited.concurrent, index), append(awaited.grants, index)
		}
		return isCandidate(index) && r.getStatus(index) == statusKept
	})
	return len(awaited.concurrent) == previousCount && isGrant(winner)
}

// findKeptAuthEvent returns the event that the kept ancestors of checked give to the key in role. The result is
// meaningless if it adds to awaited.
func (r *resolution) findKeptAuthEvent(checked *checkedEvent, role int, awaited *dependencies) nodeIndex {
	key, original := checked.keys[role], checked.auth[role]
	// A restriction that was dropped at the event's parents can be kept in this resolution.
	mayOverride := func(revoker nodeIndex) bool {
		r.countStep()
		return revoker != checked.index && r.descendsFrom(checked.index, revoker) && !r.descendsFrom(original, revoker) && r.getStatus(revoker) != statusDropped
	}
	switch status := r.getStatus(original); {
	case len(r.listPins(key, r.lineages.At(checked.index).ancestors)) > 0:
	case checked.isSettled && (status == statusKept || r.upgrades.hasLost(original)):
		return original
	case status == statusUndecided:
		awaited.ancestors = append(awaited.ancestors, original)
		return original
	case status == statusKept && !slices.ContainsFunc(r.listRevokers(key, original, r.lineages.At(checked.index).ancestors), mayOverride):
		return original
	}
	return r.selectPinnedWinner(key, r.lineages.At(checked.index).ancestors, func(index nodeIndex) bool {
		if index != checked.index && r.getStatus(index) == statusUndecided {
			awaited.ancestors = append(awaited.ancestors, index)
		}
		return index != checked.index && r.getStatus(index) == statusKept
	})
}

// listRevokers returns events of key for which canRevoke holds, newest first. They include each one in set that is not an
// ancestor of descendant.
func (r *resolution) listRevokers(key keyIndex, descendant nodeIndex, set stateSet) []nodeIndex {
	next := r.keys.At(key).latest
	if r.lineages.At(next).previousOfKey == noNode && !r.canRevoke(next) {
		return nil
	}
	revokers, oldest := r.revokers[key], r.findOldestNonAncestor(descendant, set)
	if last := len(revokers) - 1; last >= 0 {
		revokers, next = revokers[:last], revokers[last]
	}
	if next < oldest {
		return revokers
	}
	for ; next >= oldest; next = r.lineages.At(next).previousOfKey {
		r.totalCost++
		r.countStep()
		if r.canRevoke(next) && r.sets.contains(r.ancestors, next) {
			revokers = append(revokers, next)
		}
	}
	r.revokers[key] = append(revokers, next)
	return revokers
}

// canAffectConcurrent reports whether an event can affect the status of a concurrent one.
func (g *Graph) canAffectConcurrent(index nodeIndex) bool {
	return g.canRevoke(index) || g.nodes.At(index).getMembership() == membershipInvite
}

// canRevoke reports whether an event can revoke a concurrent one, or reverse an event that does.
func (g *Graph) canRevoke(index nodeIndex) bool {
	source := g.nodes.At(index)
	if source.kind == kindSetting {
		return source.key == g.version4.inviteLevelKey
	}
	return source.isPowerEvent() && source.kind != kindCallRemoval && !g.isUnban(source)
}

func (g *Graph) isUnban(source *node) bool {
	return source.getMembership() == membershipLeave && g.nodes.At(source.auth[authTarget]).getMembership() == membershipBan
}

// authInputs holds, by role, the events whose values the auth rules read. An unused role is noNode.
type authInputs [inputCount]nodeIndex

const (
	inputSender = iota
	inputTarget
	inputJoinRules
	inputSenderLevel
	inputTargetLevel
	inputCount
	// No invite reads the join rules.
	inputInviteLevel = inputJoinRules
)

// checkedEvent is an accepted event with the keys that authorise it, and their events at its parents.
type checkedEvent struct {
	action
	index nodeIndex
	// keys has noKey for a role that the event does not read, or that has no event in the graph.
	keys      [inputCount]keyIndex
	auth      authInputs
	isSettled bool
	// minRevokerLevel, if it is positive, makes isRevoked ignore the senders of a lower level.
	minRevokerLevel int64
}

func (g *Graph) newCheckedEvent(index nodeIndex) checkedEvent {
	source := *g.nodes.At(index)
	checked := checkedEvent{action: g.describeNode(index), index: index}
	checked.keys[inputSender], checked.auth[inputSender] = source.sender, source.auth[authSender]
	if source.key == source.sender {
		if checked.membership == membershipJoin {
			checked.keys[inputJoinRules], checked.auth[inputJoinRules] = joinRulesKey, source.auth[authJoinRules]
		}
		return checked
	}
	switch checked.kind {
	case kindMember:
		if checked.membership != membershipBan {
			checked.keys[inputTarget], checked.auth[inputTarget] = source.key, source.auth[authTarget]
		}
		if checked.membership == membershipInvite {
			checked.keys[inputInviteLevel], checked.auth[inputInviteLevel] = g.version4.inviteLevelKey, g.lookup(source.state, g.version4.inviteLevelKey)
		}
	case kindPowerLevels:
		checked.intentUserID = g.readLevelUser(index)
		checked.content = g.readPartialLevels(index, checked.intentUserID)
	default:
		checked.content = g.readAuthContent(index)
	}
	setLevelInput := func(role int, levels nodeIndex, userID string) {
		checked.keys[role], checked.auth[role] = g.findKey(formatLevelKey(userID)), g.findLastLevelChange(levels, userID)
	}
	setLevelInput(inputSenderLevel, source.auth[authPowerLevels], checked.sender)
	if target := checked.getSubject(); checked.hasRankedTarget() && target != checked.sender && target != "" {
		setLevelInput(inputTargetLevel, checked.selectTargetLevels(source.auth, g.lineages.At(index).isVersion3), target)
	}
	return checked
}

// isRevocableBy reports whether a concurrent event of the key in role can revoke the event. Nothing forbids a user's
// own leave. A concurrent change of a target's membership competes with a kick or an unban, and does not revoke it.
func (e *checkedEvent) isRevocableBy(role int) bool {
	return e.membership != membershipLeave || (e.isKickOrUnban() && role != inputTarget)
}

// permitsEvent reports whether auth authorises the stated effect of checked.
func (g *Graph) permitsEvent(checked *checkedEvent, auth authInputs) bool {
	g.totalCost += replayCost
	rules := authState{
		joinRule:         g.readJoinRule(auth[inputJoinRules]),
		senderMembership: g.nodes.At(auth[inputSender]).getMembership(),
		targetMembership: g.nodes.At(auth[inputTarget]).getMembership(),
	}
	rules.powerLevels = g.combineLevels(auth[inputSenderLevel], checked.sender, auth[inputTargetLevel], checked.getSubject())
	switch checked.membership {
	case membershipJoin:
		rules.isKeptByLock = Attendance{g}.isKeptBy(auth[inputJoinRules], checked.sender)
	case membershipInvite:
		rules.content.Invite = new(Settings{g}.readInviteLevel(auth[inputInviteLevel], g.nodes.At(checked.index).state))
	default:
	}
	wasBanned := g.nodes.At(checked.auth[inputTarget]).getMembership() == membershipBan
	if checked.isKickOrUnban() && wasBanned != (rules.targetMembership == membershipBan) {
		return false // A kick lifts no ban, and an unban removes no member.
	}
	return rules.checkVersion3Rules(checked.action) == nil
}
