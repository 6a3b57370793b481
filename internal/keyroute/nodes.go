package keyroute

import (
	"sync"
	"sync/atomic"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Each node has a stream to each other node. Its dialer, for which it is a Node, sends parts and payloads to forward. Its acceptor,
// for which it is a Client, sends its claims, its edge's reports and acknowledgements.

const (
	// The report ID of a part is a slot and a number. The slot tells the reporting node which stream brought the part.
	reportNumberBitCount = 22
	maxReportSlot        = 1<<(32-reportNumberBitCount) - 1
	localReportSlot      = 1
)

// Node is the edge of one node, for as long as one stream to it is open.
type Node struct {
	router *Router
	// address and outlet are zero for this node.
	address    string
	outlet     *outlet
	reportSlot atomic.Uint32
	// closedAt is a clock.Time, or zero.
	closedAt atomic.Int64
}

// AddNode starts to use a stream that this node has dialled. send must not block.
func (r *Router) AddNode(address string, send func(*pb.KeyEnvelope)) *Node {
	added := &Node{router: r, address: address, outlet: newOutlet(send)}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.nodes[address] = added
	return added
}

// HandleEnvelope applies an envelope of the node, whose times convertTime converts. An error means that the node broke the protocol.
func (n *Node) HandleEnvelope(envelope *pb.KeyEnvelope, convertTime func(clock.Time) clock.Time) error {
	r := n.router
	if envelope.ReportSlot != 0 {
		n.reportSlot.Store(envelope.ReportSlot)
	}
	for _, stated := range envelope.Claims {
		if r.findShard(stated.RoomId).applyClaim(n, stated, convertTime(clock.Time(stated.AttachedAtUs))) {
			r.options.ReportRivalClaim(stated.RoomId, stated.Prefix)
		}
	}
	n.outlet.applyAcknowledgements(envelope.AcknowledgedNumbers)
	return DecodePayload(envelope.Payload, func(report *pb.KeyRouteMessage) error {
		r.findShard(report.RoomId).receivePartReport(n, report)
		return nil
	})
}

// Close routes again the parts that the node has not acknowledged or reported.
func (n *Node) Close() {
	r := n.router
	now := int64(r.options.Clock.Now())
	n.closedAt.Store(now)
	r.disruptedAt.Store(now)
	r.mutex.Lock()
	if r.nodes[n.address] == n {
		delete(r.nodes, n.address)
	}
	r.mutex.Unlock()
	n.outlet.close()
	for index := range r.shards {
		r.shards[index].rerouteAwaitedParts(n)
		r.shards[index].reportRivalClaims(n)
	}
}

func (n *Node) isOpen() bool { return n.closedAt.Load() == 0 }

// Client is a stream that another node has dialled.
type Client struct {
	router     *Router
	inlet      *inlet
	reportSlot uint32
}

// AddClient sends this node's claims on a new stream, and then their changes. It returns nil if there are too many streams.
func (r *Router) AddClient(send func(*pb.KeyEnvelope)) *Client {
	feed := &r.claims
	feed.sendMutex.Lock()
	defer feed.sendMutex.Unlock()
	if len(feed.clients) == maxReportSlot-localReportSlot {
		return nil
	}
	for isFree := false; !isFree; isFree = feed.clients[feed.lastSlot] == nil {
		feed.lastSlot = max(feed.lastSlot%maxReportSlot, localReportSlot) + 1
	}
	added := &Client{router: r, inlet: r.openInlet(send), reportSlot: feed.lastSlot}
	feed.clients[added.reportSlot] = added
	first := &pb.KeyEnvelope{ReportSlot: added.reportSlot}
	for index := range r.shards {
		first.Claims = r.shards[index].appendLocalClaims(first.Claims)
	}
	send(first)
	return added
}

// HandleEnvelope gives a part to this node's edge, or forwards a payload to another server.
func (c *Client) HandleEnvelope(envelope *pb.KeyEnvelope, convertTime func(clock.Time) clock.Time) {
	if envelope.IsSealed {
		c.router.ensurePeer(envelope.DestinationName).sendSealed(envelope.Payload)
		return
	}
	delivery := c.inlet.issueTicket(envelope.Number)
	if envelope.DestinationName != "" {
		c.router.ensurePeer(envelope.DestinationName).sendPayload(&outboundPayload{payload: envelope.Payload, isRetained: envelope.IsRetained, forwarded: delivery})
		return
	}
	// The edge counts a message that a server had no right to send.
	_ = c.router.options.Deliver(envelope.SourceName, envelope.Payload, convertTime(clock.Time(envelope.WrittenAtUs)))
	delivery.release()
}

// Close follows the end of the stream.
func (c *Client) Close() {
	c.router.closeInlet(c.inlet)
	feed := &c.router.claims
	feed.sendMutex.Lock()
	defer feed.sendMutex.Unlock()
	delete(feed.clients, c.reportSlot)
}

// SetClaim states what this node's edge has for a member. attachedAt is the time of its latest attachment there. The calls for one
// member must not overlap.
func (r *Router) SetClaim(roomID string, prefix uint64, state pb.ClaimState, attachedAt clock.Time) {
	stated := &pb.MemberClaim{RoomId: roomID, Prefix: prefix, State: state, AttachedAtUs: int64(attachedAt)}
	r.findShard(roomID).applyClaim(r.local, stated, attachedAt)
	feed := &r.claims
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if feed.changes = append(feed.changes, stated); len(feed.changes) == 1 {
		clock.AfterFunc(r.options.Clock, 0, feed.sendChanges)
	}
}

// claimFeed sends this node's claims to the others.
type claimFeed struct {
	// sendMutex guards clients and lastSlot, and orders the changes after the list with which a stream begins.
	sendMutex sync.Mutex
	// clients is indexed by report slot.
	clients  map[uint32]*Client
	lastSlot uint32

	mutex   sync.Mutex // guards changes
	changes []*pb.MemberClaim
}

func (f *claimFeed) sendChanges() {
	f.sendMutex.Lock()
	defer f.sendMutex.Unlock()
	f.mutex.Lock()
	envelope := &pb.KeyEnvelope{Claims: f.changes}
	f.changes = nil
	f.mutex.Unlock()
	for _, client := range f.clients {
		client.inlet.send(envelope)
	}
}

// returnReports drops the reports for a stream that has closed. Its dialer has routed their parts again.
func (f *claimFeed) returnReports(slot uint32, payloads [][]byte) {
	f.sendMutex.Lock()
	defer f.sendMutex.Unlock()
	if client := f.clients[slot]; client != nil {
		for _, payload := range payloads {
			client.inlet.send(&pb.KeyEnvelope{Payload: payload})
		}
	}
}
