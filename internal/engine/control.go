package engine

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/paged"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxAttachTime is how long one hold of the mutex attaches peers' events. Each later tick spends
	// tickAttachTime on the rest.
	maxAttachTime  = 100 * time.Millisecond
	tickAttachTime = tickInterval / 4
)

// controlGraph is a room's graph, and the stored control events that are not attached to it yet.
// Such an event waits for a parent, or is ready for its turn.
type controlGraph struct {
	*roomgraph.Graph
	// unattached has them all. It and pending are nil when empty.
	unattached map[event.ID]*pendingEvent
	// pending lists each event that waits for a parent under its missingParent.
	pending map[event.ID][]*pendingEvent
	ready   []*pendingEvent
	// excludingCount counts the authorised bans, kicks and removals among them. They apply at once, or an
	// origin could suspend a ban by withholding one of the ban's parents.
	excludingCount int
	// exclusions counts those bans and kicks by user ID. The Graph indexes the removals.
	exclusions map[string]int

	usage quotaUsage
	// loadedSuspendedCount is usage.suspendedCount when the graph was built.
	loadedSuspendedCount int
	// findStored returns a stored event or nil. It reads evicted events, and those of suspended origins.
	findStored func(event.ID) *event.Event
}

// pendingEvent is charged to the quota of its origin until it is attached.
type pendingEvent struct {
	event.Header
	// cached is nil if the event is only in the store.
	cached        *event.Event
	chargedPeer   *peer
	missingParent event.ID
	// isRequired marks an event that is local, or that another origin builds on. Only the hard limit refuses its parents.
	isRequired bool
	// isExcluding is set while the event is counted in excludingCount.
	isExcluding bool
}

func (p *pendingEvent) adjustCharge(sign int) {
	if p.chargedPeer != nil {
		p.chargedPeer.pendingSize += sign * p.Size
	}
}

func (p *pendingEvent) isRequiring(parentOrigin string) bool {
	return p.isRequired || p.Origin != parentOrigin
}

func newControlGraph(roomID string) *controlGraph {
	return &controlGraph{Graph: roomgraph.NewGraph(roomID)}
}

// loadControlGraph returns the graph of a room's control events, which may be in any order. readEvent
// reads those of stored.ControlHeaders. With a nil cache, all pages stay in memory until adoptGraph.
func loadControlGraph(roomID string, stored store.Room, readEvent func(event.ID) *event.Event, cache *paged.Cache) *controlGraph {
	graph, events := newControlGraph(roomID), make(map[event.ID]*event.Event, len(stored.ControlEvents))
	headers := make([]event.Header, 0, len(stored.ControlEvents)+len(stored.ControlHeaders))
	for _, loaded := range stored.ControlEvents {
		events[loaded.ID], headers = loaded, append(headers, loaded.GetHeader())
	}
	headers = append(headers, stored.ControlHeaders...)
	graph.findStored = func(id event.ID) *event.Event {
		if found := events[id]; found != nil || len(stored.ControlHeaders) == 0 {
			return found
		}
		return readEvent(id)
	}
	var createID event.ID
	for _, header := range headers {
		loaded := graph.findStored(header.ID)
		if loaded == nil {
			return graph // The store has failed.
		}
		if graph.usage.chargeEvent(loaded); loaded.Body.GetCreate() != nil {
			createID = loaded.ID
		}
	}
	graph.loadedSuspendedCount = graph.usage.suspendedCount
	// Most rooms have no snapshot, which only saves time.
	if snapshot, isCurrent := bytes.CutPrefix(stored.GraphSnapshot, graph.encodeSnapshotPrefix()); isCurrent {
		if restored, err := roomgraph.RestoreGraph(roomID, snapshot, graph.findStored, cache); err == nil {
			graph.Graph = restored
		}
	}
	graph.EnablePaging(cache)
	graph.Load(func() {
		for _, header := range headers {
			if (!graph.usage.isSuspended(header.Origin) || header.ID == createID) && !graph.Has(header.ID) {
				graph.insert(&pendingEvent{Header: header, cached: events[header.ID]}, hasUnlimitedTime)
			}
		}
	})
	return graph
}

// TakeSnapshot returns a snapshot that is valid until the next suspension, which removes events.
func (g *controlGraph) TakeSnapshot() []byte {
	return append(g.encodeSnapshotPrefix(), g.Graph.TakeSnapshot()...)
}

func (g *controlGraph) encodeSnapshotPrefix() []byte {
	return binary.AppendUvarint(nil, uint64(g.loadedSuspendedCount))
}

func hasUnlimitedTime() bool { return true }

// add attaches an event and, while hasTime holds, all that waited for it. It returns the changes of
// the resolved state, and a change of TypeCallRemoval if exclusions changed.
func (g *controlGraph) add(added *pendingEvent, hasTime func() bool) []roomgraph.Change {
	if g.Has(added.ID) || g.unattached[added.ID] != nil {
		return nil
	}
	g.usage.chargeEvent(added.cached)
	changes := g.insert(added, hasTime)
	g.updateCache(added)
	return changes
}

// updateCache keeps an event that was just charged in memory, unless its origin's others fill maxPendingSize.
func (g *controlGraph) updateCache(charged *pendingEvent) {
	if charged.chargedPeer.pendingSize-charged.Size >= maxPendingSize {
		g.setExcluding(charged, false, nil)
		charged.cached = nil
	} else {
		charged.cached = g.readEvent(charged)
	}
}

// readEvent returns nil only if the store has failed.
func (g *controlGraph) readEvent(read *pendingEvent) *event.Event {
	if read.cached != nil {
		return read.cached
	}
	return g.findStored(read.ID)
}

// insert is add for an event that is new and counted in usage.
func (g *controlGraph) insert(added *pendingEvent, hasTime func() bool) (changes []roomgraph.Change) {
	added.adjustCharge(1)
	if added.isRequired || hasTime() {
		changes = g.attach(added, nil)
	} else {
		g.ready = append(g.ready, added)
	}
	if !g.Has(added.ID) {
		g.addUnattached(added)
		changes = g.updateExclusions(added, changes)
	}
	return g.attachReady(hasTime, changes)
}

func (g *controlGraph) addUnattached(added *pendingEvent) {
	if g.unattached == nil {
		g.unattached = make(map[event.ID]*pendingEvent)
	}
	g.unattached[added.ID] = added
}

// isStale reports whether the graph has events of an origin that has been suspended since.
func (g *controlGraph) isStale() bool { return g.loadedSuspendedCount < g.usage.suspendedCount }

// hasWork reports whether the graph needs advanceGraph.
func (g *controlGraph) hasWork() bool { return len(g.ready) > 0 || g.isStale() }

// attachReady appends to changes, as attach and updateExclusions do.
func (g *controlGraph) attachReady(hasTime func() bool, changes []roomgraph.Change) []roomgraph.Change {
	for len(g.ready) > 0 && hasTime() {
		next := g.ready[0]
		g.ready[0], g.ready = nil, g.ready[1:] // The array must not retain an event that is no longer charged.
		changes = g.attach(next, changes)
	}
	if g.excludingCount > 0 && slices.ContainsFunc(changes, mayRevokePermission) {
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

// attach adds an event to the graph, unless it lacks a parent.
func (g *controlGraph) attach(next *pendingEvent, changes []roomgraph.Change) []roomgraph.Change {
	attached := g.readEvent(next)
	if attached == nil {
		return changes
	}
	next.isRequired = next.isRequired || g.isAwaited(attached)
	if missing := g.FindMissingParents(attached); len(missing) > 0 {
		g.awaitParent(next, missing[0])
		return changes
	}
	// Add fails only for a foreign event or a missing parent.
	result, _ := g.Add(attached)
	next.adjustCharge(-1)
	g.ready = append(g.ready, g.pending[next.ID]...)
	delete(g.pending, next.ID)
	delete(g.unattached, next.ID)
	return g.updateExclusions(next, append(changes, result.Changes...))
}

// canAttach reports whether add would attach candidate at once.
func (g *controlGraph) canAttach(candidate *event.Event) bool {
	return len(g.ready) == 0 && len(g.FindMissingParents(candidate)) == 0
}

// isAwaited reports whether an event of another origin waits for parent, directly or not.
func (g *controlGraph) isAwaited(parent *event.Event) bool {
	isRequiring := func(child *pendingEvent) bool { return child.isRequiring(parent.Stream.Origin) }
	return parent.Stream.Class == event.ClassControl && slices.ContainsFunc(g.pending[parent.ID], isRequiring)
}

func (g *controlGraph) awaitParent(child *pendingEvent, parentID event.ID) {
	if g.pending == nil {
		g.pending = make(map[event.ID][]*pendingEvent)
	}
	child.missingParent, g.pending[parentID] = parentID, append(g.pending[parentID], child)
	if g.loadedSuspendedCount > 0 && g.unattached[parentID] == nil {
		if stored := g.findStored(parentID); stored != nil && g.usage.isRefused(stored.Stream) {
			restored := &pendingEvent{Header: stored.GetHeader()}
			g.addUnattached(restored)
			g.ready = append(g.ready, restored)
		}
	}
	for parent := g.unattached[parentID]; parent != nil && !parent.isRequired && child.isRequiring(parent.Origin); {
		parent.isRequired = true
		child, parent = parent, g.unattached[parent.missingParent]
	}
}

// updateExclusions counts an event in excludingCount exactly while it is cached, unattached and authorised.
func (g *controlGraph) updateExclusions(updated *pendingEvent, changes []roomgraph.Change) []roomgraph.Change {
	if updated.cached == nil {
		return changes
	}
	body := updated.cached.Body
	isModeration := isKickOrBan(body) || body.GetCallRemoval() != nil
	return g.setExcluding(updated, isModeration && g.unattached[updated.ID] != nil && g.Authorize(body) == nil, changes)
}

func isKickOrBan(body *pb.Event) bool {
	member := body.GetMember()
	return member.GetMembership() >= pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE && member.UserId != body.Sender
}

func (g *controlGraph) setExcluding(updated *pendingEvent, isExcluding bool, changes []roomgraph.Change) []roomgraph.Change {
	if isExcluding == updated.isExcluding {
		return changes
	}
	if g.exclusions == nil {
		g.exclusions = make(map[string]int)
	}
	delta := -1
	if updated.isExcluding = isExcluding; isExcluding {
		delta = 1
	}
	g.excludingCount += delta
	body := updated.cached.Body
	if member := body.GetMember(); member == nil {
		g.CountPendingRemoval(body.GetCallRemoval(), delta)
	} else if g.exclusions[member.UserId] += delta; g.exclusions[member.UserId] == 0 {
		delete(g.exclusions, member.UserId)
	}
	return append(changes, roomgraph.Change{Type: roomgraph.TypeCallRemoval})
}

// getExclusion returns why a moderator's event ends a membership of a joined user, or UNSPECIFIED.
func (g *controlGraph) getExclusion(userID string, id event.MembershipID) pb.LeaveReason {
	if g.exclusions[userID] > 0 || g.usage.isSuspended(event.GetServerName(userID)) {
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	}
	return g.GetRemovalReason(userID, id)
}

// adoptGraph takes the graph that was just built for r. It charges the unattached events in place of
// those of the room's previous graph, and checks their authorisation against the final state.
func (e *Engine) adoptGraph(r *room) {
	graph := r.control
	graph.EnablePaging(e.graphPages)
	e.graphPages.Trim()
	graph.findStored = e.newEventReader(r.hash)
	for chargedPeer, size := range e.unloadedCharges[r.hash] {
		chargedPeer.pendingSize -= size
	}
	delete(e.unloadedCharges, r.hash)
	for _, loaded := range graph.unattached {
		loaded.chargedPeer = e.ensurePeer(loaded.Origin)
		loaded.adjustCharge(1)
		graph.updateCache(loaded)
		graph.updateExclusions(loaded, nil)
	}
}

func (e *Engine) newEventReader(hash store.RoomHash) func(event.ID) *event.Event {
	return func(id event.ID) *event.Event { return e.findControlEvent(hash, id) }
}

// closeGraph releases a graph of r. Its unattached events stay charged, because they stay stored.
func (e *Engine) closeGraph(r *room, graph *controlGraph) {
	graph.ReleasePages()
	charges := make(map[*peer]int)
	for _, unloaded := range graph.unattached {
		if unloaded.chargedPeer != nil {
			charges[unloaded.chargedPeer] += unloaded.Size
		}
	}
	if len(charges) > 0 {
		e.unloadedCharges[r.hash] = charges
	}
}

// limitHoldTime returns a function that reports whether the mutex was taken less than limit ago.
func (e *Engine) limitHoldTime(limit time.Duration) func() bool {
	return func() bool { return e.options.Clock.Now().Sub(e.now) < limit }
}

// advanceGraph does the work that an earlier hold had no time for, and reports whether any remains.
func (e *Engine) advanceGraph(r *room) bool {
	if !r.control.hasWork() {
		return false
	}
	if r.control.isStale() {
		e.rebuildGraph(r)
	}
	e.applyStateChanges(r, r.control.attachReady(e.limitHoldTime(tickAttachTime), nil))
	e.markDirty(r)
	e.checkEntry(r)
	return r.control.hasWork()
}
