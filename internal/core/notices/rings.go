package notices

import (
	"bytes"
	"crypto/rand"
	"maps"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// One caller may ring one user ringBurstCount times, and then once in each ringInterval.
	ringInterval, ringBurstCount = 12 * time.Second, 5
	// expiryInterval is that of the deletion of ended rings. Readers compare the end themselves.
	expiryInterval = time.Second
	// inviteIDProtocolVersion is the first protocol version whose rings have pb.Notice.InviteId.
	inviteIDProtocolVersion = 2
)

type ringTarget struct{ userID, roomID string }

type ringSource struct{ announcer, roomID string }

type ringPair struct{ callerID, userID string }

// rings indexes the stored rings, so that a join finds its own without a read.
type rings struct {
	endsByTarget map[ringTarget]map[store.NoticeKey]elapsed.Time
	keysBySource map[ringSource]map[store.NoticeKey]struct{}
	allowances   map[ringPair]clock.Allowance
	// closedRingEnds has, by ID, when each tombstone of a ring is deleted. It is zero until the next expireRings.
	closedRingEnds map[string]clock.Time
	// nextExpiryAt is zero until the run's first expireRings.
	nextExpiryAt clock.Time
}

func (t *Table) loadRings() error {
	t.rings = rings{
		endsByTarget: map[ringTarget]map[store.NoticeKey]elapsed.Time{}, keysBySource: map[ringSource]map[store.NoticeKey]struct{}{},
		allowances: map[ringPair]clock.Allowance{}, closedRingEnds: map[string]clock.Time{},
	}
	closedIDs, err := t.rows.ListClosedRings()
	if err != nil {
		return err
	}
	for _, id := range closedIDs {
		t.retainClosedRing(id)
	}
	stored, err := t.rows.ListRings()
	for _, ring := range stored {
		t.indexRing(ring.Key, nil, ring.Notice)
	}
	return err
}

// indexRing follows the replacement of previous by next, either of which may be nil.
func (r *rings) indexRing(key store.NoticeKey, previous, next *pb.Notice) {
	if next.GetIsRing() {
		target := ringTarget{next.UserId, next.RoomId}
		if r.endsByTarget[target] == nil {
			r.endsByTarget[target] = map[store.NoticeKey]elapsed.Time{}
		}
		r.endsByTarget[target][key] = elapsed.Time(next.EndElapsedUs)
		source := ringSource{key.Announcer, next.RoomId}
		if r.keysBySource[source] == nil {
			r.keysBySource[source] = map[store.NoticeKey]struct{}{}
		}
		r.keysBySource[source][key] = struct{}{}
	} else if previous.GetIsRing() {
		target := ringTarget{previous.UserId, previous.RoomId}
		if delete(r.endsByTarget[target], key); len(r.endsByTarget[target]) == 0 {
			delete(r.endsByTarget, target)
		}
		source := ringSource{key.Announcer, previous.RoomId}
		if delete(r.keysBySource[source], key); len(r.keysBySource[source]) == 0 {
			delete(r.keysBySource, source)
		}
	}
}

// AdmitRing charges one ring to the caller, and fails if it is above its rate.
func (t *Table) AdmitRing(callerID, userID string) error {
	pair := ringPair{callerID, userID}
	allowance := t.allowances[pair]
	if overdraft := allowance.Spend(t.options.Now, ringInterval, ringBurstCount*ringInterval); overdraft > 0 {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, overdraft, "%s has rung %s %d times, and may then ring once in %v", callerID, userID, ringBurstCount, ringInterval)
	}
	t.allowances[pair] = allowance
	return nil
}

// Ring replaces this server's ring of a user in a room. It needs the user, the room and the sender in ring, and takes ownership
// of it. A duration of zero only deletes. The result is closed once the user's server has the change, or is revoked.
func (t *Table) Ring(ring *pb.Notice, duration time.Duration) (settled <-chan struct{}) {
	ring.IsRing, ring.Id, ring.EndElapsedUs = true, make([]byte, len(event.ID{})), int64(t.options.GetElapsedTime().Add(duration))
	rand.Read(ring.Id)
	key, isLocal := store.NewNoticeKey(t.options.ServerName, ring), t.isLocal(ring.UserId)
	if duration == 0 || isLocal && t.options.IsInCall(ring.UserId, ring.RoomId) {
		ring = nil
	}
	t.setNotice(key, ring)
	if isLocal {
		return t.options.Pipeline.GetReleased()
	}
	return t.ensurePeer(key.UserServer).addWaiter()
}

// CancelRings deletes this server's rings in a room whose callers isSelected accepts.
func (t *Table) CancelRings(roomID string, isSelected func(callerID string) bool) {
	for key := range t.keysBySource[ringSource{t.options.ServerName, roomID}] {
		if ring := t.findNotice(key); ring != nil && isSelected(ring.SenderId) {
			t.setNotice(key, nil)
		}
	}
}

// StopRings closes the rings of a user in a room.
func (t *Table) StopRings(userID, roomID string) {
	t.closeRings(ringTarget{userID, roomID}, func(store.NoticeKey, *pb.Notice) bool { return true })
}

// stopInviteeRings follows a state in which the user of target has no open invite. That state may be old, so another server's ring
// ends only by the ID of the answered invite. A ring of release 0.4 has none, and ends if isAnswerCurrent.
func (t *Table) stopInviteeRings(target ringTarget, answeredID event.ID, isAnswerCurrent bool) {
	t.closeRings(target, func(key store.NoticeKey, ring *pb.Notice) bool {
		if key.Announcer == t.options.ServerName {
			return ring.InviteId != nil
		}
		version := t.options.Replication.EnsurePeer(key.Announcer).ProtocolVersion
		return bytes.Equal(ring.InviteId, answeredID[:]) || isAnswerCurrent && version != nil && *version < inviteIDProtocolVersion
	})
}

func (t *Table) closeRings(target ringTarget, isSelected func(store.NoticeKey, *pb.Notice) bool) {
	for key := range t.endsByTarget[target] {
		if ring := t.findNotice(key); ring != nil && isSelected(key, ring) {
			t.closeNotice(key, ring)
		}
	}
}

func (r *rings) retainClosedRing(id string) { r.closedRingEnds[id] = 0 }

// expireClosedRings keeps a tombstone for twice the longest ring, which covers an announcer's clock that its restart has stopped.
func (t *Table) expireClosedRings() {
	for id, end := range t.closedRingEnds {
		if end == 0 {
			t.closedRingEnds[id] = t.options.Now.Add(2 * limits.MaxRingDuration)
		} else if end <= t.options.Now {
			delete(t.closedRingEnds, id)
			t.rows.SetClosed(&pb.ClosedNotice{Id: []byte(id), IsRing: true}, false)
		}
	}
}

// expireRings also deletes the open rings of a run that follows an unmeasured downtime. Their announcers repeat those that last.
func (t *Table) expireRings() {
	if t.options.Now < t.nextExpiryAt {
		return
	}
	elapsedClock := t.options.ElapsedClock
	mayHaveMissedTime := t.nextExpiryAt == 0 && elapsedClock.GetGapEnd() == elapsedClock.PeekTimeAt(elapsedClock.GetStartTime())
	t.nextExpiryAt = t.options.Now.Add(expiryInterval)
	maps.DeleteFunc(t.allowances, func(_ ringPair, allowance clock.Allowance) bool { return allowance.IsFull(t.options.Now) })
	t.expireClosedRings()
	now := t.options.GetElapsedTime()
	for _, ends := range t.endsByTarget {
		for key, end := range ends {
			if end <= now || mayHaveMissedTime && !t.findNotice(key).GetIsClosed() {
				t.setNotice(key, nil)
			}
		}
	}
}

// GetRemainingMs returns the time from now to the end of a stored ring, or 0 after it.
func GetRemainingMs(ring *pb.Notice, now elapsed.Time) uint32 {
	return uint32(max(elapsed.Time(ring.EndElapsedUs).Sub(now).Milliseconds(), 0))
}
