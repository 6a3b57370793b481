package core

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

const (
	reasonNone            = pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	reasonRemovedFromRoom = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
)

func (f *testFederation) requireRoomVersion4() {
	must(0, f.holder.Install(must(f.holder.Get().RaiseMinimumRoomVersion(f.authority, event.RoomVersion4)).Encode()))
}

// runHall runs test with a public room of version 4 that @owner:a has created.
func runHall(t *testing.T, names []string, test func(f *testFederation, roomID string)) {
	runFederation(t, names, func(f *testFederation) {
		f.requireRoomVersion4()
		test(f, f.servers["a"].createRoom())
	})
}

// attend returns once every connected server shows the new device.
func (s *testServer) attend(user, roomID string) *testDevice {
	device := s.join(user, roomID)
	time.Sleep(2 * time.Second)
	return device
}

func (f *testFederation) setJoinRule(roomID string, rule pb.JoinRule) {
	must(f.servers["a"].engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", rule))
	time.Sleep(time.Second)
}

func (s *testServer) countControlEvents(roomID string) int {
	return len(slices.DeleteFunc(s.listHistory(roomID), func(stored *event.Event) bool { return stored.Stream.Class != event.ClassControl }))
}

func (d *testDevice) expectDenial(expected pb.DenialCause) {
	d.server.federation.t.Helper()
	time.Sleep(time.Second)
	if refusal := d.getView().lastReply.GetError(); refusal.GetDenial().GetCause() != expected {
		d.server.federation.t.Errorf("the join of %s has the error %v, expected the denial %v", d.userID, refusal, expected)
	}
}

func TestAttendeesWriteOneControlEventForEachServer(t *testing.T) {
	runHall(t, abc, func(f *testFederation, roomID string) {
		a := f.servers["a"]
		initialCount := a.countControlEvents(roomID)
		for index := range 12 {
			f.servers[abc[index%3]].visitCall(fmt.Sprint("past", index), roomID)
		}
		first, second := f.servers["b"].attend("u", roomID), f.servers["c"].attend("u", roomID)
		f.expectRoster(roomID, abc, "@u:b", "@u:c")
		f.expectSameView(first, second)
		if count := a.countControlEvents(roomID) - initialCount; count != len(abc) {
			f.t.Errorf("the attendees wrote %d control events, expected %d", count, len(abc))
		}
		var memberIDs []string
		for _, member := range must(a.engine.GetRoom(f.t.Context(), roomID, "@owner:a")).Members {
			memberIDs = append(memberIDs, member.UserId)
		}
		if expected := []string{"@owner:a", "@u:b", "@u:c"}; !slices.Equal(memberIDs, expected) {
			f.t.Errorf("the members are %v, expected %v", memberIDs, expected)
		}
	})
}

// Erasure deletes only call events from the log.
func TestEntryOfAServerLogsItsAttendeeOnlyInCallEvents(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		b := f.servers["b"]
		b.observeLogRecord = func(payload []byte) {
			record := &pb.LogRecord{}
			must(0, proto.Unmarshal(payload, record))
			record.Events = slices.DeleteFunc(record.Events, func(signed *pb.SignedEvent) bool { return must(event.Decode(signed)).Stream.Class == event.ClassCall })
			if bytes.Contains(must(proto.Marshal(record)), []byte("@zoe:b")) {
				f.t.Errorf("the log names the attendee in %v", record)
			}
		}
		b.visitCall("zoe", roomID)
		f.expectCallEventCounts(roomID, "@zoe:b", map[string]int{"a": 2})
	})
}

func TestAttendanceCountsTowardNoRoomLimit(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, _ string) {
		for index := range testLimits.MaxRoomsPerUser + 2 {
			roomID, _, err := f.servers["a"].engine.CreateRoom(f.t.Context(), fmt.Sprintf("@owner%d:a", index), "", pb.JoinRule_JOIN_RULE_PUBLIC, 0)
			device := f.servers["b"].attend("u", must(roomID, err))
			f.expectRoster(roomID, abc[:2], "@u:b")
			device.leave()
		}
	})
}

func TestLockKeepsPresentAndRecentAttendeesOnly(t *testing.T) {
	runHall(t, abc, func(f *testFederation, roomID string) {
		a, b, c := f.servers["a"], f.servers["b"], f.servers["c"]
		b.visitCall("earlier", roomID)
		present, cutOff, removed := b.attend("present", roomID), c.attend("cut", roomID), b.attend("removed", roomID)
		c.isolate()
		time.Sleep(time.Minute)
		b.visitCall("reloading", roomID)
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@removed:b", ""))
		concurrent := c.attend("concurrent", roomID)
		f.expectRoster(roomID, abc[:2], "@present:b")
		f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_INVITE)
		f.healAll()
		concurrent.expectEndReason(reasonRemovedFromRoom)
		removed.expectEndReason(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL)
		cutOff.expectEndReason(reasonNone)

		// The rejoin names the lock as its parent, and repeating the lock keeps those who have left since.
		present.expireLease()
		time.Sleep(2 * time.Minute)
		f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_INVITE)
		controlCount := a.countControlEvents(roomID)
		present.rejoinAfterEnd()
		b.attend("reloading", roomID)
		for _, user := range []string{"earlier", "removed", "nonmember"} {
			b.join(user, roomID).expectDenial(pb.DenialCause_DENIAL_CAUSE_NOT_INVITED)
		}
		f.expectRoster(roomID, abc, "@cut:c", "@present:b", "@reloading:b")
		if count := a.countControlEvents(roomID) - controlCount; count != 0 {
			f.t.Errorf("the kept attendees wrote %d control events, expected 0", count)
		}
	})
}

func TestLockAfterARestartIgnoresAnotherServersClockOffset(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 90 * time.Second, time.Hour} {
		runHall(t, abc[:2], func(f *testFederation, roomID string) {
			a, b := f.servers["a"], f.servers["b"]
			b.clock = offsetWallClock{f.clock, offset}
			b.restart()
			time.Sleep(5 * time.Second)
			b.visitCall("earlier", roomID)
			b.attend("present", roomID)
			time.Sleep(2 * time.Minute)
			b.visitCall("recent", roomID)
			a.restart()
			time.Sleep(5 * time.Second)
			f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_INVITE)
			b.attend("earlier", roomID)
			b.attend("recent", roomID)
			if users := a.listUsers(roomID); slices.Contains(users, "@earlier:b") || !slices.Contains(users, "@recent:b") {
				t.Errorf("with an offset of %v the call has %v, expected the user who left 5 s before the lock, and not the one who left 2 minutes before", offset, users)
			}
		})
	}
}

func TestLockByAServerThatHasJustEnteredKeepsTheAttendees(t *testing.T) {
	runHall(t, abc, func(f *testFederation, roomID string) {
		a, b, c := f.servers["a"], f.servers["b"], f.servers["c"]
		b.attend("u", roomID)
		must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@chair:c", 50))
		link := f.getLink("b", "c")
		link.configure(func() { link.extraDelay = 500 * time.Millisecond })
		must(0, c.joinRoom("chair", roomID))
		must(c.engine.SetJoinRule(f.t.Context(), roomID, "@chair:c", pb.JoinRule_JOIN_RULE_INVITE))
		time.Sleep(5 * time.Second)
		f.expectRoster(roomID, abc, "@u:b")
	})
}

func TestEntryWithParentsBeforeALockIsNotShown(t *testing.T) {
	runHall(t, abm, func(f *testFederation, roomID string) {
		m := f.servers["m"]
		m.attend("listed", roomID)
		f.servers["b"].attend("u", roomID)
		// Server m never takes the lock, so its new entry has the parents of the listed one, and its renewals cover both.
		f.dropMessages("a", "m")
		f.dropMessages("b", "m")
		f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_INVITE)
		m.attend("backdated", roomID)
		f.expectCallEventCounts(roomID, "@backdated:m", map[string]int{"a": 1, "b": 1})
		f.expectRoster(roomID, abm[:2], "@listed:m", "@u:b")
		f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_PUBLIC)
		f.expectRoster(roomID, abm[:2], "@backdated:m", "@listed:m", "@u:b")
	})
}

func TestKickOrBanOfAnAttendeeOutlastsAnInvite(t *testing.T) {
	for name, actions := range map[string][]requests.MemberAction{
		"kick": {requests.ActionLeave, requests.ActionInvite},
		"ban":  {requests.ActionBan, requests.ActionUnban, requests.ActionInvite},
	} {
		t.Run(name, func(t *testing.T) {
			runHall(t, abc, func(f *testFederation, roomID string) {
				a, c := f.servers["a"], f.servers["c"]
				f.servers["b"].attend("u", roomID)
				target := c.attend("target", roomID)
				c.isolate()
				for _, action := range actions {
					if result := must(a.engine.ChangeMember(f.t.Context(), roomID, "@owner:a", "@target:c", action, "")).Moderation; !result.IsKnownUser {
						f.t.Errorf("the result is %v, expected a known user", result)
					}
					time.Sleep(time.Second)
					f.expectRoster(roomID, abc[:2], "@u:b")
				}
				f.healAll()
				target.expectEndReason(reasonRemovedFromRoom)
				f.expectRoster(roomID, abc, "@u:b")
				c.attend("target", roomID)
				f.expectRoster(roomID, abc, "@target:c", "@u:b")
			})
		})
	}
}

func TestInviteKeepsAnAttendeeInTheCall(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		device := f.servers["b"].attend("u", roomID)
		f.servers["a"].applyMemberAction("owner", roomID, "@u:b", requests.ActionInvite)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:2], "@u:b")
		device.expectEndReason(reasonNone)
	})
}

func TestRemovalForbidsTheRejoinOfAnExpiredAttendee(t *testing.T) {
	changeMember := func(targetID string, action requests.MemberAction) func(*testServer, string) {
		return func(a *testServer, roomID string) { a.applyMemberAction("owner", roomID, targetID, action) }
	}
	removeFromCall := func(targetID string) func(*testServer, string) {
		return func(a *testServer, roomID string) {
			must(a.engine.RemoveFromCall(a.federation.t.Context(), roomID, "@owner:a", targetID, ""))
		}
	}
	for name, test := range map[string]struct {
		remove   func(*testServer, string)
		expected pb.LeaveReason
	}{
		"nothing":                 {func(*testServer, string) {}, reasonNone},
		"kick":                    {changeMember("@u:b", requests.ActionLeave), reasonRemovedFromRoom},
		"kick of the server user": {changeMember(event.FormatServerUserID("b"), requests.ActionLeave), reasonRemovedFromRoom},
		"removal":                 {removeFromCall("@u:b"), pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL},
		"end of the call":         {removeFromCall(""), pb.LeaveReason_LEAVE_REASON_CALL_ENDED},
		"own leave": {func(a *testServer, roomID string) {
			must(a.federation.servers["b"].engine.LeaveRoom(a.federation.t.Context(), roomID, "@u:b"))
		}, reasonRemovedFromRoom},
	} {
		t.Run(name, func(t *testing.T) {
			runHall(t, abc[:2], func(f *testFederation, roomID string) {
				b := f.servers["b"]
				device := b.attend("u", roomID)
				device.expireLease()
				time.Sleep(2 * time.Minute)
				test.remove(f.servers["a"], roomID)
				time.Sleep(2 * time.Second)
				b.attend("other", roomID)
				rejoined := device.rejoinAfterEnd()
				time.Sleep(2 * time.Second)
				rejoined.expectEndReason(test.expected)
				if isShown := slices.Contains(b.listUsers(roomID), "@u:b"); isShown != (test.expected == reasonNone) {
					f.t.Errorf("isShown is %t for the rejoin", isShown)
				}
			})
		})
	}
}

func TestKickRefusesTheDelayedFirstJoinOfAnAttendee(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		b := f.servers["b"]
		b.attend("other", roomID)
		requestedAt := time.Now()
		time.Sleep(2 * time.Second)
		f.servers["a"].applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
		time.Sleep(time.Second)
		delayed := b.joinWithAge("u", "phone", roomID, requestedAt)
		time.Sleep(time.Second)
		delayed.expectEndReason(reasonRemovedFromRoom)
	})
}

func TestBanOfAServerUserHidesOnlyItsAttendees(t *testing.T) {
	runHall(t, abc, func(f *testFederation, roomID string) {
		b := f.servers["b"]
		must(0, b.joinRoom("member", roomID))
		b.attend("member", roomID)
		attendee := b.attend("attendee", roomID)
		f.servers["c"].attend("u", roomID)
		f.servers["a"].applyMemberAction("owner", roomID, event.FormatServerUserID("b"), requests.ActionBan)
		time.Sleep(time.Second)
		attendee.expectEndReason(reasonRemovedFromRoom)
		b.join("next", roomID).expectDenial(pb.DenialCause_DENIAL_CAUSE_BANNED)
		f.expectRoster(roomID, abc, "@member:b", "@u:c")
	})
}

// P4: a ban applies by its proof while its parent is missing.
func TestUnattachedBanHidesAnAttendee(t *testing.T) {
	for _, targetID := range []string{"@u:b", event.FormatServerUserID("b")} {
		runHall(t, abm, func(f *testFederation, roomID string) {
			must(0, f.servers["m"].joinRoom("chair", roomID))
			must(f.servers["a"].engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@chair:m", 50))
			f.servers["b"].attend("u", roomID)
			f.muteServer("m")
			must(0, f.injectEvents("m", "a", roomID, f.signUnattachable(roomID, event.NewMemberBody("@chair:m", targetID, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, ""))))
			time.Sleep(2 * time.Second)
			f.expectRoster(roomID, abm[:2])
		})
	}
}

func TestServerGetsNoCallEventsOnceItsServerUserIsKicked(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		a := f.servers["a"]
		a.visitCall("before", roomID)
		f.servers["b"].visitCall("u", roomID)
		a.applyMemberAction("owner", roomID, event.FormatServerUserID("b"), requests.ActionLeave)
		time.Sleep(time.Second)
		a.visitCall("after", roomID)
		f.servers["b"].restartWithEmptyDisk()
		time.Sleep(30 * time.Second)
		f.expectCallEventCounts(roomID, "@before:a", map[string]int{"a": 2, "b": 2})
		f.expectCallEventCounts(roomID, "@after:a", map[string]int{"a": 2, "b": 0})
	})
}

func TestAttendeeReadsTheRoomOnlyWhileInTheCall(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		b := f.servers["b"]
		device := b.attend("u", roomID)
		b.attend("other", roomID)
		f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_INVITE)
		for _, listed := range must(b.engine.ListEvents(f.t.Context(), "@u:b", &pb.ListEventsRequest{RoomId: roomID})).Events {
			if listed.Event.Sender == "@other:b" || event.ListsAttendees(listed.Event) {
				f.t.Errorf("the attendee reads %v", listed.Event)
			}
		}
		must(b.engine.GetRoster(f.t.Context(), roomID, "@u:b"))
		device.leave()
		time.Sleep(time.Second)
		_, err := b.engine.GetRoster(f.t.Context(), roomID, "@u:b")
		expectErrorCode(f.t, err, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "is not in room "+roomID+", as a member or as an attendee in its call")
		if count := len(must(b.engine.GetRoomRoster(f.t.Context(), roomID)).Entries); count != 1 {
			f.t.Errorf("the operator reads %d entries, expected 1", count)
		}
	})
}

func TestAttendeeJoinsTheRoomWithItsFirstPermittedControlAction(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		a, b := f.servers["a"], f.servers["b"]
		chair := b.attend("chair", roomID)
		a.attend("target", roomID)
		f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_INVITE)
		_, err := b.engine.SetRoomName(f.t.Context(), roomID, "@chair:b", "renamed")
		expectErrorCode(f.t, err, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "power level of a moderator")
		b.expectMembership(roomID, "@chair:b", pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED)

		must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@chair:b", 50))
		time.Sleep(time.Second)
		b.applyMemberAction("chair", roomID, "@target:a", requests.ActionBan)
		time.Sleep(time.Second)
		a.expectMembership(roomID, "@chair:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
		f.expectRoster(roomID, abc[:2], "@chair:b")
		chair.expectEndReason(reasonNone)
	})
}

func TestErasureAndRetentionLeaveNoEventOfAnAttendee(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		f.setRetention(map[string]time.Duration{"a": 4 * shortPeriod, "b": 4 * shortPeriod})
		a, b := f.servers["a"], f.servers["b"]
		expectNoEventOf := func(userID string) {
			for _, stored := range slices.Concat(a.listHistory(roomID), b.listHistory(roomID)) {
				if stored.Body.Sender == userID {
					f.t.Errorf("a server still has %v", stored.Body)
				}
			}
		}
		b.visitCall("erased", roomID)
		b.visitCall("expired", roomID)
		b.eraseUser("erased")
		time.Sleep(time.Minute)
		expectNoEventOf("@erased:b")
		f.expectCallEventCounts(roomID, "@expired:b", map[string]int{"a": 2, "b": 2})
		time.Sleep(12 * shortPeriod)
		expectNoEventOf("@expired:b")
	})
}

// attendeeSchedule plays random joins and moderation under cuts and restarts.
type attendeeSchedule struct {
	*testFederation
	random  *rand.Rand
	roomID  string
	devices []*testDevice
	// excluded has the devices that were shown to the moderator when their user, or their server user, was kicked or banned.
	excluded []*testDevice
}

func (s *attendeeSchedule) playStep() {
	a, server, ctx := s.servers["a"], s.servers[abc[s.random.IntN(len(abc))]], s.t.Context()
	switch choice := s.random.IntN(12); {
	case choice < 5 || len(s.devices) == 0:
		s.devices = append(s.devices, server.join(fmt.Sprint("u", len(s.devices)), s.roomID))
	case choice < 7:
		target := s.devices[s.random.IntN(len(s.devices))]
		targetID := []string{target.userID, target.userID, event.FormatServerUserID(target.server.name)}[s.random.IntN(3)]
		isShown := slices.Contains(a.listUsers(s.roomID), target.userID) && !s.isMember(target.userID)
		if _, err := a.engine.ChangeMember(ctx, s.roomID, "@owner:a", targetID, []requests.MemberAction{requests.ActionLeave, requests.ActionBan}[s.random.IntN(2)], ""); err == nil && isShown {
			s.excluded = append(s.excluded, target)
		}
	case choice == 7:
		_, _ = a.engine.ChangeMember(ctx, s.roomID, "@owner:a", s.devices[s.random.IntN(len(s.devices))].userID, requests.ActionInvite, "") // A banned user is refused.
	case choice == 8:
		shownIDs := a.listUsers(s.roomID)
		must(a.engine.SetJoinRule(ctx, s.roomID, "@owner:a", []pb.JoinRule{pb.JoinRule_JOIN_RULE_INVITE, pb.JoinRule_JOIN_RULE_PUBLIC}[s.random.IntN(2)]))
		if actual := a.listUsers(s.roomID); slices.ContainsFunc(shownIDs, func(userID string) bool { return !slices.Contains(actual, userID) && !s.hasEnded(userID) }) {
			s.t.Errorf("a change of the join rule turned the roster %v into %v", shownIDs, actual)
		}
	case choice < 11:
		server.isolate()
	default:
		s.connectAllExcept("")
	}
}

func (s *attendeeSchedule) isMember(userID string) bool {
	return inspectRoom(s.servers["a"], s.roomID, func(r *rooms.Room) bool {
		return r.GetState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
	})
}

func (s *attendeeSchedule) hasEnded(userID string) bool {
	return slices.ContainsFunc(s.devices, func(d *testDevice) bool { return d.userID == userID && d.getView().endReason != reasonNone })
}

// P3 and P4: all servers show exactly the devices that are still in the call, and no kicked or banned one.
func TestRandomModerationOfAttendeesConverges(t *testing.T) {
	slow.SkipIfShort(t)
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runHall(t, abc, func(f *testFederation, roomID string) {
				s := &attendeeSchedule{testFederation: f, random: rand.New(rand.NewPCG(seed, 0)), roomID: roomID}
				for _, name := range abc {
					must(0, f.servers[name].joinRoom("member", roomID))
				}
				for range 25 {
					s.playStep()
					time.Sleep(time.Duration(s.random.IntN(1500)) * time.Millisecond)
				}
				f.healAll()
				var expected []string
				for _, device := range s.devices {
					if view := device.getView(); view.endReason == reasonNone && len(view.userIDs) > 0 {
						expected = append(expected, device.userID)
					}
				}
				f.expectRoster(roomID, abc, expected...)
				for _, device := range s.excluded {
					if slices.Contains(expected, device.userID) {
						f.t.Errorf("%s is in the call after a kick or ban", device.userID)
					}
				}
			})
		})
	}
}

func TestEachServerDeletesGrantsAfterItsRetentionPeriod(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		const chair = "@chair:a"
		f.setRetention(map[string]time.Duration{"a": 4 * shortPeriod, "b": shortPeriod})
		a, ctx := f.servers["a"], f.t.Context()
		roomID, _, err := a.engine.CreateRoom(ctx, chair, "", pb.JoinRule_JOIN_RULE_PUBLIC, event.RoomVersion4)
		must(0, err)
		must(a.engine.SetRoomSetting(ctx, roomID, chair, "send_level", "50"))
		must(f.servers["b"].engine.JoinRoom(ctx, roomID, "@speaker:b"))
		time.Sleep(time.Second)
		must(requests.StageRequests{Service: a.engine.Service}.GiveFloor(ctx, chair, &pb.GiveFloorRequest{RoomId: roomID, UserId: "@speaker:b"}))
		for _, step := range []struct {
			delay          time.Duration
			expectedCounts []int
		}{{time.Second, []int{2, 2}}, {2 * shortPeriod, []int{2, 0}}, {4 * shortPeriod, []int{0, 0}}} {
			time.Sleep(step.delay)
			var counts []int
			for _, name := range abc[:2] {
				events := must(f.servers[name].engine.ListRoomEvents(ctx, &pb.ListEventsRequest{RoomId: roomID})).Events
				counts = append(counts, len(slices.DeleteFunc(events, func(listed *pb.HistoryEvent) bool { return listed.Event.GetCallGrant() == nil })))
			}
			if !slices.Equal(counts, step.expectedCounts) {
				f.t.Errorf("the servers have %v grants, expected %v", counts, step.expectedCounts)
			}
		}
	})
}
