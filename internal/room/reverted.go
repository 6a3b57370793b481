package room

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The state resolution of version 2 can undo an event that nobody has revoked, for example in favour of its own
// ancestor. Its result cannot change, because earlier releases compute it too. So servers write the event's value again.
//
// An event is reverted if the resolved state lacks its value, but would have it had LocalServer upgraded the room at its
// baseline. That is its deepest event with is_baseline, which it sets while it has no reverted event left to handle.
// The answer depends only on the graph, so a restart loses none and a replay invents none. What had lost at the baseline
// stays lost, and a server of an earlier release has no baseline.
//
// A repetition can lose again, and its server can be down. So until a reverted lock, ban, kick or demotion of any origin is back, the
// server answers requests as if it were in force, and keeps its baseline.

// RevertedEvent is a member event or a moderator's event whose value is to be written again.
type RevertedEvent struct {
	ID event.ID
	// Substitute is a user of LocalServer whose later event took the sender's permission, or "". It is set only for a
	// join, where it is the sender of the lock, and for a ban, kick, lock or demotion.
	Substitute string
	// IsContended is set for a repetition, if one of a server whose name precedes LocalServer is reverted too. Concurrent
	// repetitions can undo each other without end, so that server goes first.
	IsContended bool
}

// revertedEvents is the search for reverted events.
type revertedEvents struct {
	// isHandled is unset from a load, and from each change that may revert an event, until FinishRepetitions.
	isHandled bool
	// found is the result of FindRevertedEvents, when the graph had nodeCount nodes.
	found     []RevertedEvent
	nodeCount nodeIndex
	// restrictions has the reverted locks, bans, kicks and demotions of every origin, and the events that have prerequisites.
	restrictions []nodeIndex
	// lastMerge is the last node with several parents.
	lastMerge nodeIndex
	// storedCount is the number of nodes at MarkStoredEvents.
	storedCount nodeIndex
	// originals maps each repetition to the requested event that it repeats, directly or through others.
	originals map[nodeIndex]nodeIndex
}

// findBaseline returns the baseline, or noNode if the rules of version 3 apply to it. A server without one borrows the
// deepest of the other servers', by which it only finds restrictions.
func (g *Graph) findBaseline() (baseline nodeIndex, isOwn bool) {
	for _, origin := range g.origins {
		if isOwn = origin.name == g.LocalServer && origin.baseline != noNode; isOwn {
			baseline = origin.baseline
			break
		}
		if origin.baseline != noNode && g.compareDepths(origin.baseline, baseline) > 0 {
			baseline = origin.baseline
		}
	}
	if baseline == noNode || g.isVersion3(g.nodes.At(baseline).state) {
		return noNode, false
	}
	return baseline, isOwn
}

// hasForkSinceBaseline is false if no event can be reverted.
func (g *Graph) hasForkSinceBaseline() bool {
	baseline, _ := g.findBaseline()
	return baseline != noNode && (len(g.heads) > 1 || g.reverted.lastMerge > baseline)
}

// observeAppended notes an accepted event. One that is resolved as the only head takes effect, and can only be replaced.
func (g *Graph) observeAppended(index nodeIndex, repeatedID []byte) {
	g.linkRepetition(index, repeatedID)
	appended := *g.nodes.At(index)
	if appended.kind == kindUpgrade || g.hasRestrictionOfKey(appended.key) || appended.isPowerEvent() && (len(g.heads) > 1 || g.isLoading || len(g.reverted.restrictions) > 0) {
		g.reverted.isHandled = false
	}
}

// observeReplacement notes that current replaces previous in a resolved state of version 2.
func (g *Graph) observeReplacement(previous, current nodeIndex) {
	kind := g.nodes.At(previous).kind
	isSuccessor := kind == kindMember && g.nodes.At(current).auth[authTarget] == previous
	if previous != noNode && kind != kindGeneric && !isSuccessor {
		g.reverted.isHandled = false
	}
}

// MayHaveRevertedEvents reports whether FindRevertedEvents is due.
func (g *Graph) MayHaveRevertedEvents() bool {
	return !g.reverted.isHandled && g.hasModeration && g.hasForkSinceBaseline()
}

// mayBeBaseline reports whether the next event of LocalServer gets is_baseline.
func (g *Graph) mayBeBaseline() bool {
	baseline, _ := g.findBaseline()
	isPending := g.MayHaveRevertedEvents() || len(g.reverted.restrictions) > 0 && g.hasForkSinceBaseline()
	return !isPending && (g.GetVersion() == event.RoomVersion || baseline != noNode)
}

// HasRevertedRestrictions reports whether the last FindRevertedEvents found a lock, ban, kick or demotion.
func (g *Graph) HasRevertedRestrictions() bool { return len(g.reverted.restrictions) > 0 }

// CheckRevertedRestrictions fails if a lock, ban or kick that the last FindRevertedEvents found forbids userID to join.
func (g *Graph) CheckRevertedRestrictions(userID string) error {
	if len(g.reverted.restrictions) == 0 {
		return nil
	}
	membership, exclusion := g.GetMembership(userID), g.findRevertedRestriction(g.findKey(userID))
	isLockReverted := g.findRevertedRestriction(joinRulesKey) != noNode
	switch source := *g.nodes.At(exclusion); {
	case source.getMembership() == membershipBan:
		return newForbiddenError("%s has banned %s from the room, and a concurrent event has undone that ban until it is repeated", g.copyKeyName(source.sender), userID)
	case source.getMembership() == membershipLeave && (isLockReverted || g.GetJoinRule() != pb.JoinRule_JOIN_RULE_PUBLIC):
		return newForbiddenError("%s has kicked %s from the invite-only room, and a concurrent event has undone that kick until it is repeated", g.copyKeyName(source.sender), userID)
	case isLockReverted && membership != membershipInvite && membership != membershipJoin:
		return newForbiddenError("%s is not invited, and a concurrent event has undone the room's lock until it is repeated or a moderator sets the join rule", userID)
	}
	return nil
}

// GetRevertedExclusion returns the ban or kick of userID that the last FindRevertedEvents found, and the membership
// that it sets. If an invite has followed, it returns that. Without either, the membership is UNSPECIFIED.
func (g *Graph) GetRevertedExclusion(userID string) (event.ID, pb.RoomMembership) {
	index := g.findRevertedRestriction(g.findKey(userID))
	if index == noNode {
		return event.ID{}, membershipNone
	}
	return g.nodes.At(index).id, g.nodes.At(index).getMembership()
}

// MarkStoredEvents reports that every event so far is from the store, so that an earlier release may have attached it.
func (g *Graph) MarkStoredEvents() { g.reverted.storedCount = g.nodes.Len() }

// MayHaveUnrecordedJoin reports whether release 0.2 may have acknowledged a join of userID that replaces the result of
// GetRevertedExclusion. That release writes no event for a user who is joined in the resolved state.
func (g *Graph) MayHaveUnrecordedJoin(userID string) bool {
	return g.findStoredExclusion(userID) != noNode && g.CheckRevertedRestrictions(userID) == nil
}

// findStoredExclusion returns the result of GetRevertedExclusion if release 0.2 may have attached it, or else noNode.
func (g *Graph) findStoredExclusion(userID string) nodeIndex {
	exclusion := g.findRevertedRestriction(g.findKey(userID))
	if _, hasOwnBaseline := g.findBaseline(); hasOwnBaseline || exclusion >= g.reverted.storedCount {
		return noNode
	}
	return exclusion
}

// MayFollowUnrecordedJoin reports whether a local entry of userID with parentIDs descends from the result of
// GetRevertedExclusion, and MayHaveUnrecordedJoin holds, or held until a lock that is known to follow the entry.
func (g *Graph) MayFollowUnrecordedJoin(userID string, parentIDs [][]byte) bool {
	exclusion := g.findStoredExclusion(userID)
	return exclusion != noNode && g.precedesEntry(exclusion, parentIDs) &&
		(g.CheckRevertedRestrictions(userID) == nil || g.nodes.At(exclusion).getMembership() == membershipLeave && g.wasPublicUntilEntry(exclusion, parentIDs))
}

// wasPublicUntilEntry reports whether the room was public from kick to the join of a local entry with parentIDs. A lock
// names no call event, so only one of LocalServer has a known order. After one that is not from the store, the server
// admits no kicked user, so an entry that descends from it is an update.
func (g *Graph) wasPublicUntilEntry(kick nodeIndex, parentIDs [][]byte) bool {
	source := *g.nodes.At(kick)
	for index := g.keys.At(joinRulesKey).latest; index != noNode; index = g.nodes.At(index).previousOfKey {
		g.countStep()
		isLaterLock := g.isRestriction(index) && !g.precedesEntry(index, [][]byte{source.id[:]})
		if isLaterLock && (g.getOrigin(index) != g.LocalServer || index < g.reverted.storedCount && g.precedesEntry(index, parentIDs)) {
			return false
		}
	}
	return g.readJoinRule(g.lookup(source.state, joinRulesKey)) == pb.JoinRule_JOIN_RULE_PUBLIC && g.findRevertedRestriction(joinRulesKey) == noNode
}

// CheckRevertedDemotion fails if the level that a reverted demotion gives the sender of body does not permit body.
func (g *Graph) CheckRevertedDemotion(body *pb.Event) error {
	position := slices.IndexFunc(g.reverted.restrictions, func(index nodeIndex) bool { return g.readLevelUser(index) == body.Sender })
	if position < 0 || !g.hasForkSinceBaseline() {
		return nil
	}
	checked, demotion := describeBody(body), g.reverted.restrictions[position]
	auth := g.findAuthEvents(&checked, g.current)
	if !g.isVersion3(g.current) {
		auth[authTargetLevel] = auth[authPowerLevels]
	}
	if auth[authPowerLevels] = demotion; checked.getSubject() == body.Sender {
		auth[authTargetLevel] = demotion
	}
	if err := g.checkRules(&checked, auth, true); err != nil {
		return newForbiddenError("%s has demoted %s, and a concurrent event has undone that demotion until it is repeated: %v", g.copyKeyName(g.nodes.At(demotion).sender), body.Sender, err)
	}
	return nil
}

// findRevertedRestriction returns the reverted lock, ban or kick of key, the invite that followed such a kick, or noNode.
func (g *Graph) findRevertedRestriction(key keyIndex) nodeIndex {
	for _, index := range g.reverted.restrictions {
		g.countStep()
		if g.nodes.At(index).key == key && (g.restrictsJoins(index) || g.isInviteOfMember(index)) && g.hasForkSinceBaseline() {
			return index
		}
	}
	return noNode
}

func (g *Graph) hasRestrictionOfKey(key keyIndex) bool {
	return slices.ContainsFunc(g.reverted.restrictions, func(index nodeIndex) bool { return g.nodes.At(index).key == key })
}

// FindRevertedEvents computes the result of GetRevertedEvents, in time in proportion to the graph. MayHaveRevertedEvents must hold.
func (g *Graph) FindRevertedEvents() {
	baseline, isOwn := g.findBaseline()
	converted, lost := g.convertState(g.nodes.At(baseline).state, []nodeIndex{baseline})
	defer g.sets.release(lost)
	g.sets.release(converted)
	r := resolution{Graph: g, ancestors: g.mergeAncestors(g.listResolvedHeads()), revokers: make(map[keyIndex][]nodeIndex)}
	defer g.sets.release(r.ancestors)
	r.upgrades = upgradeSet{graph: g, events: g.listKeyEvents(g.upgradeKey, r.ancestors), assumed: &lineage{ancestors: g.lineages.At(baseline).ancestors, dropped: lost}}
	decided := r.selectEvents()
	r.decideEvents(decided)
	expected, dropped := r.applyStatuses(decided)
	defer g.sets.release(expected)
	g.sets.release(dropped)

	var reverted, restrictions []nodeIndex
	for _, index := range decided {
		g.countStep()
		if !g.sets.contains(expected, index) {
			continue
		}
		if index = cmp.Or(r.findRepeatedJoin(index), index); !g.isReverted(index) {
			continue
		}
		prerequisites := r.listPrerequisites(index)
		if len(prerequisites) > 0 || g.restrictsJoins(index) || g.isRestriction(index) {
			restrictions = append(restrictions, index)
		}
		reverted = append(append(reverted, prerequisites...), index)
	}
	g.reverted.found, g.reverted.restrictions, g.reverted.nodeCount = r.selectOwnEvents(reverted, isOwn), restrictions, g.nodes.Len()
}

// selectOwnEvents returns those of reverted that concern LocalServer.
func (r *resolution) selectOwnEvents(reverted []nodeIndex, hasOwnBaseline bool) (found []RevertedEvent) {
	hasPrecedingServer := slices.ContainsFunc(reverted, func(index nodeIndex) bool { return r.isRepetition(index) && r.getOrigin(index) < r.LocalServer })
	for _, index := range reverted {
		r.countStep()
		if substitute := r.findSubstitute(index); hasOwnBaseline && (substitute != "" || r.getOrigin(index) == r.LocalServer) {
			found = append(found, RevertedEvent{ID: r.nodes.At(index).id, Substitute: substitute, IsContended: hasPrecedingServer && r.isRepetition(index)})
		}
	}
	return found
}

// findRepeatedJoin returns the kept join of a local user that the invite at index directly follows, or noNode. Only a
// reverted join can be followed by an invite, which is the first half of its repetition. An invite from before the baseline
// does not count, because it makes any join that it replaces look kept.
func (r *resolution) findRepeatedJoin(index nodeIndex) nodeIndex {
	source := *r.nodes.At(index)
	if source.getMembership() != membershipInvite || r.sets.contains(r.upgrades.assumed.ancestors, index) || event.GetServerName(r.getKeyName(source.key)) != r.LocalServer {
		return noNode
	}
	previous := r.selectWinner(source.key, r.lineages.At(index).ancestors, func(other nodeIndex) bool { return other != index && r.getStatus(other) == statusKept })
	if r.nodes.At(previous).getMembership() != membershipJoin {
		return noNode
	}
	return previous
}

// GetRevertedEvents returns the reverted events that concern LocalServer, ancestors first. isCurrent is false if
// FindRevertedEvents has not run since the last Add.
func (g *Graph) GetRevertedEvents() (found []RevertedEvent, isCurrent bool) {
	return g.reverted.found, g.reverted.nodeCount == g.nodes.Len()
}

// FinishRepetitions reports that each result of GetRevertedEvents has been repeated, or cannot be.
func (g *Graph) FinishRepetitions() {
	remaining := slices.DeleteFunc(g.reverted.restrictions, func(index nodeIndex) bool { return !g.isReverted(index) })
	g.reverted = revertedEvents{isHandled: true, restrictions: remaining, lastMerge: g.reverted.lastMerge, storedCount: g.reverted.storedCount, originals: g.reverted.originals}
}

// isReverted reports whether the resolved state lacks the value of the event at index, which version 3 would select. A
// repetition never overrides a more restrictive event that its sender had not seen, even one that version 3 would drop.
func (g *Graph) isReverted(index nodeIndex) bool {
	source := *g.nodes.At(index)
	current := g.keys.At(source.key).current
	var hasEffect bool
	switch {
	case !source.isPowerEvent() && source.kind != kindMember:
		return false
	case source.kind == kindPowerLevels:
		userID := g.readLevelUser(index)
		current = g.findCurrentLevelEvent(userID)
		hasEffect = userID == "" || g.readUserLevel(index, userID) == g.readUserLevel(current, userID)
	case source.kind == kindJoinRules:
		hasEffect = g.readJoinRule(index) == g.readJoinRule(current)
	case source.kind == kindMember:
		isOwnLeave := source.getMembership() == membershipLeave && source.sender == source.key
		hasEffect = source.membership == g.nodes.At(current).membership || (isOwnLeave || g.isUnban(&source)) && current == noNode
	default:
		hasEffect = index == current
	}
	// A successor that was written to replace the event stands, even if version 3 would drop it.
	isReplaced := source.kind == kindMember && g.hasTakenEffect(index) || source.kind != kindMember && current < g.lineages.Len() && g.descendsFrom(current, index)
	return !hasEffect && !isReplaced && (current == noNode || g.descendsFrom(index, g.getOriginal(current)) || g.getRestrictiveness(current) <= g.getRestrictiveness(index))
}

// findCurrentLevelEvent returns the event that sets the level of userID in the resolved state, or noNode.
func (g *Graph) findCurrentLevelEvent(userID string) nodeIndex {
	if g.isVersion3(g.current) {
		return g.findLevelEvent(g.current, userID)
	}
	return g.findLastLevelChange(g.keys.At(powerLevelsKey).current, userID)
}

// findSubstitute returns RevertedEvent.Substitute for the event at index.
func (r *resolution) findSubstitute(index nodeIndex) string {
	source := *r.nodes.At(index)
	var causes []nodeIndex
	switch {
	case source.getMembership() == membershipJoin:
		causes = []nodeIndex{r.keys.At(joinRulesKey).current}
	case r.isRestriction(index):
		sender := r.copyKeyName(source.sender)
		causes = []nodeIndex{r.keys.At(source.sender).current, r.findCurrentLevelEvent(sender)}
		// The resolved state lacks a cause that was replaced, and a demotion that was undone together with the promotion.
		for _, key := range []keyIndex{source.sender, r.findKey(formatLevelKey(sender))} {
			causes = append(causes, slices.DeleteFunc(r.listKeyEvents(key, r.ancestors), func(other nodeIndex) bool { return r.getStatus(other) != statusKept })...)
		}
	}
	for _, cause := range causes {
		r.countStep()
		isOwnDecision := source.isPowerEvent() && r.nodes.At(cause).sender == source.sender
		if !isOwnDecision && r.descendsFrom(cause, index) && r.isRestriction(cause) && r.getOrigin(cause) == r.LocalServer {
			return r.copyKeyName(r.nodes.At(cause).sender)
		}
	}
	return ""
}

// restrictsJoins reports whether the reverted event at index is a lock, ban or kick. An unban that was reverted together
// with its ban counts as a kick.
func (g *Graph) restrictsJoins(index nodeIndex) bool {
	source := *g.nodes.At(index)
	if g.isUnban(&source) {
		return g.nodes.At(g.keys.At(source.key).current).getMembership() != membershipBan
	}
	return source.kind != kindPowerLevels && g.isRestriction(index)
}

// isRestriction reports whether the event at index is a ban, kick, lock or demotion.
func (g *Graph) isRestriction(index nodeIndex) bool {
	switch g.nodes.At(index).kind {
	case kindPowerLevels:
		change, isChange := g.findOwnLevelChange(index)
		return isChange && change.nextLevel < change.previousLevel
	case kindJoinRules:
		return g.readJoinRule(index) != pb.JoinRule_JOIN_RULE_PUBLIC
	}
	return g.canRevoke(index)
}
