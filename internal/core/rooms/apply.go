package rooms

import (
	"crypto/ed25519"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/inbound"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/retention"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// SignEvent completes body as this server's next event in r, which is nil for a create event.
func (t *Table) SignEvent(r *Room, body *pb.Event) (*event.Event, error) {
	t.dateEvent(r, body)
	return t.SignAsNextEvent(r, body, event.Sign)
}

func (t *Table) dateEvent(r *Room, body *pb.Event) {
	body.CreatedAtMs = t.Clock.WallTime().UnixMilli()
	t.Erasures.ExemptEvent(body)
	t.coverErasedLeave(r, body)
	if event.GetClass(body) == event.ClassCall {
		t.TimeReference.ConfirmEvent(body, t.Now)
	}
}

// SignAsNextEvent is SignEvent for a body that has its dates.
func (t *Table) SignAsNextEvent(r *Room, body *pb.Event, sign func(*pb.Event, ed25519.PrivateKey) (*event.Event, error)) (*event.Event, error) {
	body.Origin, body.Incarnation, body.Sequence = t.ServerName, t.Incarnation[:], 1
	key := t.GetSigningKey()
	body.KeyId = event.ComputeKeyID(ed25519.PublicKey(key[ed25519.SeedSize:])) // The auth rules read it.
	if r != nil {
		own := r.Own.Streams.SelectStream(event.Stream{Origin: t.ServerName, Incarnation: t.Incarnation, Class: event.GetClass(body)})
		body.RoomId, body.Incarnation = r.ID, own.Incarnation[:]
		body.Sequence = r.Own.Streams.GetWatermark(own).Complete + 1
		body.PreviousEvent = r.Own.Streams.FindPredecessor(own)
		if err := r.setControlParents(body); err != nil {
			return nil, err
		}
	}
	signed, err := sign(body, key)
	if err != nil {
		return nil, apierror.WrapInvalidArgument(err)
	}
	return signed, nil
}

// coverErasedLeave dates a leave within the erasure that covers its entry, so that every server deletes it. Such an entry
// is live only because a late replay has returned it.
func (t *Table) coverErasedLeave(r *Room, body *pb.Event) {
	leave := body.GetCallLeave()
	if leave == nil {
		return
	}
	erasure, id := t.Erasures.FindOwn(body.Sender), event.ComputeMembershipID(r.ID, body.Sender, leave.DeviceId, leave.PublicKey)
	if erasure == nil || r.Own.Entries.Find(id) == nil {
		return
	}
	live, err := t.GetStore().ReadLiveEntry(r.Hash, id)
	if t.CheckStore(err); err == nil && retention.IsCovered(live, erasure) {
		body.CreatedAtMs, body.ErasedBeforeMs = live.Body.CreatedAtMs, 0
	}
}

// setControlParents also authorises a control event. A call event may state parents, which a disk has lost.
func (r *Room) setControlParents(body *pb.Event) error {
	if event.GetClass(body) == event.ClassControl {
		if err := event.ValidateContent(body); err != nil {
			return apierror.WrapInvalidArgument(err)
		}
		return r.convertGraphError(r.Control.Prepare(body))
	}
	// The heads stand for the stated parents that the graph has.
	parentIDs := r.GetState().ListHeadIDs()
	for _, id := range body.ControlParents {
		if len(id) == len(event.ID{}) && len(parentIDs) < limits.MaxControlParentCount && !r.GetState().HasAllEvents([][]byte{id}) {
			parentIDs = append(parentIDs, id)
		}
	}
	body.ControlParents = parentIDs
	return nil
}

// CommitEvent authorises, signs and applies an event of a local user, and queues it for the peers.
func (r *Room) CommitEvent(body *pb.Event) (*event.Event, error) {
	r.Admissions.AttachToEntry(body)
	if err := r.migrateBeforeEvent(body); err != nil {
		return nil, err
	}
	return r.signAndApplyEvent(body)
}

func (r *Room) signAndApplyEvent(body *pb.Event) (*event.Event, error) {
	// Only the batch's writes and pushes read the signature of a call event or of an attached join. The graph serves other control
	// events from memory. So does the table of grants, whose rows also end with a date and not with the signature.
	sign, isJoin := event.Sign, body.GetMember().GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
	if isJoin || event.GetClass(body) == event.ClassCall && body.GetCallGrant() == nil {
		sign = r.table.Pipeline.Signer.StartSigning
	}
	r.table.dateEvent(r, body)
	signed, err := r.table.SignAsNextEvent(r, body, sign)
	if err == nil && signed.Stream.Class == event.ClassControl {
		err = r.Control.CheckLocalEvent(signed)
	}
	if err != nil {
		return nil, err
	}
	if r.ApplyEvent(signed, graph.FromLocal); isJoin && r.Control.HasWork() {
		r.table.Pipeline.Signer.Finish()
	}
	r.table.Replication.PushEvent(r.Room, signed)
	return signed, nil
}

// ApplyEvent stores a verified event and updates the room. It is the only way in for events, from
// every source. It ignores an event that would leave a gap in its stream, unless it is a grant or awaited, or exceed its origin's
// quota, unless it is awaited, and reports whether the event was new.
func (r *Room) ApplyEvent(applied *event.Event, source graph.Source) bool {
	writer := r.EnsureOrigin(applied.Stream.Origin)
	if source == graph.FromPeer && !r.SupportsEvents(applied) {
		r.table.Metrics.RefusedEvents.WithLabelValues(writer.Peer.Name).Inc()
		return false
	}
	if writer.Streams.FindDeletion(applied.Stream).Contains(applied.Body.Sequence) {
		r.ignoreDeletedEvent(writer, applied, source)
		return false
	}
	if writer.HasGapBefore(applied) {
		if applied.Body.GetCallGrant() != nil && writer != r.Own {
			return r.applyGrantAfterGap(writer, applied, source)
		}
		return r.applyAwaited(writer, applied, source)
	}
	if writer != r.Own && !r.isWithinQuota(writer, applied) {
		isAwaited := r.applyAwaited(writer, applied, source)
		if isAwaited {
			return true
		}
		r.table.Metrics.RefusedEvents.WithLabelValues(writer.Peer.Name).Inc()
		return false
	}
	arrival := r.table.Replication.BeginEvent(writer, applied, source == graph.FromCheckpoint)
	if arrival.IsNew {
		if writer == r.Own && source != graph.FromLocal {
			r.table.recordLostEvent(time.UnixMilli(applied.Body.CreatedAtMs), source)
		}
		r.applyContent(writer, applied, source, arrival.IsHistory)
		r.storeEvent(applied, source)
	}
	r.storePosition(r.table.Replication.FinishEvent(arrival, source == graph.FromLocal))
	return arrival.IsNew
}

// storePosition ends the writes of one event. position may be nil.
func (r *Room) storePosition(position *stream.Position) {
	if position != nil {
		r.table.GetWrites().PutPosition(r.Hash, position)
		if position.HasUnstoredAnchor {
			position.HasUnstoredAnchor = false
			r.table.storeDeletion(r.ID, position, nil)
		}
	}
	if r.table.Pipeline.IsLogRecordFull() {
		r.table.ApplyWrites()
	}
}

// ApplyPeerEvents applies verified events that the server of o pushed, answered with or served.
func (r *Room) ApplyPeerEvents(o *replication.Origin, input inbound.Events, lane federation.Lane) {
	source := graph.FromPeer
	if input.IsCheckpoint {
		source = graph.FromCheckpoint
	}
	r.table.Replication.HandleEvents(o, input.Events, lane != federation.LaneEvents, func(received *event.Event, mayStore bool) bool {
		isNew := mayStore && r.ApplyEvent(received, source)
		if !isNew {
			r.Control.ObserveEvent(received)
		}
		return isNew
	})
	r.ApplyGraphUpdate()
}

// isWithinQuota bounds the memory and the graph that one origin can fill. A control event that another origin
// waits for is taken up to the hard limit, here or by applyAwaited, so a quota never blocks an honest server's events.
func (r *Room) isWithinQuota(writer *replication.Origin, candidate *event.Event) bool {
	control := r.Control
	switch {
	case !writer.Streams.HasCapacityFor(candidate.Stream) || control.Usage.IsRefused(candidate.Stream):
		return false
	case candidate.Stream.Class == event.ClassControl:
		return control.HasCapacityFor(candidate)
	case candidate.Body.GetCallGrant() != nil:
		return r.Stage.loadGrants().Count(writer.Peer.Name) < limits.MaxGrantCount
	default:
		// Twice the call size, because entries from history are live until their leaves are fetched.
		return candidate.Body.GetCallLeave() != nil || writer.Entries.CountEntries() < 2*limits.MaxCallSize
	}
}

// storeEvent logs an event. Mirrors get what no origin could send again: this server's own events,
// and the control events that those depend on. Stage.observeAuthorizedGrant adds other servers' current grants.
func (r *Room) storeEvent(stored *event.Event, source graph.Source) {
	r.table.GetWrites().PutEvent(r.Hash, stored)
	if stored.Stream.Class == event.ClassCall && stored.Stream.Origin == r.table.ServerName {
		r.table.recentEvents.addEvent(stored, source == graph.FromLocal && len(r.ListRemoteOrigins()) > 0, r.table.Now)
	}
	if stored.Body.GetCreate() != nil {
		r.table.GetWrites().SetRoomActive(r.ID, true)
	}
	if source != graph.FromMirror && (stored.Stream.Origin == r.table.ServerName || stored.Stream.Class == event.ClassControl) {
		r.table.logEvent(stored)
	}
	if stored.Stream.Class == event.ClassCall && !stored.Body.IsDateConfirmed {
		r.table.GetWrites().PutArrival(stored.ID, r.table.GetElapsedTime())
	}
	if stored.Stream.Class == event.ClassCall {
		r.table.observeCallEvent(r, stored, source)
	}
	r.table.Erasures.ObserveEvent(stored)
	r.table.Pipeline.RecordEvent()
	r.table.Metrics.StoredEvents.Inc()
	r.MarkDirty()
}

func (t *Table) logEvent(logged *event.Event) {
	record := t.GetLogRecord(len(logged.Signed.Body))
	record.Events = append(record.Events, logged.Signed)
}

func (r *Room) applyContent(writer *replication.Origin, applied *event.Event, source graph.Source, isHistory bool) {
	switch content := applied.Body.Content.(type) {
	case *pb.Event_CallEntry:
		// The tombstone makes a leave final in every order of arrival.
		isLive := writer.Entries.Find(applied.MembershipID) != nil || r.findLeave(applied.MembershipID) == nil
		isApplied := isLive && r.applyEntry(writer, applied, isHistory, false)
		if isApplied {
			r.table.GetWrites().PutLiveEntry(r.Hash, applied)
		}
	case *pb.Event_CallLeave:
		if writer == r.Own && source == graph.FromPeer {
			r.table.Calls.RestoreExpiry(applied)
		}
		r.Attendees.observeLeave(writer.Entries.Find(applied.MembershipID), content.CallLeave.Reason, isHistory || source == graph.FromMirror)
		writer.Entries.ApplyLeave(applied.MembershipID, content.CallLeave.Reason)
		r.table.GetWrites().PutLeave(r.Hash, applied)
		r.leaves.addLeave(applied.MembershipID)
		r.table.Calls.RemoveMembership(applied.MembershipID, content.CallLeave.Reason)
	case *pb.Event_CallGrant:
		r.Stage.applyGrant(applied)
	default:
		r.table.Calls.ObserveControlEvent(r.Call, applied, r.dateRemoval(applied, source))
		r.addControlEvent(applied, source)
	}
}

func (r *Room) addControlEvent(added *event.Event, source graph.Source) {
	r.table.attachments.addEvent(r, added.ID, func() {
		r.Control.Add(added, source)
		r.ApplyGraphUpdate()
	})
	if source == graph.FromMirror && r.Control.HasWork() {
		r.StartSync(roomsync.Replay, roomsync.Proofs)
	}
}

// applyEntry also gives each entry of this server a lease, however the entry got here. isLoaded is set for one from the store.
func (r *Room) applyEntry(writer *replication.Origin, applied *event.Event, isHistory, isLoaded bool) bool {
	isCurrent := writer.Entries.ApplyEntry(applied, isHistory)
	r.Stage.updateEntry(writer.Entries.Find(applied.MembershipID))
	if writer == r.Own && !r.table.Calls.HasMembership(applied.MembershipID) {
		r.table.Calls.AddMembership(r.Call, writer.Entries.Find(applied.MembershipID), isLoaded)
	}
	return isCurrent
}

// dateRemoval sets and returns SignedEvent.removal_elapsed_us of a new control event, which the store and the log then keep.
// It is zero for an event that is neither a removal nor a closing of the call, or counts as old. This server's invites get a date too,
// which orders them against an erasure.
func (r *Room) dateRemoval(added *event.Event, source graph.Source) elapsed.Time {
	isOwnInvite := added.Stream.Origin == r.table.ServerName && added.Body.GetMember().GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE
	if !admission.IsRemoval(added.Body) && !event.IsClosing(added.Body) && !isOwnInvite {
		return 0
	}
	// Without a stated age, a removal counts from its arrival. In a room's history, that would refuse each join that fetches it.
	isHistory := source == graph.FromMirror || source == graph.FromPeer && (r.IsJoining() || !r.Own.IsParticipant)
	if added.Signed.RemovalElapsedUs == 0 && !isHistory {
		added.Signed.RemovalElapsedUs = int64(r.table.GetElapsedTime())
	}
	r.table.RequestCheckpoints()
	return elapsed.Time(added.Signed.RemovalElapsedUs)
}

// ApplyRecord applies all of record but its WriteValues.
func (t *Table) ApplyRecord(record LogRecord) error {
	if err := t.replayFetchMarkers(record.FetchMarkers); err != nil {
		return err
	}
	for _, replayed := range record.DecodedEvents {
		r, err := t.EnsureRoom(replayed.RoomID)
		if err != nil {
			return err
		}
		r.ApplyEvent(replayed, graph.FromMirror)
	}
	for _, rule := range record.AccessRules {
		t.Accounts.ReplayAccessRule(rule)
	}
	for _, deletion := range record.Deletions {
		if err := t.replayDeletion(deletion); err != nil {
			return err
		}
	}
	for _, replayed := range record.Erasures {
		t.Erasures.ApplyErasure(replayed)
	}
	for _, closed := range record.ClosedNotices {
		t.Notices.ReplayTombstone(closed)
	}
	for _, readable := range record.ReadableRanges {
		t.GetWrites().PutReadableRange(readable)
	}
	t.GuestRecords.replayRecord(record.LogRecord)
	t.ApplyDecisions(record.LogRecord)
	t.deleteReplayedJoinTimes(record.DecodedEvents)
	return t.Err
}

// CommitRequest is CommitEvent for an API request.
func (r *Room) CommitRequest(body *pb.Event) (*event.Event, error) {
	committed, err := r.CommitEvent(body)
	if err == nil {
		r.Backlog.observeLiveEvent(body)
	}
	return committed, err
}
