package core

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// backlogDuration is how long a backlog of sendInvites takes to arrive over a delayed link.
const backlogDuration = 3 * time.Second

// sendInvites writes several quanta of control events on a.
func (f *testFederation) sendInvites(roomID string) {
	const inviteCount = 150
	for index := range inviteCount {
		f.servers["a"].applyMemberAction("owner", roomID, fmt.Sprintf("@u%d:a", index), requests.ActionInvite)
		time.Sleep(backlogDuration / inviteCount)
	}
}

// stallLinks makes b and a hear nothing from each other for delay. What they send meanwhile is not lost.
func (f *testFederation) stallLinks(delay time.Duration) {
	f.cut("b", "c")
	f.cut("a", "c")
	for _, link := range []*testLink{f.getLink("a", "b"), f.getLink("b", "a")} {
		link.configure(func() { link.extraDelay = delay })
	}
}

func TestReversedRestrictionEndsNoDeviceDuringABacklog(t *testing.T) {
	ctx := context.Background()
	setJoinRule := func(rule pb.JoinRule) func(*testServer, string) {
		return func(a *testServer, roomID string) { must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", rule)) }
	}
	setLevel := func(level int64) func(*testServer, string) {
		return func(a *testServer, roomID string) {
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@bob:b", level))
		}
	}
	applyAction := func(action requests.MemberAction) func(*testServer, string) {
		return func(a *testServer, roomID string) { a.applyMemberAction("owner", roomID, "@invitee:b", action) }
	}
	for name, scenario := range map[string]struct {
		prepare, restrict, reverse func(*testServer, string)
		// needsInvite makes bob invite the invitee during the cut.
		needsInvite bool
	}{
		"lock":     {setLevel(50), setJoinRule(pb.JoinRule_JOIN_RULE_INVITE), setJoinRule(pb.JoinRule_JOIN_RULE_PUBLIC), false},
		"kick":     {applyAction(requests.ActionInvite), applyAction(requests.ActionLeave), applyAction(requests.ActionInvite), false},
		"ban":      {setLevel(50), applyAction(requests.ActionBan), applyAction(requests.ActionUnban), false},
		"demotion": {setJoinRule(pb.JoinRule_JOIN_RULE_INVITE), setLevel(-1), setLevel(50), true},
	} {
		for _, isStalled := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, stalled %t", name, isStalled), func(t *testing.T) {
				runFederation(t, abc, func(f *testFederation) {
					a, b := f.servers["a"], f.servers["b"]
					f.setKeepsVersion2(name == "ban") // In version 3 an unban restores no concurrent join.
					roomID := f.startModeratedRoom()
					scenario.prepare(a, roomID)
					bob := b.join("bob", roomID)
					time.Sleep(time.Second)
					if isStalled {
						f.stallLinks(2 * backlogDuration)
					} else {
						b.isolate()
					}
					scenario.restrict(a, roomID)
					f.sendInvites(roomID)
					scenario.reverse(a, roomID)
					if scenario.needsInvite {
						b.applyMemberAction("bob", roomID, "@invitee:b", requests.ActionInvite)
					}
					invitee := b.join("invitee", roomID)
					time.Sleep(time.Second)
					if isStalled {
						f.stallLinks(0)
					} else {
						f.connect("a", "b")
					}
					time.Sleep(15 * time.Second)
					a.expectMembership(roomID, "@invitee:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
					if (name == "kick" || name == "ban") && invitee.getView().endReason == pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
						invitee = invitee.rejoinAfterEnd()
						time.Sleep(time.Second)
					}
					f.expectRoster(roomID, []string{"a", "b"}, "@bob:b", "@invitee:b")
					if reason := invitee.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
						t.Errorf("the invitee's device ended with %v", reason)
					}
					f.expectSameView(bob, invitee)
				})
			})
		}
	}
}

func TestJoinDuringABacklogWaitsForAnUnlock(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
		roomID := f.startModeratedRoom()
		f.stallLinks(2 * backlogDuration)
		must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		f.sendInvites(roomID)
		must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_PUBLIC))
		f.stallLinks(0)
		time.Sleep(backlogDuration + time.Second)
		f.expectJoinRule(roomID, []string{"b"}, pb.JoinRule_JOIN_RULE_INVITE)
		b.join("invitee", roomID)
		if err := b.joinRoom("visitor", roomID); err != nil {
			t.Errorf("JoinRoom after the unlock: %v", err)
		}
		time.Sleep(2 * time.Second)
		f.expectRoster(roomID, []string{"a", "b"}, "@invitee:b")
	})
}

func TestRestrictionThatStandsEndsADeviceDuringAnEndlessBacklog(t *testing.T) {
	for name, hidingLimit := range map[string]time.Duration{"ban": 0, "lock and ban": 0, "lock": roomsync.FetchTimeout + 2*tickInterval} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				const delay = 4 * time.Second
				a, b := f.servers["a"], f.servers["b"]
				roomID := f.startModeratedRoom()
				bob := b.join("bob", roomID)
				f.stallLinks(delay) // No renewal of a is ever recent again.
				invitee := b.join("invitee", roomID)
				time.Sleep(time.Second)
				if name != "ban" {
					must(a.engine.SetJoinRule(context.Background(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
				}
				if name != "lock" {
					time.Sleep(time.Second)
					a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionBan)
				}
				var invites sync.WaitGroup
				defer invites.Wait()
				invites.Go(func() {
					for index := range 20 {
						a.applyMemberAction("owner", roomID, fmt.Sprintf("@u%d:a", index), requests.ActionInvite)
						time.Sleep(time.Second)
					}
				})
				time.Sleep(delay + linkDelay + hidingLimit)
				if userIDs := bob.getView().userIDs; slices.Contains(userIDs, "@invitee:b") {
					t.Errorf("%v after the event arrived, the roster is %v", hidingLimit, userIDs)
				}
				time.Sleep(roomsync.FetchTimeout + 2*tickInterval - hidingLimit)
				if reason := invitee.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
					t.Errorf("the invitee's end reason is %v, expected REMOVED_FROM_ROOM", reason)
				}
			})
		})
	}
}

// rejoinAfterEnd returns the automatic rejoin of d.
func (d *testDevice) rejoinAfterEnd() *testDevice {
	next := &testDevice{server: d.server, userID: d.userID, roomID: d.roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
	rand.Read(next.publicKey)
	next.previousPublicKey = d.publicKey
	next.connect(false)
	return next
}

// startReversedLockBacklog joins an invitee on b after a has locked the room for lockDuration. It returns 1 s after the lock
// has reached b, and the unlock follows the lock by lockDuration.
func (f *testFederation) startReversedLockBacklog(lockDuration time.Duration) (roomID string, invitee *testDevice) {
	a, b := f.servers["a"], f.servers["b"]
	roomID = f.startModeratedRoom()
	b.join("bob", roomID)
	time.Sleep(time.Second)
	f.stallLinks(lockDuration + 2*time.Second)
	must(a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
	for index := range int(lockDuration / time.Second) {
		a.applyMemberAction("owner", roomID, fmt.Sprintf("@u%d:a", index), requests.ActionInvite)
		time.Sleep(time.Second)
	}
	must(a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_PUBLIC))
	invitee = b.join("invitee", roomID)
	time.Sleep(time.Second)
	f.stallLinks(0)
	time.Sleep(2 * time.Second)
	return roomID, invitee
}

// expectAutomaticRejoin requires invitee to have ended reversibly, and its rejoin to succeed once the unlock has arrived.
func (f *testFederation) expectAutomaticRejoin(roomID string, invitee *testDevice) {
	time.Sleep(15 * time.Second)
	f.expectJoinRule(roomID, abc[:2], pb.JoinRule_JOIN_RULE_PUBLIC)
	f.servers["b"].expectMembership(roomID, "@invitee:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	if reason := invitee.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
		f.t.Fatalf("the invitee's device ended with %v, expected LEASE_EXPIRED", reason)
	}
	rejoined := invitee.rejoinAfterEnd()
	time.Sleep(time.Second)
	if view := rejoined.getView(); !slices.Contains(view.userIDs, "@invitee:b") || !slices.Contains(f.servers["a"].listUsers(roomID), "@invitee:b") {
		f.t.Errorf("the rejoin has the members %v, the reply %v and the end reason %v", view.userIDs, view.lastReply, view.endReason)
	}
}

func TestBacklogTimeoutRefusesNothingForGood(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, invitee := f.startReversedLockBacklog(3 * roomsync.FetchTimeout)
		time.Sleep(roomsync.FetchTimeout)
		f.expectRoster(roomID, []string{"b"}, "@bob:b")
		expectErrorCode(f.t, f.servers["b"].joinRoom("visitor", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "still fetching")
		time.Sleep(roomsync.FetchTimeout)
		f.expectAutomaticRejoin(roomID, invitee)
	})
}

// restartWithinBacklog leaves b with the lock, without the unlock and without links.
func (f *testFederation) restartWithinBacklog() (roomID string, invitee *testDevice) {
	roomID, invitee = f.startReversedLockBacklog(backlogDuration)
	f.expectJoinRule(roomID, []string{"b"}, pb.JoinRule_JOIN_RULE_INVITE)
	f.servers["b"].restart()
	f.servers["b"].isolate()
	time.Sleep(2500 * time.Millisecond)
	invitee.connect(true)
	time.Sleep(1500 * time.Millisecond)
	return roomID, invitee
}

func TestUnfinishedBacklogOutlastsARestart(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, invitee := f.restartWithinBacklog()
		early := invitee.rejoinAfterEnd()
		time.Sleep(time.Second)
		if view := early.getView(); view.lastReply.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE || view.endReason != 0 {
			f.t.Errorf("the early rejoin has the reply %v and the end reason %v, expected UNAVAILABLE", view.lastReply, view.endReason)
		}
		f.connect("a", "b")
		f.expectAutomaticRejoin(roomID, invitee)
	})
}

func TestRevocationFinishesABacklog(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, _ := f.restartWithinBacklog()
		expectErrorCode(f.t, f.servers["b"].joinRoom("visitor", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "still fetching")
		f.revokeServer("a")
		time.Sleep(time.Second)
		expectErrorCode(f.t, f.servers["b"].joinRoom("visitor", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
	})
}

func (f *testFederation) dropSelected(from, to string, isDropped func(*pb.ReplicationMessage) bool) {
	link := f.getLink(from, to)
	link.configure(func() { link.isDropped = isDropped })
}

// listFirstWatchResponse returns the users that a new stream adds.
func (s *testServer) listFirstWatchResponse() (userIDs []string, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	err = s.engine.WatchRosters(ctx, nil, func(response *pb.WatchRostersResponse) error {
		for _, change := range response.Changes {
			userIDs = append(userIDs, change.UserId)
		}
		cancel()
		return nil
	})
	if ctx.Err() != nil {
		return userIDs, nil
	}
	return nil, err
}

// Server b restarts, and its fetch of a ban stalls.
func TestFetchTimeoutAdmitsNoJoin(t *testing.T) {
	for name, isIdle := range map[string]bool{"active room": false, "idle room": true} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
				if isIdle {
					f.waitForUnloading("a", "b")
				}
				b.crash()
				a.applyMemberAction("owner", roomID, "@banned:b", requests.ActionBan)
				b.start()
				f.dropSelected("a", "b", func(message *pb.ReplicationMessage) bool {
					return message.GetEvents() != nil || message.GetHistoryPage() != nil
				})
				time.Sleep(limits.RecoveryTimeout + time.Second)
				expectErrorCode(f.t, b.joinRoom("banned", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "still fetching")
				f.cut("a", "b")
				f.connect("a", "b")
				time.Sleep(time.Second)
				expectErrorCode(f.t, b.joinRoom("banned", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
			})
		})
	}
}

// Server b has a link and sends nothing, like one that waits for its mirrors.
func TestStartingPeerDelaysOnlyDependentRequests(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, roomID := f.servers["a"], f.shareRoom("a", "b")
		must(0, a.joinRoom("leaver", roomID))
		must(0, a.joinRoom("kicked", roomID))
		a.restart()
		f.dropMessages("b", "a")
		startedAt := time.Now()
		time.Sleep(limits.RecoveryTimeout + time.Second)
		a.applyMemberAction("owner", roomID, "@banned:a", requests.ActionBan)
		a.applyMemberAction("owner", roomID, "@kicked:a", requests.ActionLeave)
		must(a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		a.leaveRoom("leaver", roomID)
		if elapsed := time.Since(startedAt); elapsed > limits.RecoveryTimeout+time.Second+tickInterval {
			f.t.Errorf("a ban, a kick, a lock and a leave ended %v after the start, expected no wait", elapsed)
		}
	})
}

func TestSilentPeerIsAwaitedAgainOnlyAfterALongDowntime(t *testing.T) {
	for name, test := range map[string]struct {
		stop      func(*testServer)
		downtime  time.Duration
		isAwaited bool
	}{
		"restart":       {(*testServer).crash, time.Second, false},
		"long downtime": {(*testServer).crash, maxSilencesAge + time.Second, true},
		"reboot":        {(*testServer).reboot, time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a := f.servers["a"]
				roomID, _ := f.startCall(abc[:2])
				f.servers["b"].crash()
				time.Sleep(roomsync.MaxSilence + 4*silencesRefreshInterval)
				test.stop(a)
				time.Sleep(test.downtime)
				a.start()
				time.Sleep(limits.RecoveryTimeout / 4)
				startedAt := time.Now()
				err := a.joinRoom("joiner", roomID)
				if isAwaited := err != nil || time.Since(startedAt) > tickInterval; isAwaited != test.isAwaited {
					f.t.Errorf("the join took %v with the error %v, expected a wait: %t", time.Since(startedAt), err, test.isAwaited)
				}
			})
		})
	}
}

// Server b shows a member of a by a renewal from before its long replay has ended. Only c has that member's leave.
func TestStreamAfterALongStartAddsNoLeaver(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID, devices := f.startCall(abc)
		time.Sleep(5 * time.Second)
		b.crash()
		b.replayDuration = 8 * time.Second
		b.start()
		time.Sleep(time.Second)
		f.cut("a", "b")
		devices[0].leave()
		time.Sleep(time.Second)
		a.crash()
		time.Sleep(b.replayDuration - 2*time.Second)
		f.expectRoster(roomID, []string{"c"}, "@u:b", "@u:c")
		if userIDs, err := b.listFirstWatchResponse(); err != nil || slices.Contains(userIDs, "@u:a") {
			f.t.Errorf("the stream adds %v with the error %v, expected no @u:a", userIDs, err)
		}
	})
}

func TestDroppedJoinEndsAMembershipOnlyAfterTheWholeBacklog(t *testing.T) {
	for name, finalRule := range map[string]pb.JoinRule{"reversed lock": pb.JoinRule_JOIN_RULE_PUBLIC, "lasting lock": pb.JoinRule_JOIN_RULE_INVITE} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
				roomID := f.shareRoom("a", "b")
				f.cut("a", "b")
				must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
				for range 2 * replication.MaxAnswerSize / largeRemovalSize { // The events arrive in several pages.
					must(0, a.engine.update(func() error {
						removal := &pb.CallRemoval{MembershipPrefixes: make([]uint64, limits.MaxCallSize)}
						_, err := a.engine.rooms.Loaded[roomID].CommitEvent(&pb.Event{Sender: "@owner:a", Content: &pb.Event_CallRemoval{CallRemoval: removal}})
						return err
					}))
				}
				must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", finalRule))
				time.Sleep(2 * limits.MaxDatingError) // The join follows the receipts of those removals.
				b.join("invitee", roomID)
				time.Sleep(time.Second)
				f.connect("a", "b")
				time.Sleep(5 * time.Second)
				var expected []string
				if finalRule == pb.JoinRule_JOIN_RULE_PUBLIC {
					expected = []string{"@invitee:b"}
				}
				f.expectRoster(roomID, abc[:2], expected...)
				if actual := inspectRoom(b, roomID, func(r *rooms.Room) int { return r.Own.Entries.CountEntries() }); actual != len(expected) {
					t.Errorf("server b has %d live memberships, expected %d", actual, len(expected))
				}
			})
		})
	}
}

// Server b has left the room with its only user, so it reports LEASE_EXPIRED, and the rejoin's bootstrap decides.
func TestLastMemberWhomAConcurrentLockDropsCannotRejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "c")
		must(0, b.joinRoom("invitee", roomID))
		time.Sleep(time.Second)
		a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionLeave)
		time.Sleep(time.Second)
		a.isolate()
		must(a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		device := b.join("invitee", roomID)
		time.Sleep(3 * time.Second)
		f.expectRoster(roomID, abc[1:], "@invitee:b")
		f.connectAllExcept("")
		time.Sleep(10 * time.Second)
		if reason := device.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
			f.t.Errorf("the membership ended with %v, expected LEAVE_REASON_LEASE_EXPIRED", reason)
		}
		device.rejoinWithContext()
		time.Sleep(10 * time.Second)
		f.expectRoster(roomID, abc)
	})
}

func TestExclusionThatIsReversedInItsBatchEndsTheMembership(t *testing.T) {
	// The scheduler sometimes finalises between the two requests, so each case runs 8 times.
	for _, expected := range slices.Repeat([]pb.LeaveReason{pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED}, 8) {
		t.Run(expected.String(), func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				a := f.servers["a"]
				roomID, devices := f.startCall(abc[:1])
				setExclusion := func(isExcluded bool) {
					switch {
					case expected == pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED:
						must(a.engine.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: "@u:a", IsDenied: isExcluded}))
					case isExcluded:
						a.applyMemberAction("owner", roomID, "@u:a", requests.ActionLeave)
					default:
						must(0, a.joinRoom("u", roomID))
					}
				}
				// Both requests queue behind a blocked iteration.
				release := make(chan struct{})
				go inspectRoom(a, roomID, func(*rooms.Room) struct{} { return <-release })
				for _, isExcluded := range []bool{true, false} {
					time.Sleep(time.Millisecond)
					go setExclusion(isExcluded)
				}
				time.Sleep(time.Millisecond)
				close(release)
				time.Sleep(time.Second)
				if actual := devices[0].getView().endReason; actual != expected {
					t.Errorf("the end reason is %v, expected %v", actual, expected)
				}
				f.expectRoster(roomID, abc[:1])
			})
		})
	}
}

// The SDKs repeat an Update after UNAVAILABLE, also for the membership of an automatic rejoin.
func TestUpdateDuringAProvisionalRemovalIsRetryable(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.startModeratedRoom()
		a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionInvite)
		b.join("bob", roomID)
		time.Sleep(time.Second)
		f.stallLinks(2 * backlogDuration)
		a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionLeave)
		f.sendInvites(roomID)
		a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionInvite)
		invitee := b.join("invitee", roomID)
		time.Sleep(time.Second)
		f.stallLinks(0)
		time.Sleep(backlogDuration)

		expectRefusal := func(requestID uint32, expectedCode pb.ErrorCode, expectedReason pb.LeaveReason) {
			invitee.send(&pb.ClientMessage{RequestId: requestID, Body: &pb.ClientMessage_Update{Update: &pb.Update{ApplicationData: []byte("muted")}}})
			time.Sleep(500 * time.Millisecond)
			view := invitee.getView()
			if view.lastReply.GetRequestId() != requestID || view.lastReply.GetError().GetCode() != expectedCode || view.endReason != expectedReason {
				t.Errorf("request %d has the reply %v with the end reason %v, expected %v with %v", requestID, view.lastReply, view.endReason, expectedCode, expectedReason)
			}
		}
		expectRefusal(2, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
		time.Sleep(15 * time.Second)
		expectRefusal(3, pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)
	})
}
