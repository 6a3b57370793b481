package core

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/core/inbound"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxQueuedSize is the bytes of a peer's messages in the queues of loading rooms from which its link is not read.
	// Each message counts queuedMessageOverhead more.
	maxQueuedSize         = 8 << 20
	queuedMessageOverhead = 256
	// maxRenewalWait bounds the backlog of a peer that defers no pushes. P2: limits.LeaseDelay + 10 s = 30 s.
	maxRenewalWait = limits.MaxSilence - limits.LeaseDelay
)

// peer is one server's link, and the bounds on what it may send.
type peer struct {
	*replication.Peer
	engine *Engine
	link   federation.Link
	// releaseLink is set while a link is required.
	releaseLink func()
	// restrictionQuota is that of the restrictions lane, which must not wait for the others.
	quota, restrictionQuota *inbound.Quota
	// fragments is that of the present link.
	fragments *inbound.FragmentBuffer
	// hasFreshRenewal is set once the present link has brought a renewal in time.
	hasFreshRenewal bool
	// queuedSize is the bytes of the peer's messages that wait for loads. queueDrained is nil unless a lane waits for it to fall.
	queuedSize   int
	queueDrained chan struct{}
	// renewalLag is the age at which the last renewal arrived, which is at least a round trip.
	renewalLag time.Duration
	// catchUpDeadline ends the wait for the peer's leaves after a stall.
	catchUpDeadline clock.Time
}

func (e *Engine) ensurePeer(name string) *peer {
	found := e.peers[name]
	if found == nil {
		found = &peer{Peer: e.replication.EnsurePeer(name), engine: e, quota: inbound.NewQuota(), restrictionQuota: inbound.NewQuota(), fragments: &inbound.FragmentBuffer{}}
		e.peers[name] = found
	}
	return found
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

// HandleLinkUp implements federation.Handler.
func (e *Engine) HandleLinkUp(link federation.Link) {
	_ = e.update(func() error { // The links of a stopped engine are about to close.
		p := e.ensurePeer(link.GetPeerName())
		p.link, p.ProtocolVersion, p.AcknowledgesKeys = link, new(federation.GetProtocolVersion(link)), federation.AcknowledgesKeys(link)
		e.replication.HandleLinkUp(p.Peer)
		e.erasures.RepeatRequests(p.Peer)
		e.rooms.Notices.HandleLinkUp(p.Name)
		e.options.Metrics.refusedEvents.WithLabelValues(p.Name) // Alerts miss the first increment of an absent series.
		return nil
	})
}

// HandleLinkDown implements federation.Handler.
func (e *Engine) HandleLinkDown(link federation.Link) {
	_ = e.update(func() error {
		p := e.ensurePeer(link.GetPeerName())
		p.link, p.hasFreshRenewal, p.fragments = nil, false, &inbound.FragmentBuffer{}
		for _, lane := range []federation.Lane{federation.LaneEvents, federation.LaneHistory, federation.LaneRestrictions} {
			e.senders.Delete(senderKey{link, lane})
		}
		e.replication.HandleLinkDown(p.Peer)
		e.options.Metrics.replicationLag.DeleteLabelValues(p.Name)
		return nil
	})
}

// updateLinkDemand follows a change of NeedsLink.
func (p *peer) updateLinkDemand() {
	switch {
	case p.NeedsLink() && p.releaseLink == nil:
		p.releaseLink = p.engine.options.RequireLink(p.Name)
	case !p.NeedsLink() && p.releaseLink != nil:
		p.releaseLink()
		p.releaseLink = nil
	}
}

func (e *Engine) getQueuedSize(p *replication.Peer) int {
	if reporter, isReporter := e.ensurePeer(p.Name).link.(federation.FlowController); isReporter {
		return reporter.GetQueuedSize(federation.LaneEvents)
	}
	return 0
}

func (e *Engine) getEventAllowance(p *replication.Peer) int {
	if controller, isController := e.ensurePeer(p.Name).link.(federation.FlowController); isController {
		return controller.GetEventAllowance()
	}
	return math.MaxInt
}

// checkRestrictionBacklogs must precede the publication of a batch's confirmations.
func (e *Engine) checkRestrictionBacklogs() {
	if e.loop.Now < e.nextBacklogCheckAt {
		return
	}
	e.nextBacklogCheckAt = e.loop.Now.Add(tickInterval / 2)
	for _, p := range e.peers {
		if controller, isController := p.link.(federation.FlowController); isController {
			replication.RestrictionsLane{Machine: e.replication}.SetRestrictionBacklog(p.Peer, controller.GetRestrictionBacklog())
		}
	}
}

// checkEventBacklog closes a link on which a renewal has waited for maxRenewalWait, since the next one catches up from checkpoints.
// It spares a link that has never been current, whose successor would only repeat the same summaries.
func (p *peer) checkEventBacklog(arrivedAt clock.Time) {
	p.hasFreshRenewal = p.hasFreshRenewal || p.renewalLag <= limits.RosterFreshness
	if wait := p.engine.loop.Now.Sub(arrivedAt); arrivedAt != 0 && wait > maxRenewalWait && p.hasFreshRenewal && p.link != nil {
		p.link.Close(fmt.Errorf("%w: a renewal has waited for %v", federation.ErrBacklog, wait.Round(tickInterval)))
	}
}

// sendRestrictions takes frames that other peers share.
func (p *peer) sendRestrictions(frames [][]byte) {
	for _, frame := range frames {
		p.sendFrames(federation.LaneRestrictions, [][]byte{slices.Clip(frame)})
	}
}

// sendFrames sends on the present link, if there is one, once the open batch is durable.
func (p *peer) sendFrames(lane federation.Lane, frames [][]byte) {
	if link := p.link; link != nil {
		suffix := wire.Encode(&pb.ReplicationFrame{ElapsedOffsetUs: new(int64(p.engine.loop.ElapsedClock.PeekTimeAt(0)))})
		p.engine.loop.Pipeline.AddEffect(func() {
			for _, frame := range frames {
				link.Send(lane, append(frame, suffix...))
			}
		})
	}
}
