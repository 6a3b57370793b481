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
	// holdTimeout is how long a message waits for its member to be attached.
	holdTimeout = 10 * time.Second
	// copyTimeout is how long the claim of a device that has moved may take. Until then its keys go to the outbox that it has
	// left, so a copy of them is held.
	copyTimeout = 3 * time.Second
	// partTimeout forgets a bundle that an edge has dropped without a report.
	partTimeout = holdTimeout + limits.KeyValidity
	// maxRetainedSize bounds what a Router keeps of one server's messages, and retainedOverheadSize is the memory of one beyond its fields.
	maxRetainedSize      = 64 << 20
	retainedOverheadSize = 384
)

// shard splits the messages of some rooms by the nodes of their recipients, and answers a bundle with one report when all those
// nodes have. It makes the nodes of a server look like one, to other servers and to each other.
type shard struct {
	router *Router

	// mutex guards the fields below, and each mergedReport of these rooms.
	mutex sync.Mutex
	// claims is indexed by room ID and prefix, and has one element for each node.
	claims map[string]map[uint64][]claim
	held   map[string]*heldRoom
	// awaited has the parts that owe a report, by the report ID that their node was given.
	awaited map[uint32]part
	// lastReportNumber starts at a random value, since an edge may still owe reports to an earlier process.
	lastReportNumber uint32
	// groups is scratch space for routePart.
	groups []targetGroup
}

// part is a message for members of one node, or for members without a node.
type part struct {
	source  *peer
	message *pb.KeyRouteMessage
	// report is nil unless it waits for this part, and delivery unless the acknowledgement of the payload does.
	report   *mergedReport
	delivery *ticket
	// node has the part, if it is awaited. If the part is a held copy, node has the original.
	node                  *Node
	receivedAt, expiresAt clock.Time
}

type mergedReport struct {
	message      *pb.KeyRouteMessage
	pendingCount int
}

// destination says what happens to some targets of a message.
type destination struct {
	node   *Node
	isHeld bool
	// isAwaited is false for the targets that neither a report nor an acknowledgement waits for.
	isAwaited bool
}

// targetGroup has the indexes of the targets of one message that make one part.
type targetGroup struct {
	destination
	indexes []int
}

func (s *shard) initialize(r *Router) {
	s.router, s.lastReportNumber = r, rand.Uint32()
	if r.options.HasOtherNodes {
		s.claims, s.held, s.awaited = map[string]map[uint64][]claim{}, map[string]*heldRoom{}, map[uint32]part{}
	}
}

// receiveMessage does not retain message.
func (s *shard) receiveMessage(routing *pass, source *peer, message *pb.KeyRouteMessage, delivery *ticket) {
	received := part{source: source, message: message, delivery: delivery, receivedAt: routing.now, expiresAt: routing.now.Add(holdTimeout)}
	if message.Kind == pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE && message.ReportId != 0 {
		// The count includes this call, so that a part that ends at once does not send the report.
		received.report = &mergedReport{pendingCount: 1, message: &pb.KeyRouteMessage{
			Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_REPORT, RoomId: message.RoomId, MembershipId: slices.Clone(message.MembershipId), ReportId: message.ReportId,
		}}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if IsSealed(message) {
		s.routeSealed(routing, source, message)
		return
	}
	s.routePart(routing, received)
	received.advanceReport(nil)
}

// listRecipients returns the prefixes of the members of this server that message is for.
func listRecipients(message *pb.KeyRouteMessage) []uint64 {
	if message.Kind == pb.KeyRouteKind_KEY_ROUTE_KIND_REPORT {
		return []uint64{event.MembershipID(message.MembershipId).GetPrefix()}
	}
	return message.Targets
}

// routePart splits whole into parts, and holds those without a node until whole.expiresAt. It does not retain whole.message.
func (s *shard) routePart(routing *pass, whole part) {
	members, groups, isCopy := s.claims[whole.message.RoomId], s.groups[:0], whole.node != nil
	recipients := listRecipients(whole.message)
	for index, prefix := range recipients {
		switch best := selectClaim(members[prefix]); {
		case best.hasOutbox() && best.node != whole.node:
			groups = addToGroup(groups, destination{node: best.node, isAwaited: true}, index)
			if !isCopy && !best.isConnected() {
				groups = addToGroup(groups, destination{node: best.node, isHeld: true}, index)
			}
		case isCopy && best.isConnected():
		case isCopy:
			groups = addToGroup(groups, destination{node: whole.node, isHeld: true}, index)
		default:
			groups = addToGroup(groups, destination{isHeld: true, isAwaited: s.router.isReconnecting(best, whole.receivedAt, routing.now)}, index)
		}
	}
	s.groups = groups
	for _, group := range groups {
		routed := whole
		switch routed.node = group.node; {
		case len(group.indexes) < len(recipients) || whole.report != nil:
			routed.message = selectTargets(whole.message, group.indexes)
		case group.isHeld:
			routed.message = proto.CloneOf(whole.message)
		}
		if !group.isAwaited {
			routed.report, routed.delivery = nil, nil
		}
		switch {
		case !group.isHeld:
			s.forwardPart(routing, routed)
			continue
		case group.node != nil:
			routed.expiresAt = min(routed.expiresAt, routing.now.Add(copyTimeout))
		case !group.isAwaited && whole.report != nil:
			// The report does not wait for a member that has left or vanished.
			whole.report.message.Targets = append(whole.report.message.Targets, routed.message.Targets...)
		}
		s.holdPart(routed)
	}
}

// forwardPart gives routed to its node.
func (s *shard) forwardPart(routing *pass, routed part) {
	delivery := routed.delivery
	if routed.delivery = nil; routed.report != nil && routed.retain() {
		s.lastReportNumber = (s.lastReportNumber + 1) % (1 << reportNumberBitCount)
		routed.message.ReportId, routed.expiresAt = routed.node.reportSlot.Load()<<reportNumberBitCount|s.lastReportNumber, routing.now.Add(partTimeout)
		s.awaited[routed.message.ReportId] = routed
	}
	routing.addMessage(routed.node, routed.source, routed.message, delivery)
}

// addToGroup reuses the storage of the groups beyond the length of groups.
func addToGroup(groups []targetGroup, target destination, targetIndex int) []targetGroup {
	index := 0
	for index < len(groups) && groups[index].destination != target {
		index++
	}
	if index == len(groups) {
		groups = slices.Grow(groups, 1)[:index+1]
		groups[index] = targetGroup{target, groups[index].indexes[:0]}
	}
	groups[index].indexes = append(groups[index].indexes, targetIndex)
	return groups
}

// selectTargets returns a copy of whole for the targets at indexes, without a report ID.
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

func (p part) getSize() int64 {
	return int64(retainedOverheadSize + len(p.message.RoomId) + 8*len(p.message.Targets) + len(p.message.Ciphertexts))
}

// retain counts p until finish. If its source has too much waiting, the report names its targets instead.
func (p part) retain() bool {
	if p.source.retainedSize.Load()+p.getSize() > maxRetainedSize {
		if p.report != nil {
			p.report.message.Targets = append(p.report.message.Targets, p.message.Targets...)
		}
		return false
	}
	p.source.retainedSize.Add(p.getSize())
	p.delivery.hold()
	if p.report != nil {
		p.report.pendingCount++
	}
	return true
}

func (p part) finish(unconfirmedPrefixes []uint64) {
	p.source.retainedSize.Add(-p.getSize())
	p.advanceReport(unconfirmedPrefixes)
	p.delivery.release()
}

func (p part) advanceReport(unconfirmedPrefixes []uint64) {
	if p.report == nil {
		return
	}
	merged := p.report.message
	merged.Targets = append(merged.Targets, unconfirmedPrefixes...)
	if p.report.pendingCount--; p.report.pendingCount == 0 {
		slices.Sort(merged.Targets)
		merged.Targets = slices.Compact(merged.Targets)
		p.source.reports.Send(merged, false)
	}
}

// reroutePart replaces a retained part. It frees the size of p first, so that its new parts fit.
func (s *shard) reroutePart(routing *pass, p part) {
	p.source.retainedSize.Add(-p.getSize())
	s.routePart(routing, p)
	p.advanceReport(nil)
	p.delivery.release()
}

// takeAwaitedPart reports false unless from has yet to send the report that message has the ID of.
func (s *shard) takeAwaitedPart(from *Node, message *pb.KeyRouteMessage) (_ part, isAwaited bool) {
	awaited := s.awaited[message.ReportId]
	if awaited.node != from || !slices.Equal(awaited.message.MembershipId, message.MembershipId) {
		return part{}, false
	}
	delete(s.awaited, message.ReportId)
	awaited.node = nil
	return awaited, true
}

func (s *shard) receivePartReport(from *Node, report *pb.KeyRouteMessage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if awaited, isAwaited := s.takeAwaitedPart(from, report); isAwaited {
		awaited.finish(report.Targets)
	}
}

// rerouteMessage routes again a part that the closed node has not acknowledged.
func (s *shard) rerouteMessage(routing *pass, closed *Node, source *peer, message *pb.KeyRouteMessage, delivery *ticket) {
	if message.Kind != pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE || message.ReportId == 0 {
		s.receiveMessage(routing, source, message, delivery)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if awaited, isAwaited := s.takeAwaitedPart(closed, message); isAwaited {
		delivery.hold()
		awaited.delivery, awaited.expiresAt = delivery, routing.now.Add(holdTimeout)
		s.reroutePart(routing, awaited)
	}
}

// rerouteAwaitedParts routes again the parts that the closed node has not reported.
func (s *shard) rerouteAwaitedParts(closed *Node) {
	s.runPass(func(routing *pass) {
		for _, reportID := range slices.Sorted(maps.Keys(s.awaited)) {
			if awaited, isAwaited := s.takeAwaitedPart(closed, s.awaited[reportID].message); isAwaited {
				awaited.expiresAt = routing.now.Add(holdTimeout)
				s.reroutePart(routing, awaited)
			}
		}
	})
}

// expireParts ends the waits that are over, and releases what is held for members that have a node again.
func (s *shard) expireParts() {
	s.runPass(func(routing *pass) {
		for _, roomID := range slices.Collect(maps.Keys(s.held)) {
			s.releaseRoom(routing, roomID)
		}
		for reportID, awaited := range s.awaited {
			if routing.now >= awaited.expiresAt {
				delete(s.awaited, reportID)
				awaited.finish(awaited.message.Targets)
			}
		}
	})
}

// runPass calls route under the mutex, and then sends what it has routed.
func (s *shard) runPass(route func(*pass)) {
	routing := s.router.beginPass(s.router.options.Clock.Now())
	defer routing.finish()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	route(routing)
}
