package rooms

import (
	"cmp"
	"errors"
	"slices"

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
type roomHistory struct{ *Room }

// HasEvent reads no row for a live entry. A server with a backlog gets most of those twice: by a fetch, and then by their push.
func (h roomHistory) HasEvent(candidate *event.Event) bool {
	if writer := h.FindOrigin(candidate.Stream.Origin); writer != nil {
		if live := writer.Entries.Find(candidate.MembershipID); live != nil && live.EventID == candidate.ID {
			return true
		}
	}
	isStored, err := h.table.GetStore().HasEvent(h.Hash, candidate)
	h.table.CheckStore(err)
	return isStored
}

func (h roomHistory) ReadStream(read event.Stream, after uint64, sizeLimit int) ([]*pb.SignedEvent, int) {
	if tail := h.table.recentEvents.findTail(h.ID, read, after); tail != nil {
		if tail.last.IsSignaturePending {
			h.table.Pipeline.Signer.Finish()
		}
		return tail.readEvents(after, sizeLimit)
	}
	events, size, err := h.table.GetStore().ReadStream(h.Hash, read, after, sizeLimit)
	h.table.CheckStore(err)
	return events, size
}

func (h roomHistory) ReadLiveEntry(id event.MembershipID) *pb.SignedEvent {
	live, err := h.table.GetStore().ReadLiveEntry(h.Hash, id)
	h.table.CheckStore(err)
	if err != nil {
		return &pb.SignedEvent{}
	}
	return live.Signed
}

// FindReadLimit does not split the open batch. The room's load has applied the earlier writes, and replication caches the later ones.
func (h roomHistory) FindReadLimit(serverName string) stream.ReadLimit {
	if slices.Contains(h.openReaders, serverName) {
		return stream.ReadLimit{State: stream.ReadLimitOpen}
	}
	if h.isNew {
		return stream.ReadLimit{}
	}
	limit, err := h.table.Store.FindReadLimit(h.Hash, serverName)
	h.table.CheckStore(err)
	return limit
}

func (h roomHistory) WasAdmitted(serverName string) bool {
	return h.GetState().WasAdmitted(serverName)
}
func (h roomHistory) BuildExitFilter(serverName string) (func(*event.Event) bool, int) {
	const stepsPerEvent = 64
	state := h.GetState()
	previousStepCount := state.GetStepCount()
	mayPrecedeExit := state.BuildExitFilter(serverName)
	return mayPrecedeExit, (state.GetStepCount() - previousStepCount) / stepsPerEvent
}
func (h roomHistory) IsSuspended(serverName string) bool {
	return h.Control.Usage.IsSuspended(serverName)
}

func (h roomHistory) CheckBootstrap(userID string) (isWaiting bool, err error) {
	if !h.table.Recovery.HasReplayed() {
		return true, nil // The disk may lack an invite or a ban. FinishRecovery decides again.
	}
	// A moderator who admits a knocker through a lock invites its server user. Only that server has the admission, or a guest's link.
	serverUserID := event.FormatServerUserID(event.GetServerName(userID))
	if h.GetState().GetMembership(serverUserID) == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE || h.Admissions.IsGuest(userID) && h.Attendees.isEligible(userID) && !h.Control.HasWaitingExclusion(userID) {
		userID = serverUserID
	}
	if err = h.checkJoin(userID, roomsync.Request{}); err == nil {
		err = cmp.Or(h.AuthorizeJoin(userID), h.Backlog.checkFetchedAdmission(userID), h.checkSplit())
	}
	_, isWaiting = errors.AsType[*BusyError](err)
	return isWaiting, err
}

func (h roomHistory) ListFetchMarkers(includesUsers bool) []*pb.FetchMarker {
	return h.Backlog.listFetchMarkers(includesUsers)
}

func (h roomHistory) HasMissingParents() bool { return h.Control.HasMissingParents() }
func (h roomHistory) IsResolving() bool       { return h.Control.HasWork() }

func (h roomHistory) ListMissingParents(serverName string, countLimit int) [][]byte {
	return h.Control.ListMissingParents(serverName, countLimit)
}

// GetBootstrapProgress waits for more than the marks, which do not cover a suspended origin. Its events are fetched by ID when
// they are parents. One may be withheld, and any origin's events may be slow to attach. So with isOverdue it is enough
// that the graph has every moderation event and authorises userID.
func (h roomHistory) GetBootstrapProgress(userID string, isOverdue bool) replication.BootstrapProgress {
	isIncomplete := h.Control.HasWork() || (h.Control.Usage.HasSuspension() && h.Control.HasMissingParents())
	switch {
	case isIncomplete && (!isOverdue || h.Control.IsStale() || h.Control.HasWaitingModeration() || h.AuthorizeJoin(userID) != nil):
		return replication.GraphIncomplete
	case h.CheckIdle() != nil:
		return replication.GraphBusy
	}
	return replication.GraphComplete
}
