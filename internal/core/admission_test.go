package core

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The refusal is the same for every target, so it reveals no member.
func TestOnlyAModeratorInvites(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@member:a")
		r.enterRoom("@stayed:a")
		for _, targetID := range []string{"@nonmember:a", "@stayed:a"} {
			_, err := r.changeMember("@member:a", targetID, requests.ActionInvite)
			if expectErrorCode(t, err, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "power level of a moderator"); strings.Contains(err.Error(), targetID) {
				t.Errorf("the refusal %q depends on the target", err)
			}
		}
		must(r.setLevel("@owner:a", "@member:a", 50))
		must(r.changeMember("@member:a", "@nonmember:a", requests.ActionInvite))
	})
}

// A server of release 0.3 signs such an invite, and the auth rules accept it.
func TestServersAgreeOnAMembersInviteFromThePreviousRelease(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.shareRoom(abc...)
		must(f.servers["a"].engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		time.Sleep(time.Second)
		f.servers["b"].commitBody(roomID, event.NewMemberBody("@u:b", "@invitee:c", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, ""))
		time.Sleep(time.Second)
		must(0, f.servers["c"].joinRoom("invitee", roomID))
		time.Sleep(time.Second)
		for _, s := range f.servers {
			s.expectMembership(roomID, "@invitee:c", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
		}
	})
}

// commitBody commits an event that the API of this release does not write.
func (s *testServer) commitBody(roomID string, body *pb.Event) {
	must(0, inspectRoom(s, roomID, func(r *rooms.Room) error {
		_, err := r.CommitEvent(body)
		return err
	}))
}

func TestInviteIsDeclinedOnAnyServer(t *testing.T) {
	for _, fault := range []string{"none", "cut", "cut and restart"} {
		t.Run(fault, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b, c, ctx := f.servers["a"], f.servers["b"], f.servers["c"], context.Background()
				roomID := a.createPrivateRoom()
				invitees := map[string]*testServer{"@anna:a": a, "@carol:c": c}
				for _, userID := range []string{"@anna:a", "@bob:b", "@carol:c"} {
					a.applyMemberAction("owner", roomID, userID, requests.ActionInvite)
				}
				must(0, b.joinRoom("bob", roomID))
				time.Sleep(time.Second)
				must(a.engine.LeaveRoom(ctx, roomID, "@anna:a"))
				must(c.engine.LeaveRoom(ctx, roomID, "@carol:c"))
				if fault != "none" {
					c.isolate() // The leave is in flight.
					if time.Sleep(2 * rooms.IdleTimeout); fault == "cut and restart" {
						c.restart()
					} else {
						f.connect("a", "c")
					}
				}
				time.Sleep(10 * time.Second)
				for userID, home := range invitees {
					for _, server := range []*testServer{a, b} {
						server.expectMembership(roomID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE)
					}
					if _, err := home.engine.JoinRoom(ctx, roomID, userID); err == nil {
						t.Errorf("%s joined with a declined invite", userID)
					}
				}
			})
		})
	}
}

func TestLeaveWithoutAnInviteDoesNotShowWhetherTheRoomExists(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		publicID, privateID := f.servers["a"].createRoom(), f.servers["a"].createPrivateRoom()
		for _, server := range f.servers {
			for _, roomID := range []string{publicID, privateID, "!" + strings.Repeat("A", 43) + ":a"} {
				_, err := server.engine.LeaveRoom(context.Background(), roomID, server.getUserID("nonmember"))
				if err == nil || !strings.Contains(err.Error(), "is not in room") {
					t.Errorf("LeaveRoom on %s returned %v, expected that the user is not in the room", server.name, err)
				}
			}
		}
	})
}

// inviteUsers invites inviteeCount users of b, and @bob:b, to a new private room of a.
func (f *testFederation) inviteUsers(inviteeCount int) string {
	a := f.servers["a"]
	roomID := a.createPrivateRoom()
	for index := range inviteeCount {
		a.applyMemberAction("owner", roomID, fmt.Sprintf("@invitee%d:b", index), requests.ActionInvite)
	}
	a.applyMemberAction("owner", roomID, "@bob:b", requests.ActionInvite)
	return roomID
}

func TestDeclinesDoNotKeepTheirServerOutOfTheRoom(t *testing.T) {
	const inviteeCount = replication.MaxNonMemberEventCount + 10
	for _, roomVersion := range []uint32{event.RoomVersion, event.RoomVersion3} {
		runFederation(t, abc[:2], func(f *testFederation) {
			a, b := f.servers["a"], f.servers["b"]
			if roomVersion == event.RoomVersion {
				f.keepRoomVersion2()
			}
			roomID, declineCount := f.inviteUsers(inviteeCount), 0
			for index := range inviteeCount {
				if _, err := b.engine.LeaveRoom(context.Background(), roomID, fmt.Sprintf("@invitee%d:b", index)); err == nil {
					declineCount++
				}
			}
			must(0, b.joinRoom("bob", roomID))
			if time.Sleep(10 * time.Second); declineCount != inviteeCount {
				t.Errorf("%d declines succeeded in version %d, expected %d", declineCount, roomVersion, inviteeCount)
			}
			a.expectMembership(roomID, fmt.Sprintf("@invitee%d:b", inviteeCount-1), pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE)
			a.expectMembership(roomID, "@bob:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
		})
	}
}

func TestServerThatDeclinedInAnEmptyRoomLearnsOfTheNextJoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, c, roomID := f.servers["a"], f.servers["c"], f.inviteUsers(0)
		a.applyMemberAction("owner", roomID, "@carol:c", requests.ActionInvite)
		a.leaveRoom("owner", roomID)
		must(c.engine.LeaveRoom(context.Background(), roomID, "@carol:c"))
		time.Sleep(40 * time.Second)
		must(0, f.servers["b"].joinRoom("bob", roomID))
		time.Sleep(10 * time.Second)
		c.expectMembership(roomID, "@bob:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}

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

func TestLockOmitsARemovedAttendeeWhoHadReloaded(t *testing.T) {
	for name, isCut := range map[string]bool{"connected": false, "cut": true} {
		t.Run(name, func(t *testing.T) {
			runHall(t, abc, func(f *testFederation, roomID string) {
				a, b := f.servers["a"], f.servers["b"]
				b.visitCall("u", roomID)
				b.attend("u", roomID)
				if isCut {
					b.isolate()
				}
				must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", ""))
				time.Sleep(time.Second)
				f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_INVITE)
				if isCut {
					f.healAll()
				}
				b.join("u", roomID).expectDenial(pb.DenialCause_DENIAL_CAUSE_NOT_INVITED)
			})
		})
	}
}

func TestLockAfterARestartKeepsRecentAttendeesOnly(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		a, b := f.servers["a"], f.servers["b"]
		b.visitCall("earlier", roomID)
		b.attend("present", roomID)
		time.Sleep(2 * time.Minute)
		a.visitCall("reloading", roomID)
		b.visitCall("reloading", roomID)
		a.crash()
		a.start()
		time.Sleep(5 * time.Second)
		f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_INVITE)
		a.attend("reloading", roomID)
		b.attend("reloading", roomID)
		b.join("earlier", roomID).expectDenial(pb.DenialCause_DENIAL_CAUSE_NOT_INVITED)
		f.expectRoster(roomID, abc[:2], "@present:b", "@reloading:a", "@reloading:b")
	})
}

func TestLockAfterADowntimeKeepsTheAttendeesWhoJoinedDuringIt(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		a, b := f.servers["a"], f.servers["b"]
		b.attend("present", roomID)
		a.crash()
		time.Sleep(30 * time.Second)
		b.attend("later", roomID)
		a.start()
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			if _, err := a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE); err == nil {
				break
			}
		}
		time.Sleep(5 * time.Second)
		b.join("nonmember", roomID).expectDenial(pb.DenialCause_DENIAL_CAUSE_NOT_INVITED)
		f.expectRoster(roomID, abc[:2], "@later:b", "@present:b")
	})
}

func TestLockOmitsAnEarlierAttendeeWhoseStayHasJustBeenFetched(t *testing.T) {
	runHall(t, abc, func(f *testFederation, roomID string) {
		a, b, c := f.servers["a"], f.servers["b"], f.servers["c"]
		b.visitCall("earlier", roomID)
		b.attend("present", roomID)
		must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@chair:c", 50))
		time.Sleep(time.Hour)
		must(0, c.joinRoom("chair", roomID))
		time.Sleep(20 * time.Second)
		must(c.engine.SetJoinRule(f.t.Context(), roomID, "@chair:c", pb.JoinRule_JOIN_RULE_INVITE))
		time.Sleep(time.Second)
		b.join("earlier", roomID).expectDenial(pb.DenialCause_DENIAL_CAUSE_NOT_INVITED)
	})
}

// The server user stays joined after a lock and a ban of each attendee of its server.
func TestEntryOfAServerUserIsNotShown(t *testing.T) {
	runHall(t, abm, func(f *testFederation, roomID string) {
		a, m := f.servers["a"], f.servers["m"]
		m.attend("u", roomID)
		f.servers["b"].attend("u", roomID)
		a.applyMemberAction("owner", roomID, "@u:m", requests.ActionBan)
		f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_INVITE)
		m.attend("=server", roomID)
		f.expectRoster(roomID, abm[:2], "@u:b")
	})
}

func TestServerThatEntersARoomRefusesAJoinOfAFullCall(t *testing.T) {
	for maxCallSize, expected := range map[int]pb.ErrorCode{2: pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, 3: pb.ErrorCode_ERROR_CODE_UNSPECIFIED} {
		runFederation(t, abc, func(f *testFederation) {
			c := f.servers["c"]
			c.limits.MaxCallSize = maxCallSize
			c.restart()
			roomID, _ := f.startCall(abc[:2])
			device := c.join("u", roomID)
			time.Sleep(time.Second)
			if reply := device.getView().lastReply; reply == nil || reply.GetError().GetCode() != expected {
				t.Errorf("with max_call_size %d the reply is %v, expected the code %v", maxCallSize, reply, expected)
			}
		})
	}
}

func TestQuarantineAdmitsNoUserOfABootstrappingServer(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		refusal := apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second, "a write is in quarantine")
		must(0, a.engine.stage(func() error {
			a.engine.rooms.CheckQuarantine = func(_, _ string) error { return refusal }
			return nil
		}))
		if err := b.joinRoom("u", roomID); err == nil || apierror.Encode(err).Code != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			t.Fatalf("the join returned %v, expected UNAVAILABLE", err)
		}
		must(0, a.engine.stage(func() error { a.engine.rooms.CheckQuarantine = nil; return nil }))
		must(0, b.joinRoom("u", roomID))
	})
}
