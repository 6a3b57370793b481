package call

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// roomWithRemoval is a room in which a moderator has removed the membership removedID.
type roomWithRemoval struct {
	*transcript
	removedID event.MembershipID
}

func (r *roomWithRemoval) GetModeration(_ string, id event.MembershipID) pb.LeaveReason {
	if id.GetPrefix() == r.removedID.GetPrefix() {
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	}
	return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
}

// reloadPage replaces the membership with key by a rejoin with the next key. hasLeave is false if the hang-up is lost.
func (s *transcript) reloadPage(key byte, hasLeave bool) {
	if hasLeave {
		s.sendLeave(1, key)
	}
	s.SetTime(s.now.Add(time.Second))
	rejoin := newRejoin(key+1, key)
	rejoin.GetJoin().AgeMs = 1
	s.sendRequest(1, rejoin)
	s.finalizeBatch()
}

func TestRemovalThatArrivesAfterSeveralReloadsEndsTheLastMembership(t *testing.T) {
	for _, hasLeave := range []bool{true, false} {
		s := newTranscript(t, 10)
		s.sendJoin(1, 1, false)
		s.finalizeBatch()
		firstID := s.membershipsOf[formatUserID(1)][0].entry.ID
		for key := byte(1); key <= 3; key++ {
			s.reloadPage(key, hasLeave)
		}
		live := s.membershipsOf[formatUserID(1)]
		if len(live) != 1 || !bytes.Equal(live[0].entry.Content.PublicKey, newPublicKey(4)) {
			t.Fatalf("hasLeave is %t: expected one membership, with key 4, after %q", hasLeave, s.lines)
		}
		s.room.state = &roomWithRemoval{s, firstID}
		s.RecheckRoom(s.room)
		s.EndExcludedMemberships(s.room)
		s.finalizeBatch()
		if expected := "commit leave @u1:a key 4 LEAVE_REASON_REMOVED_FROM_CALL"; !slices.Contains(s.lines, expected) {
			t.Errorf("hasLeave is %t: got %q, expected %q", hasLeave, s.lines, expected)
		}
	}
}

// A recheck visits every local member, so a storm of rejoins would be quadratic in a large call.
func TestRejoinWithAContextRechecksNoOtherMember(t *testing.T) {
	s := newTranscript(t, 10)
	s.sendJoin(1, 1, false)
	s.finalizeBatch()
	s.SetTime(s.now.Add(time.Second))
	rejoin := newRejoin(2, 1)
	rejoin.GetJoin().AgeMs = 1
	rejoin.GetJoin().RejoinContext = wire.Encode(s.membershipsOf[formatUserID(1)][0].continueSeries(maxContextPredecessorCount))
	s.room.mayExcludeOwn = false
	s.sendRequest(1, rejoin)
	if live := s.membershipsOf[formatUserID(1)][0]; live.predecessor == nil || s.room.mayExcludeOwn {
		t.Errorf("the predecessor is %v and mayExcludeOwn is %t after %q, expected a predecessor and false", live.predecessor, s.room.mayExcludeOwn, s.lines)
	}
}

func TestRejoinAfterAHangUpDoesNotSkipAdmission(t *testing.T) {
	s := newTranscript(t, 10)
	s.sendJoin(1, 1, false)
	s.reloadPage(1, true)
	s.sendLeave(1, 2)
	s.finalizeBatch()
	s.lines = nil
	s.FinishBatch(s.edge, &pb.EdgeBatch{IsOverloaded: true}, nil)
	s.sendRequest(1, newRejoin(3, 2))
	s.expectLines("to 1: ERROR_CODE_UNAVAILABLE")
}

// roomWithCallEnd is a room in which a moderator has ended the call, by an event that names no membership.
type roomWithCallEnd struct{ *transcript }

func (r *roomWithCallEnd) GetGraph() Graph             { return r }
func (*roomWithCallEnd) HasCallEndAfter([][]byte) bool { return true }

func TestReloadDoesNotRestartACallThatEndedAfterItsHangUp(t *testing.T) {
	s := newTranscript(t, 10)
	s.sendJoin(1, 1, false)
	leave := &pb.Leave{RoomId: roomID, PublicKey: newPublicKey(1), MayRejoin: true}
	s.sendRequest(1, &pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Leave{Leave: leave}})
	s.finalizeBatch()
	s.lines, s.room.state = nil, &roomWithCallEnd{s}
	s.sendRequest(1, newRejoin(2, 1))
	s.expectLines("to 1: LEAVE_REASON_CALL_ENDED")
}

// The page has no snapshot of the membership with key 3, so its next rejoin names key 2.
func TestRejoinThatNamesAnEarlierPredecessorUndoesNoRemoval(t *testing.T) {
	for name, test := range map[string]struct {
		removedKey byte
		hasLeave   bool
	}{
		"key 1 is removed after the hang-up":  {1, true},
		"key 1 is removed without a hang-up":  {1, false},
		"key 3 is removed before the hang-up": {3, false},
	} {
		s := newTranscript(t, 10)
		removeMembership := func() {
			s.room.state = &roomWithRemoval{s, event.ComputeMembershipID(roomID, formatUserID(1), "phone", newPublicKey(test.removedKey))}
			s.RecheckRoom(s.room)
			s.EndExcludedMemberships(s.room)
			s.finalizeBatch()
		}
		s.sendJoin(1, 1, false)
		s.reloadPage(1, true)
		s.reloadPage(2, true)
		if test.removedKey == 3 {
			s.endMembership(s.membershipsOf[formatUserID(1)][0], pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL)
			removeMembership()
		} else if test.hasLeave {
			s.sendLeave(1, 3)
		}
		s.SetTime(s.now.Add(time.Second))
		rejoin := newRejoin(4, 2)
		rejoin.GetJoin().AgeMs = 1
		s.sendRequest(1, rejoin)
		s.finalizeBatch()
		removeMembership()
		if s.CountMemberships() != 0 || !slices.Contains(s.lines[len(s.lines)-2:], "to 1: LEAVE_REASON_REMOVED_FROM_CALL") {
			t.Errorf("%s: got %q, expected the removal of key 4", name, s.lines)
		}
		if test.removedKey == 3 && slices.Contains(s.lines, "commit entry @u1:a key 4") {
			t.Errorf("%s: key 4 was admitted after the removal", name)
		}
	}
}
