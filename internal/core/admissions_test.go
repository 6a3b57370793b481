package core

import (
	"testing"

	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Server m accepts its own admissions unchecked, so its entries carry them.
func TestOnlyAModeratorsSignatureForThatUserPassesALock(t *testing.T) {
	runHall(t, abm, func(f *testFederation, roomID string) {
		m := f.servers["m"]
		m.attend("listed", roomID)
		f.servers["b"].attend("u", roomID)
		f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_INVITE)
		moderatorKey, ownKey := f.servers["a"].engine.options.GetSigningKey(), m.engine.options.GetSigningKey()
		lockID := inspectRoom(m, roomID, func(r *rooms.Room) *uint64 { return r.Admissions.GetGate().GetLockID() })
		otherLock := event.NewAdmission(roomID, "@lock:m", "@owner:a", false, new(*lockID+1), moderatorKey)
		otherLock.LockId = lockID
		for user, admission := range map[string]*pb.Admission{
			"valid":    event.NewAdmission(roomID, "@valid:m", "@owner:a", false, lockID, moderatorKey),
			"unsigned": {ModeratorId: "@owner:a", LockId: lockID},
			"key":      event.NewAdmission(roomID, "@key:m", "@owner:a", false, lockID, ownKey),
			"user":     event.NewAdmission(roomID, "@valid:m", "@owner:a", false, lockID, moderatorKey),
			"room":     event.NewAdmission("!other:a", "@room:m", "@owner:a", false, lockID, moderatorKey),
			"lock":     otherLock,
		} {
			must(0, inspectRoom(m, roomID, func(r *rooms.Room) error {
				m.engine.rooms.GuestRecords.CommitDecisions(roomID, r.GetState().ListHeadIDs(), &pb.KnockDecision{UserId: "@" + user + ":m", Admission: admission})
				return nil
			}))
			m.attend(user, roomID)
			f.expectCallEventCounts(roomID, "@"+user+":m", map[string]int{"a": 1, "b": 1})
		}
		f.expectRoster(roomID, abm[:2], "@listed:m", "@u:b", "@valid:m")
	})
}
