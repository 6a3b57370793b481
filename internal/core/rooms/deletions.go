package rooms

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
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

func (t *Table) viewOrigin(roomID, name string) originView {
	view := originView{roomID: roomID, isOwn: name == t.ServerName}
	if r := t.Loaded[roomID]; r != nil {
		view.loaded = r.EnsureOrigin(name)
		view.streams, view.isLive = view.loaded.Streams, func(id event.MembershipID) bool { return view.loaded.Entries.Find(id) != nil }
		return view
	}
	stored, err := t.GetStore().ReadRoomWithoutGraph(store.HashRoomID(roomID))
	t.CheckStore(err)
	liveIDs := make(map[event.MembershipID]bool)
	for _, entry := range stored.LiveEntries {
		liveIDs[entry.MembershipID] = true
	}
	view.streams = slices.DeleteFunc(stored.Positions, func(position *stream.Position) bool { return position.Stream.Origin != name })
	view.isLive = func(id event.MembershipID) bool { return liveIDs[id] }
	return view
}

func (v originView) mayDelete(membership *retention.MembershipRecord) bool {
	if v.isLive(membership.ID) && (v.isOwn || v.loaded != nil && !v.loaded.IsAbsent()) {
		return false
	}
	return !slices.ContainsFunc(membership.Events, func(key store.EventKey) bool {
		position := v.streams.Find(key.Stream)
		return position == nil || position.IsDigestStale() || v.isOwn && key.Sequence > position.Complete
	})
}

// hasEndedSinceScan reports whether membership.Events may lack a leave that is too recent to expire.
func (t *Table) hasEndedSinceScan(roomID string, membership *retention.MembershipRecord) bool {
	if !membership.WasLive {
		return false
	}
	leave, err := t.Store.FindLeave(store.HashRoomID(roomID), membership.ID)
	t.CheckStore(err)
	return leave != nil
}

// deleteRecord adds the membership record's sequence numbers to ranges. An event beyond a gap gets none, and can be fetched again.
func (t *Table) deleteRecord(view originView, membership *retention.MembershipRecord, ranges map[*stream.Position][]stream.Range) {
	room, isLive := store.HashRoomID(view.roomID), view.isLive(membership.ID)
	isInOneStream, isInRanges := true, true
	for _, key := range membership.Events {
		t.deleteEvent(view.roomID, key)
		if membership.IsGrant {
			store.DeleteCurrentGrant(t.GetWrites(), room, key)
			t.Loaded[view.roomID].removeGrant(key.ID)
		}
		position := view.streams.Find(key.Stream)
		isInOneStream, isInRanges = isInOneStream && key.Stream == membership.Events[0].Stream, isInRanges && key.Sequence <= position.Complete
		if key.Sequence <= position.Complete {
			ranges[position] = append(ranges[position], stream.Range{First: key.Sequence, Last: key.Sequence, IsProvisional: isLive})
		}
	}
	if isLive {
		t.GetWrites().DeleteLiveEntry(room, membership.ID)
		if view.loaded != nil {
			t.dropEntry(view.loaded, membership.ID)
		}
	}
	var lastJoinKey []byte
	if view.isOwn {
		t.deleteJoinTimes(view.roomID, membership.UserID, membership.DeviceID, membership.ID)
		lastJoinKey = new(admission.ComputeLastJoinKey(view.roomID, membership.UserID, membership.DeviceID))[:]
	}
	if membership.IsErased {
		t.GetWrites().PurgeMembership(room, membership.ID, lastJoinKey)
	} else {
		t.GetWrites().WidenPurge()
	}
	// The tombstone stays while an entry of the membership could still arrive, or a delayed request of a recent membership record.
	hasEveryStream := view.streams.IsComplete() && (view.isOwn || view.loaded != nil && view.loaded.Entries.IsCovered())
	if membership.IsErased || !membership.HasJoin || !membership.HasLeave || !isInRanges || !isInOneStream && !hasEveryStream {
		return
	}
	t.GetWrites().DeleteTombstones(room, membership.ID)
	if view.isOwn {
		deviceKey := admission.ComputeDeviceKey(view.roomID, membership.UserID, membership.DeviceID)
		expiry, err := t.Store.FindExpiry(deviceKey[:])
		t.CheckStore(err)
		if expiry != nil && (len(expiry.MembershipId) == 0 || bytes.Equal(expiry.MembershipId, membership.ID[:])) {
			t.GetWrites().DeleteExpiry(deviceKey[:])
		}
	}
}

func (t *Table) deleteEvent(roomID string, key store.EventKey) {
	t.GetWrites().DeleteEvent(store.HashRoomID(roomID), key)
	t.recentEvents.dropRoom(roomID)
}

// storeDeletion stores the Deletion of position, and logs the added ranges if the stream is this server's.
func (t *Table) storeDeletion(roomID string, position *stream.Position, added []stream.Range) {
	t.GetWrites().PutDeletion(roomID, position)
	if position.Stream.Origin == t.ServerName {
		logged := &stream.Deletion{Stream: position.Stream, Ranges: added, Anchor: position.Deletion.Anchor}
		record := t.GetLogRecord(8 * len(added))
		record.Deletions = append(record.Deletions, logged.Encode(roomID))
	}
}

// dropEntry removes a live entry whose leave this server will never get.
func (t *Table) dropEntry(o *replication.Origin, id event.MembershipID) {
	o.Entries.ApplyLeave(id, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)
	t.GetWrites().DeleteLiveEntry(store.HashRoomID(o.Room.ID), id)
	t.Calls.RemoveMembership(id, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)
	t.Replication.MarkDirty(o.Room)
}

// replayDeletion applies a deletion from this server's own log. An old disk may still have its events.
func (t *Table) replayDeletion(encoded *pb.StreamDeletion) error {
	deletion, err := stream.DecodeDeletion(encoded)
	if err != nil {
		return err
	}
	r, err := t.EnsureRoom(encoded.RoomId)
	if err != nil {
		return err
	}
	position := r.Own.Streams.Ensure(deletion.Stream)
	stored := slices.DeleteFunc(slices.Clone(deletion.Ranges), func(deleted stream.Range) bool {
		return deleted.First > position.Highest || position.Deletion.Skip(deleted.First-1) >= deleted.Last
	})
	if len(stored) > 0 {
		t.ApplyWrites()
		for _, ended := range r.Own.ListDeletedEntries(deletion) {
			t.deleteJoinTimesOfEvent(ended)
			t.dropEntry(r.Own, ended.MembershipID)
		}
		t.GetWrites().SetLogNeedsCompaction(true)
		t.GetWrites().RequestPurge()
	}
	for _, deleted := range stored {
		if err := r.deleteEventRange(deletion.Stream, deleted); err != nil {
			return err
		}
	}
	if lacksDeletedEvents(r, deletion) {
		t.EventIndex.AddGap(r.Hash)
	}
	t.Replication.AddDeletion(r.Own, position, deletion.Ranges, deletion.Anchor)
	t.GetWrites().PutDeletion(r.ID, position)
	return nil
}

// lacksDeletedEvents reports whether deletion skips a sequence number that the room has not reached, nor knows to be deleted.
func lacksDeletedEvents(r *Room, deletion *stream.Deletion) bool {
	var known *stream.Deletion
	if writer := r.FindOrigin(deletion.Stream.Origin); writer != nil {
		known = writer.Streams.FindDeletion(deletion.Stream)
	}
	return len(known.ListNewRanges(deletion, r.GetWatermark(deletion.Stream).Complete, true)) > 0
}

// ignoreDeletedEvent handles an event that arrives in a deleted range.
func (r *Room) ignoreDeletedEvent(writer *replication.Origin, ignored *event.Event, source graph.Source) {
	if source == graph.FromMirror {
		r.table.GetWrites().SetLogNeedsCompaction(true)
	}
	if ignored.Body.GetCallLeave() != nil && writer.Entries.Find(ignored.MembershipID) != nil {
		r.applyContent(writer, ignored, source, false)
		r.MarkDirty()
	}
}

// DropProvisionalRanges precedes the summary in which the origin o states marks.
func (r *Room) DropProvisionalRanges(o *replication.Origin, marks []stream.Watermark) {
	changed, dropped := r.table.Replication.DropProvisionalRanges(o, marks)
	for _, position := range changed {
		r.table.GetWrites().PutDeletion(r.ID, position)
	}
	for _, live := range dropped {
		r.table.dropEntry(o, live.MembershipID)
		r.table.deleteEvent(r.ID, store.GetEventKey(live))
	}
}

// HandleDeletions stores the deletions of o that replication adopts.
func (r *Room) HandleDeletions(o *replication.Origin, deletions []*stream.Deletion) {
	lacksEvents := slices.ContainsFunc(deletions, func(deletion *stream.Deletion) bool { return lacksDeletedEvents(r, deletion) })
	adopted, ended := r.table.Replication.HandleDeletions(o, deletions)
	if lacksEvents && len(adopted) > 0 {
		// Without a loss this server has never had those events, so its event stream has no gap.
		names, err := r.table.GetStore().ListResyncPeers()
		if r.table.CheckStore(err); slices.Contains(names, o.Peer.Name) {
			r.table.EventIndex.AddGap(r.Hash)
		}
	}
	for _, change := range adopted {
		r.table.storeDeletion(r.ID, change.Position, change.Added)
	}
	for _, live := range ended {
		r.table.dropEntry(o, live.MembershipID)
	}
}

// deleteJoinTimes deletes the device's pb.Expiry.LastJoin, if that is of the local membership id.
func (t *Table) deleteJoinTimes(roomID, userID, deviceID string, id event.MembershipID) {
	key := admission.ComputeLastJoinKey(roomID, userID, deviceID)
	if stored := (CallHost{t}).FindExpiry(key[:]); bytes.Equal(stored.GetLastJoin().GetMembershipId(), id[:]) {
		t.GetWrites().DeleteExpiry(key[:])
	}
}

// deleteJoinTimesOfEvent is deleteJoinTimes for the membership of a call entry or leave.
func (t *Table) deleteJoinTimesOfEvent(deleted *event.Event) {
	deviceID := cmp.Or(deleted.Body.GetCallLeave().GetDeviceId(), deleted.Body.GetCallEntry().GetDeviceId())
	t.deleteJoinTimes(deleted.RoomID, deleted.Body.Sender, deviceID, deleted.MembershipID)
}

// deleteEventRange deletes the stored events in the range deleted of the local stream named, with their join times.
func (r *Room) deleteEventRange(named event.Stream, deleted stream.Range) error {
	return r.table.Store.ScanEventRange(r.Hash, named, deleted, func(stored *event.Event) {
		r.table.deleteEvent(r.ID, store.GetEventKey(stored))
		r.removeGrant(stored.ID)
		if stored.Body.GetCallLeave() != nil {
			r.table.deleteJoinTimesOfEvent(stored)
		}
	})
}

// deleteReplayedJoinTimes is deleteJoinTimes for those of a replayed record's events that were already deleted.
func (t *Table) deleteReplayedJoinTimes(events []*event.Event) {
	for _, replayed := range events {
		if r := t.Loaded[replayed.RoomID]; r != nil && r.Own.Streams.FindDeletion(replayed.Stream).Contains(replayed.Body.Sequence) {
			t.deleteJoinTimesOfEvent(replayed)
		}
	}
}

// DeleteRecords returns the membership records of batch that cannot be deleted yet. Its room must not be loading.
func (t *Table) DeleteRecords(batch retention.Batch) (kept []*retention.MembershipRecord) {
	t.ApplyWrites() // No later read may split the batch.
	view := t.viewOrigin(batch.RoomID, batch.Origin)
	blocked := slices.DeleteFunc(slices.Clone(batch.Records), func(membership *retention.MembershipRecord) bool {
		return view.mayDelete(membership) && !t.hasEndedSinceScan(batch.RoomID, membership)
	})
	if len(blocked) == len(batch.Records) || batch.IsAtomic && len(blocked) > 0 {
		return batch.Records
	}
	ranges := make(map[*stream.Position][]stream.Range)
	for _, membership := range batch.Records {
		if !slices.Contains(blocked, membership) {
			t.deleteRecord(view, membership, ranges)
		}
	}
	for _, key := range batch.DisplacedEvents {
		t.deleteEvent(batch.RoomID, key)
	}
	for position, added := range ranges {
		position.AddDeletion(added, position.CreateAnchor())
		t.storeDeletion(batch.RoomID, position, added)
	}
	if view.isOwn || slices.ContainsFunc(batch.Records, func(membership *retention.MembershipRecord) bool { return membership.IsGrant }) {
		t.GetWrites().SetLogNeedsCompaction(true)
	}
	return blocked
}
