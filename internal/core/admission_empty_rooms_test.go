package core

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (s *testServer) joinRoom(user, roomID string) error {
	_, err := s.engine.JoinRoom(context.Background(), roomID, s.getUserID(user))
	return err
}

func (s *testServer) applyMemberAction(user, roomID, targetID string, action requests.MemberAction) {
	must(s.engine.ChangeMember(context.Background(), roomID, s.getUserID(user), targetID, action, ""))
}

func (s *testServer) leaveRoom(user, roomID string) {
	s.applyMemberAction(user, roomID, s.getUserID(user), requests.ActionLeave)
}

func (s *testServer) restart() {
	s.crash()
	s.start()
}

// countStoredEvents loads no room.
func (s *testServer) countStoredEvents(roomID string) int { return len(s.listHistory(roomID)) }

// waitForUnloading fails unless the named servers have no loaded room after the idle timeout.
func (f *testFederation) waitForUnloading(names ...string) {
	f.t.Helper()
	time.Sleep(2 * rooms.IdleTimeout)
	for _, name := range names {
		if count := f.servers[name].engine.GetStatus().LoadedRoomCount; count != 0 {
			f.t.Fatalf("server %s has %d loaded rooms, expected none", name, count)
		}
	}
}

// shareRoom returns a room of the first server, which the user "u" of each other server has joined.
func (f *testFederation) shareRoom(names ...string) string {
	roomID := f.servers[names[0]].createRoom()
	for _, name := range names[1:] {
		must(0, f.servers[name].joinRoom("u", roomID))
	}
	time.Sleep(5 * time.Second)
	return roomID
}

// createEmptyRoom returns a room of a and b, in whose copies on both servers everyone has left.
func (f *testFederation) createEmptyRoom() string {
	roomID := f.shareRoom("a", "b")
	f.servers["a"].leaveRoom("owner", roomID)
	f.servers["b"].leaveRoom("u", roomID)
	time.Sleep(5 * time.Second)
	return roomID
}

func expectErrorCode(t *testing.T, err error, code pb.ErrorCode, cause string) {
	t.Helper()
	if err == nil || apierror.Encode(err).GetCode() != code || !strings.Contains(err.Error(), cause) {
		t.Fatalf("the error is %v, expected %v with %q", err, code, cause)
	}
}

func TestReturnToAnEmptyRoomReachesItsFormerServers(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, a, b := f.createEmptyRoom(), f.servers["a"], f.servers["b"]
		a.join("owner", roomID)
		time.Sleep(time.Second)
		a.applyMemberAction("owner", roomID, "@mallory:b", requests.ActionBan)
		expectErrorCode(f.t, b.joinRoom("mallory", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "banned")
		b.join("u", roomID)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:2], "@owner:a", "@u:b")
	})
}

func TestSimultaneousReturnsToAnEmptyRoomFormOneCall(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.createEmptyRoom()
		for _, name := range abc {
			f.servers[name].join("u", roomID)
		}
		time.Sleep(5 * time.Second)
		f.expectRoster(roomID, abc, "@u:a", "@u:b", "@u:c")
	})
}

func TestEmptyRoomAdmitsNobodyWhileAFormerServerIsUnreachable(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.createEmptyRoom()
		f.servers["b"].crash()
		for _, name := range []string{"a", "c"} {
			expectErrorCode(f.t, f.servers[name].joinRoom("u", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "b, which may have a newer copy")
		}
		f.revokeServer("b")
		must(0, f.servers["c"].joinRoom("u", roomID))
	})
}

func TestJoinOfAnEmptyRoomSurvivesALostPush(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runFederation(t, abc[:2], func(f *testFederation) {
			a, b := f.servers["a"], f.servers["b"]
			roomID := a.createRoom()
			a.leaveRoom("owner", roomID)
			time.AfterFunc(linkDelay/2, func() { f.dropMessages("b", "a") })
			must(0, b.joinRoom("u", roomID))
			f.cut("a", "b")
			expectErrorCode(f.t, a.joinRoom("owner", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "b, which may have a newer copy")
			if isRestarted {
				a.restart()
				b.restart()
			} else {
				f.connect("a", "b")
			}
			time.Sleep(5 * time.Second)
			a.expectMembership(roomID, "@u:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
			a.join("owner", roomID)
			b.join("u", roomID)
			time.Sleep(time.Second)
			f.expectRoster(roomID, abc[:2], "@owner:a", "@u:b")
		})
	}
}

func TestBanInAnIdleRoomReachesTheBannedUsersServer(t *testing.T) {
	for _, fault := range []string{"none", "cut", "restart"} {
		t.Run(fault, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				roomID, a, b := f.shareRoom("a", "b"), f.servers["a"], f.servers["b"]
				f.waitForUnloading("a", "b")
				if fault != "none" {
					f.cut("a", "b")
				}
				a.applyMemberAction("owner", roomID, "@u:b", requests.ActionBan)
				switch fault {
				case "cut":
					time.Sleep(3 * rooms.IdleTimeout)
					f.connect("a", "b")
				case "restart":
					a.leaveRoom("owner", roomID)
					a.restart()
				}
				time.Sleep(5 * time.Second)
				if actual, expected := b.countStoredEvents(roomID), a.countStoredEvents(roomID); actual != expected {
					f.t.Fatalf("b has %d events, expected %d", actual, expected)
				}
				f.waitForUnloading("a", "b")
			})
		})
	}
}

func TestFirstRequestInAnIdleRoomWaitsForItsPeers(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, a, b := f.shareRoom("a", "b"), f.servers["a"], f.servers["b"]
		f.waitForUnloading("a", "b")
		// A server of the previous release does not send this ban by itself.
		link := f.getLink("a", "b")
		link.configure(func() { link.isDropping = true })
		a.applyMemberAction("owner", roomID, "@u:b", requests.ActionBan)
		time.Sleep(time.Second)
		link.configure(func() { link.isDropping = false })
		expectErrorCode(f.t, b.joinRoom("u", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "banned")
	})
}

func TestIdleRoomJudgesAnInviteeAfterHearingItsPeers(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createPrivateRoom()
		a.applyMemberAction("owner", roomID, "@u:b", requests.ActionInvite)
		must(0, b.joinRoom("u", roomID))
		must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:b", 50))
		f.waitForUnloading("a", "b")
		f.cut("a", "b")
		b.applyMemberAction("u", roomID, "@u:c", requests.ActionInvite)
		time.AfterFunc(5*linkDelay, func() { f.connect("a", "b") })
		must(0, f.servers["c"].joinRoom("u", roomID))
	})
}

func TestRemovedServerLearnsOfItsRemovalFromAThirdServer(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, devices := f.startCall(abc)
		time.Sleep(5 * time.Second)
		f.cut("a", "c")
		f.servers["a"].applyMemberAction("owner", roomID, "@u:c", requests.ActionBan)
		time.Sleep(2 * linkDelay)
		f.servers["a"].crash()
		time.Sleep(5 * time.Second)
		if reason := devices[2].getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
			f.t.Fatalf("the banned device's end reason is %v, expected REMOVED_FROM_ROOM", reason)
		}
	})
}

func TestFormerServerFetchesTheRestOfATruncatedAnswer(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, a, b := f.shareRoom("a", "b"), f.servers["a"], f.servers["b"]
		f.cut("a", "b")
		a.addLargeControlEvents(roomID)
		a.applyMemberAction("owner", roomID, "@u:b", requests.ActionBan)
		f.connect("a", "b")
		time.Sleep(5 * time.Second)
		b.expectMembership(roomID, "@u:b", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
	})
}

func TestEndCallJustAfterAnEntryEndsEveryMembership(t *testing.T) {
	for _, isLinked := range []bool{true, false} {
		runFederation(t, abc, func(f *testFederation) {
			roomID, devices := f.startCall(abc[:2])
			must(f.servers["a"].engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@mod:c", 50))
			if !isLinked {
				f.cut("b", "c")
			}
			c := f.servers["c"]
			must(0, c.joinRoom("mod", roomID))
			receipt := must(c.engine.RemoveFromCall(context.Background(), roomID, "@mod:c", "", ""))
			time.Sleep(5 * time.Second)
			if count, reason := receipt.Moderation.EndedMembershipCount, devices[1].getView().endReason; count != 2 || reason != pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
				f.t.Fatalf("%d memberships ended, and that on b with %v; expected 2 and CALL_ENDED", count, reason)
			}
		})
	}
}

// createRoomWithFormerVisitor returns a room of a, whose call a user of b has attended before leaving the room.
func (f *testFederation) createRoomWithFormerVisitor() string {
	roomID := f.servers["a"].createRoom()
	f.servers["b"].visitCall("u", roomID)
	f.servers["b"].leaveRoom("u", roomID)
	time.Sleep(5 * time.Second)
	return roomID
}

func TestHistoryJustAfterAnEntryHasTheStaysOfAFormerServer(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, c := f.createRoomWithFormerVisitor(), f.servers["c"]
		must(0, c.joinRoom("clerk", roomID))
		page := must(c.engine.ListRoomEvents(context.Background(), &pb.ListEventsRequest{RoomId: roomID}))
		calls := slices.DeleteFunc(page.Events, func(listed *pb.HistoryEvent) bool { return event.GetClass(listed.Event) != event.ClassCall })
		if len(calls) != 2 {
			f.t.Fatalf("the history has %d call events, expected a join and a leave", len(calls))
		}
	})
}

func TestHistoryFailsWhileItsOnlySourceIsUnreachable(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, c := f.createRoomWithFormerVisitor(), f.servers["c"]
		f.servers["b"].crash()
		must(0, c.joinRoom("clerk", roomID))
		f.cut("a", "c")
		request := &pb.ListEventsRequest{RoomId: roomID}
		_, err := c.engine.ListEvents(context.Background(), "@clerk:c", request)
		expectErrorCode(f.t, err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "has yet to fetch events from server a")
		f.connect("a", "c")
		must(c.engine.ListEvents(context.Background(), "@clerk:c", request))
	})
}

func TestComparisonInAnIdleRoomWaitsForItsLinks(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID := f.shareRoom("a", "b")
		f.waitForUnloading("a", "b")
		f.cut("a", "b")
		time.AfterFunc(10*linkDelay, func() { f.connect("a", "b") })
		for _, digest := range must(f.servers["a"].engine.CompareRosters(context.Background(), roomID, "@owner:a")) {
			if !digest.HasAnswered {
				f.t.Errorf("server %s is reported as silent", digest.ServerName)
			}
		}
		time.Sleep(time.Second)
	})
}

func TestServerThatLeavesARoomReportsNoFinalLeaveOfOthers(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		b, reasons := f.servers["b"], make(map[string]pb.LeaveReason)
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
		defer cancel()
		time.AfterFunc(time.Second, func() { b.leaveRoom("u", roomID) })
		_ = b.engine.WatchRosters(ctx, nil, func(response *pb.WatchRostersResponse) error { // It ends with ctx.
			for _, change := range response.Changes {
				reasons[change.UserId] = change.LeaveReason
			}
			return nil
		})
		if reasons["@u:a"] != pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED || reasons["@u:b"] != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
			f.t.Fatalf("the leave reasons are %v, expected ENTRY_EXPIRED for @u:a and REMOVED_FROM_ROOM for @u:b", reasons)
		}
	})
}

// leaveEmptyCopy returns an empty public room of a and b. Server c has fetched it for a join that failed, and d has
// then entered it. Nobody tells c, because it is no former server.
func (f *testFederation) leaveEmptyCopy(beforeFetch func(roomID string)) string {
	roomID := f.shareRoom("a", "b")
	beforeFetch(roomID)
	f.servers["a"].leaveRoom("owner", roomID)
	f.servers["b"].leaveRoom("u", roomID)
	time.Sleep(5 * time.Second)
	f.cut("b", "c")
	expectErrorCode(f.t, f.servers["c"].joinRoom("u", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "b, which may have a newer copy")
	f.connect("b", "c")
	time.Sleep(40 * time.Second)
	must(0, f.servers["d"].joinRoom("u", roomID))
	time.Sleep(5 * time.Second)
	return roomID
}

func TestEmptyCopyOfAServerThatNeverJoinedAdmitsNoBannedUser(t *testing.T) {
	runFederation(t, []string{"a", "b", "c", "d"}, func(f *testFederation) {
		roomID := f.leaveEmptyCopy(func(roomID string) {
			must(f.servers["a"].engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@u:d", 50))
		})
		f.servers["d"].applyMemberAction("u", roomID, "@mallory:c", requests.ActionBan)
		expectErrorCode(t, f.servers["c"].joinRoom("mallory", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "banned")
		must(0, f.servers["c"].joinRoom("u", roomID))
		time.Sleep(time.Second)
		f.servers["d"].expectMembership(roomID, "@u:c", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}

func TestEmptyCopyOfAServerThatNeverJoinedRefusesNoUnbannedUser(t *testing.T) {
	runFederation(t, []string{"a", "b", "c", "d", "e"}, func(f *testFederation) {
		roomID := f.leaveEmptyCopy(func(roomID string) {
			must(f.servers["a"].engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@u:d", 50))
			f.servers["a"].applyMemberAction("owner", roomID, "@u:e", requests.ActionBan)
		})
		f.servers["d"].applyMemberAction("u", roomID, "@u:e", requests.ActionUnban)
		f.cut("d", "e") // So that server c answers first.
		time.AfterFunc(time.Second, func() { f.connect("d", "e") })
		must(0, f.servers["e"].joinRoom("u", roomID))
	})
}

// createRoomOfOnlyB returns a room of a whose only joined user is on b.
func (f *testFederation) createRoomOfOnlyB() string {
	roomID := f.shareRoom("a", "b")
	f.servers["a"].applyMemberAction("owner", roomID, "@troll:c", requests.ActionBan)
	f.servers["a"].leaveRoom("owner", roomID)
	time.Sleep(5 * time.Second)
	return roomID
}

func TestRoomWhoseLastMembersAreOnARevokedServerCanBeEntered(t *testing.T) {
	for _, order := range [][]string{{"a", "c"}, {"c", "a"}} {
		for _, interval := range []time.Duration{0, 5 * time.Second} {
			runFederation(t, abc, func(f *testFederation) {
				roomID := f.createRoomOfOnlyB()
				f.servers["b"].crash()
				f.revokeServer("b")
				expectErrorCode(f.t, f.servers["c"].joinRoom("troll", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
				for _, name := range order {
					f.servers[name].join("u", roomID)
					time.Sleep(interval)
				}
				time.Sleep(10 * time.Second)
				f.expectRoster(roomID, order, "@u:a", "@u:c")
			})
		}
	}
}

// Only b knew that c had entered, so the copy of a shows nobody but b's user.
func TestRoomOfARevokedServerAdmitsNobodyUntilEveryServerHasAnswered(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, c := f.servers["a"], f.servers["c"]
		roomID := f.createRoomOfOnlyB()
		a.crash()
		c.join("u", roomID)
		time.Sleep(10 * time.Second)
		f.servers["b"].crash()
		f.revokeServer("b")
		a.start()
		f.cut("a", "c")
		time.Sleep(5 * time.Second)
		expectErrorCode(f.t, a.joinRoom("u", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "c, which may have a newer copy")
		f.connect("a", "c")
		a.join("u", roomID)
		time.Sleep(10 * time.Second)
		f.expectRoster(roomID, []string{"a", "c"}, "@u:a", "@u:c")
	})
}

func TestEntrantsFindEachOtherAfterTheirRestarts(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.servers["a"].createRoom()
		f.cut("b", "c")
		devices := []*testDevice{f.servers["b"].join("u", roomID), f.servers["c"].join("u", roomID)}
		time.Sleep(2*linkDelay + time.Millisecond)
		f.servers["a"].crash()
		time.Sleep(time.Second)
		for index, name := range abc[1:] {
			f.expectRoster(roomID, []string{name}, "@u:"+name)
			f.servers[name].restart()
			devices[index].connect(true)
		}
		time.Sleep(10 * time.Second)
		f.expectRoster(roomID, abc[1:], "@u:b", "@u:c")
		for _, name := range abc[1:] {
			if markers := must(f.servers[name].engine.options.Store.ListFetchMarkers()); len(markers) > 0 {
				t.Errorf("server %s has the markers %v after the confirmation, expected none", name, markers)
			}
		}
	})
}

// Server a bans the user for whom b has entered, and dies without b's join. Only c, which b does not know, has the ban.
func TestUnconfirmedEntrantLearnsOfItsUsersBan(t *testing.T) {
	for _, wasInRoom := range []bool{false, true} {
		runFederation(t, abc, func(f *testFederation) {
			a, b := f.servers["a"], f.servers["b"]
			roomID := a.createRoom()
			if wasInRoom {
				must(0, b.joinRoom("earlier", roomID))
				b.leaveRoom("earlier", roomID)
				time.Sleep(time.Minute)
			}
			b.join("u", roomID)
			time.Sleep(2*linkDelay + time.Millisecond)
			b.isolate()
			b.join("second", roomID)
			a.applyMemberAction("owner", roomID, "@u:b", requests.ActionBan)
			f.servers["c"].join("u", roomID)
			time.Sleep(3 * time.Second)
			f.expectRoster(roomID, []string{"b"}, "@second:b", "@u:b")
			a.crash()
			f.connect("b", "c")
			time.Sleep(10 * time.Second)
			f.expectRoster(roomID, abc[1:], "@second:b", "@u:c")
		})
	}
}

// The first join of server b reaches server a only after a has revoked it, so b is never a participant there.
func TestServerWhoseFirstJoinArrivesRevokedLearnsOfItsRemoval(t *testing.T) {
	for name, revoke := range map[string]func(a *testServer, roomID string){
		"ban": func(a *testServer, roomID string) { a.applyMemberAction("owner", roomID, "@u:b", requests.ActionBan) },
		"lock": func(a *testServer, roomID string) {
			must(a.engine.SetJoinRule(context.Background(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b := f.servers["a"], f.servers["b"]
				roomID, _ := f.startCall(abc[:1])
				entrant := b.join("u", roomID)
				time.Sleep(linkDelay + time.Millisecond)
				f.dropMessages("b", "a")
				time.Sleep(time.Second)
				b.expectMembership(roomID, "@u:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
				f.cut("a", "b")
				revoke(a, roomID)
				time.Sleep(time.Second)
				f.connect("a", "b")
				time.Sleep(5 * time.Second)
				if reason := entrant.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
					f.t.Fatalf("the entrant's end reason is %v, expected REMOVED_FROM_ROOM", reason)
				}
			})
		})
	}
}
