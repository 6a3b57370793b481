// Package keyroute carries media keys, key requests and delivery reports between the devices of a
// call. It treats ciphertexts as bytes and keeps them only in memory.
//
// The sender's home server splits a bundle by destination server, and each destination queues one
// key record on each recipient's connection. A device speaks only for its own membership, and a
// peer only for its own members. Delivery is best effort: whatever is dropped is counted, is never
// reported as delivered, and is repaired by the devices' resends and key requests.
//
// Locks are taken in the order Call.mutex, rotationBatcher.mutex, Endpoint.mutex, then any other. No method blocks.
package keyroute

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/rollcall/rollcall/internal/clock"
)

const (
	// coalescingInterval is the least time between two flushes. An idle router sends at once.
	coalescingInterval = 2 * time.Millisecond

	// MinFlushDelay is long enough for a busy server to write to many devices in one wake-up, which
	// costs more than a write does.
	MinFlushDelay = 8 * time.Millisecond
	maxFlushDelay = 128 * time.Millisecond
	// flushDelayPerMember keeps the write rate of a call about constant as it grows.
	flushDelayPerMember = 31250 * time.Nanosecond
)

// GetFlushDelay returns how long a message to a device may wait for others in a call of memberCount
// members: 8 ms up to 256 members, and twice that for each doubling, to 64 ms at 2,000 and at most
// 128 ms. Powers of two make the flushes of different calls coincide. A join crosses one such delay.
func GetFlushDelay(memberCount int) time.Duration {
	delay := MinFlushDelay
	for delay < min(time.Duration(memberCount)*flushDelayPerMember, maxFlushDelay) {
		delay *= 2
	}
	return delay
}

// Connection is the part of gateway.Connection that the router uses.
type Connection interface {
	Send(encoded []byte, maxDelay time.Duration)
	SendKeys(records []byte, needsAcknowledgement bool, maxDelay time.Duration) (keyCount uint64)
}

// Options configure a Router.
type Options struct {
	ServerName string
	Clock      clock.Clock
	// SendToPeer queues payload on the peer's key lane without blocking, and reports whether it did.
	// Only Run calls it, with no lock held.
	SendToPeer func(peer string, payload []byte) bool
	Registerer prometheus.Registerer
}

// Router routes the keys of every call of one server. It is safe for concurrent use.
type Router struct {
	options Options
	metrics *metrics
	// splitters holds *splitter, and rotationBatches holds empty *rotationBatch.
	splitters, rotationBatches sync.Pool
	// bundleCount numbers the delivered bundles from 1.
	bundleCount atomic.Uint64

	// mutex guards calls and peers.
	mutex sync.RWMutex
	calls map[string]*Call
	peers map[string]*peer

	// promptReports limits the reports that are sent at once although they are not urgent.
	promptReports *rate.Limiter

	flushes               *flushQueue
	deferredFlushes       *delayQueue[*peer]
	reportTimeouts        *delayQueue[*pendingReport]
	activeReportTimeouts  *delayQueue[*pendingReport]
	rotationTimeouts      *delayQueue[*Call]
	quietRotationTimeouts *delayQueue[*Call]
	holdTimeouts          *delayQueue[*heldMessage]
}

// New returns a Router. It needs Run to send what it batches.
func New(options Options) *Router {
	return &Router{
		options:               options,
		metrics:               newMetrics(options.Registerer),
		splitters:             sync.Pool{New: func() any { return new(splitter) }},
		rotationBatches:       sync.Pool{New: func() any { return &rotationBatch{slotByPrefix: map[uint64]int{}} }},
		calls:                 map[string]*Call{},
		peers:                 map[string]*peer{},
		flushes:               newFlushQueue(),
		reportTimeouts:        newDelayQueue[*pendingReport](options.Clock, acknowledgementTimeout),
		activeReportTimeouts:  newDelayQueue[*pendingReport](options.Clock, activeReportTimeout),
		promptReports:         rate.NewLimiter(promptReportRate, promptReportBurst),
		deferredFlushes:       newDelayQueue[*peer](options.Clock, deferredReportDelay),
		rotationTimeouts:      newDelayQueue[*Call](options.Clock, rotationBatchDelay),
		quietRotationTimeouts: newDelayQueue[*Call](options.Clock, quietBatchDelay),
		holdTimeouts:          newDelayQueue[*heldMessage](options.Clock, holdTimeout),
	}
}

// Run flushes batches and fires timeouts until ctx ends.
func (r *Router) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	goroutines.Go(func() { r.reportTimeouts.run(ctx, (*pendingReport).abandonSilentRecipients) })
	goroutines.Go(func() { r.activeReportTimeouts.run(ctx, (*pendingReport).abandonSilentRecipients) })
	goroutines.Go(func() { r.deferredFlushes.run(ctx, (*peer).endDeferral) })
	goroutines.Go(func() { r.holdTimeouts.run(ctx, (*heldMessage).expire) })
	goroutines.Go(func() { r.rotationTimeouts.run(ctx, (*Call).expireBatch) })
	goroutines.Go(func() { r.quietRotationTimeouts.run(ctx, (*Call).expireBatch) })
	r.flushes.run(ctx, r.options.Clock)
	goroutines.Wait()
}

// OpenCall starts routing for roomID, replacing any open Call of that room.
func (r *Router) OpenCall(roomID string) *Call {
	call := newCall(r, roomID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.calls[roomID] = call
	return call
}

func (r *Router) findCall(roomID string) *Call {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.calls[roomID]
}

// getPeer returns the state for a server of the directory. This server has one too.
func (r *Router) getPeer(name string) *peer {
	r.mutex.RLock()
	found := r.peers[name]
	r.mutex.RUnlock()
	if found != nil {
		return found
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.peers[name] == nil {
		r.peers[name] = &peer{router: r, name: name, index: len(r.peers), isLocal: name == r.options.ServerName}
	}
	return r.peers[name]
}
