package core

import (
	"time"

	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/paged"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// idleTimeout is how long a room with an empty call stays in memory after its last use.
const idleTimeout = time.Minute

// room is a loaded room. It holds live state only; history stays in the store.
type room struct {
	*replication.Room
	call    *call.Room
	engine  *Engine
	hash    store.RoomHash
	control *graph.Graph
	leaves  leaveFilter

	sync    roomsync.State
	backlog backlogSync
	// fetchedAdmissions has the users whom a part of an incomplete backlog invites or unbans, and "" if one unlocks the room.
	fetchedAdmissions map[string]bool
	// hasCheckedAdmissions is set if unmarkNewAdmissions has run since the last part of a backlog or summary.
	hasCheckedAdmissions bool
	// writtenOffers has the offers of the stored fetch markers, by server name.
	writtenOffers map[string][]stream.Watermark
	entry         entryMarker
	// awaitingRevocation has the servers of which the hard limit has refused an event, until they are revoked.
	awaitingRevocation []string
	// suspectingServers has the servers for whose unproved exclusions an entry may be unconfirmed.
	suspectingServers []string
	// isPublished is set once a seal has told the edges of the roster.
	isPublished bool
	// hasFailedMigration is set if this server cannot write an event of commitMigration, for example for lack of quota.
	hasFailedMigration bool
	usedAt             clock.Time
}

func (e *Engine) addRoom(roomID string, stored store.Room, control *graph.Graph) *room {
	r := &room{engine: e, hash: store.HashRoomID(roomID), control: control, usedAt: e.now}
	r.sync = roomsync.New(roomFacts{r}, e.outages, e.now)
	if !e.recovery.HasReplayed() {
		r.sync.MarkPartOfStart()
	}
	r.leaves.isComplete = len(stored.Positions) == 0
	r.Room = e.replication.AddRoom(roomID, r.hash[:], roster.New(r.getExclusion), roomHistory{r}, stored.Positions)
	r.Roster.IsSuspect = r.isSuspect
	r.call = e.calls.AddRoom(roomID, r.Roster, r.Own.Entries, roomState{r})
	e.rooms[roomID] = r
	control.Open()
	e.resetParticipants(r)
	for _, entry := range stored.LiveEntries {
		e.applyEntry(r, e.ensureOrigin(r, entry.Stream.Origin), entry, false)
	}
	e.loadFetchMarkers(r)
	e.applyGraphUpdate(r)
	e.fetchMissingParents(r)
	return r
}

func (e *Engine) ensureOrigin(r *room, serverName string) *replication.Origin {
	return e.replication.EnsureOrigin(r.Room, serverName)
}

func (e *Engine) markDirty(r *room) { e.replication.MarkDirty(r.Room) }

func (e *Engine) markAllDirty() {
	for _, r := range e.rooms {
		e.markDirty(r)
	}
}

// getExclusion is the roster's ExclusionRule. A server that is not in the room shows nobody, because
// its peers no longer tell it of leaves. Their members have not left, so that reason is not final.
func (r *room) getExclusion(entry *roster.Entry) pb.LeaveReason {
	if r.getState().GetMembership(entry.UserID) != pb.RoomMembership_ROOM_MEMBERSHIP_JOIN {
		if r.deferDroppedJoin(entry) {
			return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
		}
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	}
	reason := r.control.GetExclusion(entry.UserID, entry.ID)
	if reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && !r.Own.IsParticipant {
		return pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED
	}
	return reason
}

// isCreated reports whether the server has the room's create event.
func (r *room) isCreated() bool { return r.getState().GetCreator() != "" }

func (e *Engine) markTimed(r *room) { e.timedRooms[r] = struct{}{} }

func (e *Engine) unloadIdleRooms() {
	for _, r := range e.rooms {
		if e.isIdle(r) {
			e.unloadRoom(r)
		}
	}
}

// maxReplayedRoomCount is how many rooms the replay of a start loads before it unloads those without a call.
const maxReplayedRoomCount = 1024

// unloadReplayedRooms keeps the memory of a replay independent of the server's history. It needs a turn without pending effects.
func (e *Engine) unloadReplayedRooms() {
	if e.recovery.HasReplayed() || len(e.rooms) < e.retainedRoomCount+maxReplayedRoomCount {
		return
	}
	for _, r := range e.rooms {
		if r.Own.Entries.CountEntries() == 0 && !r.isBlocked(roomsync.UseState) && r.entry.userID == "" && len(r.fetchedAdmissions)+len(r.writtenOffers) == 0 && !r.IsExchanging() && r.control.CanClose() {
			e.unloadRoom(r)
		}
	}
	e.retainedRoomCount = len(e.rooms)
}

// isIdle reports whether nothing depends on the room being in memory.
func (e *Engine) isIdle(r *room) bool {
	_, isTimed := e.timedRooms[r]
	return e.recovery.IsServing() && !isTimed && e.now.Sub(r.usedAt) >= idleTimeout && r.Roster.Len() == 0 && r.Own.Entries.CountEntries() == 0 &&
		e.replication.IsIdle(r.Room, idleTimeout) && r.control.CanClose()
}

func (e *Engine) unloadRoom(r *room) {
	e.replication.RemoveRoom(r.Room)
	e.calls.RemoveRoom(r.call)
	isCreated := r.isCreated()
	hasCharges := r.control.Close()
	delete(e.rooms, r.ID)
	delete(e.timedRooms, r)
	// A room with charges is loaded at the next start, which restores them.
	if isCreated && !hasCharges {
		e.getWrites().SetRoomActive(r.ID, false)
	}
}

// recoverPageError is deferred in each turn. It turns a failure of the page file into a failure of the
// store, so the next Engine rebuilds the graph from its events.
func (e *Engine) recoverPageError(result *error) {
	if err := paged.ConvertPanic(recover()); err != nil {
		e.checkStore(err)
		*result = e.err
	}
}
