package call

import (
	"testing"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// replayedRoom is a room whose history is being replayed while isReplaying is set, and in which a kick of every user
// applies while hasKick is set.
type replayedRoom struct {
	*transcript
	isReplaying, hasKick bool
}

func (r *replayedRoom) HasLostEvents() bool { return true }
func (r *replayedRoom) IsResolving() bool   { return r.isReplaying }
func (r *replayedRoom) GetExclusion(entry *roster.Entry) pb.LeaveReason {
	return r.GetModeration(entry.UserID, entry.ID)
}

func (r *replayedRoom) GetModeration(string, event.MembershipID) pb.LeaveReason {
	if r.hasKick {
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	}
	return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
}

func TestReplayedKickEndsAMembershipOnlyIfItOutlastsTheReplay(t *testing.T) {
	for hasReturned, expected := range map[bool][]string{
		true:  {"to 1: attached"},
		false: {"commit leave @u1:a key 1 LEAVE_REASON_REMOVED_FROM_ROOM", "to 1: LEAVE_REASON_REMOVED_FROM_ROOM"},
	} {
		s := newTranscript(t, 10)
		replayed := &replayedRoom{transcript: s, isReplaying: true, hasKick: true}
		s.room.state, s.recovery = replayed, replayed
		s.recoverEntry(1, 1)
		s.lines = nil
		s.sendJoin(1, 1, true)
		s.sendJoin(2, 1, true)
		s.EndExcludedMemberships(s.room)
		s.expectLines("to 2: LEAVE_REASON_LEASE_EXPIRED")
		replayed.isReplaying, replayed.hasKick = false, !hasReturned
		s.EndExcludedMemberships(s.room)
		s.expectLines(expected...)
	}
}

func (r *replayedRoom) CheckOperation(operation roomsync.Operation, _ roomsync.Request) roomsync.Verdict {
	if r.isReplaying && operation == roomsync.UseState {
		return roomsync.Wait
	}
	return roomsync.Proceed
}
