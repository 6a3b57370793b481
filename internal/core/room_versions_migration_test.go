package core

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// keepRoomVersion2 makes every later room one of version 2, which no server upgrades.
func (f *testFederation) keepRoomVersion2() { f.setKeepsVersion2(true) }

func (f *testFederation) setKeepsVersion2(keepsVersion2 bool) {
	f.keepsVersion2 = keepsVersion2
	for _, s := range f.servers {
		_ = s.engine.update(func() error { s.engine.rooms.KeepsVersion2 = keepsVersion2; s.engine.rooms.MarkAllDirty(); return nil }) // It may have crashed.
	}
}

func (s *testServer) getRoomVersion(roomID string) (version uint32) {
	must(0, s.engine.update(func() error {
		version = s.engine.rooms.Loaded[roomID].GetState().GetVersion()
		return nil
	}))
	return version
}

func (f *testFederation) expectRoomVersion(roomID string, serverNames []string, expected uint32) {
	f.t.Helper()
	for _, name := range serverNames {
		if actual := f.servers[name].getRoomVersion(roomID); actual != expected {
			f.t.Fatalf("the room has version %d on %s, expected %d", actual, name, expected)
		}
	}
}

func (f *testFederation) expectJoinRule(roomID string, serverNames []string, expected pb.JoinRule) {
	f.t.Helper()
	for _, name := range serverNames {
		if actual := inspectRoom(f.servers[name], roomID, func(r *rooms.Room) pb.JoinRule { return r.GetState().GetJoinRule() }); actual != expected {
			f.t.Errorf("server %s: the join rule is %v, expected %v", name, actual, expected)
		}
	}
}

// startModeratedRoom returns a public room of a and b, which @owner:a created, with @anna:a and @bob:b at level 50.
func (f *testFederation) startModeratedRoom() string {
	a, ctx := f.servers["a"], context.Background()
	roomID := a.createRoom()
	must(0, a.joinRoom("anna", roomID))
	must(0, f.servers["b"].joinRoom("bob", roomID))
	time.Sleep(time.Second)
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@anna:a", 50))
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@bob:b", 50))
	must(a.engine.SetJoinRule(ctx, roomID, "@anna:a", pb.JoinRule_JOIN_RULE_PUBLIC))
	time.Sleep(time.Second)
	return roomID
}

func TestModerationSurvivesConcurrentEvents(t *testing.T) {
	for name, isUpgraded := range map[string]bool{"version 3": false, "upgraded": true} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
				f.setKeepsVersion2(isUpgraded)
				roomID := f.startModeratedRoom()
				must(0, a.joinRoom("troll", roomID))
				f.setKeepsVersion2(false)
				time.Sleep(time.Second)
				f.expectRoomVersion(roomID, abc[:2], event.RoomVersion3)

				f.cut("a", "b")
				a.applyMemberAction("owner", roomID, "@troll:a", requests.ActionBan)
				must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
				must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@anna:a", 0))
				b.applyMemberAction("bob", roomID, "@troll:a", requests.ActionLeave)
				must(b.engine.SetPowerLevel(ctx, roomID, "@bob:b", "@troll:a", 10))
				f.connect("a", "b")
				time.Sleep(3 * time.Second)
				for server, userID := range map[*testServer]string{a: "@owner:a", b: "@bob:b"} {
					server.expectMembership(roomID, "@troll:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
					state := must(server.engine.GetRoom(ctx, roomID, userID))
					if levels := state.PowerLevels.Users; state.JoinRule != pb.JoinRule_JOIN_RULE_INVITE || levels["@anna:a"] != 0 || levels["@troll:a"] != 10 {
						t.Errorf("%s has the join rule %v and the levels %v, expected the lock and both changes", server.name, state.JoinRule, levels)
					}
				}
			})
		})
	}
}

// enableMigration gives one server the behaviour of this release, while the others keep that of release 0.3.
func (s *testServer) enableMigration() {
	s.crash()
	s.federation.keepsVersion2 = false
	s.start()
}

// createForkableRoom returns a public room of abc in which each server has a baseline. @senior:b has level 70 and @junior:b 60,
// and @invitee:b and @troll:b are members.
func (f *testFederation) createForkableRoom() string {
	roomID := f.shareRoom(abc...)
	for _, user := range []string{"senior", "junior", "invitee", "troll"} {
		must(0, f.servers["b"].joinRoom(user, roomID))
	}
	time.Sleep(time.Second)
	f.setLevel(roomID, "@owner:a", "@senior:b", 70)
	f.setLevel(roomID, "@owner:a", "@junior:b", 60)
	for _, userID := range []string{"@owner:a", "@u:b", "@u:c"} {
		time.Sleep(time.Second)
		body := event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, "")
		body.IsBaseline = true
		f.servers[event.GetServerName(userID)].commitBody(roomID, body)
	}
	time.Sleep(time.Second)
	return roomID
}

func (f *testFederation) setLevel(roomID, senderID, targetID string, level int64) {
	must(f.servers[event.GetServerName(senderID)].engine.SetPowerLevel(f.t.Context(), roomID, senderID, targetID, level))
}

func (f *testFederation) healAll() {
	f.connectAllExcept("")
	time.Sleep(15 * time.Second)
}

// forkPromotion has b promote @invitee:b while a bans the promoter. Only version 2 keeps that promotion.
func (f *testFederation) forkPromotion(roomID string) {
	f.servers["b"].isolate()
	f.setLevel(roomID, "@senior:b", "@invitee:b", 50)
	f.setLevel(roomID, "@junior:b", "@other:b", 10)
	f.servers["a"].applyMemberAction("owner", roomID, "@senior:b", requests.ActionBan)
	f.connect("a", "b")
	time.Sleep(15 * time.Second)
}

// forkResignation has a moderator call moderate and resign, while c renames the room. Version 2 loses the moderation.
func (f *testFederation) forkResignation(roomID string, moderate func(b *testServer)) {
	f.setLevel(roomID, "@owner:a", "@u:c", 50)
	time.Sleep(time.Second)
	f.servers["c"].isolate()
	must(f.servers["c"].engine.SetRoomName(f.t.Context(), roomID, "@u:c", "concurrent"))
	must(0, f.servers["a"].joinRoom("late", roomID))
	time.Sleep(time.Second)
	moderate(f.servers["b"])
	f.setLevel(roomID, "@junior:b", "@junior:b", 0)
}

// Version 2 misjudges each fork. A new room resolves it, and so does a stored one once any of its servers migrates.
func TestMigrationRestoresWhatVersion2Loses(t *testing.T) {
	hasMembership := func(userID string, expected pb.RoomMembership) func(*rooms.Room) bool {
		return func(r *rooms.Room) bool { return r.GetState().GetMembership(userID) == expected }
	}
	for name, test := range map[string]struct {
		fork      func(f *testFederation, roomID string)
		isCorrect func(*rooms.Room) bool
	}{
		"ban before a resignation": {func(f *testFederation, roomID string) {
			f.forkResignation(roomID, func(b *testServer) { b.applyMemberAction("junior", roomID, "@late:a", requests.ActionBan) })
		}, hasMembership("@late:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)},
		"promotion by a banned user": {(*testFederation).forkPromotion, func(r *rooms.Room) bool { return r.GetState().GetPowerLevels().Users["@invitee:b"] == 0 }},
		"second ban and a promotion": {func(f *testFederation, roomID string) {
			f.servers["b"].applyMemberAction("senior", roomID, "@invitee:b", requests.ActionBan)
			time.Sleep(time.Second)
			f.servers["b"].isolate()
			f.servers["b"].applyMemberAction("senior", roomID, "@invitee:b", requests.ActionBan)
			f.setLevel(roomID, "@owner:a", "@invitee:b", 75)
		}, hasMembership("@invitee:b", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)},
		"invite before a kick": {func(f *testFederation, roomID string) {
			b := f.servers["b"]
			b.isolate()
			must(0, b.joinRoom("inviter", roomID))
			b.commitBody(roomID, event.NewMemberBody("@inviter:b", "@invited:b", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, ""))
			b.applyMemberAction("senior", roomID, "@inviter:b", requests.ActionLeave)
			must(f.servers["a"].engine.SetRoomName(f.t.Context(), roomID, "@owner:a", "concurrent"))
		}, hasMembership("@invited:b", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE)},
		"lock and a rename": {func(f *testFederation, roomID string) {
			must(f.servers["b"].engine.SetJoinRule(f.t.Context(), roomID, "@junior:b", pb.JoinRule_JOIN_RULE_PUBLIC))
			time.Sleep(time.Second)
			f.servers["b"].isolate()
			must(f.servers["b"].engine.SetJoinRule(f.t.Context(), roomID, "@senior:b", pb.JoinRule_JOIN_RULE_INVITE))
			must(f.servers["a"].engine.SetRoomName(f.t.Context(), roomID, "@owner:a", "concurrent"))
		}, func(r *rooms.Room) bool { return r.GetState().GetJoinRule() == pb.JoinRule_JOIN_RULE_INVITE }},
	} {
		for _, migrated := range []string{"", "a", "b", "c"} {
			t.Run(name+"/"+cmp.Or(migrated, "new room"), func(t *testing.T) {
				runFederation(t, abc, func(f *testFederation) {
					f.setKeepsVersion2(migrated != "")
					roomID := f.createForkableRoom()
					test.fork(f, roomID)
					f.healAll()
					if migrated != "" {
						if inspectRoom(f.servers[migrated], roomID, test.isCorrect) {
							f.t.Fatal("version 2 has resolved the fork correctly, so the test is void")
						}
						f.servers[migrated].enableMigration()
						time.Sleep(5 * time.Second)
					}
					f.expectRoomVersion(roomID, abc, event.RoomVersion3)
					for name, s := range f.servers {
						if !inspectRoom(s, roomID, test.isCorrect) {
							f.t.Errorf("server %s has the outcome of version 2", name)
						}
					}
				})
			})
		}
	}
}

// The ban rests on a promotion that an upgrade at the baseline would drop, and so would one at the stale heads of c.
func TestMigrationKeepsABanThatOnlyVersion2Authorises(t *testing.T) {
	for name, signsLate := range map[string]bool{"c returns": false, "c returns with an upgrade": true} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				f.keepRoomVersion2()
				a, b, c, roomID := f.servers["a"], f.servers["b"], f.servers["c"], f.createForkableRoom()
				c.isolate()
				f.forkPromotion(roomID)
				b.applyMemberAction("invitee", roomID, "@troll:b", requests.ActionBan)
				time.Sleep(time.Second)
				f.setKeepsVersion2(false)
				time.Sleep(15 * time.Second)
				f.expectRoomVersion(roomID, abc, event.RoomVersion)

				must(a.engine.SetRoomName(f.t.Context(), roomID, "@owner:a", "upgraded"))
				if signsLate {
					must(0, c.joinRoom("late", roomID))
				}
				f.healAll()
				f.expectRoomVersion(roomID, abc, event.RoomVersion3)
				expected := map[bool]pb.RoomMembership{false: pb.RoomMembership_ROOM_MEMBERSHIP_BAN, true: pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE}[signsLate]
				for _, s := range f.servers {
					s.expectMembership(roomID, "@troll:b", expected)
				}
				f.expectBanUntilUnban(roomID, b, "troll")
			})
		})
	}
}

// Only c signs an upgrade, at heads that lack the ban. The other servers stand for release 0.2, which marks no baseline, or for
// release 0.3, which moves its baseline with each event and enforces no ban that an upgrade has lifted.
func TestStaleUpgradeLiftsNoBanOfAnOlderServer(t *testing.T) {
	for name, isBaseline := range map[string]bool{"no baseline": false, "later baseline": true} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				f.keepRoomVersion2()
				b, c, roomID := f.servers["b"], f.servers["c"], f.createForkableRoom()
				commitOnB := func(body *pb.Event) {
					body.IsBaseline = isBaseline
					b.commitBody(roomID, body)
					time.Sleep(time.Second)
				}
				c.isolate()
				f.forkPromotion(roomID)
				commitOnB(newBan("@invitee:b", "@troll:b"))
				c.enableMigration()
				c.isolate()
				time.Sleep(15 * time.Second)
				must(0, c.joinRoom("late", roomID))
				f.healAll()
				b.expectMembership(roomID, "@troll:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
				commitOnB(event.NewMemberBody("@u:b", "@u:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
				c.restart()
				time.Sleep(15 * time.Second)
				must(0, f.injectEvents("b", "c", roomID, b.signNext(roomID, newEntryEvent("@troll:b"))))
				time.Sleep(2 * time.Second)
				c.expectSuspects(roomID, "@troll:b")

				f.setKeepsVersion2(false)
				time.Sleep(15 * time.Second)
				f.expectRoster(roomID, abc)
				f.expectBanUntilUnban(roomID, b, "troll")
			})
		})
	}
}

// forkRepetition has b repeat a lock, as release 0.3 does, while a lifts it.
func (f *testFederation) forkRepetition(roomID string) {
	a, b := f.servers["a"], f.servers["b"]
	lock := must(b.engine.SetJoinRule(f.t.Context(), roomID, "@senior:b", pb.JoinRule_JOIN_RULE_INVITE))
	time.Sleep(time.Second)
	must(a.engine.ChangeMember(f.t.Context(), roomID, "@owner:a", "@anna:a", requests.ActionInvite, ""))
	must(0, a.joinRoom("anna", roomID))
	f.setLevel(roomID, "@owner:a", "@anna:a", 70)
	time.Sleep(time.Second)
	b.isolate()
	b.commitBody(roomID, &pb.Event{Sender: "@senior:b", RepeatedEvent: lock.EventId, Content: &pb.Event_JoinRules{JoinRules: &pb.JoinRules{JoinRule: pb.JoinRule_JOIN_RULE_INVITE}}})
	time.Sleep(time.Second)
	must(a.engine.SetJoinRule(f.t.Context(), roomID, "@anna:a", pb.JoinRule_JOIN_RULE_PUBLIC))
	f.healAll()
}

// Version 3 would prefer the repetition, but it stands for a decision that a moderator has reversed.
func TestMigrationRestoresNoSupersededRepetition(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		f.keepRoomVersion2()
		roomID := f.createForkableRoom()
		f.forkRepetition(roomID)
		f.expectJoinRule(roomID, abc, pb.JoinRule_JOIN_RULE_PUBLIC)
		f.setKeepsVersion2(false)
		time.Sleep(15 * time.Second)
		f.expectRoomVersion(roomID, abc, event.RoomVersion3)
		f.expectJoinRule(roomID, abc, pb.JoinRule_JOIN_RULE_PUBLIC)
		if err := f.servers["c"].joinRoom("nonmember", roomID); err != nil {
			f.t.Errorf("a join after the migration failed: %v", err)
		}
	})
}

// expectBanUntilUnban also requires that the ban outlasts the disk of home.
func (f *testFederation) expectBanUntilUnban(roomID string, home *testServer, user string) {
	f.t.Helper()
	userID := home.getUserID(user)
	if members := must(f.servers["a"].engine.GetRoom(f.t.Context(), roomID, "@owner:a")).Members; !slices.ContainsFunc(members, func(member *pb.RoomMember) bool {
		return member.UserId == userID && member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_BAN
	}) {
		f.t.Errorf("GetRoom has the members %v, expected a ban of %s", members, userID)
	}
	expectErrorCode(f.t, home.joinRoom(user, roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "banned")
	home.restartWithEmptyDisk()
	time.Sleep(15 * time.Second)
	expectErrorCode(f.t, home.joinRoom(user, roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "banned")
	_, err := f.servers["a"].engine.ChangeMember(f.t.Context(), roomID, "@owner:a", userID, requests.ActionInvite, "")
	expectErrorCode(f.t, err, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "banned")
	f.servers["a"].applyMemberAction("owner", roomID, userID, requests.ActionUnban)
	time.Sleep(time.Second)
	must(0, home.joinRoom(user, roomID))
	home.restart()
	time.Sleep(15 * time.Second)
	home.expectMembership(roomID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
}

// No upgrade gives both the ban of @troll:b, which only version 2 has, and the moderation that only version 3 has.
func TestMigrationRetainsWhatNoUpgradeRestores(t *testing.T) {
	act := func(action requests.MemberAction) func(*testServer, string) {
		return func(b *testServer, roomID string) { b.applyMemberAction("junior", roomID, "@late:a", action) }
	}
	for name, test := range map[string]struct {
		moderate func(b *testServer, roomID string)
		verify   func(f *testFederation, roomID string)
	}{
		"ban": {act(requests.ActionBan), func(f *testFederation, roomID string) {
			f.servers["c"].expectMembership(roomID, "@late:a", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE)
			f.expectBanUntilUnban(roomID, f.servers["a"], "late")
		}},
		"kick": {act(requests.ActionLeave), func(f *testFederation, roomID string) {
			f.servers["c"].expectMembership(roomID, "@late:a", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE)
			must(0, f.servers["a"].joinRoom("late", roomID))
			f.servers["a"].restart()
			time.Sleep(15 * time.Second)
			f.servers["a"].expectMembership(roomID, "@late:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
		}},
		"lock": {func(b *testServer, roomID string) {
			must(b.federation.servers["a"].engine.SetJoinRule(context.Background(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		}, func(f *testFederation, roomID string) {
			expectErrorCode(f.t, f.servers["c"].joinRoom("nonmember", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "lost a lock")
			if rule := must(f.servers["c"].engine.GetRoom(f.t.Context(), roomID, "@u:c")).JoinRule; rule != pb.JoinRule_JOIN_RULE_INVITE {
				f.t.Errorf("GetRoom has the join rule %v, expected the lock", rule)
			}
			must(f.servers["a"].engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_PUBLIC))
			time.Sleep(time.Second)
			must(0, f.servers["c"].joinRoom("nonmember", roomID))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				f.keepRoomVersion2()
				roomID := f.createForkableRoom()
				f.forkPromotion(roomID)
				f.servers["b"].applyMemberAction("invitee", roomID, "@troll:b", requests.ActionBan)
				f.healAll()
				must(f.servers["b"].engine.SetJoinRule(f.t.Context(), roomID, "@junior:b", pb.JoinRule_JOIN_RULE_PUBLIC)) // It defeats the later lock.
				f.forkResignation(roomID, func(b *testServer) { test.moderate(b, roomID) })
				f.healAll()
				f.servers["a"].expectMembership(roomID, "@late:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
				f.setKeepsVersion2(false)
				time.Sleep(5 * time.Second)
				f.servers["a"].expectMembership(roomID, "@troll:b", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
				test.verify(f, roomID)
			})
		})
	}
}

// Version 2 would drop each join that precedes a lock on the other side of a cut.
func TestHealOfAnUnmigratedRoomEndsNoCall(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		f.keepRoomVersion2()
		a, roomID := f.servers["a"], f.createForkableRoom()
		f.servers["c"].isolate()
		must(0, f.servers["c"].joinRoom("other", roomID))
		device := f.servers["b"].join("early", roomID)
		time.Sleep(time.Second)
		must(a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		time.Sleep(5 * time.Second)
		f.setKeepsVersion2(false)
		f.healAll()
		f.expectRoster(roomID, abc, "@early:b")
		if reason := device.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			f.t.Errorf("the membership ended with %v", reason)
		}
	})
}

func TestServerMigratesARoomThatItEntersAndNoneThatItHasLeft(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		f.keepRoomVersion2()
		b, roomID := f.servers["b"], f.shareRoom("a", "b")
		b.leaveRoom("u", roomID)
		time.Sleep(time.Second)
		b.enableMigration()
		time.Sleep(15 * time.Second)
		f.expectRoomVersion(roomID, abc[:2], event.RoomVersion)
		must(0, b.joinRoom("u", roomID))
		time.Sleep(5 * time.Second)
		f.expectRoomVersion(roomID, abc[:2], event.RoomVersion3)
	})
}

// P3: TestServerThatLostAPeersLeaveDoesNotListTheLeaverAgain of the simulation, before the upgrade.
func TestLostLeaveOfAPeerStaysInARoomOfVersion2(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		f.keepRoomVersion2()
		roomID, devices := f.startCall(abc)
		b := f.servers["b"]
		snapshot := b.copyDisk()
		f.servers["c"].isolate()
		devices[0].leave()
		time.Sleep(time.Second)
		f.servers["a"].crash()
		b.crash()
		b.disk = snapshot
		b.start()
		devices[1].connect(true)
		time.Sleep(limits.ConvergenceTimeout)
		f.expectRoster(roomID, []string{"b"}, "@u:b", "@u:c")
	})
}

// P3: TestShortOutageAfterACrashLoopHidesNoLiveMember of the simulation, before the upgrade.
func TestOutageAfterACrashLoopHidesNoLiveMemberInARoomOfVersion2(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.keepRoomVersion2()
		roomID, devices := f.startCall(abc[:2])
		a := f.servers["a"]
		for index := range 8 {
			a.join(fmt.Sprint("silent", index), roomID)
			time.Sleep(time.Second)
			a.restart()
			devices[0].connect(true)
			time.Sleep(5 * time.Second)
		}
		a.crash()
		time.Sleep(limits.ConvergenceTimeout)
		if users := f.servers["b"].listUsers(roomID); !slices.Contains(users, "@u:a") {
			t.Errorf("the roster of server b is %v, expected the live member @u:a", users)
		}
	})
}
