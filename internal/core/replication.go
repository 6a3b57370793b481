package core

import (
	"cmp"
	"errors"

	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file connects the engine to the state machine of package replication.

func (e *Engine) executeReplication(ready *replication.Ready) {
	for _, stored := range ready.Positions {
		e.getWrites().PutPosition(e.rooms[stored.Room.ID].hash, stored.Position)
		if stored.Position.Deletion != nil {
			e.getWrites().PutDeletion(stored.Room.ID, stored.Position)
		}
	}
	for _, changed := range ready.ReadLimits {
		e.getWrites().PutReadLimit(store.HashRoomID(changed.Reader.Room.ID), changed.Reader.Peer.Name, changed.Limit)
		e.logReadableRange(changed)
	}
	for _, page := range ready.HistoryPages {
		e.sendFrames(e.ensurePeer(page.Peer.Name), federation.LaneHistory, page.Frames)
	}
	for _, changed := range ready.LinkChanges {
		e.updateLinkDemand(e.ensurePeer(changed.Name))
	}
	for _, charge := range ready.Charges {
		e.ensurePeer(charge.Peer.Name).quota.ChargeWork(charge.EventCount)
	}
	for _, result := range ready.Bootstraps {
		r := e.rooms[result.Room.ID]
		if result.Err == nil {
			e.joiningRooms[r] = struct{}{}
			e.setEntryMarker(r, result.UserID)
			e.startSync(r, roomsync.Entries)
		}
		for _, request := range result.Requests {
			request.(residentRequest)(r, result.Err)
		}
	}
	if ready.HasLostRoom {
		e.stepRecovery(recovery.LostRoom{})
	}
	e.options.Metrics.rosterDisagreements.Add(float64(ready.DisagreementCount))
}

// residentRequest waits for this server to have a current copy of a room. The room is unusable with an error.
type residentRequest func(*room, error)

// withResidentRoom calls resume in this turn or a later one.
func (e *Engine) withResidentRoom(roomID, userID string, resume residentRequest) {
	r, err := e.ensureRoom(roomID)
	if err == nil {
		err = r.getState().CheckVersion()
	}
	switch {
	case err == nil && r.sync.IsPending(roomsync.ControlEvents):
		resume(r, newBusyError(roomID))
	case err != nil || r.HasCurrentGraph():
		resume(r, err)
	case r.hasPendingReplay():
		resume(r, newBusyError(roomID))
	case r.IsJoining() && r.control.IsBusy():
		resume(r, r.checkIdle())
	default:
		e.replication.BootstrapRoom(r.Room, userID, resume)
	}
}

// confirmBootstraps follows the joins that bootstraps have admitted. It reports whether it confirmed any.
func (e *Engine) confirmBootstraps() (hasConfirmed bool) {
	for r := range e.joiningRooms {
		if !r.control.IsBusy() {
			delete(e.joiningRooms, r)
			e.replication.ConfirmBootstrap(r.Room)
			hasConfirmed = true
		}
	}
	return hasConfirmed
}

func (e *Engine) requestDeferredRoom(p *replication.Peer, roomID string) {
	r, err := e.findRoom(roomID)
	isEnqueued := e.enqueueIfBusy(err, func() { e.requestDeferredRoom(p, roomID) })
	if !isEnqueued {
		e.replication.RequestDeferredRoom(p, r.getReplication(), roomID)
	}
}

// getReplication returns nil for a nil room.
func (r *room) getReplication() *replication.Room {
	if r == nil {
		return nil
	}
	return r.Room
}

// roomHistory implements replication.History.
type roomHistory struct{ room *room }

func (h roomHistory) HasEvent(candidate *event.Event) bool {
	isStored, err := h.room.engine.getStore().HasEvent(h.room.hash, candidate)
	h.room.engine.checkStore(err)
	return isStored
}

func (h roomHistory) ReadStream(read event.Stream, after uint64, sizeLimit int) ([]*pb.SignedEvent, int) {
	events, size, err := h.room.engine.getStore().ReadStream(h.room.hash, read, after, sizeLimit)
	h.room.engine.checkStore(err)
	return events, size
}

func (h roomHistory) ReadLiveEntry(id event.MembershipID) *pb.SignedEvent {
	live, err := h.room.engine.getStore().ReadLiveEntry(h.room.hash, id)
	h.room.engine.checkStore(err)
	if err != nil {
		return &pb.SignedEvent{}
	}
	return live.Signed
}

// FindReadLimit does not split the open batch. The room's load has applied the earlier writes, and replication caches the later ones.
func (h roomHistory) FindReadLimit(serverName string) stream.ReadLimit {
	limit, err := h.room.engine.options.Store.FindReadLimit(h.room.hash, serverName)
	h.room.engine.checkStore(err)
	return limit
}

func (h roomHistory) IsCreated() bool { return h.room.isCreated() }
func (h roomHistory) WasAdmitted(serverName string) bool {
	return h.room.getState().WasAdmitted(serverName)
}
func (h roomHistory) BuildExitFilter(serverName string) (func(*event.Event) bool, int) {
	const stepsPerEvent = 64
	state := h.room.getState()
	previousStepCount := state.GetStepCount()
	mayPrecedeExit := state.BuildExitFilter(serverName)
	return mayPrecedeExit, (state.GetStepCount() - previousStepCount) / stepsPerEvent
}
func (h roomHistory) IsSuspended(serverName string) bool {
	return h.room.control.Usage.IsSuspended(serverName)
}
func (h roomHistory) HasModerator(serverName string) bool {
	return h.room.engine.options.Directory.IsActive(serverName) && h.room.getState().HasModerator(serverName)
}

func (h roomHistory) CheckBootstrap(userID string) (isWaiting bool, err error) {
	if err = h.room.checkJoin(userID, roomsync.Request{}); err == nil {
		err = cmp.Or(h.room.authorizeJoin(userID), h.room.checkFetchedAdmission(userID), h.room.checkSplit())
	}
	_, isWaiting = errors.AsType[*busyError](err)
	return isWaiting, err
}

func (h roomHistory) ListFetchMarkers(includesUsers bool) []*pb.FetchMarker {
	return h.room.listFetchMarkers(includesUsers)
}

func (h roomHistory) HasMissingParents() bool { return h.room.control.HasMissingParents() }
func (h roomHistory) IsResolving() bool       { return h.room.control.HasWork() }

func (h roomHistory) ListMissingParents(serverName string, countLimit int) [][]byte {
	return h.room.control.ListMissingParents(serverName, countLimit)
}

// GetBootstrapProgress waits for more than the marks, which do not cover a suspended origin. Its events are fetched by ID when
// they are parents. One may be withheld, and any origin's events may be slow to attach. So with isOverdue it is enough
// that the graph has every moderation event and authorises userID.
func (h roomHistory) GetBootstrapProgress(userID string, isOverdue bool) replication.BootstrapProgress {
	r := h.room
	isIncomplete := r.control.HasWork() || (r.control.Usage.HasSuspension() && r.control.HasMissingParents())
	switch {
	case isIncomplete && (!isOverdue || r.control.IsStale() || r.control.HasWaitingModeration() || r.authorizeJoin(userID) != nil):
		return replication.GraphIncomplete
	case r.checkIdle() != nil:
		return replication.GraphBusy
	}
	return replication.GraphComplete
}
