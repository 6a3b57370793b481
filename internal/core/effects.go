package core

import (
	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file executes the effects of packages call and replication.

func (e *Engine) executeCallEffect(effect call.Effect) {
	switch effect := effect.(type) {
	case call.RecordProbe:
		e.recovery.RecordProbe(e.loop.Now, effect.MarkDigest)
	case call.MarkDirty:
		e.rooms.Loaded[effect.Room.ID].MarkDirty()
	case call.BootstrapRoom:
		writeepoch.RecordJoin(effect.UserID, effect.WriteEpoch, e.accounts.RaiseWriteValue)
		e.rooms.WithCurrentRoom(effect.RoomID, effect.UserID, func(r *rooms.Room, err error) { e.calls.HandleBootstrap(effect.Join, r.GetCall(), err) })
	case call.JoinRoom:
		r := e.rooms.Loaded[effect.Room.ID]
		err := r.Attendees.AdmitToCall(effect.UserID, effect.Request)
		if err == nil {
			err = r.Stage.CheckJoin(effect.UserID, effect.EnforcesStage, effect.Request)
		}
		e.calls.HandleRoomJoin(effect.Join, err)
	case *call.Commit:
		committed, err := e.rooms.Loaded[effect.Room.ID].CommitEvent(effect.Body)
		var eventID event.ID
		if err == nil {
			eventID = committed.ID
		}
		if err := e.calls.HandleCommit(effect, eventID, err); err != nil {
			e.loop.Stop(err)
		}
	case call.Record:
		e.loop.GetWrites() // A record is appended with the batch's writes, even if it adds none.
		e.rooms.ApplyDecisions(effect.Decisions)
		e.loop.Pipeline.AddToLogRecord(effect.Decisions)
	case call.StoreJoinRecord:
		e.loop.GetWrites().PutJoinRecord(effect.Record)
	case call.StoreSkippedGrace:
		store.SetSkippedGrace(e.loop.GetWrites(), effect.HasSkippedGrace)
	case call.DeleteJoinRecord:
		e.loop.GetWrites().DeleteJoinRecord(effect.ID)
	case call.StoreRemoval:
		e.loop.GetWrites().PutLastRemoval(effect.Key, admission.MergeRemovals(rooms.CallHost{Table: e.rooms}.FindLastRemoval(effect.Key), effect.Removal))
	case call.SetRemovalPending:
		e.loop.GetWrites().SetRemovalPending(effect.Removal, effect.IsPending)
	case call.Acknowledge:
		if link := e.edges[effect.Edge]; link != nil {
			e.loop.Pipeline.AddReceipt(effect.EventID, effect.IsLeave, func(receipt *pb.Receipt, _ []string) { link.sendReceipt(effect, receipt) })
		}
	case call.PushAbsences:
		e.replication.PushAbsences(e.rooms.Loaded[effect.Room.ID].Room, effect.Absences)
	case call.LeaseFired:
		e.options.Metrics.firedLeases.Inc()
		e.rooms.Loaded[effect.RoomID].MarkUsed() // The rejoin would otherwise wait for a load, and then for the room's other servers.
		e.expiredRows.fired = append(e.expiredRows.fired, effect)
	case call.Notice:
		e.executeCallNotice(effect)
	}
}

func (e *Engine) executeCallNotice(notice call.Notice) {
	switch notice {
	case call.Resumed:
		e.recovery.ExtendGrace(e.loop.Now)
	case call.ResumesDelayed:
		e.recovery.HoldGrace(e.loop.Now)
	case call.AbsencesChanged:
		e.rooms.SignalReadiness()
	case call.JoinShed:
		e.options.Metrics.shedJoins.Inc()
	}
}

func (e *Engine) executeReplication(ready *replication.Ready) {
	for _, stored := range ready.Positions {
		e.loop.GetWrites().PutPosition(e.rooms.Loaded[stored.Room.ID].Hash, stored.Position)
		if stored.Position.Deletion != nil {
			e.loop.GetWrites().PutDeletion(stored.Room.ID, stored.Position)
		}
	}
	for _, changed := range ready.ReadLimits {
		e.loop.GetWrites().PutReadLimit(store.HashRoomID(changed.Reader.Room.ID), changed.Reader.Peer.Name, changed.Limit)
		e.rooms.LogReadableRange(changed)
	}
	for _, page := range ready.HistoryPages {
		e.ensurePeer(page.Peer.Name).sendFrames(federation.LaneHistory, page.Frames)
	}
	for _, copies := range ready.Restrictions {
		e.ensurePeer(copies.Peer.Name).sendRestrictions(copies.Frames)
	}
	for _, changed := range ready.LinkChanges {
		e.ensurePeer(changed.Name).updateLinkDemand()
	}
	for _, charge := range ready.Charges {
		e.ensurePeer(charge.Peer.Name).quota.ChargeWork(charge.EventCount)
	}
	for _, result := range ready.Bootstraps {
		e.rooms.Loaded[result.Room.ID].FinishBootstrap(result)
	}
	if ready.HasLostRoom {
		e.recovery.RecordLostRoom()
	}
	e.options.Metrics.rosterDisagreements.Add(float64(ready.DisagreementCount))
}

func (e *Engine) requestDeferredRoom(p *replication.Peer, roomID string) {
	r, err := e.rooms.FindRoom(roomID)
	isEnqueued := e.rooms.EnqueueIfBusy(err, func() { e.requestDeferredRoom(p, roomID) })
	if !isEnqueued {
		e.replication.RequestDeferredRoom(p, r.GetReplication(), roomID)
	}
}
