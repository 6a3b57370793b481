package core

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/roomsync"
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
