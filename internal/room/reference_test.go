package room

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// referenceRoom follows the text of the specification with full maps and no optimisation. It shares
// only Matrix's auth rules with Graph.
type referenceRoom struct {
	events map[event.ID]*referenceEvent
}

type referenceEvent struct {
	*event.Event
	action     action
	auth       referenceState
	authChain  referenceSet
	ancestors  referenceSet
	state      referenceState
	isRejected bool
}

type (
	referenceState map[string]*referenceEvent
	referenceSet   map[*referenceEvent]bool
)

func (r *referenceRoom) addEvent(source *event.Event) *referenceEvent {
	added := &referenceEvent{
		Event: source, action: describeBody(source.Body),
		auth: referenceState{}, authChain: referenceSet{}, ancestors: referenceSet{}, state: referenceState{},
	}
	r.events[source.ID] = added
	if source.Body.GetCreate() != nil {
		return added
	}
	var states []referenceState
	for _, id := range source.Body.ControlParents {
		parent := r.events[event.ID(id)]
		states = append(states, parent.state)
		added.ancestors[parent] = true
		maps.Copy(added.ancestors, parent.ancestors)
	}
	added.action.followsCreate = len(added.ancestors) == 1
	added.state = resolveReference(states)
	for _, key := range added.listAuthKeys() {
		if auth := added.state[key]; auth != nil {
			added.auth[key], added.authChain[auth] = auth, true
			maps.Copy(added.authChain, auth.authChain)
		}
	}
	if added.isRejected = !added.isAllowed(added.auth) || !added.hasCompleteIntent(); !added.isRejected {
		added.state[added.action.keyName] = added
	}
	return added
}

func (r *referenceRoom) resolveHeads() (heads, state []event.ID) {
	isAncestor := referenceSet{}
	for _, candidate := range r.events {
		if !candidate.isRejected {
			maps.Copy(isAncestor, candidate.ancestors)
		}
	}
	var states []referenceState
	for id, candidate := range r.events {
		if !candidate.isRejected && !isAncestor[candidate] {
			heads, states = append(heads, id), append(states, candidate.state)
		}
	}
	return sortIDs(heads), resolveReference(states).listIDs()
}

func (s referenceState) listIDs() []event.ID {
	var ids []event.ID
	for _, element := range s {
		ids = append(ids, element.ID)
	}
	return sortIDs(ids)
}

func (s referenceState) getBody(key string) *pb.Event {
	if s[key] == nil {
		return nil
	}
	return s[key].Body
}

func (s referenceState) getPowerLevels() powerLevels {
	return powerLevels{creator: creator, content: s.getBody(TypePowerLevels).GetPowerLevels()}
}

func (e *referenceEvent) listAuthKeys() []string {
	keys := []string{TypePowerLevels, e.Body.Sender}
	if content := e.Body.GetMember(); content != nil {
		keys = append(keys, content.UserId)
		if content.Membership == membershipJoin || content.Membership == membershipInvite {
			keys = append(keys, TypeJoinRules)
		}
	}
	return keys
}

func (e *referenceEvent) isAllowed(state referenceState) bool {
	rules := authState{
		powerLevels:      state.getPowerLevels(),
		joinRule:         state.getBody(TypeJoinRules).GetJoinRules().GetJoinRule(),
		senderMembership: state.getBody(e.Body.Sender).GetMember().GetMembership(),
		targetMembership: state.getBody(e.Body.GetMember().GetUserId()).GetMember().GetMembership(),
	}
	return rules.checkAction(&e.action) == nil
}

// hasCompleteIntent applies the intent to the event's auth events, and compares the result with its content.
func (e *referenceEvent) hasCompleteIntent() bool {
	if member := e.Body.GetMember(); member.GetMembership() == membershipLeave && member.UserId != e.Body.Sender {
		wasBanned := e.auth.getBody(member.UserId).GetMember().GetMembership() == membershipBan
		return e.Body.Intent == map[bool]pb.Intent{false: intentKick, true: intentUnban}[wasBanned]
	}
	actual, userID := e.Body.GetPowerLevels(), string(e.Body.IntentUserId)
	if actual == nil {
		return true
	}
	expected := &pb.PowerLevels{Users: map[string]int64{}}
	maps.Copy(expected.Users, e.auth.getPowerLevels().content.GetUsers())
	direction := cmp.Compare(actual.Users[userID], expected.Users[userID])
	delete(expected.Users, userID)
	if level, isListed := actual.Users[userID]; isListed {
		expected.Users[userID] = level
	}
	return proto.Equal(actual, expected) && e.Body.Intent == [...]pb.Intent{intentDemote, intentNone, intentPromote}[direction+1]
}

func (e *referenceEvent) isPowerEvent() bool {
	if content := e.Body.GetMember(); content != nil {
		return content.UserId != e.Body.Sender && (content.Membership == membershipLeave || content.Membership == membershipBan)
	}
	return e.Body.GetName() == nil
}

func resolveReference(states []referenceState) referenceState {
	unconflicted, full := splitReference(states)
	powerEvents := referenceSet{}
	for candidate := range full {
		if candidate.isPowerEvent() {
			powerEvents[candidate] = true
			for ancestor := range candidate.authChain {
				if full[ancestor] {
					powerEvents[ancestor] = true
				}
			}
		}
	}
	maps.DeleteFunc(full, func(candidate *referenceEvent, _ bool) bool { return powerEvents[candidate] })

	resolved := referenceState{}
	applyEvent := func(applied *referenceEvent) {
		state := maps.Clone(applied.auth)
		maps.Copy(state, resolved)
		if applied.isAllowed(state) {
			resolved[applied.action.keyName] = applied
		}
	}
	compareByRank := func(getRank func(*referenceEvent) int64) func(a, b *referenceEvent) int {
		return func(a, b *referenceEvent) int {
			return cmp.Or(cmp.Compare(getRank(b), getRank(a)), cmp.Compare(a.Body.CreatedAtMs, b.Body.CreatedAtMs), a.ID.Compare(b.ID))
		}
	}
	for len(powerEvents) > 0 {
		ready := slices.DeleteFunc(slices.Collect(maps.Keys(powerEvents)), func(candidate *referenceEvent) bool {
			return intersects(candidate.authChain, powerEvents)
		})
		next := slices.MinFunc(ready, compareByRank(func(e *referenceEvent) int64 { return e.auth.getPowerLevels().getUserLevel(e.Body.Sender) }))
		delete(powerEvents, next)
		applyEvent(next)
	}

	var mainline []*referenceEvent
	for levels := resolved[TypePowerLevels]; levels != nil; levels = levels.auth[TypePowerLevels] {
		mainline = append(mainline, levels)
	}
	getPosition := func(e *referenceEvent) int64 {
		for levels := e.auth[TypePowerLevels]; levels != nil; levels = levels.auth[TypePowerLevels] {
			if position := slices.Index(mainline, levels); position >= 0 {
				return int64(position)
			}
		}
		return int64(len(mainline))
	}
	for _, next := range slices.SortedFunc(maps.Keys(full), compareByRank(getPosition)) {
		applyEvent(next)
	}
	maps.Copy(resolved, unconflicted)
	return resolved
}

// splitReference returns the unconflicted state map and the full conflicted set.
func splitReference(states []referenceState) (referenceState, referenceSet) {
	unconflicted, conflicted := referenceState{}, referenceSet{}
	chainCounts := map[*referenceEvent]int{}
	for _, state := range states {
		chain := referenceSet{}
		for key, element := range state {
			if slices.ContainsFunc(states, func(other referenceState) bool { return other[key] != element }) {
				conflicted[element] = true
			} else {
				unconflicted[key] = element
			}
			chain[element] = true
			maps.Copy(chain, element.authChain)
		}
		for element := range chain {
			chainCounts[element]++
		}
	}
	full, conflictedChain := maps.Clone(conflicted), referenceSet{}
	for element := range conflicted {
		maps.Copy(conflictedChain, element.authChain)
	}
	for element, count := range chainCounts {
		if count < len(states) || conflictedChain[element] && intersects(element.authChain, conflicted) {
			full[element] = true
		}
	}
	return unconflicted, full
}

func intersects(first, second referenceSet) bool {
	for element := range first {
		if second[element] {
			return true
		}
	}
	return false
}
