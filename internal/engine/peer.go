package engine

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// peerWorkRate bounds the messages and events that a peer can have verified or served each
	// second, to about one core. The burst covers a reconnection with every room behind.
	peerWorkRate  = 20_000
	peerWorkBurst = 200_000
	// bytesPerWorkUnit makes large events cost more, which bounds a peer's writes to 20 MB a second.
	bytesPerWorkUnit = 1 << 10
	// peerHoldRate is how long a peer's messages may hold the mutex in each second. A hold counts as at
	// most maxChargedHold, since the process may have been paused during it.
	peerHoldRate   = 500 * time.Millisecond
	peerHoldBurst  = 5 * time.Second
	maxChargedHold = time.Second
	// maxQueuedSize is the bytes of a peer's messages in the queues of loading rooms from which its link is not read.
	// Each message counts queuedMessageOverhead more.
	maxQueuedSize         = 8 << 20
	queuedMessageOverhead = 256
	// frameSplitSize starts another frame. One message can be larger, up to the link's limit.
	frameSplitSize = 512 << 10
)

// peer is what this server knows of one server across all rooms.
type peer struct {
	roster.Source
	// incarnation is from the last renewal, and renewedIncarnation and logIndex are from the last full one.
	incarnation, renewedIncarnation event.Incarnation
	logIndex                        uint64
	ledger                          roster.Ledger
	// detachedAsOf is the ConfirmedAt at which an outage last detached all of origins.
	detachedAsOf clock.Time
	// publishedConfirmedAt is the ConfirmedAt that the edges have.
	publishedConfirmedAt clock.Time
	// isOverloaded is from the last renewal.
	isOverloaded bool

	link     federation.Link
	linkedAt clock.Time
	// signedRenewalSentAt is when the present link last carried a signed renewal, or zero.
	signedRenewalSentAt clock.Time
	// linkEpoch grows when keys for the peer may have been lost, as with each new link.
	linkEpoch uint32
	// hasHiddenAbsentEntry is set if roster.Origin.HasHiddenAbsentEntry held in any room at the last tick.
	hasHiddenAbsentEntry bool
	// ignoresPartialRenewals is set if the peer's last renewal came from a release without them.
	ignoresPartialRenewals bool
	// retainCount counts the reasons to have a link, and releaseLink is set while there is one.
	retainCount     int
	releaseLink     func()
	sharedRoomCount int

	// origins has the peer's part in each loaded room. awaitingRenewal is those that its next
	// renewal may newly cover, and detached is those that may have entries to expire.
	origins, awaitingRenewal, detached map[*origin]struct{}
	// unreachableOrigins is the servers whose renewals the peer lacks.
	unreachableOrigins map[string]bool
	// deferredRooms is the unknown rooms that the peer named before the mirrors were replayed.
	deferredRooms []string

	// frames is the encoded messages of the open batch for the events lane.
	frames [][]byte
	// limiter counts work units, and holdLimiter microseconds. They are safe for concurrent use.
	limiter, holdLimiter *rate.Limiter
	// queuedSize is the bytes of the peer's messages that wait for loads. queueDrained is nil unless a lane waits for it to fall.
	queuedSize   int
	queueDrained chan struct{}
}

func (e *Engine) ensurePeer(name string) *peer {
	found := e.peers[name]
	if found == nil {
		found = &peer{
			Source:          roster.Source{Name: name},
			origins:         make(map[*origin]struct{}),
			awaitingRenewal: make(map[*origin]struct{}),
			detached:        make(map[*origin]struct{}),
			limiter:         rate.NewLimiter(peerWorkRate, peerWorkBurst),
			holdLimiter:     rate.NewLimiter(rate.Limit(peerHoldRate.Microseconds()), int(peerHoldBurst.Microseconds())),
		}
		e.peers[name] = found
	}
	return found
}

// chargeWork makes the peer's next messages wait for work that it has caused.
func (p *peer) chargeWork(eventCount int) {
	p.limiter.ReserveN(time.Now(), min(eventCount, peerWorkBurst))
}

func (p *peer) addQueuedSize(delta int) {
	p.queuedSize += delta
	switch isFull := p.queuedSize > maxQueuedSize; {
	case isFull && p.queueDrained == nil:
		p.queueDrained = make(chan struct{})
	case !isFull && p.queueDrained != nil:
		close(p.queueDrained)
		p.queueDrained = nil
	}
}

func (e *Engine) retainLink(p *peer) {
	if p.retainCount++; p.retainCount == 1 && p != e.self {
		p.releaseLink = e.options.RequireLink(p.Name)
	}
}

func (e *Engine) releaseLink(p *peer) {
	if p.retainCount--; p.retainCount == 0 && p != e.self {
		p.releaseLink()
	}
}

// isActiveServer reports whether the directory lists name and has not revoked it.
func (e *Engine) isActiveServer(name string) bool {
	server, isListed := e.options.Directory.Get().GetServer(name)
	return isListed && !server.IsRevoked
}

// HandleLinkUp implements federation.Handler. The next seal summarises every shared room.
func (e *Engine) HandleLinkUp(link federation.Link) {
	_ = e.update(func() error { // The links of a stopped engine are about to close.
		p := e.ensurePeer(link.GetPeerName())
		p.link, p.linkedAt, p.signedRenewalSentAt = link, e.now, 0
		p.linkEpoch++
		e.returnRenewal(p)
		e.options.Metrics.refusedEvents.WithLabelValues(p.Name) // Alerts miss the first increment of an absent series.
		for shared := range p.origins {
			e.markDirty(shared.room)
		}
		return nil
	})
}

// HandleLinkDown implements federation.Handler. Events may be lost with the link, so no later
// renewal applies to a room until it has been summarised again.
func (e *Engine) HandleLinkDown(link federation.Link) {
	_ = e.update(func() error {
		p := e.ensurePeer(link.GetPeerName())
		p.link, p.frames, p.unreachableOrigins, p.deferredRooms = nil, nil, nil, nil
		e.options.Metrics.replicationLag.DeleteLabelValues(p.Name)
		clear(p.awaitingRenewal)
		for shared := range p.origins {
			e.detachOrigin(shared)
			shared.exchange = exchange{}
		}
		return nil
	})
}

// encodeFrame returns a frame of one message. Concatenated frames are one frame.
func encodeFrame(message *pb.ReplicationMessage) []byte {
	return encodeMessage(&pb.ReplicationFrame{Messages: []*pb.ReplicationMessage{message}})
}

// sendToPeer queues a message on the events lane, if the peer has a link.
func (e *Engine) sendToPeer(p *peer, message *pb.ReplicationMessage) {
	e.sendEncodedToPeer(p, encodeFrame(message))
}

// sendOnHistoryLane is sendToPeer for a message that must delay no event and no key.
func (e *Engine) sendOnHistoryLane(p *peer, message *pb.ReplicationMessage) {
	if link := p.link; link != nil {
		e.addEffect(func() { link.Send(federation.LaneHistory, encodeFrame(message)) })
	}
}

func (e *Engine) sendEncodedToPeer(p *peer, frame []byte) {
	if p.link == nil {
		return
	}
	if len(p.frames) == 0 {
		e.busyPeers = append(e.busyPeers, p)
	}
	if last := len(p.frames) - 1; last >= 0 && len(p.frames[last])+len(frame) <= frameSplitSize {
		p.frames[last] = append(p.frames[last], frame...)
	} else {
		// The spare capacity takes the renewal, and the copy lets callers share frame.
		p.frames = append(p.frames, append(make([]byte, 0, len(frame)+64), frame...))
	}
}

func (e *Engine) flushPeers() {
	for _, p := range e.busyPeers {
		if link, frames := p.link, p.frames; len(frames) > 0 {
			p.frames = nil
			e.addEffect(func() {
				for _, frame := range frames {
					link.Send(federation.LaneEvents, frame)
				}
			})
		}
	}
	e.busyPeers = e.busyPeers[:0]
}
