package core

import (
	"bytes"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file passes starts, stalls and the progress of the peers to package recovery.

const (
	// catchUpRoundTripCount covers a new link, the exchange of summaries, a fetch and a renewal.
	catchUpRoundTripCount = 8
	// maxCatchUpDuration leaves the devices three round trips of P5's allowance.
	maxCatchUpDuration = limits.ConvergenceTimeout - 4*time.Second
)

// MarkRecovered reports that the mirrors have been replayed, and starts the catch-up from peers.
func (e *Engine) MarkRecovered() {
	_ = e.update(func() error { // A stopped engine has nothing to recover.
		e.recovery.StartCatchUp(e.loop.Now)
		e.replication.MarkReplayed()
		e.outages.RecordStall(0, e.loop.Now) // The server has fetched nothing so far.
		// An empty record places this run in the log, and gives every receipt an index to wait for.
		e.loop.GetWrites()
		e.loop.GetLogRecord(0)
		e.accounts.MarkReplayed()
		e.erasures.MarkReplayed()
		e.rooms.MarkAllDirty()
		for _, r := range e.rooms.Loaded {
			r.MarkNeedsPush()
			r.FinishRecovery()
		}
		for _, p := range slices.Collect(e.replication.ListPeers()) {
			for _, roomID := range p.TakeDeferredRooms() {
				e.requestDeferredRoom(p, roomID)
			}
		}
		e.executeEffects()
		e.advanceRecovery()
		return nil
	})
}

// isProbed is that of call.Options.
func (e *Engine) isProbed(userID, deviceID string) bool {
	return e.recovery.HasProbes(e.loop.Now) && e.recovery.IsProbed(e.loop.Now, e.options.ComputeMarkDigest(userID, deviceID))
}

// detectStall handles a gap in which the event loop took no input. The process may not have run for its part pause.
func (e *Engine) detectStall(gap, pause time.Duration) {
	if gap < limits.StallThreshold || e.recovery.GetPhase() == recovery.Loading {
		return
	}
	e.options.Logger.Warn("the process was stalled", "duration", gap, "longest_pause", pause)
	if e.options.HasOtherNodes && pause < limits.MaxLeaderStall && gap < limits.MaxHandoverAge {
		// The edges have taken the keep-alives meanwhile, as in a failover (P6).
		e.calls.RecordNodeLoss()
		if gap >= limits.LinkTimeout && e.recovery.HasReplayed() {
			e.recovery.StartCatchUp(e.loop.Now)
			e.setCatchUpDeadlines(gap)
		}
	} else {
		e.recovery.RecordStall(e.loop.Now, gap)
		e.setCatchUpDeadlines(gap)
	}
	e.outages.RecordStall(gap, e.loop.Now)
	e.replication.ExpireOrigins()
}

// setCatchUpDeadlines gives each peer that was heard until a stall of the duration gap the time that its round trip requires.
// A peer that was still awaited after an earlier stall counts as heard.
func (e *Engine) setCatchUpDeadlines(gap time.Duration) {
	for _, p := range e.peers {
		wasAwaited := e.loop.Now.Add(-gap) < p.catchUpDeadline
		if gap >= limits.LinkTimeout && (wasAwaited || e.loop.Now.Sub(p.ConfirmedAt)-gap <= limits.LinkTimeout) {
			p.catchUpDeadline = e.loop.Now.Add(min(catchUpRoundTripCount*p.renewalLag, maxCatchUpDuration))
		} else if wasAwaited {
			p.catchUpDeadline = p.catchUpDeadline.Add(gap)
		}
	}
}

// isAwaitingLeaves reports whether a roster shows members of a peer that has not renewed them since a stall, and still has
// time to. P3: they may have left, and a new stream or a write that the stall delayed would add them.
func (e *Engine) isAwaitingLeaves() bool {
	for _, r := range e.rooms.Loaded {
		for _, remote := range r.ListRemoteOrigins() {
			if p := e.peers[remote.Peer.Name]; p != nil && e.loop.Now < p.catchUpDeadline && remote.Entries.CountShown() > 0 && !remote.Entries.IsCovered() {
				return true
			}
		}
	}
	return false
}

// advanceRecovery runs at each tick.
func (e *Engine) advanceRecovery() {
	// The first catch-up of a run also delays its leases and renewals, so no peer prolongs it.
	isAwaitingNode := !e.recovery.HasCaughtUp() && e.options.IsAwaitingNode != nil && e.options.IsAwaitingNode(e.loop.Now)
	if e.recovery.GetPhase() == recovery.CatchingUp && !isAwaitingNode && (!e.recovery.HasCaughtUp() || !e.isAwaitingLeaves()) {
		isAwaiting := e.isAwaitingPeer()
		if e.recovery.CheckCatchUp(e.loop.Now, isAwaiting) {
			e.rooms.MarkAllDirty()
			e.options.Logger.Info("the catch-up has ended", e.options.Metrics.describeLaneDurations())
			if isAwaiting {
				e.options.Logger.Info("the catch-up has timed out", "awaited_rooms_by_peer", countAwaitedRooms(e))
			}
		}
	}
	e.calls.DecideResumes()
	e.executeEffects()
	e.calls.ScheduleAbsences()
}

// isAwaitingPeer reports whether a peer has yet to renew a shared room, or to return an own event.
func (e *Engine) isAwaitingPeer() bool {
	// A new leader has inherited the rosters.
	if e.options.GetPublishedRoom != nil && !e.recovery.HasCaughtUp() {
		return false
	}
	log := e.rooms.GetLogStatus()
	includesUnlinked := e.recovery.AwaitsUnlinkedPeers(e.loop.Now, log)
	isAwaited := func(p *replication.Peer) bool {
		// The longer timeout covers the setup of a link. After a loss, any peer may have own events.
		return p.IsLinked() || includesUnlinked && (log == recovery.LogTruncated || !e.outages.IsSilent(p.Name, true, e.loop.Now))
	}
	for _, r := range e.rooms.Loaded {
		if e.replication.IsAwaitingPeer(r.Room, isAwaited) {
			return true
		}
	}
	return false
}

// countAwaitedRooms returns, by peer name, the rooms that a peer has yet to renew.
func countAwaitedRooms(e *Engine) map[string]int {
	counts := make(map[string]int)
	for _, r := range e.rooms.Loaded {
		for _, remote := range r.ListRemoteOrigins() {
			if e.replication.IsAwaitingPeer(r.Room, func(p *replication.Peer) bool { return p == remote.Peer }) {
				counts[remote.Peer.Name]++
			}
		}
	}
	return counts
}

// ContinueLeases is call.Machine.ContinueLeases. It must precede Run.
func (e *Engine) ContinueLeases(interrupted *pb.LeaseUpdate) error {
	return e.stage(func() error { e.calls.ContinueLeases(interrupted); return nil })
}

// CheckReady returns nil if the server shows rosters and accepts joins, and otherwise the cause.
func (e *Engine) CheckReady() error { return e.stage(e.rooms.CheckReady) }

func (p *peer) handleReturnedRenewal(renewal *pb.Renewal, dating clock.Dating) {
	if !bytes.Equal(renewal.Incarnation, p.engine.options.Incarnation[:]) {
		p.ReturnedAt = dating.ConvertTime(clock.Time(renewal.AsOfUs))
		p.engine.recovery.RecordReturnedRenewal(p.ReturnedAt)
	}
}
