package engine

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxOriginHeadCount bounds the heads of one origin, since each head slows every later event of the
	// room. An honest origin has one, because its events name its own heads first.
	maxOriginHeadCount = limits.MaxControlParentCount
	// maxAttachTime is how long one hold of the mutex attaches peers' events. Each later tick spends
	// tickAttachTime on the rest.
	maxAttachTime  = 100 * time.Millisecond
	tickAttachTime = tickInterval / 4
)

// controlGraph is a room's graph, and the stored control events that are not attached to it yet.
// Such an event waits for a parent, is ready for its turn, or is in excess of its origin's heads.
type controlGraph struct {
	*roomgraph.Graph
	// unattached has them all. It and pending are nil when empty.
	unattached map[event.ID]*pendingEvent
	// pending lists each event that waits for a parent under its missingParent.
	pending map[event.ID][]*pendingEvent
	ready   []*pendingEvent
	// exclusions counts what the authorised bans, kicks and removals among them exclude. They apply at
	// once, or an origin could suspend a ban by withholding one of the ban's parents.
	exclusions map[exclusion]int
}

// pendingEvent is charged to the quota of its origin until it is attached.
type pendingEvent struct {
	*event.Event
	chargedPeer   *peer
	missingParent event.ID
	// isRequired exempts an event that is local, or that another origin builds on, from the bound on heads.
	isRequired bool
	isExcess   bool
	// isExcluding is set while the event is counted in exclusions.
	isExcluding bool
}

// exclusion is a user's removal from the room, or with isRemoval one membership's from the call.
type exclusion struct {
	userID    string
	isRemoval bool
	prefix    uint64
}

func (p *pendingEvent) adjustCharge(sign int) {
	if p.chargedPeer != nil {
		p.chargedPeer.pendingSize += sign * len(p.Signed.Body)
	}
}

func (p *pendingEvent) isRequiring(parent *event.Event) bool {
	return p.isRequired || p.Stream.Origin != parent.Stream.Origin
}

func newControlGraph(roomID string) *controlGraph {
	return &controlGraph{Graph: roomgraph.NewGraph(roomID)}
}

// loadControlGraph returns the graph of a room's control events, which may be in any order.
func loadControlGraph(roomID string, stored store.Room) *controlGraph {
	restored, err := roomgraph.RestoreGraph(roomID, stored.GraphSnapshot, stored.ControlEvents)
	if err != nil {
		restored = roomgraph.NewGraph(roomID) // Most rooms have no snapshot, which only saves time.
	}
	graph := &controlGraph{Graph: restored}
	graph.Load(func() {
		for _, replayed := range stored.ControlEvents {
			graph.add(&pendingEvent{Event: replayed}, hasUnlimitedTime)
		}
	})
	return graph
}

func hasUnlimitedTime() bool { return true }

// add attaches an event and, while hasTime holds, all that waited for it. It returns the changes of
// the resolved state, and a change of TypeCallRemoval if exclusions changed.
func (g *controlGraph) add(added *pendingEvent, hasTime func() bool) (changes []roomgraph.Change) {
	if g.Has(added.ID) || g.unattached[added.ID] != nil {
		return nil
	}
	added.adjustCharge(1)
	if added.isRequired || hasTime() {
		changes = g.attach(added, nil)
	} else {
		g.ready = append(g.ready, added)
	}
	if !g.Has(added.ID) {
		if g.unattached == nil {
			g.unattached = make(map[event.ID]*pendingEvent)
		}
		g.unattached[added.ID] = added
		changes = g.updateExclusions(added, changes)
	}
	return g.attachReady(hasTime, changes)
}

// attachReady appends to changes, as attach and updateExclusions do.
func (g *controlGraph) attachReady(hasTime func() bool, changes []roomgraph.Change) []roomgraph.Change {
	for len(g.ready) > 0 && hasTime() {
		next := g.ready[0]
		g.ready = g.ready[1:]
		changes = g.attach(next, changes)
	}
	if len(g.exclusions) > 0 && slices.ContainsFunc(changes, mayRevokePermission) {
		for _, candidate := range g.unattached {
			changes = g.updateExclusions(candidate, changes)
		}
	}
	if len(g.pending) == 0 {
		g.pending = nil
	}
	if len(g.unattached) == 0 {
		g.unattached, g.ready, g.exclusions = nil, nil, nil
	}
	return changes
}

func mayRevokePermission(change roomgraph.Change) bool {
	return change.Type == roomgraph.TypePowerLevels || change.Previous == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
}

// attach adds an event to the graph, unless it lacks a parent or is in excess.
func (g *controlGraph) attach(next *pendingEvent, changes []roomgraph.Change) []roomgraph.Change {
	next.isRequired = next.isRequired || g.isAwaited(next.Event)
	if missing := g.FindMissingParents(next.Event); len(missing) > 0 {
		g.awaitParent(next, missing[0])
		return changes
	}
	if next.isExcess = !next.isRequired && g.CountSiblingHeads(next.Body) >= maxOriginHeadCount; next.isExcess {
		return changes
	}
	// Add fails only for a foreign event or a missing parent.
	result, _ := g.Add(next.Event)
	next.adjustCharge(-1)
	g.ready = append(g.ready, g.pending[next.ID]...)
	delete(g.pending, next.ID)
	delete(g.unattached, next.ID)
	return g.updateExclusions(next, append(changes, result.Changes...))
}

// canAttach reports whether add would attach candidate at once.
func (g *controlGraph) canAttach(candidate *event.Event) bool {
	return len(g.ready) == 0 && len(g.FindMissingParents(candidate)) == 0 && g.CountSiblingHeads(candidate.Body) < maxOriginHeadCount
}

// isAwaited reports whether an event of another origin waits for parent, directly or not.
func (g *controlGraph) isAwaited(parent *event.Event) bool {
	isRequiring := func(child *pendingEvent) bool { return child.isRequiring(parent) }
	return parent.Stream.Class == event.ClassControl && slices.ContainsFunc(g.pending[parent.ID], isRequiring)
}

func (g *controlGraph) awaitParent(child *pendingEvent, parentID event.ID) {
	if g.pending == nil {
		g.pending = make(map[event.ID][]*pendingEvent)
	}
	child.missingParent, g.pending[parentID] = parentID, append(g.pending[parentID], child)
	for parent := g.unattached[parentID]; parent != nil && !parent.isRequired && child.isRequiring(parent.Event); {
		if parent.isRequired = true; parent.isExcess {
			parent.isExcess, g.ready = false, append(g.ready, parent)
		}
		child, parent = parent, g.unattached[parent.missingParent]
	}
}

// updateExclusions counts an event in exclusions exactly while it is unattached and authorised.
func (g *controlGraph) updateExclusions(updated *pendingEvent, changes []roomgraph.Change) []roomgraph.Change {
	member, removal := updated.Body.GetMember(), updated.Body.GetCallRemoval()
	isKickOrBan := member.GetMembership() >= pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE && member.UserId != updated.Body.Sender
	isExcluding := (isKickOrBan || removal != nil) && g.unattached[updated.ID] != nil && g.Authorize(updated.Body) == nil
	if isExcluding == updated.isExcluding {
		return changes
	}
	if g.exclusions == nil {
		g.exclusions = make(map[exclusion]int)
	}
	delta := -1
	if updated.isExcluding = isExcluding; isExcluding {
		delta = 1
	}
	count := func(key exclusion) {
		if g.exclusions[key] += delta; g.exclusions[key] == 0 {
			delete(g.exclusions, key)
		}
	}
	if isKickOrBan {
		count(exclusion{userID: member.UserId})
	}
	for _, prefix := range removal.GetMembershipPrefixes() {
		count(exclusion{userID: removal.UserId, isRemoval: true, prefix: prefix})
	}
	return append(changes, roomgraph.Change{Type: roomgraph.TypeCallRemoval})
}

// getExclusion returns why a moderator's event ends a membership of a joined user, or UNSPECIFIED.
func (g *controlGraph) getExclusion(userID string, id event.MembershipID) pb.LeaveReason {
	switch {
	case g.exclusions[exclusion{userID: userID}] > 0:
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	case g.exclusions[exclusion{isRemoval: true, prefix: id.GetPrefix()}] > 0:
		return pb.LeaveReason_LEAVE_REASON_CALL_ENDED
	case g.exclusions[exclusion{userID: userID, isRemoval: true, prefix: id.GetPrefix()}] > 0:
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	}
	return g.GetRemovalReason(userID, id)
}

// adoptPending charges the unattached events of a graph that was just loaded, and checks their
// authorisation against its final state.
func (e *Engine) adoptPending(graph *controlGraph) {
	for _, loaded := range graph.unattached {
		loaded.chargedPeer = e.ensurePeer(loaded.Stream.Origin)
		loaded.adjustCharge(1)
		graph.updateExclusions(loaded, nil)
	}
}

// releasePending returns the quota of a graph that is being unloaded.
func (e *Engine) releasePending(graph *controlGraph) {
	for _, released := range graph.unattached {
		released.adjustCharge(-1)
	}
}

// limitHoldTime returns a function that reports whether the mutex was taken less than limit ago.
func (e *Engine) limitHoldTime(limit time.Duration) func() bool {
	return func() bool { return e.options.Clock.Now().Sub(e.now) < limit }
}

// advanceGraph attaches the events that an earlier hold had no time for, and reports whether any remain.
func (e *Engine) advanceGraph(r *room) bool {
	if len(r.control.ready) == 0 {
		return false
	}
	e.applyStateChanges(r, r.control.attachReady(e.limitHoldTime(tickAttachTime), nil))
	e.markDirty(r)
	e.checkEntry(r)
	return len(r.control.ready) > 0
}
