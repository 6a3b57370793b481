package core

import (
	"maps"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	latePeerWait = replication.LateWait
	// latePeerTimeout ends the lateness of a peer of which no further message is applied.
	latePeerTimeout = 3 * time.Second
	// mirrorPacingInterval is the least time for each join or update while the mirrors are behind.
	mirrorPacingInterval = 2 * time.Millisecond
	// maxAcknowledgementDelay bounds the wait that peerPriority causes a leave or a resume.
	maxAcknowledgementDelay = 500 * time.Millisecond
)

// peerPriority makes joins and updates yield to the renewals and events of peers, on which the keys of admitted members depend.
// With n late peers, they get 1 / (1 + n²) of the time, so one peer alone takes at most half. It delays the acknowledgements to the edges,
// where the requests then wait. They also yield to mirrors that are behind, on which the receipts depend. See journal/decisions/failures/request-window.md. The zero value is ready.
type peerPriority struct {
	// lateAt has, by server name, when each late peer's last message was applied.
	lateAt map[string]clock.Time
	// delayedUntil is the clock.Time before which no request is acknowledged. Only it may be read outside an iteration.
	delayedUntil atomic.Int64
}

// observeMessage takes a message of the events lane. arrivedAt is zero if it is unknown.
func (p *peerPriority) observeMessage(serverName string, arrivedAt, now clock.Time) {
	if arrivedAt == 0 || now.Sub(arrivedAt) < latePeerWait {
		delete(p.lateAt, serverName)
		return
	}
	if p.lateAt == nil {
		p.lateAt = map[string]clock.Time{}
	}
	p.lateAt[serverName] = now
}

// expireLatePeers also ends the lateness of each peer whose messages are all applied, since its next one may be a second away.
func (p *peerPriority) expireLatePeers(now clock.Time, peers map[string]*peer) {
	if len(p.lateAt) == 0 {
		return
	}
	maps.DeleteFunc(p.lateAt, func(serverName string, lateAt clock.Time) bool {
		late := peers[serverName]
		return now.Sub(lateAt) >= latePeerTimeout || late == nil || !federation.GetEventProgress(late.link).IsWaiting
	})
	if len(p.lateAt) == 0 {
		p.delayedUntil.Store(0)
	}
}

// chargeRequest follows a join or an update whose iteration began at startedAt.
func (p *peerPriority) chargeRequest(startedAt clock.Time, timeSource clock.Clock, areMirrorsBehind bool) {
	if count := len(p.lateAt); count > 0 || areMirrorsBehind {
		now := timeSource.Now()
		// The request's own time is no part of an earlier delay.
		interval := now.Sub(startedAt) * time.Duration(1+count*count)
		if areMirrorsBehind {
			interval = max(interval, mirrorPacingInterval)
		}
		delayedUntil := max(clock.Time(p.delayedUntil.Load()), startedAt).Add(interval)
		p.delayedUntil.Store(int64(min(delayedUntil, now.Add(maxAcknowledgementDelay))))
	}
}

func (p *peerPriority) isDelaying(now clock.Time) bool {
	return now < clock.Time(p.delayedUntil.Load())
}
