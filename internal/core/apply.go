package core

import (
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/inbound"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/retention"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// eventSource is how an event reached this server.
type eventSource uint8

const (
	fromLocal eventSource = iota
	fromMirror
	fromPeer
	// fromCheckpoint is a live entry that a peer sent ahead of its history.
	fromCheckpoint
)

// signEvent completes body as this server's next event in r, which is nil for a create event.
func (e *Engine) signEvent(r *room, body *pb.Event) (*event.Event, error) {
	body.CreatedAtMs = e.options.Clock.WallTime().UnixMilli()
	e.erasures.ExemptEvent(body)
	e.coverErasedLeave(r, body)
	if event.GetClass(body) == event.ClassCall {
		e.timeReference.ConfirmEvent(body, e.now)
	}
	return e.signAsNextEvent(r, body)
}

// signAsNextEvent is signEvent for a body that has its dates.
func (e *Engine) signAsNextEvent(r *room, body *pb.Event) (*event.Event, error) {
	body.Origin, body.Incarnation, body.Sequence = e.options.ServerName, e.options.Incarnation[:], 1
	if r != nil {
		own := r.Own.Streams.SelectStream(event.Stream{Origin: e.options.ServerName, Incarnation: e.options.Incarnation, Class: event.GetClass(body)})
		body.RoomId, body.Incarnation = r.ID, own.Incarnation[:]
		body.Sequence = r.Own.Streams.GetWatermark(own).Complete + 1
		body.PreviousEvent = r.Own.Streams.FindPredecessor(own)
		if err := e.setControlParents(r, body); err != nil {
			return nil, err
		}
	}
	signed, err := event.Sign(body, e.options.GetSigningKey())
	if err != nil {
		return nil, apierror.WrapInvalidArgument(err)
	}
	return signed, nil
}

// coverErasedLeave dates a leave within the erasure that covers its entry, so that every server deletes it. Such an entry
// is live only because a late replay has returned it.
func (e *Engine) coverErasedLeave(r *room, body *pb.Event) {
	leave := body.GetCallLeave()
	if leave == nil {
		return
	}
	erasure, id := e.erasures.FindOwn(body.Sender), event.ComputeMembershipID(r.ID, body.Sender, leave.DeviceId, leave.PublicKey)
	if erasure == nil || r.Own.Entries.Find(id) == nil {
		return
	}
	live, err := e.getStore().ReadLiveEntry(r.hash, id)
	if e.checkStore(err); err == nil && retention.IsCovered(live, erasure) {
		body.CreatedAtMs, body.ErasedBeforeMs = live.Body.CreatedAtMs, 0
	}
}

// setControlParents also authorises a control event.
func (e *Engine) setControlParents(r *room, body *pb.Event) error {
	if event.GetClass(body) == event.ClassControl {
		if err := event.ValidateContent(body); err != nil {
			return apierror.WrapInvalidArgument(err)
		}
		return r.convertGraphError(r.control.Prepare(body))
	}
	for _, head := range r.getState().GetHeads() {
		body.ControlParents = append(body.ControlParents, head[:])
	}
	return nil
}

// commitEvent authorises, signs and applies an event of a local user, and queues it for the peers.
func (e *Engine) commitEvent(r *room, body *pb.Event) (*event.Event, error) {
	if err := e.migrateBeforeEvent(r, body); err != nil {
		return nil, err
	}
	return e.signAndApplyEvent(r, body)
}

func (e *Engine) signAndApplyEvent(r *room, body *pb.Event) (*event.Event, error) {
	signed, err := e.signEvent(r, body)
	if err == nil && signed.Stream.Class == event.ClassControl {
		err = r.control.CheckLocalEvent(signed)
	}
	if err != nil {
		return nil, err
	}
	e.applyEvent(r, signed, fromLocal)
	e.replication.PushEvent(r.Room, signed)
	return signed, nil
}

// applyEvent stores a verified event and updates the room. It is the only way in for events, from
// every source. It ignores an event that would leave a gap in its stream or exceed its origin's
// quota, unless it is awaited, and reports whether the event was new.
func (e *Engine) applyEvent(r *room, applied *event.Event, source eventSource) bool {
	writer := e.ensureOrigin(r, applied.Stream.Origin)
	if writer.Streams.FindDeletion(applied.Stream).Contains(applied.Body.Sequence) {
		e.ignoreDeletedEvent(r, writer, applied, source)
		return false
	}
	if writer.HasGapBefore(applied) {
		return e.applyAwaited(r, writer, applied, source)
	}
	if writer != r.Own && !r.isWithinQuota(writer, applied) {
		isAwaited := e.applyAwaited(r, writer, applied, source)
		if isAwaited {
			return true
		}
		e.options.Metrics.refusedEvents.WithLabelValues(writer.Peer.Name).Inc()
		return false
	}
	arrival := e.replication.BeginEvent(writer, applied, source == fromCheckpoint)
	if arrival.IsNew {
		if writer == r.Own && source != fromLocal {
			e.recordLostEvent(time.UnixMilli(applied.Body.CreatedAtMs), source)
		}
		e.applyContent(r, writer, applied, source, arrival.IsHistory)
		e.storeEvent(r, applied, source)
	}
	e.storePosition(r, e.replication.FinishEvent(arrival, source == fromLocal))
	return arrival.IsNew
}

// storePosition ends the writes of one event. position may be nil.
func (e *Engine) storePosition(r *room, position *stream.Position) {
	if position != nil {
		e.getWrites().PutPosition(r.hash, position)
	}
	if e.pipeline.IsLogRecordFull() {
		e.applyWrites()
	}
}

// applyPeerEvents applies verified events that the server of o pushed, answered with or served.
func (e *Engine) applyPeerEvents(r *room, o *replication.Origin, input inbound.Events, lane federation.Lane) {
	source := fromPeer
	if input.IsCheckpoint {
		source = fromCheckpoint
	}
	e.replication.HandleEvents(o, input.Events, lane == federation.LaneHistory, func(received *event.Event, mayStore bool) bool {
		isNew := mayStore && e.applyEvent(r, received, source)
		if !isNew {
			r.control.ObserveEvent(received)
		}
		return isNew
	})
	e.applyGraphUpdate(r)
}

// isWithinQuota bounds the memory and the graph that one origin can fill. A control event that another origin
// waits for is taken up to the hard limit, here or by applyAwaited, so a quota never blocks an honest server's events.
func (r *room) isWithinQuota(writer *replication.Origin, candidate *event.Event) bool {
	control := r.control
	switch {
	case !writer.Streams.HasCapacityFor(candidate.Stream) || control.Usage.IsRefused(candidate.Stream):
		return false
	case candidate.Stream.Class == event.ClassControl:
		return control.HasCapacityFor(candidate)
	default:
		// Twice the call size, because entries from history are live until their leaves are fetched.
		return candidate.Body.GetCallLeave() != nil || writer.Entries.CountEntries() < 2*limits.MaxCallSize
	}
}

// storeEvent logs an event. Mirrors get what no origin could send again: this server's own events,
// and the control events that those depend on.
func (e *Engine) storeEvent(r *room, stored *event.Event, source eventSource) {
	e.getWrites().PutEvent(r.hash, stored)
	if stored.Body.GetCreate() != nil {
		e.getWrites().SetRoomActive(r.ID, true)
	}
	if source != fromMirror && (stored.Stream.Origin == e.options.ServerName || stored.Stream.Class == event.ClassControl) {
		record := e.getLogRecord(len(stored.Signed.Body))
		record.Events = append(record.Events, stored.Signed)
	}
	if stored.Stream.Class == event.ClassCall && !stored.Body.IsDateConfirmed {
		e.getWrites().PutArrival(stored.ID, e.getElapsedTime())
	}
	e.erasures.ObserveEvent(stored)
	e.pipeline.RecordEvent()
	e.options.Metrics.storedEvents.Inc()
	e.markDirty(r)
}

func (e *Engine) applyContent(r *room, writer *replication.Origin, applied *event.Event, source eventSource, isHistory bool) {
	switch content := applied.Body.Content.(type) {
	case *pb.Event_CallEntry:
		// The tombstone makes a leave final in every order of arrival.
		isLive := writer.Entries.Find(applied.MembershipID) != nil || e.findLeave(r, applied.MembershipID) == nil
		isApplied := isLive && e.applyEntry(r, writer, applied, isHistory)
		if isApplied {
			e.getWrites().PutLiveEntry(r.hash, applied)
		}
	case *pb.Event_CallLeave:
		if writer == r.Own && source == fromPeer {
			e.calls.RestoreExpiry(applied)
		}
		writer.Entries.ApplyLeave(applied.MembershipID, content.CallLeave.Reason)
		e.getWrites().PutLeave(r.hash, applied)
		r.leaves.addLeave(applied.MembershipID)
		e.calls.RemoveMembership(applied.MembershipID, content.CallLeave.Reason)
	default:
		e.calls.ObserveControlEvent(r.call, applied, e.dateRemoval(r, applied, source))
		e.addControlEvent(r, applied, source)
	}
}

func (e *Engine) addControlEvent(r *room, added *event.Event, source eventSource) {
	graphSource := graph.FromPeer
	switch source {
	case fromLocal:
		graphSource = graph.FromLocal
	case fromMirror:
		graphSource = graph.FromMirror
	case fromPeer, fromCheckpoint:
	}
	r.control.Add(added, graphSource)
	e.applyGraphUpdate(r)
	if source == fromMirror && r.control.HasWork() {
		e.startSync(r, roomsync.Replay, roomsync.Proofs)
	}
}

// applyEntry also gives each entry of this server a lease, however the entry got here.
func (e *Engine) applyEntry(r *room, writer *replication.Origin, applied *event.Event, isHistory bool) bool {
	isCurrent := writer.Entries.ApplyEntry(applied, isHistory)
	if writer == r.Own && !e.calls.HasMembership(applied.MembershipID) {
		e.calls.AddMembership(r.call, writer.Entries.Find(applied.MembershipID))
	}
	return isCurrent
}
