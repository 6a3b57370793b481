package keyroute

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// targetPayloadSize is the size at which coalescing starts another payload. A link of 64 kbit/s
	// carries one within maxRequestPause, so the pause lasts as long as the backlog.
	targetPayloadSize = 24 << 10
	// maxOutboxSize bounds what waits for one peer between two flushes.
	maxOutboxSize = 16 << 20
	// maxPeerMessageSize fits a bundle for every member of the largest call.
	maxPeerMessageSize = limits.MaxCallSize*(8+limits.KeyCiphertextSize) + 1024
	// backlogAge is the age from which a payload has waited in a queue: twice the longest round trip.
	backlogAge = 2 * time.Second
	// maxRequestPause leaves the requests most of the 10 s that P5 allows after an outage.
	maxRequestPause = 4 * time.Second
)

// payloadBuffers lets a payload grow without garbage, so that it is allocated once.
var payloadBuffers = sync.Pool{New: func() any { return new([]byte) }}

// peer is one server as a source and a destination of key traffic.
type peer struct {
	router *Router
	name   string
	// index numbers the router's peers from 0.
	index   int
	isLocal bool
	// heldSize is the memory of the messages from this peer that are held.
	heldSize atomic.Int64
	// backloggedUntil is the clock.Time until which the peer is sent no key request.
	backloggedUntil atomic.Int64
	// linkedAt is the clock.Time at which the latest link came up.
	linkedAt atomic.Int64

	// mutex guards the fields below.
	mutex  sync.Mutex
	outbox [][]byte
	// openPayload follows outbox, and is nil while empty. outboxSize counts both.
	openPayload *[]byte
	outboxSize  int
	// The peer is in Router.flushes while isFlushQueued, and in Router.deferredFlushes while isFlushDeferred.
	isFlushQueued, isFlushDeferred bool
}

// send queues message for the next flush. It does not retain message.
func (p *peer) send(message *pb.KeyRouteMessage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.appendMessage(message)
	p.scheduleFlush()
}

// sendDeferred lets message wait up to deferredReportDelay for another one.
func (p *peer) sendDeferred(message *pb.KeyRouteMessage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.appendMessage(message)
	if !p.isFlushDeferred {
		p.isFlushDeferred = true
		p.router.deferredFlushes.push(p)
	}
}

func (p *peer) endDeferral() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isFlushDeferred = false
	p.scheduleFlush()
}

// scheduleFlush needs p.mutex.
func (p *peer) scheduleFlush() {
	if !p.isFlushQueued && p.outboxSize > 0 {
		p.isFlushQueued = true
		p.router.flushes.push(p)
	}
}

// appendMessage needs p.mutex.
func (p *peer) appendMessage(message *pb.KeyRouteMessage) {
	size := proto.Size(message)
	if p.outboxSize+size > maxOutboxSize {
		p.router.metrics.countDrop(dropOutboxFull)
		return
	}
	if p.openPayload != nil && len(*p.openPayload)+protowire.SizeBytes(size) > targetPayloadSize {
		p.closePayload()
	}
	if p.openPayload == nil {
		p.openPayload = payloadBuffers.Get().(*[]byte)
	}
	// Only an invalid string can fail, and room IDs are valid.
	*p.openPayload, _ = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(protowire.AppendVarint(*p.openPayload, uint64(size)), message)
	p.outboxSize += size
}

// closePayload needs p.mutex.
func (p *peer) closePayload() {
	if buffer := p.openPayload; buffer != nil {
		p.outbox = append(p.outbox, bytes.Clone(*buffer))
		*buffer, p.openPayload = (*buffer)[:0], nil
		payloadBuffers.Put(buffer)
	}
}

func (p *peer) flush(clock.Time) {
	p.mutex.Lock()
	p.closePayload()
	payloads := p.outbox
	p.outbox, p.outboxSize, p.isFlushQueued = nil, 0, false
	p.mutex.Unlock()
	for _, payload := range payloads {
		if !p.router.options.SendToPeer(p.name, payload) {
			p.router.metrics.countDrop(dropPeerUnavailable)
		}
	}
}

// ObserveLinkUp reports a new link to peerName, whose first keys may be overdue.
func (r *Router) ObserveLinkUp(peerName string) {
	r.getPeer(peerName).linkedAt.Store(int64(r.options.Clock.Now()))
}

// ObservePeerDelay takes a lower bound of when a payload of peerName's key lane was written. While
// payloads arrive late, requests to that peer are dropped: the missing keys are in its queue, and a
// resend each second for each of them would only lengthen that queue. Devices ask again.
// They do not repeat a conditional request, so that always passes.
func (r *Router) ObservePeerDelay(peerName string, writtenAt clock.Time) {
	now := r.options.Clock.Now()
	if age := now.Sub(writtenAt); age >= backlogAge {
		r.getPeer(peerName).backloggedUntil.Store(int64(now.Add(min(age, maxRequestPause))))
	}
}
