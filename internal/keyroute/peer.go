package keyroute

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// MaxCoveredOutage is the gap in a server's confirmations through which no payload for it is given up, with time to reconnect.
	MaxCoveredOutage = 8 * time.Second
	// retentionTimeout ends the retransmission of a payload.
	retentionTimeout = limits.KeyValidity + time.Second
	// routeChangeDelay is how long a payload waits for its acknowledgement once there is a better route.
	routeChangeDelay    = time.Second
	linkRequestInterval = time.Second
	// maxOutboundSize bounds the retained payloads for one server.
	maxOutboundSize = 64 << 20
)

// LinkKind says what a link with another server carries.
type LinkKind uint8

// The kinds of link.
const (
	// PlainLink is a link of the core that carries bare payloads, between two servers of one node each.
	PlainLink LinkKind = iota
	// CoreLink is any other link of the core. It carries envelopes in both directions.
	CoreLink
	// DialedLink is a key link that carries this node's payloads.
	DialedLink
	// AcceptedLink is a key link that carries those of one of the peer's nodes.
	AcceptedLink
)

// peer is one server of the federation, this one included.
type peer struct {
	router  *Router
	name    string
	reports *Queue
	// retainedSize is the memory of its parts in all shards.
	retainedSize atomic.Int64
	// hasEnvelopes is false if its latest link is a PlainLink.
	hasEnvelopes atomic.Bool

	// mutex guards the fields below, and each outboundPayload. It precedes the locks of the Router and of outlets.
	mutex            sync.Mutex
	core, dialed     *PeerLink
	outbound         []*outboundPayload
	outboundSize     int
	linkRequestedAt  clock.Time
	hasUnreportedGap bool
}

// outboundPayload is a payload for another server.
type outboundPayload struct {
	// payload is nil once it is acknowledged or given up.
	payload []byte
	// isRetained makes it wait for a route. Without it, the payload is sent at most once.
	isRetained bool
	// forwarded is set if another node has written the payload, and retains it too.
	forwarded         *ticket
	createdAt, sentAt clock.Time
	// route and number are those of its latest envelope. route is nil while no open connection has it.
	route  *outlet
	number uint64
}

// PeerLink is the Router's end of a link with another server.
type PeerLink struct {
	peer       *peer
	send       func([]byte) bool
	sendSealed func([]byte) bool
	// inlet and outlet are nil for a PlainLink.
	inlet  *inlet
	outlet *outlet
	// takeLoss is nil, or the argument of SetLossSource.
	takeLoss func() bool
}

// AddPeerLink starts to use a link. send queues a message on its key lane without blocking, and sendSealed
// on the lane of sealed messages.
func (r *Router) AddPeerLink(serverName string, kind LinkKind, send, sendSealed func(message []byte) bool) *PeerLink {
	p := r.ensurePeer(serverName)
	added := &PeerLink{peer: p, send: send, sendSealed: sendSealed}
	if kind != PlainLink {
		sendEnvelope := func(envelope *pb.KeyEnvelope) { send(wire.Encode(envelope)) }
		added.inlet, added.outlet = r.openInlet(sendEnvelope), newOutlet(sendEnvelope)
	}
	p.hasEnvelopes.Store(kind != PlainLink)
	p.mutex.Lock()
	switch kind {
	case PlainLink, CoreLink:
		p.core = added
	case DialedLink:
		p.dialed = added
	case AcceptedLink:
	}
	p.mutex.Unlock()
	p.retryPayloads()
	return added
}

// SetLossSource lets a PlainLink, which has no acknowledgements, tell of dropped payloads. takeLoss must not block, and reports
// once that the link has dropped some and has none queued.
func (l *PeerLink) SetLossSource(takeLoss func() bool) {
	l.peer.mutex.Lock()
	defer l.peer.mutex.Unlock()
	l.takeLoss = takeLoss
}

// HandleMessage routes a message of the key lane. An error means that the peer broke the protocol.
func (l *PeerLink) HandleMessage(message []byte, writtenAt clock.Time) error {
	r := l.peer.router
	if l.inlet == nil {
		return r.receivePayload(l.peer, message, writtenAt, nil)
	}
	var envelope pb.KeyEnvelope
	if err := proto.Unmarshal(message, &envelope); err != nil {
		return fmt.Errorf("key envelope from %s: %w", l.peer.name, err)
	}
	l.outlet.applyAcknowledgements(envelope.AcknowledgedNumbers)
	if envelope.Number == 0 {
		return nil
	}
	delivery := l.inlet.issueTicket(envelope.Number)
	defer delivery.release()
	return r.receivePayload(l.peer, envelope.Payload, writtenAt, delivery)
}

// Close moves the unacknowledged payloads to another route.
func (l *PeerLink) Close() {
	p := l.peer
	p.mutex.Lock()
	if p.core == l {
		p.core = nil
	}
	if p.dialed == l {
		p.dialed = nil
	}
	p.mutex.Unlock()
	if l.inlet != nil {
		p.router.closeInlet(l.inlet)
		l.outlet.close()
		p.retryPayloads()
	}
}

// sendPayload reports false if it dropped sent.
func (p *peer) sendPayload(sent *outboundPayload) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.core != nil && p.core.outlet == nil {
		defer sent.forwarded.release()
		return p.core.send(sent.payload)
	}
	now := p.router.options.Clock.Now()
	if sent.isRetained && sent.forwarded == nil && now.Sub(p.linkRequestedAt) >= linkRequestInterval {
		p.linkRequestedAt = now
		p.router.options.RequestKeyLink(p.name)
	}
	route := p.selectRoute(sent)
	if route == nil && !sent.isRetained || p.outboundSize+len(sent.payload) > maxOutboundSize {
		p.recordGap(sent)
		sent.forwarded.release()
		return false
	}
	sent.createdAt = now
	p.outbound, p.outboundSize = append(p.outbound, sent), p.outboundSize+len(sent.payload)
	p.transmitPayload(sent, route, now)
	return true
}

// selectRoute returns the best open route for sent, or nil.
func (p *peer) selectRoute(sent *outboundPayload) *outlet {
	switch {
	case p.dialed != nil:
		return p.dialed.outlet
	case p.core != nil:
		return p.core.outlet
	case sent.forwarded == nil:
		return p.router.findLeaderOutlet()
	default:
		return nil
	}
}

// transmitPayload does nothing if route is nil.
func (p *peer) transmitPayload(sent *outboundPayload, route *outlet, now clock.Time) {
	if route == nil {
		return
	}
	p.recallPayload(sent)
	envelope := &pb.KeyEnvelope{Payload: sent.payload}
	if p.dialed == nil && p.core == nil {
		envelope.DestinationName, envelope.IsRetained = p.name, sent.isRetained
	}
	number := route.sendEnvelope(envelope, func(isAcknowledged bool) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		switch {
		case isAcknowledged:
			p.finishPayload(sent)
		case !sent.isRetained:
			p.recordGap(sent)
			p.finishPayload(sent)
		case sent.route == route:
			sent.route = nil
		}
	})
	if number != 0 {
		sent.route, sent.number, sent.sentAt = route, number, now
	}
}

// recordGap follows the loss of sent. The core's link epoch tells of that on a server of one node, unless sent was retained.
func (p *peer) recordGap(sent *outboundPayload) {
	p.hasUnreportedGap = p.hasUnreportedGap || sent.forwarded == nil && (sent.isRetained || p.router.options.HasOtherNodes)
}

func (*peer) recallPayload(sent *outboundPayload) {
	if sent.route != nil {
		sent.route.takeCallback(sent.number)
		sent.route = nil
	}
}

func (p *peer) finishPayload(sent *outboundPayload) {
	if sent.payload != nil {
		p.recallPayload(sent)
		p.outboundSize -= len(sent.payload)
		sent.payload = nil
		sent.forwarded.release()
	}
}

// hasBacklog reports whether the route is behind with its acknowledgements.
func (p *peer) hasBacklog(now clock.Time) bool {
	return p.outboundSize > maxOutboundSize/2 || slices.ContainsFunc(p.outbound, func(sent *outboundPayload) bool { return now.Sub(sent.sentAt) >= routeChangeDelay })
}

// retryPayloads gives up the payloads that are too old, and sends those again whose route has closed or been superseded.
func (p *peer) retryPayloads() {
	now := p.router.options.Clock.Now()
	p.mutex.Lock()
	for _, sent := range p.outbound {
		if sent.payload == nil {
			continue
		}
		switch route := p.selectRoute(sent); {
		case now.Sub(sent.createdAt) >= retentionTimeout:
			p.recordGap(sent)
			p.finishPayload(sent)
		case p.core != nil && p.core.outlet == nil:
			p.core.send(sent.payload)
			p.finishPayload(sent)
		case sent.route == nil, sent.route != route && sent.isRetained && now.Sub(sent.sentAt) >= routeChangeDelay:
			p.transmitPayload(sent, route, now)
		}
	}
	if p.outbound = slices.DeleteFunc(p.outbound, func(sent *outboundPayload) bool { return sent.payload == nil }); len(p.outbound) == 0 {
		p.outbound = nil
	}
	if p.core != nil && p.core.takeLoss != nil && p.core.takeLoss() {
		p.hasUnreportedGap = true
	}
	// The senders' repeated keys need a route, and would only lengthen its backlog.
	isGapDue := p.hasUnreportedGap && (p.core != nil || p.selectRoute(&outboundPayload{}) != nil) && !p.hasBacklog(now)
	p.hasUnreportedGap = p.hasUnreportedGap && !isGapDue
	p.mutex.Unlock()
	if isGapDue {
		p.router.options.ReportLoss(p.name)
	}
}
