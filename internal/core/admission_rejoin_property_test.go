package core

import (
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var rejoinSeedCount = flag.Uint64("rejoin-seeds", 24, "the number of seeds of TestRandomSchedulesKeepTheRejoinInvariant")

// rejoinSchedule applies random decisions and faults to the phone of @u:b. The moderators are on a and c.
type rejoinSchedule struct {
	*testFederation
	random   *mathrand.Rand
	home     *testServer
	roomID   string
	rollBack func()
	steps    []string
	// first is the membership that the user requested, and phone is the last one of its series. Both are nil between two series.
	first, phone *testDevice
	// unseenIDs has the decisions that home has not had while first was live.
	unseenIDs []event.ID
	// hasSparedDecision is set once first has outlasted a decision that arrived after its join.
	hasSparedDecision, hasLostDisk bool
}

// The invariant: after a heal, a device that has rejoined automatically is in the call exactly if its server had every
// decision about it while its first membership was live. A disk loss may destroy the proof for one that arrived after the join.
func TestRandomSchedulesKeepTheRejoinInvariant(t *testing.T) {
	for seed := range *rejoinSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runFederation(t, abc, func(f *testFederation) {
				s := &rejoinSchedule{testFederation: f, random: mathrand.New(mathrand.NewPCG(seed, 0)), home: f.servers["b"], roomID: f.shareRoom(abc...)}
				must(0, s.home.joinRoom("other", s.roomID))
				must(f.servers["a"].engine.SetPowerLevel(f.t.Context(), s.roomID, "@owner:a", "@u:c", 50))
				s.rollBack = s.home.prepareRollback()
				for range 3 {
					s.runSeries()
				}
			})
		})
	}
}

func (s *rejoinSchedule) runSeries() {
	for range s.random.IntN(4) {
		s.applyDecision()
	}
	for range s.random.IntN(3) {
		s.changeLinks()
	}
	s.first = s.joinDevice("phone")
	s.phone = s.first
	s.observeFirstMembership()
	s.hasSparedDecision, s.hasLostDisk = false, false
	actions := []func(){s.applyDecision, s.removeLaptop, s.changeLinks, s.changeLinks, s.expirePhone, s.rejoinPhone, s.reloadPhone, s.restartHome, s.restartHome}
	for range 2 + s.random.IntN(7) {
		actions[s.random.IntN(len(actions))]()
		s.observeFirstMembership()
	}
	if s.phone == s.first {
		s.expirePhone()
	}
	if s.random.IntN(2) == 0 {
		s.rejoinPhone()
	}
	s.healLinks()
	s.rejoinPhone()
	isExpected, isDecidable := len(s.unseenIDs) == 0, len(s.unseenIDs) > 0 || !s.hasSparedDecision || !s.hasLostDisk
	if isInCall := slices.Contains(s.home.listUsers(s.roomID), "@u:b"); isInCall != isExpected && isDecidable {
		view := s.phone.getView()
		s.t.Fatalf("isInCall = %t with the end reason %v and the error %v, expected %t after: %s", isInCall, view.endReason, view.lastReply.GetError(), isExpected, strings.Join(s.steps, "; "))
	}
	if s.isPhoneLive() {
		s.phone.leave()
	}
	s.first, s.phone = nil, nil
	s.recordStep(time.Second, "end of the series")
}

func (s *rejoinSchedule) recordStep(delay time.Duration, format string, arguments ...any) {
	s.steps = append(s.steps, fmt.Sprintf(format, arguments...))
	time.Sleep(delay)
}

func (s *rejoinSchedule) isPhoneLive() bool {
	view := s.phone.getView()
	return view.endReason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && view.lastReply.GetReceipt() != nil
}

func (s *rejoinSchedule) observeFirstMembership() {
	if s.phone != s.first || !s.isPhoneLive() {
		return
	}
	previousCount := len(s.unseenIDs)
	s.unseenIDs = inspectRoom(s.home, s.roomID, func(r *rooms.Room) []event.ID { return slices.DeleteFunc(s.unseenIDs, r.GetState().Has) })
	s.hasSparedDecision = s.hasSparedDecision || len(s.unseenIDs) < previousCount
}

func (s *rejoinSchedule) selectModerator() (server *testServer, userID string) {
	if s.random.IntN(2) == 0 {
		return s.servers["a"], "@owner:a"
	}
	return s.servers["c"], "@u:c"
}

func (s *rejoinSchedule) applyDecision() {
	server, moderatorID := s.selectModerator()
	isJoined := slices.ContainsFunc(must(server.engine.GetRoom(s.t.Context(), s.roomID, moderatorID)).Members, func(member *pb.RoomMember) bool {
		return member.UserId == "@u:b" && member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
	})
	var receipt *pb.Receipt
	switch choice := s.random.IntN(6); {
	case choice == 0 || !isJoined:
		receipt = must(server.engine.RemoveFromCall(s.t.Context(), s.roomID, moderatorID, "", ""))
		s.recordStep(2*time.Second, "%s ends the call", server.name)
	case choice < 3:
		deviceID := []string{"", "phone"}[choice-1]
		receipt = must(server.engine.RemoveFromCall(s.t.Context(), s.roomID, moderatorID, "@u:b", deviceID))
		s.recordStep(2*time.Second, "%s removes device %q", server.name, deviceID)
	default:
		receipt = must(server.engine.ChangeMember(s.t.Context(), s.roomID, moderatorID, "@u:b", requests.ActionLeave, ""))
		s.recordStep(2*time.Second, "%s kicks", server.name)
		if choice == 3 {
			must(server.engine.ChangeMember(s.t.Context(), s.roomID, moderatorID, "@u:b", requests.ActionInvite, ""))
			s.recordStep(time.Second, "%s invites", server.name)
		}
		if choice == 4 {
			s.recordStep(time.Second, "room join with error %v", s.home.joinRoom("u", s.roomID))
		}
	}
	s.unseenIDs = append(s.unseenIDs, event.ID(receipt.EventId))
}

func (s *rejoinSchedule) joinDevice(deviceID string) *testDevice {
	device := &testDevice{server: s.home, userID: "@u:b", deviceID: deviceID, roomID: s.roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
	rand.Read(device.publicKey)
	device.connect(false)
	s.recordStep(10*time.Second, "%s joins", deviceID)
	return device
}

func (s *rejoinSchedule) removeLaptop() {
	laptop := s.joinDevice("laptop")
	server, moderatorID := s.selectModerator()
	_, err := server.engine.RemoveFromCall(s.t.Context(), s.roomID, moderatorID, "@u:b", "laptop")
	laptop.leave()
	s.recordStep(time.Second, "%s removes the laptop with error %v", server.name, err)
}

func (s *rejoinSchedule) changeLinks() {
	if index := s.random.IntN(4); index < len(abc) {
		s.servers[abc[index]].isolate()
		s.recordStep(time.Second, "%s is cut off", abc[index])
	} else {
		s.healLinks()
	}
}

func (s *rejoinSchedule) healLinks() {
	for _, pair := range [][2]string{{"a", "b"}, {"a", "c"}, {"b", "c"}} {
		if s.getLink(pair[0], pair[1]) == nil {
			s.connect(pair[0], pair[1])
		}
	}
	s.recordStep(15*time.Second, "heal")
}

func (s *rejoinSchedule) expirePhone() {
	s.phone.stopKeepAlives()
	s.recordStep(limits.LeaseDelay+2*limits.ResumeGrace, "expiry")
}

func (s *rejoinSchedule) rejoinPhone() {
	if s.phone.getView().lastReply.GetError().GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
		s.phone.connect(false)
		s.recordStep(10*time.Second, "retry")
	}
	if s.phone.getView().endReason == pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
		s.phone = s.phone.rejoinWithContext()
		s.recordStep(10*time.Second, "rejoin")
	}
}

func (s *rejoinSchedule) reloadPhone() {
	hasLeave := s.random.IntN(2) == 0
	if !s.isPhoneLive() {
		return
	}
	if hasLeave {
		s.phone.send(&pb.ClientMessage{RequestId: 2, Body: &pb.ClientMessage_Leave{Leave: &pb.Leave{RoomId: s.roomID, PublicKey: s.phone.publicKey, MayRejoin: true}}})
	}
	s.phone = s.phone.rejoinWithContext()
	s.recordStep(10*time.Second, "reload with hasLeave=%t", hasLeave)
}

func (s *rejoinSchedule) restartHome() {
	wasLive, hasDiskLoss, isIsolated, hasReload := s.isPhoneLive(), s.random.IntN(4) > 0, s.random.IntN(2) == 0, s.random.IntN(3) == 0
	if hasDiskLoss {
		s.rollBack()
		s.hasLostDisk = true
	} else {
		s.home.restart()
	}
	if isIsolated {
		s.home.isolate()
	}
	s.rollBack = s.home.prepareRollback()
	delay := time.Duration(3+20*s.random.IntN(2)) * time.Second
	s.recordStep(delay, "restart with hasDiskLoss=%t isIsolated=%t hasReload=%t delay=%v", hasDiskLoss, isIsolated, hasReload, delay)
	if wasLive && hasReload {
		s.phone = s.phone.rejoinWithContext()
	} else if wasLive {
		s.phone.connect(true)
	}
	time.Sleep(20 * time.Second)
}
