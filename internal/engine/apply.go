package engine

import (
	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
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
	body.Origin, body.Incarnation, body.Sequence = e.self.Name, e.self.incarnation[:], 1
	body.CreatedAtMs = e.options.Clock.WallTime().UnixMilli()
	if r != nil {
		own := r.own.streams.SelectStream(event.Stream{Origin: e.self.Name, Incarnation: e.self.incarnation, Class: event.GetClass(body)})
		body.RoomId, body.Incarnation = r.id, own.Incarnation[:]
		body.Sequence = r.own.streams.GetMark(own).Complete + 1
		body.PreviousEvent = r.own.streams.FindPredecessor(own)
		if err := e.setControlParents(r, body); err != nil {
			return nil, err
		}
	}
	signed, err := event.Sign(body, e.options.GetSigningKey())
	if err != nil {
		return nil, newInvalidArgumentError(err)
	}
	return signed, nil
}

// setControlParents also authorises a control event.
func (e *Engine) setControlParents(r *room, body *pb.Event) error {
	if event.GetClass(body) == event.ClassControl {
		if err := event.ValidateContent(body); err != nil {
			return newInvalidArgumentError(err)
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
	signed, err := e.signEvent(r, body)
	if err == nil && signed.Stream.Class == event.ClassControl {
		err = r.control.Usage.CheckLocalEvent(signed, r.getState().GetCreator())
	}
	if err != nil {
		return nil, err
	}
	e.applyEvent(r, signed, fromLocal)
	r.outgoing = append(r.outgoing, signed)
	return signed, nil
}

// applyEvent stores a verified event and updates the room. It is the only way in for events, from
// every source. It ignores an event that would leave a gap in its stream or exceed its origin's
// quota, unless it is awaited, and reports whether the event was new.
func (e *Engine) applyEvent(r *room, applied *event.Event, source eventSource) bool {
	writer := e.ensureOrigin(r, applied.Stream.Origin)
	sequence, mark := applied.Body.Sequence, writer.streams.GetMark(applied.Stream)
	if sequence > mark.Applied+1 {
		return e.applyAwaited(writer, applied, source)
	}
	if writer != r.own && !e.isWithinQuota(writer, applied) {
		if e.applyAwaited(writer, applied, source) {
			return true
		}
		e.options.Metrics.refusedEvents.WithLabelValues(writer.peer.Name).Inc()
		return false
	}
	position := writer.streams.Ensure(applied.Stream)
	isNextControl := applied.Stream.Class == event.ClassControl && sequence > position.Complete
	isNew := sequence > position.Highest || isNextControl || !e.isStored(r, applied)
	isHistory := source != fromCheckpoint && position.Complete < sequence && sequence <= position.Applied
	if isNew && !isHistory {
		// A renewal that preceded the event says nothing about it.
		e.detachOrigin(writer)
	}
	if isNew {
		if writer == r.own && source != fromLocal {
			e.stepRecovery(recovery.LostEvent{})
		}
		e.applyContent(writer, applied, source, isHistory)
		e.storeEvent(r, applied, source)
	}
	if position.Record(applied, isNew); position.IsDigestStale() {
		if position.Hashed == mark.Complete {
			e.hashNextSequence(r, position)
		} else {
			e.markTimed(r)
		}
	}
	if isNew || position.Complete != mark.Complete {
		e.getWrites().PutPosition(r.hash, position)
		e.awaitRenewal(writer)
	}
	if mark.Complete < mark.Applied && writer.streams.IsComplete() {
		if writer.entries.EndCheckpoint(); !e.isCovered(writer) {
			// The history has an event that the checkpoint's digest did not cover.
			e.detachOrigin(writer)
		}
	}
	if isNew && source != fromLocal {
		e.scheduleComparison(writer)
	}
	if e.batch.recordSize >= maxLogRecordSize {
		e.applyWrites()
	}
	return isNew
}

// isWithinQuota bounds the memory and the graph that one origin can fill. A control event that another origin
// waits for is taken up to the hard limit, here or by applyAwaited, so a quota never blocks an honest server's events.
func (e *Engine) isWithinQuota(writer *origin, candidate *event.Event) bool {
	control := writer.room.control
	switch {
	case !writer.streams.HasCapacityFor(candidate.Stream) || control.Usage.IsRefused(candidate.Stream):
		return false
	case candidate.Stream.Class == event.ClassControl:
		return control.HasCapacityFor(candidate)
	default:
		// Twice the call size, because entries from history are live until their leaves are fetched.
		return candidate.Body.GetCallLeave() != nil || writer.entries.CountEntries() < 2*limits.MaxCallSize
	}
}

func (e *Engine) isStored(r *room, candidate *event.Event) bool {
	isStored, err := e.getStore().HasEvent(r.hash, candidate)
	e.checkStore(err)
	return isStored
}

// storeEvent logs an event. Mirrors get what no origin could send again: this server's own events,
// and the control events that those depend on.
func (e *Engine) storeEvent(r *room, stored *event.Event, source eventSource) {
	e.getWrites().PutEvent(r.hash, stored)
	if stored.Body.GetCreate() != nil {
		e.getWrites().SetRoomActive(r.id, true)
	}
	if source != fromMirror && (stored.Stream.Origin == e.self.Name || stored.Stream.Class == event.ClassControl) {
		record := e.getLogRecord(len(stored.Signed.Body))
		record.Events = append(record.Events, stored.Signed)
	}
	e.batch.eventCount++
	e.options.Metrics.storedEvents.Inc()
	e.markDirty(r)
}

func (e *Engine) applyContent(writer *origin, applied *event.Event, source eventSource, isHistory bool) {
	r := writer.room
	switch content := applied.Body.Content.(type) {
	case *pb.Event_CallEntry:
		// The tombstone makes a leave final in every order of arrival.
		if (writer.entries.Find(applied.MembershipID) != nil || e.findLeave(r, applied.MembershipID) == nil) && e.applyEntry(writer, applied, isHistory) {
			e.getWrites().PutLiveEntry(r.hash, applied)
		}
	case *pb.Event_CallLeave:
		writer.entries.ApplyLeave(applied.MembershipID, content.CallLeave.Reason)
		e.getWrites().PutLeave(r.hash, applied)
		r.leaves.addLeave(applied.MembershipID)
		if ended := e.memberships[applied.MembershipID]; ended != nil {
			e.removeMembership(ended, content.CallLeave.Reason)
		}
	default:
		e.addControlEvent(r, applied, source)
	}
}

func (e *Engine) addControlEvent(r *room, added *event.Event, source eventSource) {
	graphSource := graph.FromPeer
	switch {
	case source == fromLocal:
		graphSource = graph.FromLocal
	case source == fromMirror && e.recovery.HasReplayed():
		graphSource = graph.FromMirror
	case source == fromMirror:
		graphSource = graph.FromStartupMirror
	}
	r.control.Add(added, graphSource)
	e.applyGraphUpdate(r)
	if source == fromMirror && r.control.HasWork() {
		e.startRoomCatchUp(r)
	}
}

// applyEntry also gives each entry of this server a lease, however the entry got here.
func (e *Engine) applyEntry(writer *origin, applied *event.Event, isHistory bool) bool {
	isCurrent := writer.entries.ApplyEntry(applied, isHistory)
	if writer == writer.room.own && e.memberships[applied.MembershipID] == nil {
		e.addMembership(writer.room, writer.entries.Find(applied.MembershipID))
	}
	return isCurrent
}

func newInvalidArgumentError(cause error) error {
	if cause == nil {
		return nil
	}
	return apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", cause)
}
