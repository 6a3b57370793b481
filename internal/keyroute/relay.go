package keyroute

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// reconnectionTimeout is how long after the loss of its edge a device counts as slow, so that reports wait for it.
	// An edge waits as long for a silent device.
	reconnectionTimeout = 2*limits.KeepAliveInterval + time.Second
	// holdTimeout is how long a message waits for its member to be attached.
	holdTimeout = 10 * time.Second
	// partTimeout forgets a bundle that an edge has dropped without a report.
	partTimeout = holdTimeout + limits.KeyValidity
	// maxRetainedSize bounds what a Relay keeps of one server's messages, and retainedOverheadSize is the memory of one beyond its fields.
	maxRetainedSize      = 64 << 20
	retainedOverheadSize = 384
)

// Relay makes the edges of a server look like one, to other servers and to each other. It runs on the leader. It passes each
// key, request and report to the edge of its member, and answers a bundle with one report when all those edges have.
// What is for a member without an edge waits until the device has reconnected. It is safe for concurrent use.
type Relay struct {
	serverName string
	clock      clock.Clock
	toPeers    *Batcher

	// mutex guards the fields below, and those of each RelayEdge and source.
	mutex sync.Mutex
	// members has this server's, by room ID and prefix.
	members map[string]map[uint64]relayMember
	sources map[string]*source
	held    map[string]*heldRoom
	// awaited has the parts that owe a report, by the report ID that their edge was given.
	awaited map[uint32]part
	// lastReportID starts at a random value, since an edge may still owe reports to the previous leader.
	lastReportID uint32
	hasRosters   bool
	// groups is scratch space for routeMessage.
	groups []targetGroup
}

// relayMember is zero for an unknown member.
type relayMember struct {
	// edge is the last that attached the member, or nil.
	edge    *RelayEdge
	addedAt clock.Time
}

// source is one server of the federation, this one included.
type source struct {
	name string
	// toPeer is nil for this server.
	toPeer *Queue
	// delay is how long its last payload took to arrive.
	delay        time.Duration
	retainedSize int
}

// part is a message for members of one edge, or for members without an edge.
type part struct {
	source  *source
	message *pb.KeyRouteMessage
	// report is nil unless it waits for this part.
	report    *mergedReport
	edge      *RelayEdge
	expiresAt clock.Time
}

type mergedReport struct {
	message      *pb.KeyRouteMessage
	pendingCount int
}

// RelayEdge is one edge of a Relay.
type RelayEdge struct {
	relay   *Relay
	batcher *Batcher
	queues  map[*source]*Queue
	// closedAt is zero while the edge is connected.
	closedAt clock.Time
}

// NewRelay returns a Relay that calls sendToPeer, which must not block, with payloads for other servers.
func NewRelay(serverName string, timeSource clock.Clock, sendToPeer func(serverName string, payload []byte)) *Relay {
	return &Relay{
		serverName: serverName, clock: timeSource, toPeers: NewBatcher(timeSource, sendToPeer),
		members: map[string]map[uint64]relayMember{}, sources: map[string]*source{}, held: map[string]*heldRoom{}, awaited: map[uint32]part{},
		lastReportID: rand.Uint32(),
	}
}

// AddEdge returns an edge without members. send must not block. It gets a payload of serverName, written no earlier than writtenAt.
func (r *Relay) AddEdge(send func(serverName string, payload []byte, writtenAt clock.Time)) *RelayEdge {
	return &RelayEdge{relay: r, queues: map[*source]*Queue{}, batcher: NewBatcher(r.clock, func(serverName string, payload []byte) {
		r.mutex.Lock()
		delay := r.sources[serverName].delay
		r.mutex.Unlock()
		send(serverName, payload, r.clock.Now().Add(-delay))
	})}
}

func (r *Relay) ensureSource(name string) *source {
	if r.sources[name] == nil {
		r.sources[name] = &source{name: name}
		if name != r.serverName {
			r.sources[name].toPeer = r.toPeers.NewQueue(name)
		}
	}
	return r.sources[name]
}

// ApplyRooms follows the server's own members in the batches of one edge.
func (r *Relay) ApplyRooms(batch *pb.CoreBatch) {
	now := r.clock.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasRosters = r.hasRosters || batch.IsComplete
	for _, update := range batch.Rooms {
		for _, removal := range update.Removals {
			prefix := event.MembershipID(removal.MembershipId).GetPrefix()
			delete(r.members[update.RoomId], prefix)
			r.releaseMember(update.RoomId, prefix, now)
		}
		for _, entry := range update.Entries {
			prefix := event.MembershipID(entry.MembershipId).GetPrefix()
			if entry.ServerName == r.serverName && r.members[update.RoomId][prefix].addedAt == 0 {
				r.setMember(update.RoomId, prefix, relayMember{addedAt: now})
			}
		}
		if len(r.members[update.RoomId]) == 0 {
			delete(r.members, update.RoomId)
		}
	}
}

func (r *Relay) setMember(roomID string, prefix uint64, member relayMember) {
	if r.members[roomID] == nil {
		r.members[roomID] = map[uint64]relayMember{}
	}
	r.members[roomID][prefix] = member
}

// AttachMember routes to e what is for a member, until another edge attaches it.
func (e *RelayEdge) AttachMember(roomID string, id event.MembershipID) {
	r := e.relay
	now := r.clock.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.setMember(roomID, id.GetPrefix(), relayMember{edge: e, addedAt: now})
	r.releaseMember(roomID, id.GetPrefix(), now)
}

// Close routes again the keys that e has not reported.
func (e *RelayEdge) Close() {
	r := e.relay
	now := r.clock.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e.closedAt = now
	var reportIDs []uint32
	for reportID, awaited := range r.awaited {
		if awaited.edge == e {
			reportIDs = append(reportIDs, reportID)
		}
	}
	slices.Sort(reportIDs)
	for _, reportID := range reportIDs {
		awaited := r.awaited[reportID]
		delete(r.awaited, reportID)
		r.reroutePart(awaited, now.Add(holdTimeout), now)
	}
}

// HandlePeerPayload routes a payload of another server's key lane. An error means that the server broke the protocol.
func (r *Relay) HandlePeerPayload(serverName string, payload []byte, writtenAt clock.Time) error {
	now := r.clock.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	from := r.ensureSource(serverName)
	from.delay = now.Sub(writtenAt)
	return DecodePayload(payload, func(message *pb.KeyRouteMessage) error {
		r.receiveMessage(from, message, now)
		return nil
	})
}

// HandlePayload routes what the edge has written for a server, which may be its own.
func (e *RelayEdge) HandlePayload(serverName string, payload []byte) error {
	r := e.relay
	now := r.clock.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	destination := r.ensureSource(serverName)
	return DecodePayload(payload, func(message *pb.KeyRouteMessage) error {
		if message.Kind != pb.KeyRouteKind_KEY_ROUTE_KIND_REPORT {
			r.sendToServer(destination, message, now)
		} else if awaited := r.awaited[message.ReportId]; awaited.edge == e && slices.Equal(awaited.message.MembershipId, message.MembershipId) {
			delete(r.awaited, message.ReportId)
			r.finishPart(awaited, message.Targets, now)
		}
		return nil
	})
}

func (r *Relay) sendToServer(destination *source, message *pb.KeyRouteMessage, now clock.Time) {
	if destination.toPeer != nil {
		destination.toPeer.Send(message, false)
	} else {
		r.receiveMessage(destination, message, now)
	}
}

// receiveMessage does not retain message.
func (r *Relay) receiveMessage(from *source, message *pb.KeyRouteMessage, now clock.Time) {
	if message.Kind != pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE || message.ReportId == 0 {
		r.routeMessage(from, message, nil, now.Add(holdTimeout), now)
		return
	}
	// The count includes this call, so that a part that ends at once does not send the report.
	report := &mergedReport{pendingCount: 1, message: &pb.KeyRouteMessage{
		Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_REPORT, RoomId: message.RoomId, MembershipId: slices.Clone(message.MembershipId), ReportId: message.ReportId,
	}}
	r.routeMessage(from, message, report, now.Add(holdTimeout), now)
	r.advanceReport(from, report, nil, now)
}

// findEdge returns nil for a member whose messages must be held. held, which may be nil, is that of its room.
func (m relayMember) findEdge(prefix uint64, held *heldRoom) *RelayEdge {
	if m.edge != nil && m.edge.closedAt == 0 && !held.hasPrefix(prefix) {
		return m.edge
	}
	return nil
}

// routeMessage splits message into parts, and holds those without an edge until heldUntil. It does not retain message.
func (r *Relay) routeMessage(from *source, message *pb.KeyRouteMessage, report *mergedReport, heldUntil, now clock.Time) {
	members, held := r.members[message.RoomId], r.held[message.RoomId]
	if message.Kind == pb.KeyRouteKind_KEY_ROUTE_KIND_REPORT {
		prefix := event.MembershipID(message.MembershipId).GetPrefix()
		if e := members[prefix].findEdge(prefix, held); e != nil {
			e.queueMessage(from, message)
		} else {
			r.holdPart(part{source: from, message: proto.CloneOf(message), expiresAt: heldUntil}, prefix)
		}
		return
	}
	groups := r.groups[:0]
	for index, prefix := range message.Targets {
		member := members[prefix]
		e, waiting := member.findEdge(prefix, held), report
		// The report does not wait for a member that has left or vanished.
		if e == nil && report != nil && !r.isReconnecting(member, now) {
			report.message.Targets, waiting = append(report.message.Targets, prefix), nil
		}
		groups = addToGroup(groups, e, waiting, index)
	}
	r.groups = groups
	for _, group := range groups {
		routed := part{source: from, message: selectTargets(message, group.indexes), report: group.report, edge: group.edge, expiresAt: heldUntil}
		if routed.edge == nil {
			r.holdPart(routed, routed.message.Targets...)
			continue
		}
		if report != nil && r.retainPart(routed) {
			r.lastReportID, routed.expiresAt = max(r.lastReportID+1, 1), now.Add(partTimeout)
			routed.message.ReportId, r.awaited[r.lastReportID] = r.lastReportID, routed
		}
		routed.edge.queueMessage(from, routed.message)
	}
}

// targetGroup has the indexes of the targets of one message that make one part.
type targetGroup struct {
	edge    *RelayEdge
	report  *mergedReport
	indexes []int
}

// addToGroup reuses the storage of the groups beyond the length of groups.
func addToGroup(groups []targetGroup, e *RelayEdge, report *mergedReport, targetIndex int) []targetGroup {
	index := 0
	for index < len(groups) && (groups[index].edge != e || groups[index].report != report) {
		index++
	}
	if index == len(groups) {
		groups = slices.Grow(groups, 1)[:index+1]
		groups[index] = targetGroup{e, report, groups[index].indexes[:0]}
	}
	groups[index].indexes = append(groups[index].indexes, targetIndex)
	return groups
}

// selectTargets returns a copy of whole for the targets at indexes.
func selectTargets(whole *pb.KeyRouteMessage, indexes []int) *pb.KeyRouteMessage {
	partial := &pb.KeyRouteMessage{
		Kind: whole.Kind, RoomId: whole.RoomId, MembershipId: slices.Clone(whole.MembershipId), KeyIndex: whole.KeyIndex,
		CanDeferReport: whole.CanDeferReport, IsConditional: whole.IsConditional, Targets: make([]uint64, len(indexes)),
	}
	for position, index := range indexes {
		partial.Targets[position] = whole.Targets[index]
	}
	if whole.Kind == pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE {
		partial.Ciphertexts = make([]byte, 0, len(indexes)*limits.KeyCiphertextSize)
		copyCiphertexts(partial, whole, indexes)
	}
	return partial
}

func (e *RelayEdge) queueMessage(from *source, message *pb.KeyRouteMessage) {
	if e.queues[from] == nil {
		e.queues[from] = e.batcher.NewQueue(from.name)
	}
	e.queues[from].Send(message, false)
}

func (p part) getSize() int {
	return retainedOverheadSize + len(p.message.RoomId) + 8*len(p.message.Targets) + len(p.message.Ciphertexts)
}

// retainPart counts p until finishPart. If its source has too much waiting, the report names its targets instead.
func (r *Relay) retainPart(p part) bool {
	hasCapacity := p.source.retainedSize+p.getSize() <= maxRetainedSize
	if hasCapacity {
		p.source.retainedSize += p.getSize()
	}
	if p.report != nil && hasCapacity {
		p.report.pendingCount++
	} else if p.report != nil {
		p.report.message.Targets = append(p.report.message.Targets, p.message.Targets...)
	}
	return hasCapacity
}

// reroutePart frees the size of p first, so that its new parts fit.
func (r *Relay) reroutePart(p part, heldUntil, now clock.Time) {
	p.source.retainedSize -= p.getSize()
	r.routeMessage(p.source, p.message, p.report, heldUntil, now)
	if p.report != nil {
		r.advanceReport(p.source, p.report, nil, now)
	}
}

func (r *Relay) finishPart(p part, unconfirmedPrefixes []uint64, now clock.Time) {
	p.source.retainedSize -= p.getSize()
	if p.report != nil {
		r.advanceReport(p.source, p.report, unconfirmedPrefixes, now)
	}
}

func (r *Relay) advanceReport(destination *source, report *mergedReport, unconfirmedPrefixes []uint64, now clock.Time) {
	report.message.Targets = append(report.message.Targets, unconfirmedPrefixes...)
	report.pendingCount--
	if report.pendingCount == 0 {
		slices.Sort(report.message.Targets)
		report.message.Targets = slices.Compact(report.message.Targets)
		r.sendToServer(destination, report.message, now)
	}
}

// ExpireParts ends the waits that are over, and releases what is held for members that have an edge again. Call it about twice a second.
func (r *Relay) ExpireParts() {
	now := r.clock.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, roomID := range slices.Collect(maps.Keys(r.held)) {
		r.releaseRoom(roomID, now)
	}
	for reportID, awaited := range r.awaited {
		if now >= awaited.expiresAt {
			delete(r.awaited, reportID)
			r.finishPart(awaited, awaited.message.Targets, now)
		}
	}
}
