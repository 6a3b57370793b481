package room

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Versions 2 and 3 can resolve a fork differently, so the state of a room that was created with version 2 depends on its
// cutover: the event up to which version 2 applies. Each upgrade is a cutover. So is each server's baseline, its deepest event
// of version 2 with is_baseline, from which release 0.3 enforces the outcome of version 3 without changing the state. So is its
// deepest event of version 2 if an upgrade has missed that, since the server acted on that version's outcome until then.
//
// Invariant: a ban, kick, lock or demotion that wins under any one cutover has its effect until a moderator sets that value again.
// If the resolved state lacks it, it is retained. That depends only on the graph, so nothing is stored.
// See journal/decisions/roster/room-version-2-migration.md.

// migration is the input and the result of ReviewMigration.
type migration struct {
	// hasFork is set once two events of version 2, upgrades included, are concurrent. Until then all cutovers agree.
	hasFork bool
	// needsReview is set by each event that can change the fields below.
	needsReview bool
	// hasNewResult is set by each review, and cleared by TakeMigrationReview.
	hasNewResult bool
	retained     []nodeIndex
	// upgradeParent is the baseline if an upgrade there would change the state and undo no moderator's decision, and otherwise noNode.
	upgradeParent nodeIndex
	// originals has, for each event with which release 0.3 has repeated a lost decision, that decision.
	originals map[nodeIndex]nodeIndex
}

// observeAccepted follows the insertion of the accepted event at index into the heads.
func (g *Graph) observeAccepted(index nodeIndex, added *action, parentCount int, isVersion3 bool) {
	if g.roomVersion != event.RoomVersion {
		return
	}
	writer := g.findOrigin(event.GetServerName(added.sender))
	if added.kind == kindUpgrade && g.compareDepths(index, writer.upgrade) > 0 {
		writer.upgrade = index
	}
	if !isVersion3 && g.compareDepths(index, writer.lastOfVersion2) > 0 {
		writer.lastOfVersion2 = index
	}
	if !isVersion3 && added.isBaseline && added.kind != kindUpgrade && g.compareDepths(index, writer.baseline) > 0 {
		writer.baseline = index
	}
	m, accepted := &g.migration, *g.nodes.At(index)
	if len(added.repeatedID) == len(event.ID{}) && accepted.isPowerEvent() {
		if original, isPresent := g.findNode(event.ID(added.repeatedID)); isPresent && g.nodes.At(original).key == accepted.key {
			if m.originals == nil {
				m.originals = make(map[nodeIndex]nodeIndex)
			}
			m.originals[index] = cmp.Or(m.originals[original], original)
		}
	}
	m.hasFork = m.hasFork || !isVersion3 && (parentCount > 1 || len(g.heads) > 1)
	m.needsReview = m.needsReview || m.hasFork && (!isVersion3 || !g.followsAllUpgrades(index) ||
		slices.ContainsFunc(m.retained, func(retained nodeIndex) bool {
			return accepted.isPowerEvent() || g.nodes.At(retained).key == accepted.key
		}))
}

func (g *Graph) followsAllUpgrades(index nodeIndex) bool {
	return g.upgradeKey != noKey && !slices.ContainsFunc(g.origins, func(origin originHeads) bool {
		return origin.upgrade != noNode && !g.descendsFrom(index, origin.upgrade)
	})
}

// IsMigrating reports whether the room has version 2, or may have retained restrictions.
func (g *Graph) IsMigrating() bool {
	return g.GetVersion() == event.RoomVersion || g.migration.needsReview || len(g.migration.retained) > 0
}

// NeedsMigrationReview reports whether ReviewMigration is due. It is false in a room that was created with version 3.
func (g *Graph) NeedsMigrationReview() bool { return g.migration.needsReview }

// ReviewMigration finds the retained restrictions and the parent of an upgrade, in time in proportion to the graph. It does
// nothing unless NeedsMigrationReview holds.
func (g *Graph) ReviewMigration() {
	if !g.migration.needsReview {
		return
	}
	g.extendLineages()
	current := g.resolveEvents(g.listResolvedHeads())
	reviewed := migration{hasFork: true, hasNewResult: true, originals: g.migration.originals}
	if !g.isVersion3(current) {
		var lost stateSet
		current, lost = g.convertState(current, g.listResolvedHeads())
		g.sets.release(lost)
		reviewed.upgradeParent = g.selectUpgradeParent(current)
	}
	reviewed.retained = g.listRetained(current)
	g.sets.release(current)
	g.migration = reviewed
}

// TakeMigrationReview reports whether ReviewMigration has run since the last call.
func (g *Graph) TakeMigrationReview() (hasRun bool) {
	hasRun, g.migration.hasNewResult = g.migration.hasNewResult, false
	return hasRun
}

// resolveAtCutover returns the state that the room would have if cutover were its only upgrade, or that upgrade's parent. The caller
// owns the result.
func (g *Graph) resolveAtCutover(cutover nodeIndex) stateSet {
	assumed := *g.lineages.At(cutover)
	if g.nodes.At(cutover).kind != kindUpgrade {
		var converted stateSet
		converted, assumed.dropped = g.convertState(g.nodes.At(cutover).state, []nodeIndex{cutover})
		g.sets.release(converted)
		defer g.sets.release(assumed.dropped)
	}
	r := resolution{Graph: g, ancestors: g.mergeAncestors(g.listResolvedHeads()), upgrades: upgradeSet{graph: g, assumed: &assumed}, revokers: make(map[keyIndex][]nodeIndex)}
	defer g.sets.release(r.ancestors)
	decided := r.selectEvents()
	r.decideEvents(decided)
	state, dropped := r.applyStatuses(decided)
	g.sets.release(dropped)
	return state
}

// listRetained returns the restrictions that win under some cutover, and that current lifts.
func (g *Graph) listRetained(current stateSet) (retained []nodeIndex) {
	var candidates []nodeIndex
	for index := range g.nodes.Len() {
		if g.countStep(); g.nodes.At(index).kind != kindCallRemoval && g.isLifted(index, current) && !g.followsAllUpgrades(index) {
			candidates = append(candidates, index)
		}
	}
	for _, origin := range g.origins {
		for _, cutover := range slices.Compact([]nodeIndex{origin.baseline, g.findMissedEvent(origin), origin.upgrade}) {
			if len(candidates) == 0 || cutover == noNode || g.lineages.At(cutover).isVersion3 {
				continue
			}
			state := g.resolveAtCutover(cutover)
			candidates = slices.DeleteFunc(candidates, func(index nodeIndex) bool {
				g.countStep()
				isWinner := g.sets.contains(state, index)
				if isWinner {
					retained = append(retained, index)
				}
				return isWinner
			})
			g.sets.release(state)
		}
	}
	return retained
}

// findMissedEvent returns the last event of version 2 of writer if an upgrade does not descend from it, and otherwise noNode.
func (g *Graph) findMissedEvent(writer originHeads) nodeIndex {
	for _, origin := range g.origins {
		if writer.lastOfVersion2 != noNode && origin.upgrade != noNode && !g.descendsFrom(origin.upgrade, writer.lastOfVersion2) {
			return writer.lastOfVersion2
		}
	}
	return noNode
}

// selectUpgradeParent returns migration.upgradeParent. A server without a baseline uses the deepest of the others.
func (g *Graph) selectUpgradeParent(current stateSet) (baseline nodeIndex) {
	for _, origin := range g.origins {
		if origin.name == g.LocalServer && origin.baseline != noNode {
			baseline = origin.baseline
			break
		}
		if g.compareDepths(origin.baseline, baseline) > 0 {
			baseline = origin.baseline
		}
	}
	if baseline == noNode || g.findLocalMember(g.nodes.At(baseline).state) == "" {
		return noNode
	}
	next, isChanged, undoesDecision := g.resolveAtCutover(baseline), false, false
	defer g.sets.release(next)
	g.sets.visitDifference(current, next, 0, func(index nodeIndex) {
		g.countStep()
		if isChanged = true; g.sets.contains(current, index) {
			undoesDecision = undoesDecision || g.isLifted(index, next)
		} else { // A repetition whose value is not lost has been superseded.
			undoesDecision = undoesDecision || g.migration.originals[index] != noNode && !g.isLifted(index, current)
		}
	})
	if !isChanged || undoesDecision {
		return noNode
	}
	return baseline
}

// isLifted reports whether the event at index is a ban, kick, lock, demotion or removal from the call, and state, which has the form
// of version 3, has neither its effect nor a later decision in its place. An unban counts as a kick, since it follows a ban.
// A decision is later than a repetition if it follows the original.
func (g *Graph) isLifted(index nodeIndex, state stateSet) bool {
	source := *g.nodes.At(index)
	if !source.isPowerEvent() || source.kind == kindSetting {
		return false
	}
	winner, original := g.findKeyEvent(state, g.lineages.At(index).key), cmp.Or(g.migration.originals[index], index)
	if source.getMembership() == membershipBan {
		for later := winner; later > original; later = g.nodes.At(later).auth[authTarget] {
			if g.countStep(); g.isUnban(g.nodes.At(later)) && g.descendsFrom(later, original) {
				return false
			}
		}
		return g.nodes.At(winner).getMembership() != membershipBan
	}
	if g.descendsFrom(winner, original) {
		return false
	}
	switch source.kind {
	case kindMember:
		return slices.Contains([]pb.RoomMembership{membershipJoin, membershipInvite}, g.nodes.At(winner).getMembership())
	case kindJoinRules:
		return g.readJoinRule(index) != pb.JoinRule_JOIN_RULE_PUBLIC && g.readJoinRule(winner) == pb.JoinRule_JOIN_RULE_PUBLIC
	case kindPowerLevels:
		change, isChange := g.findOwnLevelChange(index)
		return isChange && change.nextLevel < change.previousLevel && change.nextLevel < g.readUserLevel(winner, g.readLevelUser(index))
	}
	return true
}

// findLocalMember returns a user of LocalServer who is joined in state, the creator if possible, or "".
func (g *Graph) findLocalMember(state stateSet) string {
	for key := range g.keys.Len() {
		g.countStep()
		if event.GetServerName(g.getKeyName(key)) == g.LocalServer && g.nodes.At(g.lookup(state, key)).getMembership() == membershipJoin {
			return g.copyKeyName(key)
		}
	}
	return ""
}

// HasLostValues reports whether an upgrade by BuildUpgrade would restore values that version 2 has lost.
func (g *Graph) HasLostValues() bool { return g.migration.upgradeParent != noNode }

// BuildUpgrade returns the unsigned upgrade of LocalServer, which needs a member. It has ControlParents if HasLostValues holds.
func (g *Graph) BuildUpgrade() *pb.Event {
	if !g.HasLostValues() {
		return NewUpgradeBody(g.findLocalMember(g.current), event.RoomVersion3)
	}
	parent := *g.nodes.At(g.migration.upgradeParent)
	body := NewUpgradeBody(g.findLocalMember(parent.state), event.RoomVersion3)
	body.ControlParents = [][]byte{parent.id[:]}
	return body
}

// enforcementReason marks the leave with which a server applies a retained ban or kick.
const enforcementReason = "written by the server, for a ban or kick that room version 2 has lost"

// BuildEnforcement returns an unsigned event that applies a retained restriction to a member of LocalServer, or nil if none is due.
// It is that member's own leave or demotion, which needs no moderator.
func (g *Graph) BuildEnforcement() *pb.Event {
	for _, index := range g.migration.retained {
		g.countStep()
		source, userID := *g.nodes.At(index), g.readLevelUser(index)
		if source.kind == kindMember {
			userID = g.copyKeyName(source.key)
		}
		if event.GetServerName(userID) != g.LocalServer {
			continue
		}
		body := event.NewMemberBody(userID, userID, membershipLeave, enforcementReason)
		if source.kind == kindPowerLevels {
			body = g.BuildLevelChange(userID, g.readUserLevel(index, userID))
			body.Sender = userID
		}
		if g.Authorize(body) == nil {
			return body
		}
	}
	return nil
}

// findRetained returns the most restrictive retained event of key, or noNode.
func (g *Graph) findRetained(key keyIndex) (found nodeIndex) {
	for _, index := range g.migration.retained {
		if g.countStep(); g.nodes.At(index).key == key && (found == noNode || g.getRestrictiveness(index) > g.getRestrictiveness(found)) {
			found = index
		}
	}
	return found
}

// HasRetainedExclusion reports whether userID is joined despite a retained ban or kick.
func (g *Graph) HasRetainedExclusion(userID string) bool {
	return len(g.migration.retained) > 0 && g.findRetained(g.findKey(userID)) != noNode && g.GetMembership(userID) == membershipJoin
}

// HasRetainedBan reports whether userID is banned, although the resolved state says otherwise.
func (g *Graph) HasRetainedBan(userID string) bool {
	return len(g.migration.retained) > 0 && g.nodes.At(g.findRetained(g.findKey(userID))).getMembership() == membershipBan
}

// GetEnforcedJoinRule is GetJoinRule, with a retained lock in force.
func (g *Graph) GetEnforcedJoinRule() pb.JoinRule {
	if g.findRetained(joinRulesKey) != noNode {
		return pb.JoinRule_JOIN_RULE_INVITE
	}
	return g.GetJoinRule()
}

// checkRetained fails if a retained ban or lock forbids checked.
func (g *Graph) checkRetained(checked *action) error {
	if len(g.migration.retained) == 0 || checked.membership != membershipJoin && checked.membership != membershipInvite {
		return nil
	}
	userID := checked.keyName
	if g.HasRetainedBan(userID) {
		ban := g.describeMemberEvent(g.findRetained(g.findKey(userID)))
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "%s has banned %s from the room. Room version 2 lost that ban, but it lasts until an unban", ban.Sender, userID).
			WithDenial(&pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_BANNED, ModeratorId: ban.Sender, Reason: ban.Reason})
	}
	if membership := g.GetMembership(userID); checked.membership == membershipJoin && membership != membershipInvite && membership != membershipJoin && g.findRetained(joinRulesKey) != noNode {
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "%s is not invited. The join rule lost a lock under room version 2, which lasts until a moderator sets the join rule", userID).
			WithDenial(&pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_NOT_INVITED})
	}
	return nil
}
