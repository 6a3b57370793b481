package roomlist

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/notices"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Source is what a Watcher reads.
type Source struct {
	Store *store.Store
	// IsActive reports whether a server is in the directory and not revoked.
	IsActive       func(serverName string) bool
	GetElapsedTime func() elapsed.Time
	// WriteListing stores the listing of a joined room that release 0.3 has stored without one.
	WriteListing func(store.RoomHash) error
	// WaitForCommit returns once the earlier reads are durable. It fails if the user has lost access.
	WaitForCommit func() error
}

// Watcher is one stream. Only one goroutine may call its methods.
type Watcher struct {
	// Changed is raised when ReadChanges may have a result.
	Changed chan struct{}
	hub     *Hub
	source  Source
	userID  string
	// changes has true for a room whose rows have changed, and false if only its call size has.
	changes map[store.RoomHash]bool
	// sent has the rooms that the watcher follows.
	sent        map[store.RoomHash]*sentRoom
	hasSnapshot bool
}

// sentRoom is the last state of a room in a response.
type sentRoom struct {
	// room has no ring. It is nil while the room is not listed.
	room *pb.MyRoom
	ring *pb.Notice
}

// ReadChanges returns the snapshot, and from then on the difference from the previous results. That may be empty.
func (w *Watcher) ReadChanges() (*pb.WatchMyRoomsResponse, error) {
	changes, response := w.hub.takeChanges(w), &pb.WatchMyRoomsResponse{IsSnapshot: !w.hasSnapshot}
	needsRead := response.IsSnapshot
	for _, hasRowChange := range changes {
		needsRead = needsRead || hasRowChange
	}
	var byRoom map[store.RoomHash][]store.StoredNotice
	if needsRead {
		var err error
		if byRoom, err = w.listNotices(changes); err != nil {
			return nil, err
		}
	}
	rings := map[*pb.Ring]*pb.Notice{}
	for hash, hasRowChange := range changes {
		previous := cmp.Or(w.sent[hash], &sentRoom{})
		next := &sentRoom{room: proto.CloneOf(previous.room), ring: previous.ring}
		if hasRowChange {
			if err := w.readRoom(hash, byRoom[hash], next); err != nil {
				return nil, err
			}
		}
		if next.room.GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN {
			next.room.CallSize = w.hub.getCallSize(hash)
		}
		if w.sent[hash] = next; next.room == nil {
			delete(w.sent, hash)
			w.hub.followRoom(w, hash, false)
		}
		switch {
		case proto.Equal(next.room, previous.room) && proto.Equal(next.ring, previous.ring):
		case next.room == nil:
			response.RemovedRoomIds = append(response.RemovedRoomIds, previous.room.RoomId)
		case next.ring == nil:
			response.Rooms = append(response.Rooms, next.room)
		default:
			ringing := proto.CloneOf(next.room)
			ringing.Ring = &pb.Ring{CallerId: next.ring.SenderId, CallerName: next.ring.SenderName}
			response.Rooms, rings[ringing.Ring] = append(response.Rooms, ringing), next.ring
		}
	}
	if w.hasSnapshot = true; needsRead {
		if err := w.source.WaitForCommit(); err != nil {
			return nil, err
		}
	}
	for ring, notice := range rings {
		ring.RemainingMs = notices.GetRemainingMs(notice, w.source.GetElapsedTime())
	}
	return response, nil
}

// listNotices returns the user's open notices. For the snapshot, it adds all the user's rooms to changes.
func (w *Watcher) listNotices(changes map[store.RoomHash]bool) (map[store.RoomHash][]store.StoredNotice, error) {
	var stored []store.StoredNotice
	var joined []store.RoomHash
	err := w.source.Store.RunRead(func() (err error) {
		stored, err = w.readOpenNotices()
		if err == nil && !w.hasSnapshot {
			joined, err = store.ListJoinedRooms(w.source.Store, w.userID)
		}
		return err
	})
	for _, hash := range joined {
		changes[hash] = true
	}
	byRoom := map[store.RoomHash][]store.StoredNotice{}
	for _, notice := range stored {
		hash := store.HashRoomID(notice.RoomId)
		if byRoom[hash] = append(byRoom[hash], notice); !w.hasSnapshot {
			changes[hash] = true
		}
	}
	return byRoom, err
}

// readOpenNotices omits the notices that are closed or withdrawn, the rings of withdrawn invites, and those of revoked servers.
func (w *Watcher) readOpenNotices() ([]store.StoredNotice, error) {
	stored, err := store.ListUserNotices(w.source.Store, event.GetServerName(w.userID), store.HashUserID(w.userID))
	stored = slices.DeleteFunc(stored, func(notice store.StoredNotice) bool { return !w.source.IsActive(notice.Key.Announcer) })
	isWithdrawn := map[string]bool{}
	for _, notice := range stored {
		if notice.IsWithdrawal {
			isWithdrawn[string(notice.Id)] = true
			for _, id := range notice.EarlierIds {
				isWithdrawn[string(id)] = true
			}
		}
	}
	stored = slices.DeleteFunc(stored, func(notice store.StoredNotice) bool {
		hasTombstone, readError := store.HasClosedNotice(w.source.Store, store.NewClosedNotice(notice.Notice))
		err = cmp.Or(err, readError)
		return hasTombstone || notice.IsClosed || isWithdrawn[string(notice.Id)] || isWithdrawn[string(notice.InviteId)]
	})
	return stored, err
}

// readRoom sets both fields of result. It follows the room before the read, so that no later change is missed.
func (w *Watcher) readRoom(hash store.RoomHash, open []store.StoredNotice, result *sentRoom) error {
	w.sent[hash] = cmp.Or(w.sent[hash], &sentRoom{})
	w.hub.followRoom(w, hash, true)
	var isJoined bool
	var listing *pb.RoomListing
	readRows := func() (err error) {
		if isJoined, err = store.IsRoomJoined(w.source.Store, w.userID, hash); err == nil {
			listing, err = store.FindRoomListing(w.source.Store, hash)
		}
		return err
	}
	err := w.source.Store.RunRead(readRows)
	if err == nil && isJoined && listing == nil {
		if err = w.source.WriteListing(hash); err == nil {
			err = w.source.Store.RunRead(readRows)
		}
	}
	*result = sentRoom{}
	if isJoined && listing != nil {
		result.room = &pb.MyRoom{RoomId: listing.RoomId, Name: listing.Name, Membership: pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, Level: listing.Levels[w.userID]}
	}
	for _, notice := range open {
		// This server's own notice of another server's invite is current only while it follows the room.
		isCurrent := notice.Key.Announcer == event.GetServerName(notice.SenderId) || listing.GetIsParticipant()
		switch {
		case notice.IsRing:
			if notices.GetRemainingMs(notice.Notice, w.source.GetElapsedTime()) > 0 && notice.EndElapsedUs > result.ring.GetEndElapsedUs() {
				result.ring = notice.Notice
			}
		case result.room == nil && isCurrent:
			result.room = &pb.MyRoom{RoomId: notice.RoomId, Name: notice.RoomName, Membership: pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, InviterId: notice.SenderId}
			if listing.GetIsParticipant() {
				result.room.Name = listing.Name
			}
		}
	}
	if ring := result.ring; result.room == nil && ring.GetInviteId() != nil { // The room has not learnt of a decline.
		result.room = &pb.MyRoom{RoomId: ring.RoomId, Name: ring.RoomName, Membership: pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, InviterId: ring.SenderId}
	} else if result.room == nil {
		result.ring = nil
	}
	return err
}
