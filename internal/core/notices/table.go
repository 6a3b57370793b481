// Package notices tells a user's server of invites and rings, also if that server is not in the room.
//
// Each server owns a set of notices for the users of each server, and that server stores a copy. The owner derives the notices
// of invites from its rooms' resolved states, so a replay of its log restores them, and it sweeps the whole set on each link, which
// restores the copy. The inviter's server announces an invite, and deletes the notice once its state has another event for
// that user. It may be cut off or have left the room, so the servers that end the invite close the copy by the invite's ID: the user's
// own by its state, and a third by a withdrawal. A closed notice stays closed until its announcer replaces or deletes it.
//
// The methods of Table run on the core's event loop.
package notices

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/loopstate"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A server drops the notices for its users beyond these counts, and takes them in a later sweep that finds capacity. The invites
// stay valid.
const (
	// MaxCountPerSender applies to one inviter and one user, so that it cannot use up maxCountPerUser.
	MaxCountPerSender = 1000
	// maxCountPerUser and maxCountPerAnnouncer apply to one announcer.
	maxCountPerUser, maxCountPerAnnouncer = 4 * MaxCountPerSender, 1_000_000
)

// Options are the dependencies of a Table.
type Options struct {
	*loopstate.State
	ServerName  string
	Directory   replication.Directory
	Replication *replication.Machine
	// IsInCall reports whether a local user has a device in a room's call.
	IsInCall func(userID, roomID string) bool
	// NotifyUser follows each change of a local user's notices.
	NotifyUser func(userID string, room store.RoomHash)
}

// Table has this server's notices, and its copies of other servers' notices.
type Table struct {
	options Options
	rows    store.NoticeWriter
	peers   map[string]*peer
	// busyPeers has the peers for which Flush may have work.
	busyPeers map[*peer]struct{}
	rings
}

// New returns a Table that continues from the store.
func New(options Options) (*Table, error) {
	t := &Table{options: options, rows: store.NoticeWriter{Store: options.Store, GetWrites: options.GetWrites}, peers: map[string]*peer{}, busyPeers: map[*peer]struct{}{}}
	unsent, err := t.rows.ListUnsent()
	if err != nil {
		return nil, err
	}
	for _, serverName := range unsent {
		t.ensurePeer(serverName).isUnsent = true
	}
	return t, t.loadRings()
}

func (t *Table) isLocal(userID string) bool {
	return event.GetServerName(userID) == t.options.ServerName
}

func (t *Table) findNotice(key store.NoticeKey) *pb.Notice {
	notice, err := t.rows.FindNotice(key)
	t.options.CheckStore(err)
	return notice
}

// setNotice is the only write of a notice. next is nil for a deletion.
func (t *Table) setNotice(key store.NoticeKey, next *pb.Notice) {
	previous := t.findNotice(key)
	if proto.Equal(previous, next) {
		return
	}
	if key.UserServer == t.options.ServerName {
		if previous != nil {
			t.adjustCounts(key, previous, -1)
			t.options.NotifyUser(previous.UserId, store.HashRoomID(previous.RoomId))
		}
		if next != nil && t.adjustCounts(key, next, +1) {
			t.options.NotifyUser(next.UserId, store.HashRoomID(next.RoomId))
		} else if next = nil; previous == nil {
			return
		}
	} else {
		t.ensurePeer(key.UserServer).addChange(key.Suffix)
	}
	t.rows.SetNotice(key, next)
	t.indexRing(key, previous, next)
}

// adjustCounts changes nothing, and reports false, if a count would exceed its limit.
func (t *Table) adjustCounts(key store.NoticeKey, notice *pb.Notice, delta int) bool {
	announcer := key.Announcer + "\x00"
	user := announcer + string(store.HashUserID(notice.UserId).GetUserPrefix())
	subjects := [...]struct {
		name         string
		limit, count int
	}{{name: announcer, limit: maxCountPerAnnouncer}, {name: user, limit: maxCountPerUser}, {name: user + notice.SenderId, limit: MaxCountPerSender}}
	for index := range subjects {
		count, err := t.rows.ReadCount(subjects[index].name)
		t.options.CheckStore(err)
		if subjects[index].count = count + delta; delta > 0 && count >= subjects[index].limit {
			return false
		}
	}
	for _, subject := range subjects {
		t.rows.SetCount(subject.name, subject.count)
	}
	return true
}

// closeNotice ends the listing of a notice for a local user. This server's own need no record of that.
func (t *Table) closeNotice(key store.NoticeKey, notice *pb.Notice) {
	if key.Announcer == t.options.ServerName {
		t.setNotice(key, nil)
		return
	}
	closed := proto.CloneOf(notice)
	closed.IsClosed = true
	t.setNotice(key, closed)
}

// closeInvite closes the notices of the invite with the ID in ended: that of the inviter's server, and this server's own.
func (t *Table) closeInvite(ended *pb.Notice) {
	for _, announcer := range []string{event.GetServerName(ended.SenderId), t.options.ServerName} {
		key := store.NewNoticeKey(announcer, ended)
		if notice := t.findNotice(key); notice != nil && bytes.Equal(notice.Id, ended.Id) {
			t.closeNotice(key, notice)
		}
	}
}

// ObserveMember follows a change of the member event of userID in state, if that event was or is an invite. A server also announces
// another server's invite to its own user, since a stored invite of release 0.3 has no announcement.
func (t *Table) ObserveMember(state *room.Graph, userID string) {
	if event.IsServerUserID(userID) { // It has no login.
		return
	}
	current, isLocalUser := state.GetMemberEvent(userID), t.isLocal(userID)
	notice := &pb.Notice{UserId: userID, RoomId: state.GetRoomID(), SenderId: current.Sender, Id: current.ID[:]}
	key := store.NewNoticeKey(t.options.ServerName, notice)
	if current.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE && (isLocalUser || t.isLocal(current.Sender)) {
		notice.RoomName = state.GetName()
		t.setNotice(key, notice)
		return
	}
	ended, hasEnded := room.FindEndedInvite(state, userID)
	notice.SenderId, notice.Id = ended.Sender, ended.ID[:]
	if hasEnded && isLocalUser {
		t.closeInvite(notice)
	}
	if hasEnded && (isLocalUser && !t.isRingingForOtherInvite(notice) || !isLocalUser && current.Membership != pb.RoomMembership_ROOM_MEMBERSHIP_JOIN) {
		t.StopRings(userID, notice.RoomId)
	}
	if notice.IsWithdrawal = hasEnded && !isLocalUser && t.isLocal(current.Sender) && !t.isLocal(ended.Sender); !notice.IsWithdrawal {
		notice = nil
	}
	t.setNotice(key, notice)
}

// isRingingForOtherInvite reports whether the user of ended has a ring and another server's open invite in that room. A server that is
// not in the room can learn of an ended invite long after the next one was announced.
func (t *Table) isRingingForOtherInvite(ended *pb.Notice) bool {
	return len(t.endsByTarget[ringTarget{ended.UserId, ended.RoomId}]) > 0 &&
		slices.ContainsFunc(t.listUserNotices(t.options.ServerName, store.HashUserID(ended.UserId)), func(stored store.StoredNotice) bool {
			return stored.RoomId == ended.RoomId && !stored.IsRing && !stored.IsClosed && stored.Key.Announcer != t.options.ServerName
		})
}

// CloseAll closes a local user's invitations and rings in a room.
func (t *Table) CloseAll(userID, roomID string) {
	for _, stored := range t.listUserNotices(t.options.ServerName, store.HashUserID(userID)) {
		if stored.RoomId == roomID {
			t.closeNotice(stored.Key, stored.Notice)
		}
	}
}

// EraseUser deletes the notices for a user of userServer. The announcers get the same erasure, and so do not send them again.
func (t *Table) EraseUser(userServer string, user store.UserHash) {
	for _, stored := range t.listUserNotices(userServer, user) {
		t.setNotice(stored.Key, nil)
	}
	t.rows.PurgeNotices() // It covers those that were deleted earlier.
}

func (t *Table) listUserNotices(userServer string, user store.UserHash) []store.StoredNotice {
	notices, err := store.ListUserNotices(t.options.GetStore(), userServer, user)
	t.options.CheckStore(err)
	return notices
}
