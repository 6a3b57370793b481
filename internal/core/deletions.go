package core

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/retention"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// originView is one origin's part in a room, which need not be loaded.
type originView struct {
	roomID  string
	streams stream.Set
	isLive  func(event.MembershipID) bool
	// loaded is nil for a room that is only in the store.
	loaded *replication.Origin
	isOwn  bool
}

func (e *Engine) viewOrigin(roomID, name string) originView {
	view := originView{roomID: roomID, isOwn: name == e.options.ServerName}
	if r := e.rooms[roomID]; r != nil {
		view.loaded = e.ensureOrigin(r, name)
		view.streams, view.isLive = view.loaded.Streams, func(id event.MembershipID) bool { return view.loaded.Entries.Find(id) != nil }
		return view
	}
	stored, err := e.getStore().ReadRoomWithoutGraph(store.HashRoomID(roomID))
	e.checkStore(err)
	liveIDs := make(map[event.MembershipID]bool)
	for _, entry := range stored.LiveEntries {
		liveIDs[entry.MembershipID] = true
	}
	view.streams = slices.DeleteFunc(stored.Positions, func(position *stream.Position) bool { return position.Stream.Origin != name })
	view.isLive = func(id event.MembershipID) bool { return liveIDs[id] }
	return view
}

func (v originView) mayDelete(stay *retention.Stay) bool {
	if v.isLive(stay.ID) && (v.isOwn || v.loaded != nil && !v.loaded.IsAbsent()) {
		return false
	}
	return !slices.ContainsFunc(stay.Events, func(key store.EventKey) bool {
		position := v.streams.Find(key.Stream)
		return position == nil || position.IsDigestStale() || v.isOwn && key.Sequence > position.Complete
	})
}

// hasEndedSinceScan reports whether stay.Events may lack a leave that is too recent to expire.
func (e *Engine) hasEndedSinceScan(roomID string, stay *retention.Stay) bool {
	if !stay.WasLive {
		return false
	}
	leave, err := e.options.Store.FindLeave(store.HashRoomID(roomID), stay.ID)
	e.checkStore(err)
	return leave != nil
}

// DeleteStays implements retention.Engine. It loads no room.
func (e *Engine) DeleteStays(ctx context.Context, batch retention.Batch) (kept []*retention.Stay, err error) {
	err = e.await(ctx, func() error {
		kept = batch.Stays
		if e.loads[batch.RoomID] != nil || e.requireReady() != nil {
			return e.requireReady()
		}
		e.applyWrites() // No later read may split the batch.
		view := e.viewOrigin(batch.RoomID, batch.Origin)
		blocked := slices.DeleteFunc(slices.Clone(batch.Stays), func(stay *retention.Stay) bool {
			return view.mayDelete(stay) && !e.hasEndedSinceScan(batch.RoomID, stay)
		})
		if len(blocked) == len(batch.Stays) || batch.IsAtomic && len(blocked) > 0 {
			return nil
		}
		kept = blocked
		ranges := make(map[*stream.Position][]stream.Range)
		for _, stay := range batch.Stays {
			if !slices.Contains(blocked, stay) {
				e.deleteStay(view, stay, ranges)
			}
		}
		for _, key := range batch.DisplacedEvents {
			e.getWrites().DeleteEvent(store.HashRoomID(batch.RoomID), key)
		}
		for position, added := range ranges {
			position.AddDeletion(added, position.CreateAnchor())
			e.storeDeletion(batch.RoomID, position, added)
		}
		if view.isOwn {
			e.getWrites().SetLogNeedsCompaction(true)
		}
		return nil
	})
	return kept, err
}

// CopyEvents implements retention.Engine.
func (e *Engine) CopyEvents(ctx context.Context, roomID string, originals []*event.Event) error {
	if originals[0].Stream.Origin != e.options.ServerName {
		return nil
	}
	return e.await(ctx, func() error {
		if err := e.requireReady(); err != nil {
			return err
		}
		r, err := e.findRoom(roomID)
		if r == nil || r.LacksOwnEvents() {
			return err
		}
		for _, original := range originals {
			signed, err := e.signAsNextEvent(r, proto.CloneOf(original.Body))
			if err != nil {
				return err
			}
			e.applyEvent(r, signed, fromLocal)
			e.replication.PushEvent(r.Room, signed)
		}
		return nil
	})
}

// deleteStay adds the stay's sequence numbers to ranges. An event beyond a gap gets none, and can be fetched again.
func (e *Engine) deleteStay(view originView, stay *retention.Stay, ranges map[*stream.Position][]stream.Range) {
	room, isLive := store.HashRoomID(view.roomID), view.isLive(stay.ID)
	isInOneStream, isInRanges := true, true
	for _, key := range stay.Events {
		e.getWrites().DeleteEvent(room, key)
		position := view.streams.Find(key.Stream)
		isInOneStream, isInRanges = isInOneStream && key.Stream == stay.Events[0].Stream, isInRanges && key.Sequence <= position.Complete
		if key.Sequence <= position.Complete {
			ranges[position] = append(ranges[position], stream.Range{First: key.Sequence, Last: key.Sequence, IsProvisional: isLive})
		}
	}
	if isLive {
		e.getWrites().DeleteLiveEntry(room, stay.ID)
		if view.loaded != nil {
			e.dropEntry(view.loaded, stay.ID)
		}
	}
	if view.isOwn {
		e.deleteJoinTimes(view.roomID, stay.UserID, stay.DeviceID, stay.ID)
	}
	// The tombstone stays while an entry of the membership could still arrive, or a delayed request of a recent stay.
	hasEveryStream := view.streams.IsComplete() && (view.isOwn || view.loaded != nil && view.loaded.Entries.IsCovered())
	if stay.IsErased || !stay.HasJoin || !stay.HasLeave || !isInRanges || !isInOneStream && !hasEveryStream {
		return
	}
	e.getWrites().DeleteTombstones(room, stay.ID)
	if view.isOwn {
		deviceKey := admission.ComputeDeviceKey(view.roomID, stay.UserID, stay.DeviceID)
		expiry, err := e.options.Store.FindExpiry(deviceKey[:])
		e.checkStore(err)
		if expiry != nil && (len(expiry.MembershipId) == 0 || bytes.Equal(expiry.MembershipId, stay.ID[:])) {
			e.getWrites().DeleteExpiry(deviceKey[:])
		}
	}
}

// storeDeletion stores the Deletion of position, and logs the added ranges if the stream is this server's.
func (e *Engine) storeDeletion(roomID string, position *stream.Position, added []stream.Range) {
	e.getWrites().PutDeletion(roomID, position)
	if position.Stream.Origin == e.options.ServerName {
		logged := &stream.Deletion{Stream: position.Stream, Ranges: added, Anchor: position.Deletion.Anchor}
		record := e.getLogRecord(8 * len(added))
		record.Deletions = append(record.Deletions, logged.Encode(roomID))
	}
}

// dropEntry removes a live entry whose leave this server will never get.
func (e *Engine) dropEntry(o *replication.Origin, id event.MembershipID) {
	o.Entries.ApplyLeave(id, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)
	e.getWrites().DeleteLiveEntry(store.HashRoomID(o.Room.ID), id)
	e.calls.RemoveMembership(id, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)
	e.replication.MarkDirty(o.Room)
}

// replayDeletion applies a deletion from this server's own log. An old disk may still have its events.
func (e *Engine) replayDeletion(encoded *pb.StreamDeletion) error {
	deletion, err := stream.DecodeDeletion(encoded)
	if err != nil {
		return err
	}
	r, err := e.ensureRoom(encoded.RoomId)
	if err != nil {
		return err
	}
	position := r.Own.Streams.Ensure(deletion.Stream)
	stored := slices.DeleteFunc(slices.Clone(deletion.Ranges), func(deleted stream.Range) bool {
		return deleted.First > position.Highest || position.Deletion.Skip(deleted.First-1) >= deleted.Last
	})
	if len(stored) > 0 {
		e.applyWrites()
		for _, ended := range r.Own.ListDeletedEntries(deletion) {
			e.deleteJoinTimesOfEvent(ended)
			e.dropEntry(r.Own, ended.MembershipID)
		}
		e.getWrites().SetLogNeedsCompaction(true)
		e.getWrites().RequestPurge()
	}
	for _, deleted := range stored {
		if err := e.deleteJoinTimesInRange(r, deletion.Stream, deleted); err != nil {
			return err
		}
		e.getWrites().DeleteEventRange(r.hash, deletion.Stream, deleted)
	}
	e.replication.AddDeletion(r.Own, position, deletion.Ranges, deletion.Anchor)
	e.getWrites().PutDeletion(r.ID, position)
	return nil
}

// ignoreDeletedEvent handles an event that arrives in a deleted range.
func (e *Engine) ignoreDeletedEvent(r *room, writer *replication.Origin, ignored *event.Event, source eventSource) {
	if source == fromMirror {
		e.getWrites().SetLogNeedsCompaction(true)
	}
	if ignored.Body.GetCallLeave() != nil && writer.Entries.Find(ignored.MembershipID) != nil {
		e.applyContent(r, writer, ignored, source, false)
		e.markDirty(r)
	}
}

// dropProvisionalRanges precedes the summary in which the origin o states marks.
func (e *Engine) dropProvisionalRanges(r *room, o *replication.Origin, marks []stream.Watermark) {
	changed, dropped := e.replication.DropProvisionalRanges(o, marks)
	for _, position := range changed {
		e.getWrites().PutDeletion(r.ID, position)
	}
	for _, live := range dropped {
		e.dropEntry(o, live.MembershipID)
		e.getWrites().DeleteEvent(r.hash, store.GetEventKey(live))
	}
}

func (e *Engine) handleDeletions(r *room, o *replication.Origin, deletions []*stream.Deletion) {
	adopted, ended := e.replication.HandleDeletions(o, deletions)
	for _, change := range adopted {
		e.storeDeletion(r.ID, change.Position, change.Added)
	}
	for _, live := range ended {
		e.dropEntry(o, live.MembershipID)
	}
}

// ListPendingErasures implements retention.Engine.
func (e *Engine) ListPendingErasures() (pending []*pb.Erasure, err error) {
	err = e.stage(func() error {
		e.erasures.AskNewServers()
		pending = e.erasures.ListPending()
		return e.requireReady()
	})
	return pending, err
}

// TakeOldestArrivalMs implements retention.Engine.
func (e *Engine) TakeOldestArrivalMs() (oldestMs *int64, err error) {
	err = e.stage(func() error { oldestMs = e.erasures.TakeOldestArrivalMs(); return nil })
	return oldestMs, err
}

// FinishErasures implements retention.Engine.
func (e *Engine) FinishErasures(finished []*pb.Erasure) error {
	return e.update(func() error {
		for _, done := range finished {
			e.erasures.FinishErasure(done)
		}
		return nil
	})
}

// SetTimeReference implements retention.Engine.
func (e *Engine) SetTimeReference(reference retention.TimeReference) {
	_ = e.stage(func() error { e.timeReference = reference; return nil }) // A stopped engine signs nothing.
}
