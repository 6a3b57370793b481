package call

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var errUnready = apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the server is not ready")

func TestMembershipMovesIsReplacedAndExpires(t *testing.T) {
	s := newTranscript(t, 10)
	s.sendJoin(1, 1, false)
	s.expectLines("commit entry @u1:a key 1", "to 1: attached")
	s.sendJoin(11, 1, true)
	s.expectLines("to 1: detached", "to 1: closed", "to 11: attached")
	s.sendJoin(1, 1, true)
	s.expectLines("to 1: ERROR_CODE_UNAVAILABLE")
	s.sendJoin(21, 2, false)
	s.expectLines("commit leave @u1:a key 1 LEAVE_REASON_REPLACED", "commit entry @u1:a key 2", "to 11: detached", "to 11: LEAVE_REASON_REPLACED", "to 21: attached")
	s.SetTime(s.now.Add(limits.LeaseDelay - time.Millisecond))
	s.expectLines()
	s.SetTime(s.now.Add(time.Millisecond))
	s.expectLines("commit leave @u1:a key 2 LEAVE_REASON_LEASE_EXPIRED", "to 21: detached", "to 21: LEAVE_REASON_LEASE_EXPIRED")
}

func TestJoinsThatWaitTogetherAreAdmittedOneAtATimeAndInOrder(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		s := newTranscript(t, 2)
		if s.isBootstrapping = !isBusy; isBusy {
			s.busyError = ErrBusy
		}
		for number := range uint64(4) {
			s.sendJoin(number, 1, false)
		}
		s.sendLeave(0, 1)
		s.expectLines("commit leave @u0:a key 1 LEAVE_REASON_HANG_UP")
		s.busyError = nil
		s.finishEntry()
		s.ResumeJoins(roomID)
		s.expectLines("commit entry @u1:a key 1", "commit entry @u2:a key 1", "to 3: ERROR_CODE_LIMIT_EXCEEDED", "to 1: attached", "to 2: attached")
	}
}

func TestUnreadyServerRetainsOneJoinForEachSessionAsAKeepAlive(t *testing.T) {
	s := newTranscript(t, 10)
	s.readyError = errUnready
	s.sendJoin(1, 1, false)
	s.sendJoin(1, 2, false)
	s.sendJoin(2, 1, true)
	s.sendJoin(3, 1, true)
	s.closeSession(s.edge, 3)
	if s.expectLines("to 1: ERROR_CODE_UNAVAILABLE", "to 1: ERROR_CODE_UNAVAILABLE"); len(s.parked) != 3 {
		t.Errorf("%d joins are kept, expected 3", len(s.parked))
	}
	s.readyError = nil
	s.recoverEntry(1, 2)
	s.recoverEntry(2, 1)
	s.recoverEntry(3, 1)
	s.recoverEntry(4, 1)
	s.lines = nil
	s.expectLines("commit leave @u4:a key 1 LEAVE_REASON_LEASE_EXPIRED", "to 2: attached")
}

// The device may keep either connection, and waits there for an answer.
func TestParkedResumeThatANewerConnectionReplacesIsAnswered(t *testing.T) {
	s := newTranscript(t, 10)
	s.readyError = errUnready
	s.sendJoin(1, 1, true)
	s.expectLines()
	s.sendJoin(11, 1, true)
	s.expectLines("to 1: ERROR_CODE_UNAVAILABLE")
	s.sendJoin(1, 1, true)
	s.expectLines("to 1: ERROR_CODE_UNAVAILABLE")
	s.readyError = nil
	s.recoverEntry(1, 1)
	s.lines = nil
	s.expectLines("to 11: attached")
}

// The edge of a connection that its device has abandoned may be the last to reach a new leader.
func TestDeviceTakesItsMembershipFromAConnectionThatAnEdgeResumedLater(t *testing.T) {
	for _, isParked := range []bool{false, true} {
		s := newTranscript(t, 10)
		if isParked {
			s.readyError = errUnready
		} else {
			s.sendJoin(21, 1, false)
			s.closeSession(s.edge, 21)
		}
		s.ensureSession(11)
		s.sendRequest(1, newJoin(0, 1, true))
		s.finalizeBatch()
		s.lines = nil
		s.SetTime(s.now.Add(time.Second))
		s.sendJoin(11, 1, true)
		if isParked {
			s.expectLines("to 1: ERROR_CODE_UNAVAILABLE")
		} else {
			s.expectLines("to 1: detached", "to 1: closed", "to 11: attached")
		}
	}
}

func TestIndexesFollowTheJoinStatesUnderRandomInputs(t *testing.T) {
	stateCounts := make(map[joinState]int)
	for seed := range uint64(200) {
		s, random := newTranscript(t, 3), rand.New(rand.NewPCG(seed, 0))
		var joins []*Join
		for range 100 {
			number, key := 10*random.Uint64N(3)+random.Uint64N(4), byte(random.IntN(4))
			switch random.IntN(10) {
			case 0, 1, 2:
				s.sendJoin(number, key, random.IntN(3) == 0)
				joins = append(joins, s.edge.sessions[number].join)
			case 3:
				s.sendLeave(number, key)
			case 4:
				s.closeSession(s.edge, number)
			case 5:
				s.readyError, s.busyError = []error{nil, nil, errUnready}[random.IntN(3)], []error{nil, ErrBusy}[random.IntN(2)]
				s.ResumeJoins("")
			case 6:
				s.finishEntry()
				s.isBootstrapping = random.IntN(2) == 0
			case 7:
				if id := event.ComputeMembershipID(roomID, formatUserID(number), "phone", newPublicKey(key)); !s.HasMembership(id) && s.leaves[id] == 0 {
					s.recoverEntry(number, key)
				}
			default:
				s.SetTime(s.now.Add(time.Duration(random.IntN(3000)) * time.Millisecond))
				s.Tick()
				s.finalizeBatch()
			}
			s.executeEffects()
			for _, j := range joins {
				if j != nil {
					stateCounts[j.state]++
					s.checkIndexes(j)
				}
			}
			if len(s.memberships) != s.room.own.CountEntries() || s.leases.Len()+s.CountAbsentMemberships() != len(s.memberships) {
				t.Fatalf("seed %d: %d entries have %d memberships and %d leases", seed, s.room.own.CountEntries(), len(s.memberships), s.leases.Len())
			}
		}
	}
	// The three other states end within their iteration.
	if len(stateCounts) != 6 || stateCounts[joinQueued]+stateCounts[joinBootstrapped]+stateCounts[joinCommitting] > 0 {
		t.Errorf("the states between two iterations are %v, expected all but the queued and the committing ones", stateCounts)
	}
}

func (s *transcript) checkIndexes(j *Join) {
	isParked, isBound := j.state == joinParked || j.state == joinRetained, j.state == joinBound || j.state == joinAttached
	bound := s.memberships[j.ID]
	if isParked != (s.parked[j.ID] == j) || isBound != (j.session.join == j && bound != nil && bound.session == j.session && j.session.membership == bound) ||
		(j.state != joinEnded && j.session.join != j) {
		s.t.Fatalf("the indexes disagree with a join in state %d after\n%s", j.state, strings.Join(s.lines, "\n"))
	}
}

// expireMember joins with key on the session number, and lets the lease fire.
func (s *transcript) expireMember(number uint64, key byte) {
	s.sendJoin(number, key, false)
	s.finalizeBatch()
	s.SetTime(s.now.Add(limits.LeaseDelay))
	s.finalizeBatch()
	s.lines = nil
}

func newRejoin(key, previousKey byte) *pb.ClientMessage {
	rejoin := newJoin(1, key, false)
	rejoin.GetJoin().IsRejoin, rejoin.GetJoin().PreviousPublicKey = true, newPublicKey(previousKey)
	return rejoin
}

func TestOnlyTheFirstRejoinOfAnExpiredMembershipSkipsAdmission(t *testing.T) {
	s := newTranscript(t, 10)
	s.expireMember(1, 1)
	s.FinishBatch(s.edge, &pb.EdgeBatch{IsOverloaded: true}, nil)
	s.sendRequest(2, newRejoin(2, 1))
	s.sendRequest(1, newRejoin(2, 7))
	s.sendJoin(3, 1, true)
	s.expectLines("to 2: ERROR_CODE_UNAVAILABLE", "to 1: ERROR_CODE_UNAVAILABLE", "to 3: LEAVE_REASON_LEASE_EXPIRED")
	s.sendRequest(1, newRejoin(2, 1))
	s.expectLines("commit entry @u1:a key 2", "to 1: attached")
	s.sendRequest(11, newRejoin(3, 1))
	s.expectLines("to 11: ERROR_CODE_UNAVAILABLE")
	s.FinishBatch(s.edge, &pb.EdgeBatch{}, nil)
	s.sendRequest(2, newRejoin(2, 1))
	s.expectLines("commit entry @u2:a key 2", "to 2: attached")
}

func TestUnprovenRejoinIsAdmittedAsANewJoin(t *testing.T) {
	s := newTranscript(t, 10)
	s.FinishBatch(s.edge, &pb.EdgeBatch{IsOverloaded: true}, nil)
	s.sendRequest(1, newRejoin(2, 7))
	if outputs := s.edge.outputs; len(outputs) != 1 || !outputs[0].IsRejoinUnproven {
		t.Fatalf("the outputs are %v, expected one refusal with is_rejoin_unproven", outputs)
	}
	s.expectLines("to 1: ERROR_CODE_UNAVAILABLE")
	s.HandleInput(s.edge, &pb.SessionInput{Session: 1, Body: &pb.SessionInput_Request{Request: newRejoin(2, 7)}, IsAdmittedAsNewJoin: true}, s.now, nil)
	s.executeEffects()
	s.expectLines("commit entry @u1:a key 2", "to 1: attached")
}

// A paused node wakes with the device's abandoned connection. Its last keep-alive is later than the date of the new connection's Join,
// which is the start of the handshake.
func TestWokenEdgeTakesNoMembershipFromALaterJoin(t *testing.T) {
	s := newTranscript(t, 10)
	later := newJoin(1, 1, false)
	later.GetJoin().AgeMs = 9000
	s.sendRequest(1, later)
	s.finalizeBatch()
	s.lines = nil

	s.SetTime(s.now.Add(time.Second))
	s.ensureSession(11)
	abandoned := newJoin(0, 1, true)
	abandoned.GetJoin().AgeMs = 10_000
	s.HandleInput(s.edge, &pb.SessionInput{Session: 11, Body: &pb.SessionInput_Request{Request: abandoned}, OriginalAgeMs: 50}, s.now, nil)
	s.expectLines("to 11: ERROR_CODE_UNAVAILABLE")
}

// The device's clock counted a forward step of its wall clock as a suspend, so age_ms is 60 s too high.
func TestLaterJoinWithAnInexactAgeReplacesAnEarlierOne(t *testing.T) {
	s := newTranscript(t, 10)
	earlier, later := newJoin(1, 1, false), newJoin(1, 2, false)
	earlier.GetJoin().AgeMs, earlier.GetJoin().DecidedAtUs = 1, 1_000_000
	later.GetJoin().AgeMs, later.GetJoin().MinAgeMs, later.GetJoin().DecidedAtUs = 61_000, 1000, 6_000_000
	s.sendRequest(1, earlier)
	s.expectLines("commit entry @u1:a key 1", "to 1: attached")
	s.SetTime(s.now.Add(6 * time.Second))
	s.sendRequest(11, later)
	s.expectLines("commit leave @u1:a key 1 LEAVE_REASON_REPLACED", "commit entry @u1:a key 2", "to 1: detached", "to 1: LEAVE_REASON_REPLACED", "to 11: attached")
}

func TestLeaveOfASuspendedUserWithoutAMembershipWritesNoEvent(t *testing.T) {
	s := newTranscript(t, 10)
	s.sendLeave(1, 1)
	s.expectLines("commit leave @u1:a key 1 LEAVE_REASON_HANG_UP")
	s.accessError = apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "the user is suspended")
	s.sendLeave(1, 2)
	s.expectLines()
}
