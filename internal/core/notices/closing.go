package notices

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Invariant: once a server has closed the ID of an invitation or a ring, it never stores or lists that ID again, under any announcer.
// Closing one ID hides no other. The tombstone is in the mirrored log. See journal/decisions/interfaces/closed-notices.md.

// clockDriftDivisor allows for two clocks whose rates differ by 0.1%.
const clockDriftDivisor = 1000

func (t *Table) isClosed(notice *pb.Notice) bool {
	isClosed, err := t.rows.IsClosed(store.NewClosedNotice(notice))
	t.options.CheckStore(err)
	return isClosed
}

// ReplayTombstone takes a tombstone of this server's log. Its notice may stay stored until the next sweep, so readers check both.
func (t *Table) ReplayTombstone(closed *pb.ClosedNotice) {
	if t.rows.SetClosed(closed, true); closed.IsRing {
		t.retainClosedRing(string(closed.Id))
	}
}

func (t *Table) logTombstones() {
	for _, closed := range t.unlogged {
		record := t.options.GetLogRecord(proto.Size(closed))
		record.ClosedNotices = append(record.ClosedNotices, closed)
	}
	t.unlogged = nil
}

// closeNotice writes the tombstone of notice, and deletes the row of key if that has the same ID.
func (t *Table) closeNotice(key store.NoticeKey, notice *pb.Notice) {
	if !t.isClosed(notice) {
		closed := store.NewClosedNotice(notice)
		t.ReplayTombstone(closed)
		if t.unlogged = append(t.unlogged, closed); t.isServing {
			t.logTombstones()
		}
	}
	if bytes.Equal(t.findNotice(key).GetId(), notice.Id) {
		t.setNotice(key, nil)
	}
}

// closeInvite is closeNotice for the notice of the inviter's server.
func (t *Table) closeInvite(invite *pb.Notice) {
	t.closeNotice(store.NewNoticeKey(event.GetServerName(invite.SenderId), invite), invite)
}

// mayBeClosedWithoutTombstone reports whether release 0.4 may have declined or erased another server's invite of a local user.
func (t *Table) mayBeClosedWithoutTombstone(invite *pb.Notice) bool {
	if copied := t.findNotice(store.NewNoticeKey(event.GetServerName(invite.SenderId), invite)); bytes.Equal(copied.GetId(), invite.Id) {
		return copied.IsClosed
	}
	erasure := t.options.FindErasure(invite.UserId)
	return erasure != nil && !erasure.HasClosedNotices
}

// CloseAll closes a local user's invitations and rings in a room.
func (t *Table) CloseAll(userID, roomID string) {
	for _, stored := range t.listUserNotices(t.options.ServerName, store.HashUserID(userID)) {
		if stored.RoomId == roomID && !stored.IsWithdrawal {
			t.closeNotice(stored.Key, stored.Notice)
		}
	}
}

// EraseUser closes the notices for the user of a new erasure, and that user's rings, which have its name. An announcer cannot tell which
// of its notices follow the erasure, so it sends them again, and closes those that the acknowledgement names.
func (t *Table) EraseUser(erasure *pb.Erasure) {
	user := store.UserHash(erasure.UserHash)
	for _, stored := range t.listUserNotices(erasure.Origin, user) {
		if erasure.Origin == t.options.ServerName || !erasure.HasClosedNotices {
			t.closeNotice(stored.Key, stored.Notice)
		} else {
			t.ensurePeer(erasure.Origin).addChange(stored.Key.Suffix)
		}
	}
	for target := range t.endsByTarget {
		t.closeRings(target, func(key store.NoticeKey, ring *pb.Notice) bool {
			return key.Announcer == erasure.Origin && store.HashUserID(ring.SenderId) == user
		})
	}
	t.rows.PurgeNotices() // It covers those that were deleted earlier.
}

// readInviteAgeMs returns a lower bound of the age of this server's invite. The event has its date, so a replay restores that too.
func (t *Table) readInviteAgeMs(notice *pb.Notice) int64 {
	invite, err := t.options.GetStore().FindControlEvent(store.HashRoomID(notice.RoomId), event.ID(notice.Id))
	if t.options.CheckStore(err); invite == nil || invite.Signed.RemovalElapsedUs == 0 {
		return 0
	}
	return max(t.options.GetElapsedTime().Sub(elapsed.Time(invite.Signed.RemovalElapsedUs)).Milliseconds(), 0)
}

// precedesErasure reports whether a received invitation is certainly older than its user's erasure. The transit and a downtime that the
// announcer has not measured only make it look younger, and such a downtime of this server leaves the order unknown.
func (t *Table) precedesErasure(notice *pb.Notice) bool {
	erasedAt := elapsed.Time(t.options.FindErasure(notice.UserId).GetRequestedElapsedUs())
	return notice.AgeMs > 0 && erasedAt != 0 && erasedAt >= t.options.ElapsedClock.GetGapEnd() &&
		notice.AgeMs-notice.AgeMs/clockDriftDivisor > t.options.GetElapsedTime().Sub(erasedAt).Milliseconds()
}

// HasUnsettled reports whether this server stores an invitation for the user of erasure, whose server has yet to acknowledge a change.
func (t *Table) HasUnsettled(erasure *pb.Erasure) bool {
	p := t.peers[erasure.Origin]
	return p != nil && p.isUnsent && len(t.listUserNotices(erasure.Origin, store.UserHash(erasure.UserHash))) > 0
}

// HasErasable reports whether EraseUser would close a notice for the local user userID, or a ring of that user.
func (t *Table) HasErasable(userID string) bool {
	for _, ends := range t.endsByTarget {
		for key := range ends {
			if t.findNotice(key).GetSenderId() == userID {
				return true
			}
		}
	}
	return len(t.listUserNotices(t.options.ServerName, store.HashUserID(userID))) > 0
}

// closeAcknowledged closes the notices of the acknowledged page whose IDs are in closedIDs.
func (p *peer) closeAcknowledged(closedIDs [][]byte) {
	t := p.table
	for _, id := range closedIDs {
		notice := p.sentNotices[string(id)]
		if notice == nil {
			continue
		}
		if t.closeNotice(store.NewNoticeKey(t.options.ServerName, notice), notice); t.options.FindErasure(notice.UserId) != nil {
			t.rows.PurgeNotices()
			t.options.RepeatErasure(notice.UserId)
		}
	}
	p.sentNotices = nil
}
