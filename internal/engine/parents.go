package engine

import (
	"fmt"
	"math"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Marks find a missing parent only if its origin is honest. One that signs two events under one
// number, or fills its quota here, could otherwise suspend the control events of every server that
// built on its own. So what an answer leaves missing is fetched by ID, from the server that named it.

// maxRequestedParentCount bounds a ParentRequest. The rest follow the next answer.
const maxRequestedParentCount = 64

// requestMissingParents follows an answer of sender.
func (e *Engine) requestMissingParents(sender *origin) {
	r := sender.room
	if !e.recovery.HasReplayed() {
		return
	}
	request := &pb.ParentRequest{EventIds: r.control.ListMissingParents(sender.peer.Name, maxRequestedParentCount)}
	if len(request.EventIds) > 0 {
		e.sendToPeer(sender.peer, &pb.ReplicationMessage{RoomId: r.id, Body: &pb.ReplicationMessage_ParentRequest{ParentRequest: request}})
	}
}

func validateEventIDs(fieldName string, ids [][]byte, countLimit int) error {
	if len(ids) > countLimit || slices.ContainsFunc(ids, func(id []byte) bool { return len(id) != len(event.ID{}) }) {
		return fmt.Errorf("the %s must be at most %d IDs of %d bytes", fieldName, countLimit, len(event.ID{}))
	}
	return nil
}

func (e *Engine) serveParents(reader *origin, request *pb.ParentRequest) {
	if !e.mayRead(reader) {
		return
	}
	r := reader.room
	batch := &pb.EventBatch{Events: r.control.ReadParents(request.EventIds, maxPageSize)}
	if len(batch.Events) > 0 {
		reader.peer.chargeWork(len(batch.Events))
		e.sendToPeer(reader.peer, newEventsMessage(r, batch))
	}
}

// applyAwaited takes a control event that has no position in its stream yet, if another origin waits
// for it, and reports whether it did.
func (e *Engine) applyAwaited(writer *origin, awaited *event.Event, source eventSource) bool {
	if !writer.room.control.IsAwaited(awaited) || !e.admitAwaited(writer, awaited, source) {
		return false
	}
	e.applyOutOfOrder(writer, awaited, source)
	return true
}

// applyOutOfOrder stores a control event without advancing its stream. It is new once more when the stream reaches it.
func (e *Engine) applyOutOfOrder(writer *origin, applied *event.Event, source eventSource) {
	r := writer.room
	e.applyContent(writer, applied, source, false)
	e.storeEvent(r, applied, source)
	if writer.streams.HasCapacityFor(applied.Stream) {
		position := writer.streams.Ensure(applied.Stream)
		position.RecordOutOfOrder(applied)
		e.getWrites().PutPosition(r.hash, position)
		e.markTimed(r)
	}
	if e.batch.recordSize >= maxLogRecordSize {
		e.applyWrites()
	}
}

// exhaustedUnitCount replaces a count in Engine.revokedUnitCounts that has reached its limit.
const exhaustedUnitCount = math.MaxInt32

// admitAwaited applies the hard limit. A refusal can split the room, so revoking the origin must end it: each
// run takes up to another hard limit of revoked origins' events. A mirror has only what was admitted once.
func (e *Engine) admitAwaited(writer *origin, awaited *event.Event, source eventSource) bool {
	r, unitCount := writer.room, graph.CountUnits(awaited)
	switch {
	case source == fromMirror || r.control.Usage.IsWithinHardLimit(awaited):
		return true
	case e.isActiveServer(writer.peer.Name):
		if !writer.isAwaitingRevocation {
			e.options.Logger.Warn("the room is at its hard limit, and refuses the server's events until it is revoked", "peer", writer.peer.Name, "room", r.id)
		}
		writer.isAwaitingRevocation = true
		e.markTimed(r)
		return false
	case e.revokedUnitCounts[r.hash]+unitCount > r.control.Usage.GetHardLimit():
		if e.revokedUnitCounts[r.hash] != exhaustedUnitCount {
			e.options.Logger.Warn("the room refuses further events of revoked servers until the next start", "room", r.id)
		}
		e.revokedUnitCounts[r.hash] = exhaustedUnitCount
		return false
	}
	e.revokedUnitCounts[r.hash] += unitCount
	return true
}

// advanceRevocations asks again for refused parents once their origin is revoked, and reports whether any is not yet.
func (e *Engine) advanceRevocations(r *room) (isWaiting bool) {
	for _, writer := range r.origins {
		if writer.isAwaitingRevocation && !e.isActiveServer(writer.peer.Name) {
			writer.isAwaitingRevocation = false
			for _, remote := range r.listRemoteOrigins() {
				e.scheduleProbe(remote)
			}
		}
		isWaiting = isWaiting || writer.isAwaitingRevocation
	}
	return isWaiting
}
