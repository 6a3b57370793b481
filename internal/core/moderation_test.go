package core

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// moderatedRoom is a public room of @owner:a.
type moderatedRoom struct {
	*testServer
	roomID string
}

func runModeratedRoom(t *testing.T, test func(moderatedRoom)) {
	runFederation(t, []string{"a"}, func(f *testFederation) { test(moderatedRoom{f.servers["a"], f.servers["a"].createRoom()}) })
}

func (r moderatedRoom) enterRoom(userID string) {
	must(r.engine.JoinRoom(context.Background(), r.roomID, userID))
}

func (r moderatedRoom) changeMember(userID, typedID string, action requests.MemberAction) (*pb.Receipt, error) {
	return r.engine.ChangeMember(context.Background(), r.roomID, userID, typedID, action, "")
}

func (r moderatedRoom) setLevel(userID, typedID string, level int64) (*pb.Receipt, error) {
	return r.engine.SetPowerLevel(context.Background(), r.roomID, userID, typedID, level)
}

func (r moderatedRoom) getMembership(userID string) pb.RoomMembership {
	for _, member := range must(r.engine.GetRoom(context.Background(), r.roomID, "@owner:a")).Members {
		if member.UserId == userID {
			return member.Membership
		}
	}
	return pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED
}

func expectRefusalCode(t *testing.T, name string, err error, expected pb.ErrorCode) {
	t.Helper()
	if err == nil || apierror.Encode(err).Code != expected {
		t.Errorf("%s returned %v, expected %v", name, err, expected)
	}
}

func TestAnswersToANonModeratorRevealNoAttendance(t *testing.T) {
	type request func(r moderatedRoom, typedID string) (*pb.Receipt, error)
	newMemberRequest := func(action requests.MemberAction) request {
		return func(r moderatedRoom, typedID string) (*pb.Receipt, error) {
			return r.changeMember("@member:a", typedID, action)
		}
	}
	for name, send := range map[string]request{
		"kick": newMemberRequest(requests.ActionLeave), "ban": newMemberRequest(requests.ActionBan),
		"unban": newMemberRequest(requests.ActionUnban), "invite": newMemberRequest(requests.ActionInvite),
		"withdrawal": newMemberRequest(requests.ActionWithdrawInvite),
		"level":      func(r moderatedRoom, typedID string) (*pb.Receipt, error) { return r.setLevel("@member:a", typedID, 1) },
		"removal": func(r moderatedRoom, typedID string) (*pb.Receipt, error) {
			return r.engine.RemoveFromCall(context.Background(), r.roomID, "@member:a", typedID, "")
		},
	} {
		runModeratedRoom(t, func(r moderatedRoom) {
			for _, userID := range []string{"@member:a", "@left:a", "@gone:a", "@stayed:a"} {
				r.enterRoom(userID)
			}
			must(r.changeMember("@left:a", "@left:a", requests.ActionLeave))
			must(r.changeMember("@gone:a", "@gone:a", requests.ActionLeave))
			describeAnswer := func(user string) string {
				receipt, err := send(r, "@"+user+":a")
				answer := fmt.Sprint(receipt.GetModeration().GetIsKnownUser(), err)
				return strings.NewReplacer(user, "USER", r.roomID, "ROOM").Replace(answer)
			}
			for attendee, unknownUser := range map[string]string{"left": "absent", "GONE": "AWAY", "STAYED": "UNSEEN"} {
				if actual, expected := describeAnswer(attendee), describeAnswer(unknownUser); actual != expected {
					t.Errorf("%s of %s returned %q, and of an unknown user %q", name, attendee, actual, expected)
				}
			}
		})
	}
}

func TestOwnIDIsNotResolvedToItsEscapedForm(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		const userID = "@zoë:a"
		must(r.changeMember("@owner:a", userID, requests.ActionInvite))
		r.enterRoom(userID)
		must(r.setLevel("@owner:a", userID, 50))
		if _, err := r.setLevel(userID, userID, 0); err != nil {
			t.Errorf("the change of the own level returned %v", err)
		}
		if _, err := r.changeMember(userID, userID, requests.ActionLeave); err != nil {
			t.Errorf("the leave returned %v", err)
		}
	})
}

func TestRefusalForOneLoginIDChangesNeither(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		must(r.changeMember("@owner:a", "@zoë:a", requests.ActionInvite))
		for _, userID := range []string{"@moderator:a", "@zo=c3=ab:a"} {
			r.enterRoom(userID)
			must(r.setLevel("@owner:a", userID, 50))
		}
		_, err := r.changeMember("@moderator:a", "@zoë:a", requests.ActionBan)
		expectRefusalCode(t, "the ban of an equal", err, pb.ErrorCode_ERROR_CODE_FORBIDDEN)
		if membership := r.getMembership("@zoë:a"); membership != pb.RoomMembership_ROOM_MEMBERSHIP_INVITE {
			t.Errorf("the refused ban changed the membership of @zoë:a to %v", membership)
		}
	})
}

func TestRemovalSkipsALoginIDThatIsNotInTheCall(t *testing.T) {
	for _, users := range [][2]string{{"zoë", "zo=c3=ab"}, {"zo=c3=ab", "zoë"}} {
		runModeratedRoom(t, func(r moderatedRoom) {
			target := r.join(users[0], r.roomID)
			r.enterRoom(r.getUserID(users[1]))
			time.Sleep(time.Second)
			receipt, err := removalActions["removal"](r.engine, r.roomID, "@zoë:a")
			if result := receipt.GetModeration(); result.GetEndedMembershipCount() != 1 || !slices.Equal(result.GetUserIds(), []string{target.userID}) {
				t.Errorf("the removal of %s returned %v and %v", target.userID, result, err)
			}
		})
	}
}

func TestClaimThatResemblesAnEscapeSequenceIsExcludedOrNamed(t *testing.T) {
	for name, remove := range removalActions {
		for suffix, isAmbiguous := range map[string]bool{"david": false, "1001": false, "7fa": false, "2001": true, "3dx": true, "c3=ab": true} {
			runModeratedRoom(t, func(r moderatedRoom) {
				target := r.join("uid=3d"+strings.ReplaceAll(suffix, "=", "=3d"), r.roomID)
				time.Sleep(time.Second)
				receipt, err := remove(r.engine, r.roomID, "@uid="+suffix+":a")
				isNamed := err != nil && strings.Contains(err.Error(), target.userID+" differs")
				if isAmbiguous && !isNamed || !isAmbiguous && receipt.GetModeration().GetEndedMembershipCount() != 1 {
					t.Errorf("%s of the claim uid=%s returned %v and %v", name, suffix, receipt.GetModeration(), err)
				}
			})
		}
	}
}

func TestEveryRoomViewSaysWhetherItIsRestricted(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@member:a")
		for view := range pb.RoomView_name {
			for userID, expected := range map[string]bool{"@member:a": true, "@owner:a": false} {
				if actual := must(r.engine.GetRoomView(context.Background(), r.roomID, userID, pb.RoomView(view))).IsRestricted; actual != expected {
					t.Errorf("%v for %s has is_restricted %v", pb.RoomView(view), userID, actual)
				}
			}
		}
	})
}

func TestLevelThatCannotBeSetIsRefusedWithItsCause(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		_, err := r.setLevel("@owner:a", "@owner:a", 0)
		expectRefusalCode(t, "the change of the creator's level", err, pb.ErrorCode_ERROR_CODE_FORBIDDEN)
		for index := range limits.MaxPowerLevelCount {
			must(r.setLevel("@owner:a", fmt.Sprintf("@%d:a", index), 10))
		}
		if _, err := r.setLevel("@owner:a", "@last:a", 10); err != nil {
			expectRefusalCode(t, "one level too many", err, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED)
		}
		must(r.setLevel("@owner:a", "@0:a", 0))
	})
}

var removalActions = map[string]func(e *Engine, roomID, typedID string) (*pb.Receipt, error){
	"ban": func(e *Engine, roomID, typedID string) (*pb.Receipt, error) {
		return e.ChangeMember(context.Background(), roomID, "@owner:a", typedID, requests.ActionBan, "")
	},
	"kick": func(e *Engine, roomID, typedID string) (*pb.Receipt, error) {
		return e.ChangeMember(context.Background(), roomID, "@owner:a", typedID, requests.ActionLeave, "")
	},
	"removal": func(e *Engine, roomID, typedID string) (*pb.Receipt, error) {
		return e.RemoveFromCall(context.Background(), roomID, "@owner:a", typedID, "")
	},
	"suspension": func(e *Engine, _, typedID string) (*pb.Receipt, error) {
		return e.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: typedID, IsDenied: true})
	},
}

func TestModerationResolvesTheUserIDOrNamesTheMismatch(t *testing.T) {
	for name, remove := range removalActions {
		for _, test := range []struct {
			user, typedID string
			isRefused     bool
		}{
			{"dora", "@dora:a", false}, {"zoë", "@zoë:a", false}, {"zo=c3=ab", "@zo=c3=ab:a", false},
			{"zo=c3=ab", "@zoë:a", false}, {"urn=3a42", "@urn:42:a", false}, {"Ann=20Lee", "@Ann Lee:a", false}, {"YQ=3d=3d", "@YQ==:a", false},
			{"8f1c2a-dora", "@8F1C2A-dora:a", true}, {"McKay", "@mckay:a", true}, {"zo=c3=ab", "@ZOË:a", true},
			{"zo=c3=ab", "@zoe\u0308:a", true}, {"zo=c3=ab", "@zo=C3=AB:a", true},
		} {
			runFederation(t, []string{"a"}, func(f *testFederation) {
				a := f.servers["a"]
				roomID := a.createRoom()
				target := a.join(test.user, roomID)
				time.Sleep(time.Second)
				receipt, err := remove(a.engine, roomID, test.typedID)
				time.Sleep(time.Second)
				result, remaining := receipt.GetModeration(), a.listUsers(roomID)
				if test.isRefused {
					if err == nil || !strings.Contains(err.Error(), target.userID+" differs") {
						t.Errorf("%s of %s returned %v, expected a refusal that names %s", name, test.typedID, err, target.userID)
					}
				} else if len(remaining) > 0 || result.GetEndedMembershipCount() != 1 || !slices.Equal(result.GetUserIds(), []string{target.userID}) {
					t.Errorf("%s of %s returned %v and %v, and left %v in the call", name, test.typedID, result, err, remaining)
				}
			})
		}
	}
}

func TestExclusionOfAnUnknownUserCoversEachLoginID(t *testing.T) {
	for name, lift := range map[string]func(e *Engine, roomID string) (*pb.Receipt, error){
		"ban": func(e *Engine, roomID string) (*pb.Receipt, error) {
			return e.ChangeMember(context.Background(), roomID, "@owner:a", "@zoë:a", requests.ActionUnban, "")
		},
		"suspension": func(e *Engine, _ string) (*pb.Receipt, error) {
			return e.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: "@zoë:a"})
		},
	} {
		runFederation(t, []string{"a"}, func(f *testFederation) {
			a := f.servers["a"]
			roomID := a.createRoom()
			expectAdmission := func(expected bool) {
				for _, userID := range []string{"@zoë:a", "@zo=c3=ab:a"} {
					if _, err := a.engine.JoinRoom(context.Background(), roomID, userID); (err == nil) != expected {
						t.Errorf("%s: JoinRoom of %s returned %v, expected admission to be %v", name, userID, err, expected)
					}
				}
			}
			if result := must(removalActions[name](a.engine, roomID, "@zoë:a")).Moderation; result.GetIsKnownUser() || result.GetEndedMembershipCount() != 0 {
				t.Errorf("%s of an unknown user returned %v", name, result)
			}
			expectAdmission(false)
			must(lift(a.engine, roomID))
			expectAdmission(true)
		})
	}
}

func TestModerationThatCanAffectNobodyIsRefused(t *testing.T) {
	runFederation(t, []string{"a"}, func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		a.join("dora", roomID)
		time.Sleep(time.Second)
		if _, err := removalActions["kick"](a.engine, roomID, "@dorra:a"); err == nil {
			t.Error("the kick of a user who was never in the room succeeded")
		}
		if _, err := a.engine.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: "@dora:a", DeviceId: "Phone", IsDenied: true}); err == nil {
			t.Error("the revocation of Phone succeeded while phone is in the call")
		}
		if result := must(a.engine.RemoveFromCall(context.Background(), roomID, "@owner:a", "", "")).Moderation; result.GetEndedMembershipCount() != 1 {
			t.Errorf("the end of the call returned %v, expected 1 ended membership", result)
		}
	})
}

// During a catch-up, a kick hides a membership of an earlier run but commits no leave. User u is the last one of server b.
func TestKickThatIsRevokedDuringACatchUpLeavesNoHiddenMembership(t *testing.T) {
	for _, isUnattached := range []bool{false, true} {
		for _, user := range []string{"u", "visitor"} {
			t.Run(fmt.Sprintf("user=%s,isUnattached=%t", user, isUnattached), func(t *testing.T) {
				runFederation(t, abc, func(f *testFederation) { f.revokeKickDuringCatchUp(user, isUnattached) })
			})
		}
	}
}

func (f *testFederation) revokeKickDuringCatchUp(user string, isUnattached bool) {
	a, b, c, roomID := f.servers["a"], f.servers["b"], f.servers["c"], f.shareRoom(abc...)
	must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:c", 50))
	device, _ := b.join(user, roomID), a.join("owner", roomID)
	time.Sleep(time.Second)
	b.restart()
	device.connect(true)
	time.Sleep(20 * time.Second)
	release := func() {}
	if isUnattached {
		release = b.suspendGraph(roomID)
	}
	a.isolate()
	must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:c", 0))
	inspectRoom(b, roomID, func(r *rooms.Room) bool { r.StartSync(roomsync.PeerEvents); return true })
	kickedAt := time.Now()
	c.applyMemberAction("u", roomID, device.userID, requests.ActionLeave)
	time.Sleep(500*time.Millisecond - time.Since(kickedAt))
	if !inspectRoom(b, roomID, func(r *rooms.Room) bool { return r.Own.Entries.CountEntries() == 1 && r.Own.Entries.CountShown() == 0 }) {
		f.t.Error("after the kick, the local entry is not both live and hidden")
	}
	f.connect("a", "b")
	f.connect("a", "c")
	time.Sleep(200 * time.Millisecond)
	release()
	time.Sleep(time.Minute)
	if isUnattached { // The catch-up has ended before the demotion was attached, so the kick is final.
		f.expectRoster(roomID, abc, "@owner:a")
		f.expectRoomRemoval(device)
		return
	}
	// P3: server c has reported the kick as final. P6: the reason lets the device rejoin.
	f.expectRoster(roomID, abc, "@owner:a")
	if reason := device.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
		f.t.Errorf("the device has the end reason %v, expected LEASE_EXPIRED", reason)
	}
	if count := inspectRoom(b, roomID, func(r *rooms.Room) int { return r.Own.Entries.CountEntries() }); count != 0 {
		f.t.Errorf("server b has %d live entries, expected none", count)
	}
}

func TestEndOfACallCountsNoExpiredMemberOfARevokedServer(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, _ := f.startCall(abc)
		f.servers["b"].isolate()
		f.servers["c"].isolate()
		f.revokeServer("c")
		time.Sleep(time.Minute)
		// The member of b has expired too, but would return with its server.
		if result := must(f.servers["a"].engine.RemoveFromCall(context.Background(), roomID, "@owner:a", "", "")).Moderation; result.GetEndedMembershipCount() != 2 {
			t.Errorf("the end of the call returned %v, expected the memberships of a and b", result)
		}
	})
}

func TestSecondEndOfTheCallReturnsNoMemberToAServerWithoutItsLeave(t *testing.T) {
	for _, memberCount := range []int{1, 1100} {
		runFederation(t, abc, func(f *testFederation) {
			for _, name := range abc {
				server := f.servers[name]
				server.limits.MaxCallSize, server.limits.MaxDeviceCount = 2000, 2000
				server.restart()
			}
			time.Sleep(10 * time.Second)
			roomID, _ := f.startCall(abc)
			for index := 1; index < memberCount; index++ {
				f.servers["b"].join(fmt.Sprint("member", index), roomID)
			}
			time.Sleep(time.Second)
			if count := len(f.servers["c"].listUsers(roomID)); count != memberCount+2 {
				f.t.Fatalf("server c lists %d members, expected %d", count, memberCount+2)
			}
			f.dropMessages("b", "c")
			for index := range 3 {
				must(f.servers["a"].engine.RemoveFromCall(context.Background(), roomID, "@owner:a", "", ""))
				time.Sleep(400 * time.Millisecond)
				if count := len(f.servers["c"].listUsers(roomID)); count != 0 {
					f.t.Fatalf("server c lists %d members after %d ends of the call, expected 0", count, index+1)
				}
			}
		})
	}
}

// Server c gets the entry from b, and not the unban from a.
func TestEntryThatOvertakesItsUnbanHasNotLeft(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, c := f.servers["a"], f.servers["b"], f.servers["c"]
		roomID, _ := f.startCall(abc)
		a.applyMemberAction("owner", roomID, "@returner:b", requests.ActionBan)
		time.Sleep(time.Second)
		f.dropMessages("a", "c")
		f.dropSelected("c", "b", func(*pb.ReplicationMessage) bool { return true })
		a.applyMemberAction("owner", roomID, "@returner:b", requests.ActionUnban)
		time.Sleep(100 * time.Millisecond)
		returner := b.join("returner", roomID)
		time.Sleep(100 * time.Millisecond)
		id := event.ComputeMembershipID(roomID, returner.userID, "phone", returner.publicKey)
		response := must(requests.SFURequests{Service: c.engine.Service}.GetMembershipStates(f.t.Context(), &pb.GetMembershipStatesRequest{RoomId: roomID, MembershipIds: [][]byte{id[:]}}))
		if state := response.States[0]; state.UserId != returner.userID || state.IsListed || state.LeaveReason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			f.t.Errorf("the state is {%v}, expected a hidden entry that has not left", state)
		}
	})
}

// requestRandomChange makes one request on server, which may be refused.
func requestRandomChange(random *rand.Rand, server *testServer, roomID string) {
	ctx, user := context.Background(), fmt.Sprint("u", random.IntN(2))
	userID, targetID := server.getUserID(user), fmt.Sprintf("@u%d:%s", random.IntN(2), abc[random.IntN(len(abc))])
	switch random.IntN(6) {
	case 0:
		_ = server.joinRoom(user, roomID)
	case 1:
		_, _ = server.engine.SetPowerLevel(ctx, roomID, userID, targetID, int64(25*random.IntN(4)))
	case 2:
		_, _ = server.engine.SetJoinRule(ctx, roomID, userID, pb.JoinRule(1+random.IntN(2)))
	default:
		actions := []requests.MemberAction{requests.ActionInvite, requests.ActionLeave, requests.ActionBan, requests.ActionUnban}
		_, _ = server.engine.ChangeMember(ctx, roomID, userID, targetID, actions[random.IntN(len(actions))], "")
	}
}

// runModerationSchedule has moderators of all servers act across cuts. The owner meanwhile bans users whom nobody else
// names. The room has version 2 until upgradeStep.
func (f *testFederation) runModerationSchedule(random *rand.Rand, upgradeStep int) {
	a, ctx := f.servers["a"], context.Background()
	f.keepRoomVersion2()
	roomID := f.shareRoom(abc...)
	for _, name := range abc {
		for _, user := range []string{"u0", "u1"} {
			must(0, f.servers[name].joinRoom(user, roomID))
			time.Sleep(time.Second)
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@"+user+":"+name, int64(50+25*random.IntN(3))))
		}
	}
	var bannedIDs []string
	for step := range 80 {
		if step == upgradeStep {
			f.setKeepsVersion2(false)
		}
		first := random.IntN(len(abc))
		switch name, other := abc[first], abc[(first+1)%len(abc)]; random.IntN(10) {
		case 0, 1:
			f.cut(name, other)
		case 2:
			f.cut(name, other)
			f.connect(name, other)
		case 3:
			bannedIDs = append(bannedIDs, fmt.Sprintf("@banned%d:b", step))
			a.applyMemberAction("owner", roomID, bannedIDs[len(bannedIDs)-1], requests.ActionBan)
		default:
			requestRandomChange(random, f.servers[name], roomID)
		}
		time.Sleep(time.Duration(random.IntN(3)) * linkDelay)
	}
	for index, name := range abc {
		f.cut(name, abc[(index+1)%len(abc)])
		f.connect(name, abc[(index+1)%len(abc)])
	}
	time.Sleep(10 * time.Second)
	eventCount := a.countStoredEvents(roomID)
	if time.Sleep(10 * time.Second); a.countStoredEvents(roomID) != eventCount {
		f.t.Errorf("the servers go on writing events after the first %d", eventCount)
	}
	describeState := func(r *rooms.Room) string {
		return fmt.Sprint(must(listMembers(r.GetState())), r.GetState().GetJoinRule(), r.GetState().GetPowerLevels().Users)
	}
	for _, server := range f.servers {
		if actual, expected := inspectRoom(server, roomID, describeState), inspectRoom(a, roomID, describeState); actual != expected {
			f.t.Errorf("server %s has the state %s, expected %s", server.name, actual, expected)
		}
		for _, userID := range bannedIDs {
			server.expectMembership(roomID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
		}
	}
}

func TestRandomModerationSettlesInOneState(t *testing.T) {
	for name, upgradeStep := range map[string]int{"upgraded at once": 0, "upgraded midway": 40, "upgraded at the end": 79} {
		for seed := range uint64(10) {
			t.Run(fmt.Sprintf("%s/seed %d", name, seed), func(t *testing.T) {
				t.Parallel()
				runFederation(t, abc, func(f *testFederation) { f.runModerationSchedule(rand.New(rand.NewPCG(seed, 0)), upgradeStep) })
			})
		}
	}
}

// selectTestRoomVersion returns the directory's minimum room version for the federations of t.
func selectTestRoomVersion(t *testing.T) uint32 {
	if strings.HasPrefix(t.Name(), "TestModerationAndMisbehaviourInRoomVersion4/") {
		return event.RoomVersion4
	}
	return event.RoomVersion3
}

// needsExplicitRoomJoin reports whether the users of startCall must be members of a room of version 4.
func needsExplicitRoomJoin(t *testing.T) bool {
	return strings.HasPrefix(t.Name(), "TestModerationAndMisbehaviourInRoomVersion4/members/")
}

// Each test runs with the users of startCall as members, and as attendees. Its other users are attendees in both runs.
func TestModerationAndMisbehaviourInRoomVersion4(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"EntrantAdmitsNobodyWhomAWaitingModerationEventExcludes":        TestEntrantAdmitsNobodyWhomAWaitingModerationEventExcludes,
		"RestoredServerAdmitsNobodyWhomAWaitingModerationEventExcludes": TestRestoredServerAdmitsNobodyWhomAWaitingModerationEventExcludes,
		"ModerationEventOfAServerWithoutAModeratorDelaysNoEntrant":      TestModerationEventOfAServerWithoutAModeratorDelaysNoEntrant,
		"ForgedEventsAreRefusedWithTheirCause":                          TestForgedEventsAreRefusedWithTheirCause,
		"ReplayedEventsReviveNobody":                                    TestReplayedEventsReviveNobody,
		"TwoEventsUnderOneNumberDoNotSplitTheRoster":                    TestTwoEventsUnderOneNumberDoNotSplitTheRoster,
		"BackdatedJoinOfABannedUserIsNeverShown":                        TestBackdatedJoinOfABannedUserIsNeverShown,
		"ForwarderCannotKeepADeadServersMembers":                        TestForwarderCannotKeepADeadServersMembers,
		"EndlessGraphIsBoundedAndHarmsOnlyItsOrigin":                    TestEndlessGraphIsBoundedAndHarmsOnlyItsOrigin,
		"FloodSlowsOnlyItsSender":                                       TestFloodSlowsOnlyItsSender,
		"AnyDeliveryOrderGivesTheSameStateAndRoster":                    TestAnyDeliveryOrderGivesTheSameStateAndRoster,
		"AnswersToANonModeratorRevealNoAttendance":                      TestAnswersToANonModeratorRevealNoAttendance,
		"OwnIDIsNotResolvedToItsEscapedForm":                            TestOwnIDIsNotResolvedToItsEscapedForm,
		"RefusalForOneLoginIDChangesNeither":                            TestRefusalForOneLoginIDChangesNeither,
		"RemovalSkipsALoginIDThatIsNotInTheCall":                        TestRemovalSkipsALoginIDThatIsNotInTheCall,
		"ClaimThatResemblesAnEscapeSequenceIsExcludedOrNamed":           TestClaimThatResemblesAnEscapeSequenceIsExcludedOrNamed,
		"EveryRoomViewSaysWhetherItIsRestricted":                        TestEveryRoomViewSaysWhetherItIsRestricted,
		"LevelThatCannotBeSetIsRefusedWithItsCause":                     TestLevelThatCannotBeSetIsRefusedWithItsCause,
	} {
		t.Run("members/"+name, test)
		if !strings.HasSuffix(name, "ModerationEventExcludes") { // Those sign a ban by a user of startCall, which needs a join.
			t.Run("attendees/"+name, test)
		}
	}
}
