// Package room holds one room's control graph: the hash-linked events that set its members, permissions and name.
// It applies the auth rules of Matrix room version 12, and uses that specification's terms, such as auth events,
// conflicted set and mainline. Rooms of version 2 use state resolution v2.1, and those of versions 3 and 4 revocation.go. A head is an accepted event without an accepted
// descendant, which Matrix calls a forward extremity.
//
// Every answer of a Graph is a pure function of the events added to it, and of Graph.KeyOrder. An event is authorised against the
// resolved state of its control parents, from which its auth events are also computed. The room's state is the
// resolution of the states at the heads that heads.go selects.
//
// A Graph does no I/O of its own, retains no part of an event's encoding, and is not safe for concurrent use.
package room

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/paged"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var (
	// ErrForeignEvent marks an event that is not a control event of the graph's room.
	ErrForeignEvent = errors.New("not a control event of this room")
	// ErrMissingParent marks an event that was added before one of its control parents.
	ErrMissingParent = errors.New("missing control parent")
)

// Result is the effect of one added event.
type Result struct {
	// Rejection is the auth rule that the event breaks at its parents, or nil. An accepted event
	// can still lose in state resolution.
	Rejection error
	// Changes has one element for each key of the resolved state that changed, up to maxChangeCount. Further
	// changes are summarised by one element for each combination of type, previous and current membership, and
	// server of a join. A change that starts or ends a join on LocalServer, or an invite by it, is always listed.
	Changes []Change
}

// Change is one changed key of the resolved state.
type Change struct {
	// Type is one of the Type constants.
	Type string
	// UserID is the target of TypeMember and TypeCallRemoval.
	UserID string
	// Previous and Current are set for TypeMember. They are equal when only the event changed.
	Previous, Current pb.RoomMembership
}

// Graph is the control graph of one room and its resolved state.
type Graph struct {
	// LocalServer affects only Result.Changes and the events that migration.go builds.
	LocalServer string
	// KeyOrder must be set before the first event. If it is nil, every retirement is rejected.
	KeyOrder KeyOrder
	// Yield is nil, or is called regularly while Add or Prepare does work in proportion to the graph, so that the
	// owner can serve other requests. During the callback the owner may trim the cache and read the graph, in
	// which each state key has either its previous or its next value. It must set Yield to nil while it does so.
	Yield     func()
	stepCount int

	roomID      string
	roomVersion uint32
	creator     string
	seed        maphash.Seed
	// cache is nil until EnablePaging.
	cache *paged.Cache

	// nodes is in insertion order, which is topological. Node 0 is the create event.
	nodes     paged.Array[nodeIndex, node]
	nodesByID paged.IndexTable
	parents   paged.Array[uint32, nodeIndex]
	// contents holds the variable-size contents that nodes refer to.
	contents     paged.Bytes
	levelChanges paged.Array[levelChangeIndex, levelChange]
	// serverLevels is by server name.
	serverLevels map[string]*serverLevels
	// lineages is indexed like nodes. In a room of version 2 it may end earlier.
	lineages paged.Array[nodeIndex, lineage]
	// levelKeys has the key of each user whose level an event with a lineage has changed.
	levelKeys []keyIndex
	// upgradeKey is noKey until an upgrade to version 3 is accepted.
	upgradeKey keyIndex
	version4   version4Index
	// retirements has the accepted events of kindKeyRetirement.
	retirements []nodeIndex
	migration   migration

	keys       paged.Array[keyIndex, stateKey]
	keyNames   paged.Strings
	keysByName paged.IndexTable

	// heads lists, in no particular order, the heads that take part in the resolution. The others are surplus; see
	// heads.go.
	heads   []nodeIndex
	origins []originHeads
	// hiddenHeads is the result of listHiddenHeads at the last resolution.
	hiddenHeads []nodeIndex
	// maxOriginHeadCount is MaxOriginHeadCount, except in tests.
	maxOriginHeadCount int
	// skipsIntents is set only in the tests of Matrix's own rules, whose events have no intent.
	skipsIntents bool

	// admittedServers lists the servers that have an accepted join or declined invite, whether or not it still stands.
	admittedServers []string

	sets       setArena
	candidates []candidateState
	// current is the resolution of heads. It owns its mutable blocks. The fields below, and
	// stateKey.current, are derived from it.
	current      stateSet
	joinedCounts map[string]int
	removals     removalIndex
	// acceptedRemovals has the prefixes of each accepted removal, with its nodeIndex as removalDelta.user.
	acceptedRemovals removalIndex
	powerEventCount  int
	// droppedAtHeads caches isDroppedAtHeads until the next event.
	droppedAtHeads map[nodeIndex]bool
	// removalSenders has each sender of an accepted event of kindCallRemoval, whether or not that is in the resolved state.
	removalSenders []keyIndex
	// isLoading is set during Load, which defers the resolution. needsResolution then means that current is stale.
	isLoading, needsResolution bool

	// totalCost counts the node visits of the operations that can take more than constant time for one event.
	// loadCost is the part of it since the last snapshot that loading the graph would repeat.
	totalCost, loadCost int64
}

// NewGraph returns the empty graph of roomID. The first event to add is the create event.
func NewGraph(roomID string) *Graph {
	graph := &Graph{roomID: roomID, seed: maphash.MakeSeed(), nodesByID: paged.NewIndexTable(), keysByName: paged.NewIndexTable(), joinedCounts: map[string]int{}}
	graph.maxOriginHeadCount = MaxOriginHeadCount
	for _, name := range [...]string{noKey: TypeCreate, powerLevelsKey: TypePowerLevels, joinRulesKey: TypeJoinRules} {
		graph.internKey(name)
	}
	return graph
}

// pagedArray is a part of the graph that grows with the room's history.
type pagedArray interface {
	Attach(*paged.Cache)
	Release()
}

func (g *Graph) listArrays() []pagedArray {
	arrays := []pagedArray{&g.nodes, &g.nodesByID, &g.parents, &g.keys, &g.keyNames, &g.keysByName, &g.sets.blocks, &g.contents, &g.levelChanges, &g.lineages, &g.removals, &g.acceptedRemovals}
	for _, origin := range g.origins {
		if origin.surplus != nil {
			arrays = append(arrays, &origin.surplus.indexes)
		}
	}
	return arrays
}

// EnablePaging lets cache evict the parts of the graph that are not in use. From then on any method
// can panic with a *paged.FileError, which leaves the graph unusable. The owner must call ReleasePages.
// It does nothing if cache is nil or paging is enabled.
func (g *Graph) EnablePaging(cache *paged.Cache) {
	if cache == nil || g.cache != nil {
		return
	}
	g.cache = cache
	for _, array := range g.listArrays() {
		array.Attach(cache)
	}
}

// ReleasePages frees the graph's space in the page file. The graph is unusable afterwards.
func (g *Graph) ReleasePages() {
	for _, array := range g.listArrays() {
		array.Release()
	}
}

// stepsPerYield is the number of steps between two calls of Yield. A step reads a few pages at most.
const stepsPerYield = 256

// countStep must be called in each loop whose length is not bounded. It may call Yield and evict pages, so a
// pointer into a page must not be written through afterwards.
func (g *Graph) countStep() {
	g.stepCount++
	if g.stepCount%stepsPerYield == 0 {
		g.yieldToOwner()
	}
}

// GetStepCount returns a measure of the work done so far.
func (g *Graph) GetStepCount() int { return g.stepCount }

func (g *Graph) yieldToOwner() {
	g.cache.Trim()
	if g.Yield != nil {
		g.Yield()
	}
}

// Has reports whether the event was added, as accepted or as rejected.
func (g *Graph) Has(id event.ID) bool {
	_, isPresent := g.findNode(id)
	return isPresent
}

// IsFull reports whether the states have used MaxBlockCount blocks. The caller must then add no further event.
func (g *Graph) IsFull() bool { return int(g.sets.blocks.Len()) >= MaxBlockCount }

// FindMissingParent returns the first control parent of child that was not added yet.
func (g *Graph) FindMissingParent(child *event.Event) (id event.ID, isMissing bool) {
	for _, parent := range child.Body.ControlParents {
		if !g.Has(event.ID(parent)) {
			return event.ID(parent), true
		}
	}
	return event.ID{}, false
}

// Add inserts a control event whose parents are present. An event that breaks an auth rule is kept
// as rejected, so that its children still attach. Adding an event twice has no effect. After an
// error the graph is unchanged.
func (g *Graph) Add(added *event.Event) (Result, error) {
	if added.RoomID != g.roomID || added.Stream.Class != event.ClassControl {
		return Result{}, fmt.Errorf("%w: event %s, room %s", ErrForeignEvent, added.ID, g.roomID)
	}
	if g.Has(added.ID) {
		return Result{}, nil
	}
	parents, err := g.appendParents(make([]nodeIndex, 0, limits.MaxControlParentCount), added)
	if err != nil {
		return Result{}, err
	}
	return g.insert(added.ID, added.Body.CreatedAtMs, describeBody(added.Body), parents), nil
}

func (g *Graph) appendParents(parents []nodeIndex, child *event.Event) ([]nodeIndex, error) {
	for _, id := range child.Body.ControlParents {
		parent, isPresent := g.findNode(event.ID(id))
		if !isPresent {
			return nil, fmt.Errorf("%w: %s of event %s", ErrMissingParent, event.ID(id), child.ID)
		}
		parents = append(parents, parent)
	}
	return parents, nil
}

// Load runs addEvents, resolves the heads once at its end if they have changed, and returns the changes.
// Resolving them after each Add would take time quadratic in the length of a fork. Until then, only the
// Result of the create event has changes, and the resolved state stays as it was.
func (g *Graph) Load(addEvents func()) []Change {
	g.isLoading, g.needsResolution = true, false
	addEvents()
	g.isLoading = false
	if !g.needsResolution {
		return nil
	}
	return g.resolveHeads()
}

func (g *Graph) resolveHeads() []Change {
	g.needsResolution = g.isLoading
	if g.isLoading || len(g.heads) == 0 {
		return nil
	}
	g.hiddenHeads = g.listHiddenHeads()
	return g.replaceCurrent(g.resolveEvents(g.listResolvedHeads()))
}

// outcome is what the state at an event's parents determines.
type outcome struct {
	isRejected bool
	auth       authEvents
	// state is the frozen state after the event.
	state stateSet
	// dropped is the value for lineage.dropped.
	dropped stateSet
}

// insert implements Add for an event that has been decoded to an action and parent indexes.
func (g *Graph) insert(id event.ID, createdAtMs int64, added action, parents []nodeIndex) Result {
	if added.kind == kindCreate {
		g.appendEvent(id, createdAtMs, &added, nil, outcome{})
		return Result{Changes: []Change{{Type: TypeCreate}}}
	}
	g.releaseCandidates()
	previousCost := g.totalCost
	result, rejection := g.computeOutcome(&added, parents)
	g.loadCost += g.totalCost - previousCost
	g.appendEvent(id, createdAtMs, &added, parents, result)
	if rejection != nil {
		return Result{Rejection: rejection}
	}
	return Result{Changes: g.resolveHeads()}
}

// computeOutcome authorises the event that is about to be appended. The error is the auth rule that it breaks.
func (g *Graph) computeOutcome(added *action, parents []nodeIndex) (outcome, error) {
	state, dropped := g.resolveWithDropped(parents)
	auth, rejection := g.authorizeAt(added, parents, state)
	if rejection != nil {
		return outcome{isRejected: true, state: g.sets.freeze(state), dropped: g.sets.freeze(dropped)}, rejection
	}
	if added.kind == kindUpgrade {
		state, dropped = g.convertState(state, parents)
	}
	state = g.replaceEvent(state, g.findReplacedEvent(added, auth, state), g.nodes.Len())
	return outcome{auth: auth, state: g.sets.freeze(state), dropped: g.sets.freeze(dropped)}, nil
}

// findReplacedEvent returns the event of state that the accepted event added replaces, or noNode.
func (g *Graph) findReplacedEvent(added *action, auth authEvents, state stateSet) nodeIndex {
	if added.kind != kindPowerLevels || !g.isVersion3(state) {
		return g.lookup(state, g.findKey(added.keyName))
	}
	return g.findKeyEvent(state, g.findKey(formatLevelKey(g.selectLevelUser(added, auth, true))))
}

// appendEvent stores an event and updates everything except the resolved state. It invalidates pointers into
// pages.
func (g *Graph) appendEvent(id event.ID, createdAtMs int64, added *action, parents []nodeIndex, result outcome) {
	g.cache.Trim()
	appended := node{id: id, createdAtMs: createdAtMs, kind: added.kind, membership: uint8(added.membership), keyID: added.signingKeyID}
	if added.kind == kindCreate {
		appended.sender, g.creator, g.roomVersion = g.internKey(added.sender), added.sender, added.roomVersion
		g.heads = append(g.heads, g.appendNode(appended))
		g.appendLineage(0)
		return
	}
	for _, parent := range parents {
		appended.depth = max(appended.depth, g.nodes.At(parent).depth+1)
		g.parents.Append(parent)
	}
	appended.parentsEnd = g.parents.Len()
	if result.isRejected {
		g.appendNode(node{id: id, kind: kindRejected, depth: appended.depth, parentsEnd: appended.parentsEnd, state: result.state})
		g.appendLineage(result.dropped)
		return
	}

	switch added.kind {
	case kindUpgrade:
		g.extendLineages()
	case kindKeyRetirement:
		appended.keyID = added.stolenKeyID
	}
	appended.sender, appended.key = g.internKey(added.sender), g.internKey(added.keyName)
	appended.auth, appended.state = result.auth, result.state
	appended.content = g.storeContent(added.content)
	if added.kind == kindCallRemoval {
		g.internRemovedUser(added.getSubject()) // Key indexes must not depend on when the heads are resolved.
	}
	isVersion3 := g.followsVersion3(parents)
	if added.kind == kindUpgrade {
		g.upgradeKey = appended.key
	}
	index := g.appendNode(appended)
	g.linkNode(index)
	if added.kind == kindKeyRetirement {
		g.retirements = append(g.retirements, index)
	}
	g.version4.addEvent(g.nodes.At(index), added)
	if added.kind == kindCallRemoval && !slices.Contains(g.removalSenders, appended.sender) {
		g.removalSenders = append(g.removalSenders, appended.sender)
	}
	if added.kind == kindPowerLevels {
		g.indexLevelChange(index, added.selectTargetLevels(result.auth, isVersion3), g.selectLevelUser(added, result.auth, isVersion3))
	}
	g.appendLineage(result.dropped)
	if serverName := event.GetServerName(added.sender); added.kind == kindMember && !g.WasAdmitted(serverName) {
		g.admittedServers = append(g.admittedServers, serverName)
	}
	g.replaceHeads(parents, index)
	g.selectHeads(event.GetServerName(added.sender), index)
	g.observeAccepted(index, added, len(parents), isVersion3)
	if g.droppedAtHeads = nil; appended.isPowerEvent() {
		g.powerEventCount++
	}
	if added.kind == kindCallRemoval {
		g.acceptedRemovals.addCounts(keyIndex(index), g.readRemovedPrefixes(index), +1)
		g.acceptedRemovals.compactRuns(math.MaxUint32, g.countStep)
	}
}

// linkNode makes an accepted event the latest of its key, and maintains node.isIsolatedJoin.
func (g *Graph) linkNode(index nodeIndex) {
	linked := g.nodes.At(index)
	key := g.keys.At(linked.key)
	linked.previousOfKey, key.latest = key.latest, index
	if linked.sender != linked.key {
		g.keys.At(linked.sender).hasSentForOtherKey = true
	}
	linked.isIsolatedJoin = linked.getMembership() == membershipJoin && linked.previousOfKey == noNode && !linked.followsCreate()
	g.nodes.At(linked.previousOfKey).isIsolatedJoin = false
	g.nodes.At(linked.auth[authSender]).isIsolatedJoin = false
}

// replaceHeads adds head to the heads and removes its parents. For a rejected parent, it removes that event's
// parents in turn.
func (g *Graph) replaceHeads(parents []nodeIndex, head nodeIndex) {
	pending := append(make([]nodeIndex, 0, limits.MaxControlParentCount), parents...)
	for i := 0; i < len(pending); i++ {
		g.countStep()
		parent := g.nodes.At(pending[i])
		if parent.kind == kindRejected && !parent.hasAcceptedDescendant {
			pending = g.appendNodeParents(pending, pending[i])
		}
		parent.hasAcceptedDescendant = true
	}
	g.heads = slices.DeleteFunc(g.heads, func(index nodeIndex) bool { return g.nodes.At(index).hasAcceptedDescendant })
	g.heads = append(g.heads, head)
}

// appendNodeParents appends the parents of child, which must not be the create event.
func (g *Graph) appendNodeParents(parents []nodeIndex, child nodeIndex) []nodeIndex {
	for index, end := g.nodes.At(child-1).parentsEnd, g.nodes.At(child).parentsEnd; index < end; index++ {
		parents = append(parents, *g.parents.At(index))
	}
	return parents
}

// lookup returns the event that state has for key, or noNode. It walks the key's events from the newest, so it
// visits only those newer than the result.
func (g *Graph) lookup(state stateSet, key keyIndex) nodeIndex {
	return g.searchKey(state, key, func(index nodeIndex) nodeIndex { return g.nodes.At(index).previousOfKey })
}

func (g *Graph) searchKey(state stateSet, key keyIndex, getPrevious func(nodeIndex) nodeIndex) nodeIndex {
	index := g.keys.At(key).latest
	for index != noNode && !g.sets.contains(state, index) {
		index = getPrevious(index)
		g.totalCost++
		g.countStep()
	}
	return index
}

func (g *Graph) hashID(id event.ID) uint32   { return uint32(maphash.Comparable(g.seed, id)) }
func (g *Graph) hashName(name string) uint32 { return uint32(maphash.String(g.seed, name)) }

func (g *Graph) findNode(id event.ID) (nodeIndex, bool) {
	index, isPresent := g.nodesByID.Find(g.hashID(id), func(i uint32) bool { return g.nodes.At(nodeIndex(i)).id == id })
	return nodeIndex(index), isPresent
}

func (g *Graph) appendNode(appended node) nodeIndex {
	index := g.nodes.Append(appended)
	g.nodesByID.Insert(g.hashID(appended.id), uint32(index))
	return index
}

// findKey returns the index of the state key name. For an unknown name it returns noKey, which has no events.
func (g *Graph) findKey(name string) keyIndex {
	index, _ := g.keysByName.Find(g.hashName(name), func(i uint32) bool { return g.getKeyName(keyIndex(i)) == name })
	return keyIndex(index)
}

func (g *Graph) internKey(name string) keyIndex {
	key := g.findKey(name)
	if key == noKey {
		key = g.keys.Append(stateKey{name: g.keyNames.Append(name)})
		g.keysByName.Insert(g.hashName(name), uint32(key))
	}
	return key
}

// getKeyName returns a string that shares the memory of a page. Use copyKeyName for one that is retained.
func (g *Graph) getKeyName(key keyIndex) string { return g.keyNames.Get(g.keys.At(key).name) }

func (g *Graph) copyKeyName(key keyIndex) string { return strings.Clone(g.getKeyName(key)) }
