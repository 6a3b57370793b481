// Package notices tells a user's server of invites and rings, also if that server is not in the room.
//
// Each server owns a set of notices for the users of each server, and that server stores a copy. The owner derives the notices
// of invites from its rooms' resolved states, so a replay of its log restores them, and it sweeps the whole set on each link, which
// restores the copy. The inviter's server announces an invite, and deletes the notice once its state has another event for
// that user. It may be cut off or have left the room, so the user's server and the moderators' servers derive a withdrawal, which hides
// the invite's ID. A withdrawal ends if its cause is revoked. A decline, an answer and an erasure are final: see closing.go.
//
// The methods of Table run on the core's event loop.
package notices

import (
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
	// FindErasure returns the erasure of a user, or nil. RepeatErasure purges that user's deleted rows again.
	FindErasure   func(userID string) *pb.Erasure
	RepeatErasure func(userID string)
	// ConfirmErasures follows the acknowledgement of every change by a server.
	ConfirmErasures func(serverName string)
}

// Table has this server's notices, and its copies of other servers' notices.
type Table struct {
	options Options
	rows    store.NoticeWriter
	peers   map[string]*peer
	// busyPeers has the peers for which Flush may have work.
	busyPeers map[*peer]struct{}
	// isServing is set by the first Flush. unlogged has the tombstones that precede it, when the log takes no record.
	isServing bool
	unlogged  []*pb.ClosedNotice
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

// setNotice is the only write of a notice. next is nil for a deletion, and a closed one is deleted too.
func (t *Table) setNotice(key store.NoticeKey, next *pb.Notice) {
	if next != nil && t.isClosed(next) {
		next = nil
	}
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

// ObserveMember follows an event of userID in state that is an invite, or replaces one. A server also announces
// another server's invite to its own user, since a stored invite of release 0.3 has no announcement.
func (t *Table) ObserveMember(state *room.Graph, userID string) {
	if event.IsServerUserID(userID) { // It has no login.
		return
	}
	current, isLocalUser := state.GetMemberEvent(userID), t.isLocal(userID)
	answered, withdrawn := room.FindEndedInvites(state, userID)
	describeInvite := func(invite room.MemberEvent) *pb.Notice {
		return &pb.Notice{UserId: userID, RoomId: state.GetRoomID(), SenderId: invite.Sender, Id: invite.ID[:]}
	}
	if isLocalUser && answered.Sender != "" {
		t.closeInvite(describeInvite(answered))
	}
	var next *pb.Notice
	switch isInvited := current.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_INVITE; {
	case isInvited && (t.isLocal(current.Sender) || isLocalUser && !t.mayBeClosedWithoutTombstone(describeInvite(current))):
		next = describeInvite(current)
		next.RoomName = state.GetName()
	case len(withdrawn) > 0 && state.HasServer(t.options.ServerName) && (isLocalUser || state.HasModerator(t.options.ServerName)):
		next = describeInvite(withdrawn[0])
		next.IsWithdrawal, next.IsClosed = true, isLocalUser
		for _, earlier := range withdrawn[1:] {
			next.EarlierIds = append(next.EarlierIds, earlier.ID[:])
		}
	}
	t.setNotice(store.NewNoticeKey(t.options.ServerName, describeInvite(current)), next)
	if current.Membership != pb.RoomMembership_ROOM_MEMBERSHIP_INVITE {
		t.stopInviteeRings(ringTarget{userID, state.GetRoomID()}, answered.ID, current.Sender == userID)
	}
}

func (t *Table) listUserNotices(userServer string, user store.UserHash) []store.StoredNotice {
	notices, err := store.ListUserNotices(t.options.GetStore(), userServer, user)
	t.options.CheckStore(err)
	return notices
}
