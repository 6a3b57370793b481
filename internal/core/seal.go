package core

import (
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/federation"
)

// seal turns the state that the batch changed into messages. The order is the protocol: due leaves, then this
// server's own renewal, then what devices and peers are told, and renewals to peers last.
func (e *Engine) seal() {
	isRenewing := e.recovery.IsRenewing()
	if isRenewing {
		e.visitDirtyRooms(e.migrateRoom)
		e.commitDueLeaves()
		e.renewOwnEntries()
	}
	e.replication.StartComparisons()
	e.replication.ResumeExchanges()
	e.visitDirtyRooms(e.sealRoom)
	e.replication.ClearDirtyRooms()
	e.sendEdgeBatches(e.calls.TakeBatches(e.replication.ListRenewals, e.newLeaseUpdate))
	e.applyWrites()
	if isRenewing {
		e.replication.SendRenewals(e.getRenewalKind(), e.pipeline.GetMirrorIndex(), e.calls.IsOverloaded())
	}
	for _, outgoing := range e.replication.TakeFrames() {
		e.sendFrames(e.ensurePeer(outgoing.Peer.Name), federation.LaneEvents, outgoing.Frames)
	}
}

// visitDirtyRooms also executes the effects of visit.
func (e *Engine) visitDirtyRooms(visit func(*room)) {
	for _, dirty := range e.replication.ListDirtyRooms() {
		visit(e.rooms[dirty.ID])
	}
	e.executeEffects()
}

func (e *Engine) commitDueLeaves() {
	e.calls.FireLeases()
	e.executeEffects()
	e.visitDirtyRooms(func(r *room) { e.calls.EndExcludedMemberships(r.call) })
	e.calls.ExpireDepartures()
}

func (e *Engine) renewOwnEntries() {
	if e.calls.HasAbsences() {
		e.visitDirtyRooms(func(r *room) { e.calls.StateAbsences(r.call) })
	}
	kind := e.getRenewalKind()
	e.replication.RenewOwnEntries(kind)
	e.stepRecovery(recovery.Renewed{IsFull: kind == replication.FullRenewal})
	e.executeEffects()
}

func (e *Engine) getRenewalKind() replication.RenewalKind {
	if e.calls.HasAbsences() {
		return replication.PartialRenewal
	}
	return replication.FullRenewal
}

func (e *Engine) sealRoom(r *room) {
	// The states that a replay passes through would hide members and show them again (P3). No device waits for a
	// removal from a room that was never published.
	if e.recovery.IsServing() && (r.isPublished || !r.hasPendingReplay()) {
		r.isPublished = true
		changes := r.Roster.TakeChanges()
		e.requestHooks.NotifyWatchers(r.ID, changes)
		e.calls.PublishRoom(r.call, changes, r.TakeOriginChanges())
	}
	if e.recovery.HasReplayed() {
		e.replication.ReplicateRoom(r.Room, r.control.BuildPushedProofs(r.Outgoing))
		e.relayExclusions(r)
	}
}
