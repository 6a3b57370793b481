package core

import (
	"math/rand/v2"

	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// finalizeBatch turns the state that the batch changed into messages. The order is the protocol: due leaves, then this
// server's own renewal, then what devices and peers are told, and renewals to peers last.
func (e *Engine) finalizeBatch() {
	if e.recovery.HasReplayed() {
		e.loop.GetElapsedTime() // The first reading fixes the clock, now that the mirrors have stated the downtime.
	}
	isRenewing := e.recovery.IsRenewing()
	if isRenewing {
		e.visitDirtyRooms((*rooms.Room).Migrate)
		e.visitDirtyRooms(e.rooms.KeyRetirer.RetireKeys)
		e.visitDirtyRooms(rooms.CommitEndedRights)
		e.visitDirtyRooms(rooms.JoinModerators)
		e.commitDueLeaves()
		e.renewOwnEntries()
	}
	e.checkRestrictionBacklogs()
	e.replication.StartComparisons()
	e.replication.ResumeExchanges()
	e.visitDirtyRooms(e.finalizeRoom)
	e.replication.ClearDirtyRooms()
	replication.DeferredPushes{Machine: e.replication}.SendDeferredEvents()
	finalizeDerivedTables(e)
	var position *pb.BatchPosition
	if open := e.loop.Pipeline.GetPosition(); open.RunID != 0 {
		position = &pb.BatchPosition{RunId: open.RunID, Number: open.Number}
	}
	e.sendEdgeBatches(e.calls.TakeBatches(position, e.replication.ListRenewals, func() *pb.LeaseUpdate { return e.recovery.NewLeaseUpdate(e.loop.Now) }))
	e.peerPriority.expireLatePeers(e.loop.Now, e.peers)
	resetBatchLimit(e)
	e.loop.ApplyWrites()
	e.rooms.Notices.MarkApplied()
	e.expiredRows.updatePins(e.options.Store.GetRowCache(), e.loop.Now)
	e.isGraceOver.Store(e.loop.Now >= e.recovery.GetGraceEndTime())
	if isRenewing {
		e.replication.SendRenewals(e.getRenewalKind(), e.loop.Pipeline.GetMirrorIndex(), e.calls.IsOverloaded())
	}
	for _, outgoing := range e.replication.TakeFrames() {
		e.ensurePeer(outgoing.Peer.Name).sendFrames(federation.LaneEvents, outgoing.Frames)
	}
}

// visitDirtyRooms also executes the effects of visit.
func (e *Engine) visitDirtyRooms(visit func(*rooms.Room)) {
	for _, dirty := range e.replication.ListDirtyRooms() {
		visit(e.rooms.Loaded[dirty.ID])
		e.loop.RecordStep()
	}
	e.executeEffects()
}

func (e *Engine) commitDueLeaves() {
	e.calls.FireLeases()
	e.executeEffects()
	e.visitDirtyRooms(func(r *rooms.Room) { e.calls.EndExcludedMemberships(r.Call) })
	e.calls.ExpireDepartures()
}

func (e *Engine) renewOwnEntries() {
	if e.calls.HasAbsences() {
		e.visitDirtyRooms(func(r *rooms.Room) { e.calls.StateAbsences(r.Call) })
	}
	kind := e.getRenewalKind()
	e.replication.RenewOwnEntries(kind)
	e.rooms.RecordRenewal(kind == replication.FullRenewal)
	e.executeEffects()
}

func (e *Engine) getRenewalKind() replication.RenewalKind {
	if e.calls.HasAbsences() {
		return replication.PartialRenewal
	}
	return replication.FullRenewal
}

func (e *Engine) finalizeRoom(r *rooms.Room) {
	r.PublishRoster(e.requestHooks.NotifyWatchers)
	if e.recovery.HasReplayed() {
		if len(r.ListRemoteOrigins()) > 0 {
			e.loop.Pipeline.Signer.Finish()
		}
		e.replication.ReplicateRoom(r.Room, r.Control.BuildPushedProofs(r.Outgoing))
		e.relayExclusions(r)
	}
}

func (e *Engine) newPipeline() *commit.Pipeline {
	e.options.Store.NewRowCache()
	var runID uint64
	if e.options.HasOtherNodes {
		runID = rand.Uint64() | 1
	}
	return commit.New(commit.Options{
		RunID: runID,
		Store: e.options.Store, Mirror: e.options.Mirror, Clock: e.options.Clock, ElapsedClock: e.loop.ElapsedClock,
		ObserveDuration: e.options.Metrics.commitDuration.Observe,
		Finalize: func() (finalized *commit.Batch, err error) {
			err = e.submit(&task{lane: commitLane, change: func() error {
				e.finalizeBatch()
				finalized = e.loop.Pipeline.TakeBatch(e.loop.Now, e.calls.IsOverloaded())
				e.options.Panics.StartBatch()
				if e.recovery.IsServing() {
					e.rooms.Deferred.MarkPublished() // The requests that it resumes belong to the next batch.
				}
				return e.loop.Err
			}})
			return finalized, err
		},
	})
}
