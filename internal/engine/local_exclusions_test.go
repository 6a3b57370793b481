package engine

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (s *testServer) expectMembership(roomID, userID string, expected pb.RoomMembership) {
	s.federation.t.Helper()
	if actual := inspectRoom(s, roomID, func(r *room) pb.RoomMembership { return r.control.GetMembership(userID) }); actual != expected {
		s.federation.t.Errorf("server %s: the membership of %s is %v, expected %v", s.name, userID, actual, expected)
	}
}

// Either a peer's event is being resolved, or the choice among surplus heads starts the resolution.
func TestLocalBanDoesNotWaitForAResolution(t *testing.T) {
	setControlQuota(t, 8192)
	for headCount, slowEventCount := range map[int]int{1: 1, roomgraph.MaxOriginHeadCount + 1: 0} {
		runFederation(t, abm, func(f *testFederation) {
			a := f.servers["a"]
			slow := a.restartWithSlowClock()
			roomID, _ := f.startCall(abm)
			f.muteServer("m")
			flooder, base := f.servers["m"].newForger(roomID), a.listHeads(roomID)
			must(0, f.injectEvents("m", "a", roomID, flooder.signInviteChain(1000, base...)...))
			must(a.engine.SetRoomName(context.Background(), roomID, "@owner:a", "on the chain"))
			must(0, f.injectEvents("m", "a", roomID, flooder.signJoins(headCount, base...)...))
			slow.step.Store(int64(10 * time.Millisecond))
			must(0, f.injectEvents("m", "a", roomID, flooder.signJoins(slowEventCount, base...)...))

			startedAt := time.Now()
			must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@u:m", ActionBan, ""))
			isBusy := inspectRoom(a, roomID, func(r *room) bool { return r.control.isBusy() })
			if elapsed := time.Since(startedAt); elapsed >= tickInterval || !isBusy {
				t.Errorf("%d heads: the ban took %v and isBusy is %t, expected less than one tick and true", headCount, elapsed, isBusy)
			}
			slow.step.Store(0)
			time.Sleep(2 * linkDelay)
			f.expectRoster(roomID, abm[:2], "@u:a", "@u:b")
			time.Sleep(10 * time.Second)
			for _, name := range abm[:2] {
				f.servers[name].expectMembership(roomID, "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
			}
		})
	}
}

// suspendGraph runs a task in the room until release is called.
func (s *testServer) suspendGraph(roomID string) (release func()) {
	isReleased := false
	inspectRoom(s, roomID, func(r *room) bool {
		g, hasNoTime := r.control, func() bool { return false }
		g.usage.totalCount += int(originControlQuota)
		g.runTask(hasNoTime, func() {
			for !isReleased {
				g.hasTime = hasNoTime
				g.Yield()
			}
		})
		s.engine.markTimed(r)
		return true
	})
	return func() {
		inspectRoom(s, roomID, func(*room) bool { isReleased = true; return true })
		time.Sleep(time.Second)
	}
}

func TestLocalExclusionsDuringATaskKeepTheirOrderAndSurviveACrash(t *testing.T) {
	for _, isCrashed := range []bool{false, true} {
		runFederation(t, abm, func(f *testFederation) {
			a, ctx := f.servers["a"], context.Background()
			roomID, _ := f.startCall(abm)
			a.join("moderator", roomID)
			f.servers["b"].join("kicked", roomID)
			time.Sleep(time.Second)
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@moderator:a", 50))
			secondEntry := newEntryEvent("@u:m")
			time.Sleep(time.Second)
			f.muteServer("m")
			must(0, f.injectEvents("m", "a", roomID, f.servers["m"].signNext(roomID, secondEntry)))
			release := a.suspendGraph(roomID)
			changeMember := func(sender, target string, action MemberAction) error {
				ctx, cancel := context.WithTimeout(ctx, tickInterval)
				defer cancel()
				_, err := a.engine.ChangeMember(ctx, roomID, sender, target, action, "")
				return err
			}
			must(0, changeMember("@owner:a", "@kicked:b", ActionLeave))
			must(0, changeMember("@owner:a", "@moderator:a", ActionLeave))
			must(0, changeMember("@owner:a", "@moderator:a", ActionBan))
			for index := range 2 * roomgraph.MaxOriginHeadCount {
				must(0, changeMember("@owner:a", fmt.Sprintf("@user%d:m", index), ActionBan))
			}
			for _, deviceID := range []string{"phone", secondEntry.GetCallEntry().DeviceId} {
				must(a.engine.RemoveFromCall(ctx, roomID, "@owner:a", "@u:m", deviceID))
			}
			for name, err := range map[string]error{
				"a kick of a banned user":     changeMember("@owner:a", "@moderator:a", ActionLeave),
				"an unban":                    changeMember("@owner:a", "@moderator:a", ActionUnban),
				"a ban by a banned moderator": changeMember("@moderator:a", "@u:b", ActionBan),
				"a ban without the level":     changeMember("@u:a", "@u:b", ActionBan),
			} {
				if !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("%s returned %v, expected it to wait", name, err)
				}
			}
			f.expectRoster(roomID, abm[:2], "@u:a", "@u:b")

			if isCrashed {
				a.crash()
				a.start()
			} else {
				release()
				f.expectRoster(roomID, abm[:2], "@u:a", "@u:b")
			}
			for _, name := range abm[:2] {
				s := f.servers[name]
				s.expectMembership(roomID, "@kicked:b", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE)
				s.expectMembership(roomID, "@moderator:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
				if count := len(s.listHeads(roomID)); count != 1 || inspectRoom(s, roomID, func(r *room) bool { return r.control.waiting != nil }) {
					t.Errorf("server %s has %d heads, expected 1 and no waiting event", name, count)
				}
			}
		})
	}
}

// runWithDefeatedBan calls check during a task whose chain begins with a ban of the moderator @target:a. That ban has
// stopped applying, because a peer's event bans its sender, but it stays valid for an event that extends the chain.
func runWithDefeatedBan(t *testing.T, check func(a *testServer, roomID string)) {
	for _, isBanAttached := range []bool{false, true} {
		runFederation(t, []string{"a", "m"}, func(f *testFederation) {
			a, ctx := f.servers["a"], context.Background()
			roomID, _ := f.startCall([]string{"a", "m"})
			must(a.engine.JoinRoom(ctx, roomID, "@target:a"))
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@target:a", 50))
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:a", 60))
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 100))
			f.muteServer("m")
			concurrent := f.servers["m"].newForger(roomID).signEvent(newBan("@u:m", "@u:a"), a.listHeads(roomID)...)
			release := a.suspendGraph(roomID)
			must(a.engine.ChangeMember(ctx, roomID, "@u:a", "@target:a", ActionBan, ""))
			must(a.engine.ChangeMember(ctx, roomID, "@owner:a", "@other:a", ActionBan, ""))
			inspectRoom(a, roomID, func(r *room) bool { // These are steps of the task.
				g, yield := r.control, r.control.Yield
				g.Yield = nil
				if must(g.Add(concurrent)); isBanAttached {
					g.attachNextLocalExclusion()
				}
				g.Yield = yield
				g.exclusions.scheduleReviews()
				return true
			})
			if time.Sleep(time.Second); a.isExcluded(roomID, "@target:a") {
				t.Fatal("the ban still applies, expected it to end")
			}
			go func() { time.Sleep(time.Second); release() }()
			check(a, roomID)
		})
	}
}

func TestKickDoesNotExtendAChainThatBansItsTarget(t *testing.T) {
	runWithDefeatedBan(t, func(a *testServer, roomID string) {
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@target:a", ActionLeave, ""))
		time.Sleep(3 * time.Second)
		a.expectMembership(roomID, "@target:a", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE)
	})
}

func TestBanDoesNotExtendAChainThatBansItsSender(t *testing.T) {
	runWithDefeatedBan(t, func(a *testServer, roomID string) {
		must(a.engine.ChangeMember(context.Background(), roomID, "@target:a", "@third:a", ActionBan, ""))
		time.Sleep(3 * time.Second)
		a.expectMembership(roomID, "@third:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
	})
}

// The earlier event is acknowledged, but the resolved state lacks it while its own task is suspended.
func TestLocalExclusionFollowsTheLocalEventThatItDependsOn(t *testing.T) {
	setControlQuota(t, 8192)
	for name, earlier := range map[string]*pb.Event{
		"demotion": newDemotion("@owner:a", "@u:a"),
		"leave":    newMemberEvent("@u:a", "@u:a", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, ""),
	} {
		runFederation(t, []string{"a", "m"}, func(f *testFederation) {
			a, ctx := f.servers["a"], context.Background()
			slow := a.restartWithSlowClock()
			roomID, _ := f.startCall([]string{"a", "m"})
			f.muteServer("m")
			base := a.listHeads(roomID)
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:a", 50))
			must(0, f.injectEvents("m", "a", roomID, f.servers["m"].newForger(roomID).signInviteChain(1000, base...)...))
			slow.step.Store(int64(10 * time.Millisecond))
			must(a.engine.commitControl(ctx, roomID, earlier.Sender, func(*room) (*pb.Event, error) { return earlier, nil }))
			if _, err := a.engine.ChangeMember(ctx, roomID, "@u:a", "@u:m", ActionBan, ""); err == nil {
				t.Errorf("a ban after its sender's %s succeeded, expected FORBIDDEN", name)
			}
		})
	}
}

// The target's latest member event is on a branch that lacks the power levels.
func TestOnlyABanIsSignedAtAHeadWithoutTheTargetsJoin(t *testing.T) {
	for _, wasKicked := range []bool{false, true} {
		runFederation(t, []string{"a", "m"}, func(f *testFederation) {
			a := f.servers["a"]
			roomID, _ := f.startCall([]string{"a", "m"})
			must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:m", 50))
			f.muteServer("m")
			writer, parents := f.servers["m"].newForger(roomID), a.listHeads(roomID)
			must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:a", 60))
			if wasKicked {
				kick := writer.signEvent(newLeave("@u:m", "@target:m", pb.Intent_INTENT_KICK), parents...)
				must(0, f.injectEvents("m", "a", roomID, kick))
				parents[0] = kick.ID
			}
			must(0, f.injectEvents("m", "a", roomID, writer.signEvent(newMemberEvent("@target:m", "@target:m", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""), parents...)))
			release := a.suspendGraph(roomID)
			for _, action := range []MemberAction{ActionLeave, ActionBan} {
				ctx, cancel := context.WithTimeout(context.Background(), tickInterval)
				_, err := a.engine.ChangeMember(ctx, roomID, "@u:a", "@target:m", action, "")
				cancel()
				if isExpected := action == ActionBan && !wasKicked; (err == nil) != isExpected {
					t.Errorf("wasKicked = %t: %v returned %v, expected success to be %t", wasKicked, action.result, err, isExpected)
				}
			}
			if release(); !wasKicked {
				a.expectMembership(roomID, "@target:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
			}
		})
	}
}
