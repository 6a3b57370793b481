package rooms

import (
	"time"

	"github.com/rollcall/rollcall/internal/core/roomlist"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// callSizeInterval bounds how often the size of a call wakes its members' watchers.
const callSizeInterval = 500 * time.Millisecond

// listedRoom is a Room's part of Listings.
type listedRoom struct {
	listedCallSize int
	// hasWrittenListing is unset after a load, when the room may be one of release 0.3.
	hasWrittenListing bool
}

// Listings maintains what package roomlist reads.
type Listings struct {
	table *Table
	Hub   *roomlist.Hub
	// changedSizes has the call sizes that Hub lacks. nextSizesAt is when it gets them.
	changedSizes map[store.RoomHash]int
	nextSizesAt  clock.Time
}

// NotifyUser has the watchers of a local user read a room again, once the open batch is durable.
func (l *Listings) NotifyUser(userID string, room store.RoomHash) {
	l.table.Pipeline.AddEffect(func() { l.Hub.NotifyUser(userID, room) })
}

// BuildListing returns the listing of a resolved state.
func BuildListing(state *roomgraph.Graph) *pb.RoomListing {
	description := roomgraph.DescribeRoom(state)
	listing := &pb.RoomListing{RoomId: state.GetRoomID(), Name: description.State.Name, Levels: description.LocalLevels, IsParticipant: state.HasServer(state.LocalServer)}
	for userID, level := range description.State.ModeratorLevels {
		if event.GetServerName(userID) == state.LocalServer {
			listing.Levels[userID] = level
		}
	}
	return listing
}

// WriteListing stores the listing of r from its resolved state.
func (l *Listings) WriteListing(r *Room) {
	hash, listing := r.Hash, BuildListing(r.GetState())
	r.hasWrittenListing = true
	store.PutRoomListing(l.table.GetWrites(), hash, listing)
	l.table.Pipeline.AddEffect(func() { l.Hub.NotifyRoom(hash) })
}

// observeChanges follows changes of the resolved state of r.
func (l *Listings) observeChanges(r *Room, changes []roomgraph.Change, mayHaveNewListing bool) {
	const invite, join = pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
	mayRevokeRings := false
	for _, change := range changes {
		mayRevokeRings = mayRevokeRings || change.Type != roomgraph.TypeMember || change.Current != join && change.Current != invite
		if change.Type == roomgraph.TypePowerLevels || change.Current == invite {
			r.Attendees.hasJoinedModerators = false
		}
		if change.Type != roomgraph.TypeMember {
			mayHaveNewListing = mayHaveNewListing || change.Type != roomgraph.TypeCallRemoval
			continue
		}
		if change.Previous == invite || change.Current == invite {
			l.table.Notices.ObserveMember(r.GetState(), change.UserID)
			mayHaveNewListing = mayHaveNewListing || !r.hasWrittenListing
		}
		if (change.Previous == join) != (change.Current == join) && event.GetServerName(change.UserID) == l.table.ServerName {
			l.NotifyUser(change.UserID, r.Hash)
		}
	}
	if mayRevokeRings {
		l.table.Notices.CancelRings(r.ID, func(callerID string) bool { return !r.IsInRoom(callerID) || !r.GetSettings().HasInviteLevel(callerID) })
	}
	if mayHaveNewListing {
		l.WriteListing(r)
	}
}

// observeRoster follows each publication of the roster of r. A user that is listed again, as after its resume, stops ringing.
func (l *Listings) observeRoster(r *Room, changes []roster.Change) {
	for _, change := range changes {
		if entry := change.Entry; entry.Origin == r.Own.Entries && entry.IsListed() {
			l.table.Notices.StopRings(entry.UserID, r.ID)
		}
	}
	if size := r.Roster.Len(); size != r.listedCallSize {
		r.listedCallSize = size
		l.setCallSize(r.Hash, size)
	}
}

func (l *Listings) setCallSize(room store.RoomHash, size int) {
	if l.changedSizes == nil {
		l.changedSizes = make(map[store.RoomHash]int)
	}
	l.changedSizes[room] = size
}

// PublishCallSizes passes the changed sizes to Hub with the open batch. Unless isUrgent is set, it does so once in callSizeInterval.
func (l *Listings) PublishCallSizes(isUrgent bool) {
	if sizes := l.changedSizes; sizes != nil && (isUrgent || l.table.Now >= l.nextSizesAt) {
		l.changedSizes, l.nextSizesAt = nil, l.table.Now.Add(callSizeInterval)
		l.table.Pipeline.AddEffect(func() { l.Hub.SetCallSizes(sizes) })
	}
}

// IsInCall reports whether the API lists a device of a local user in a room's call. An unlisted one may never resume.
func (l *Listings) IsInCall(userID, roomID string) bool {
	l.table.Deferred.Adopt(roomID)
	r := l.table.Loaded[roomID]
	if r == nil || len(l.table.Calls.ListDevices(userID)) == 0 {
		return false
	}
	for entry := range r.Own.Entries.ListEntries() {
		if entry.UserID == userID && entry.IsListed() {
			return true
		}
	}
	return false
}
