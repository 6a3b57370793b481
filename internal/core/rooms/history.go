package rooms

import (
	"cmp"
	"errors"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file answers the queries of package replication.

// GetReplication returns nil for a nil room.
func (r *Room) GetReplication() *replication.Room {
	if r == nil {
		return nil
	}
	return r.Room
}

// roomHistory implements replication.History.
type roomHistory struct{ room *Room }

func (h roomHistory) HasEvent(candidate *event.Event) bool {
	isStored, err := h.room.table.GetStore().HasEvent(h.room.Hash, candidate)
	h.room.table.CheckStore(err)
	return isStored
}

func (h roomHistory) ReadStream(read event.Stream, after uint64, sizeLimit int) ([]*pb.SignedEvent, int) {
	events, size, err := h.room.table.GetStore().ReadStream(h.room.Hash, read, after, sizeLimit)
	h.room.table.CheckStore(err)
	return events, size
}

func (h roomHistory) ReadLiveEntry(id event.MembershipID) *pb.SignedEvent {
	live, err := h.room.table.GetStore().ReadLiveEntry(h.room.Hash, id)
	h.room.table.CheckStore(err)
	if err != nil {
		return &pb.SignedEvent{}
	}
	return live.Signed
}

// FindReadLimit does not split the open batch. The room's load has applied the earlier writes, and replication caches the later ones.
func (h roomHistory) FindReadLimit(serverName string) stream.ReadLimit {
	limit, err := h.room.table.Store.FindReadLimit(h.room.Hash, serverName)
	h.room.table.CheckStore(err)
	return limit
}

func (h roomHistory) IsCreated() bool { return h.room.IsCreated() }
func (h roomHistory) WasAdmitted(serverName string) bool {
	return h.room.GetState().WasAdmitted(serverName)
}
func (h roomHistory) BuildExitFilter(serverName string) (func(*event.Event) bool, int) {
	const stepsPerEvent = 64
	state := h.room.GetState()
	previousStepCount := state.GetStepCount()
	mayPrecedeExit := state.BuildExitFilter(serverName)
	return mayPrecedeExit, (state.GetStepCount() - previousStepCount) / stepsPerEvent
}
func (h roomHistory) IsSuspended(serverName string) bool {
	return h.room.Control.Usage.IsSuspended(serverName)
}
func (h roomHistory) HasModerator(serverName string) bool {
	return h.room.table.Directory.IsActive(serverName) && h.room.GetState().HasModerator(serverName)
}

func (h roomHistory) CheckBootstrap(userID string) (isWaiting bool, err error) {
	if err = h.room.checkJoin(userID, roomsync.Request{}); err == nil {
		err = cmp.Or(h.room.AuthorizeJoin(userID), h.room.Backlog.checkFetchedAdmission(userID), h.room.checkSplit())
	}
	_, isWaiting = errors.AsType[*BusyError](err)
	return isWaiting, err
}

func (h roomHistory) ListFetchMarkers(includesUsers bool) []*pb.FetchMarker {
	return h.room.Backlog.listFetchMarkers(includesUsers)
}

func (h roomHistory) HasMissingParents() bool { return h.room.Control.HasMissingParents() }
func (h roomHistory) IsResolving() bool       { return h.room.Control.HasWork() }

func (h roomHistory) ListMissingParents(serverName string, countLimit int) [][]byte {
	return h.room.Control.ListMissingParents(serverName, countLimit)
}

// GetBootstrapProgress waits for more than the marks, which do not cover a suspended origin. Its events are fetched by ID when
// they are parents. One may be withheld, and any origin's events may be slow to attach. So with isOverdue it is enough
// that the graph has every moderation event and authorises userID.
func (h roomHistory) GetBootstrapProgress(userID string, isOverdue bool) replication.BootstrapProgress {
	r := h.room
	isIncomplete := r.Control.HasWork() || (r.Control.Usage.HasSuspension() && r.Control.HasMissingParents())
	switch {
	case isIncomplete && (!isOverdue || r.Control.IsStale() || r.Control.HasWaitingModeration() || r.AuthorizeJoin(userID) != nil):
		return replication.GraphIncomplete
	case r.CheckIdle() != nil:
		return replication.GraphBusy
	}
	return replication.GraphComplete
}
