package core

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// lockoutDelay is the limit of P4.
const lockoutDelay = 15 * time.Second

func (d *testDevice) expectValidKey(phase string) {
	f := d.server.federation
	f.t.Helper()
	if age := f.clock.Now().Sub(d.getView().homeConfirmation); age >= limits.KeyFreshness {
		f.t.Errorf("%s: the home server's confirmation of %s is %v old, expected less than %v", phase, d.userID, age, limits.KeyFreshness)
	}
}

func newLeave(sender, target string, intent pb.Intent) *pb.Event {
	body := event.NewMemberBody(sender, target, pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, "")
	body.Intent = intent
	return body
}

func newBan(sender, target string) *pb.Event {
	return event.NewMemberBody(sender, target, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")
}

// Server a has the creator but no device, so that its own confirmation limits no key.
func TestBanAppliesWithoutBeingCachedOrStored(t *testing.T) {
	for name, obstructBan := range map[string]func(*graph.Tuning, *forger){
		"not cached":  func(tuning *graph.Tuning, _ *forger) { tuning.MaxCachedSize = 0 },
		"not stored":  func(tuning *graph.Tuning, _ *forger) { tuning.MaxPendingSize = 0 },
		"after a gap": func(_ *graph.Tuning, writer *forger) { writer.sequence++ },
	} {
		runFederation(t, abm, func(f *testFederation) {
			roomID, devices := f.startCall(abm)
			devices[0].leave()
			time.Sleep(time.Second)
			b, writer := f.servers["b"], f.servers["a"].newForger(roomID)
			b.changeTuning(func(tuning *graph.Tuning) { obstructBan(tuning, writer) })
			f.dropMessages("b", "a")
			f.dropMessages("b", "m")
			parent := f.servers["m"].newForger(roomID).signJoins(1, b.listHeads(roomID)...)[0]
			gapLength := int(writer.sequence)
			ban := writer.signEvent(newBan("@owner:a", "@u:m"), parent.ID)
			unban := writer.signEvent(newLeave("@owner:a", "@u:m", pb.Intent_INTENT_UNBAN), ban.ID)
			must(0, f.injectEvents("a", "b", roomID, ban, ban))
			f.expectRoster(roomID, abm[1:2], "@u:b")
			time.Sleep(lockoutDelay)
			f.expectRoster(roomID, abm[1:2], "@u:b")
			devices[1].expectValidKey(name)

			writer.sequence = 0
			must(0, f.injectEvents("a", "b", roomID, append(writer.signJoins(gapLength, parent.ID), parent, ban, unban, ban)...))
			if count := b.countExclusions(roomID); count != 0 {
				t.Errorf("%s: %d exclusions remain after the unban, expected none", name, count)
			}
			b.expectNoProofs(roomID)
		})
	}
}

// Server a keeps renewing, but its answer or its backlog does not arrive within the catch-up.
func TestBanDuringALoadAppliesWithoutTheCatchUp(t *testing.T) {
	for name, hasAnswered := range map[string]bool{"no answer": false, "slow fetch": true} {
		runFederation(t, abc[:2], func(f *testFederation) {
			roomID, devices := f.startCall(abc[:2])
			b, sender := f.servers["b"], devices[1]
			banned := b.join("banned", roomID)
			devices[0].leave()
			time.Sleep(time.Second)
			release := b.restartWithBlockedLoad(roomID)
			sender.connect(true)
			banned.connect(true)
			time.Sleep(2 * limits.ResumeGrace)
			ban := f.servers["a"].signNext(roomID, newBan("@owner:a", banned.userID))
			must(0, f.injectEvents("a", "b", roomID, ban))
			f.dropMessages("b", "a")
			release()
			inspectRoom(b, roomID, func(r *rooms.Room) bool {
				if hasAnswered {
					b.stateEvent(r, ban)
				}
				return true
			})
			time.Sleep(roomsync.FetchTimeout + time.Second)
			sender.expectValidKey(name)
			f.expectRoster(roomID, abc[1:2], "@u:b")
		})
	}
}

// Every server is honest in both cases.
func TestEventsOfTheCreatorsServerThatDoNotApplyMuteNobody(t *testing.T) {
	for name, injectFault := range map[string]func(*testFederation, *forger){
		"a slow fetch of joins": func(f *testFederation, writer *forger) {
			f.dropMessages("b", "a")
			must(0, f.injectEvents("a", "b", writer.roomID, writer.signJoins(2, writer.server.listHeads(writer.roomID)...)[1]))
		},
		"a crash before the promotion of a ban's sender is fetched": func(f *testFederation, writer *forger) {
			must(0, f.injectEvents("a", "b", writer.roomID, writer.signEvent(newBan("@u:a", "@other:b"), event.ID{})))
			writer.server.crash()
		},
	} {
		runFederation(t, abc[:2], func(f *testFederation) {
			roomID, devices := f.startCall(abc[:2])
			injectFault(f, f.servers["a"].newForger(roomID))
			time.Sleep(time.Minute)
			devices[1].expectValidKey(name)
		})
	}
}

func TestServerOfAKickedModeratorAffectsNobody(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a, ctx := f.servers["a"], context.Background()
		roomID, devices := f.startCall(abm)
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 50))
		must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		must(a.engine.ChangeMember(ctx, roomID, "@owner:a", "@u:m", requests.ActionLeave, ""))
		writer := f.servers["m"].newForger(roomID)
		for range 2 {
			must(0, f.injectEvents("m", "a", roomID, writer.signEvent(newBan("@u:m", "@u:a"), event.ID{})))
			writer.sequence++
		}
		time.Sleep(lockoutDelay)
		devices[0].expectValidKey("after the kick")
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:b")
	})
}

// A moderator's server sends one server a ban after a gap that it never fills.
func TestBanAfterAGapReachesEveryServerAndEndsWithItsAuthority(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a, ctx := f.servers["a"], context.Background()
		roomID, _ := f.startCall(abm)
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 50))
		writer := f.servers["m"].newForger(roomID)
		writer.sequence++
		must(0, f.injectEvents("m", "a", roomID, writer.signEvent(newBan("@u:m", "@u:b"), event.ID{})))
		expectExclusionCount := func(expected int) {
			t.Helper()
			time.Sleep(time.Second)
			for _, name := range abm[:2] {
				if count := f.servers[name].countExclusions(roomID); count != expected {
					t.Errorf("server %s has %d exclusions, expected %d", name, count, expected)
				}
			}
		}
		expectExclusionCount(1)
		a.rebuildGraph(roomID)
		expectExclusionCount(1)
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:m")
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 0))
		expectExclusionCount(0)
	})
}

func TestOnlyAuthorizedBansExceedTheBudgetsUpToTheControlQuota(t *testing.T) {
	slow.SkipIfShort(t)
	setControlQuota(t, 8192)
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		must(f.servers["a"].engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:m", 50))
		time.Sleep(time.Second)
		f.dropMessages("b", "a")
		f.dropMessages("b", "m")
		b, expectedCount, moderatorCount := f.servers["b"], 0, 0
		b.changeTuning(func(tuning *graph.Tuning) { tuning.MaxCachedSize, tuning.MaxPendingSize = 0, 0 })
		for _, sender := range []string{"@unauthorised:m", "@u:m", "@owner:a"} {
			writer := f.servers[event.GetServerName(sender)].newForger(roomID)
			writer.sequence++
			var bans []*event.Event
			for size := 0; size < 2<<20; size += len(bans[len(bans)-1].Signed.Body) + 512 {
				bans = append(bans, writer.signEvent(newBan(sender, fmt.Sprintf("@%s%d:b", writer.server.name, len(bans))), event.ID{}))
				if sender != "@unauthorised:m" {
					expectedCount++
				}
			}
			if sender == "@u:m" {
				moderatorCount = len(bans)
			}
			must(0, f.injectEvents(writer.server.name, "b", roomID, bans...))
			if count := b.countExclusions(roomID); count != expectedCount {
				t.Errorf("%d exclusions after the bans of %s, expected %d", count, sender, expectedCount)
			}
		}
		if b.rebuildGraph(roomID); b.countExclusions(roomID) != expectedCount {
			t.Fatalf("%d exclusions after a rebuild, expected %d", b.countExclusions(roomID), expectedCount)
		}
		if count := b.countStoredLinks(roomID); count != expectedCount || b.getGraphStats(roomID).WaitingCount > 0 {
			t.Errorf("%d links are stored, expected %d and no waiting event", count, expectedCount)
		}

		writer, creatorCount := f.servers["m"].newForger(roomID), expectedCount-moderatorCount
		for writer.sequence++; writer.sequence < 2000; {
			must(0, f.injectEvents("m", "b", roomID, writer.signEvent(newBan("@u:m", "@other:b"), event.ID{})))
		}
		if count := b.getGraphStats(roomID).ProofNodeCount - creatorCount; count != int(controlQuota) {
			t.Errorf("%d bans of server m are kept, expected %d", count, controlQuota)
		}
		time.Sleep(time.Second)
	})
}

// A moderator's server sends server a a ban after a gap that it never fills, while server b is down.
func TestBanAfterAGapSurvivesARestartAndReachesAnAbsentServer(t *testing.T) {
	for _, hasParents := range []bool{false, true} {
		t.Run(fmt.Sprint("hasParents=", hasParents), func(t *testing.T) {
			runFederation(t, abm, func(f *testFederation) {
				a, b := f.servers["a"], f.servers["b"]
				roomID, _ := f.startCall(abm)
				must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:m", 50))
				b.crash()
				writer, parents := f.servers["m"].newForger(roomID), []event.ID{{}}
				if writer.sequence++; hasParents {
					parents = a.listHeads(roomID)
				}
				f.muteServer("m")
				must(0, f.injectEvents("m", "a", roomID, writer.signEvent(newBan("@u:m", "@other:b"), parents...)))
				time.Sleep(time.Second)
				f.servers["m"].crash()
				a.crash()
				a.start()
				b.start()
				time.Sleep(10 * time.Second)
				for _, server := range []*testServer{a, b} {
					if !server.isExcluded(roomID, "@other:b") {
						t.Errorf("server %s lacks the ban", server.name)
					}
				}
			})
		})
	}
}

// Server b is cut off from the creator's server, and its fetches from the moderator's server do not finish.
func TestPushedBanCarriesTheAuthorityOfItsSender(t *testing.T) {
	for name, cachedSize := range map[string]int{"within the budget": 1 << 20, "beyond the budget": 0} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b, c, ctx := f.servers["a"], f.servers["b"], f.servers["c"], context.Background()
				roomID, devices := f.startCall(abc)
				b.join("banned", roomID)
				devices[0].leave()
				time.Sleep(time.Second)
				must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
				time.Sleep(time.Second)
				f.cut("a", "b")
				f.dropMessages("b", "c")
				b.changeTuning(func(tuning *graph.Tuning) { tuning.MaxCachedSize = cachedSize })
				must(a.engine.ChangeMember(ctx, roomID, "@owner:a", "@unrelated:a", requests.ActionInvite, ""))
				must(a.engine.ChangeMember(ctx, roomID, "@owner:a", "@moderator:c", requests.ActionInvite, ""))
				must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:a", 100))
				must(a.engine.SetPowerLevel(ctx, roomID, "@u:a", "@moderator:c", 50))
				time.Sleep(time.Second)
				must(c.engine.JoinRoom(ctx, roomID, "@moderator:c"))
				must(c.engine.ChangeMember(ctx, roomID, "@moderator:c", "@banned:b", requests.ActionBan, ""))
				time.Sleep(linkDelay + viewDelay)
				f.expectRoster(roomID, abc[1:2], "@u:b", "@u:c")
				time.Sleep(lockoutDelay)
				b.rebuildGraph(roomID)
				if count := b.countExclusions(roomID); count != 2 {
					t.Errorf("%d exclusions after a rebuild, expected the ban and its binding removal", count)
				}
			})
		})
	}
}

// The first Mirror.Append orders this run's segment after the known ones, so it must follow the replay.
func TestBanDuringALoadIsNotLoggedBeforeTheMirrorsAreReplayed(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		a, b := f.servers["a"], f.servers["b"]
		release := b.restartWithBlockedLoad(roomID)
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Millisecond) // It ends the receipt's wait for b.
		defer cancel()
		must(a.engine.ChangeMember(ctx, roomID, "@owner:a", "@other:b", requests.ActionBan, ""))
		ban := inspectRoom(a, roomID, func(r *rooms.Room) *event.Event {
			return must(a.engine.loop.GetStore().FindControlEvent(r.Hash, r.GetState().GetHeads()[0]))
		})
		must(0, f.injectEvents("a", "b", roomID, ban))
		release()
		inspectRoom(b, roomID, func(*rooms.Room) bool {
			if e := b.engine; e.recovery.HasReplayed() || e.loop.Pipeline.GetMirrorIndex() != 0 || len(e.loop.GetLogRecord(0).Events) > 0 {
				t.Errorf("isRecovered is %t, mirrorIndex is %d and the open record has %d events, expected false, 0 and 0",
					e.recovery.HasReplayed(), e.loop.Pipeline.GetMirrorIndex(), len(e.loop.GetLogRecord(0).Events))
			}
			return true
		})
		time.Sleep(time.Second)
		if actual := inspectRoom(b, roomID, func(r *rooms.Room) pb.RoomMembership { return r.GetState().GetMembership("@other:b") }); actual != pb.RoomMembership_ROOM_MEMBERSHIP_BAN {
			t.Errorf("the membership is %v after the replay, expected a ban", actual)
		}
	})
}

// Server m keeps server b supplied with slow events. Server a, which lacks them, gets a new moderator.
func TestBanByANewModeratorAppliesDuringALongResolution(t *testing.T) {
	setControlQuota(t, 8192)
	runFederation(t, abm, func(f *testFederation) {
		a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
		slow := b.restartWithSlowClock()
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		f.dropMessages("b", "a")
		flooder, base := f.servers["m"].newForger(roomID), b.listHeads(roomID)
		must(0, f.injectEvents("m", "b", roomID, flooder.signInviteChain(1000, base...)...))
		must(b.engine.JoinRoom(ctx, roomID, "@late:b"))
		slow.step.Store(int64(4 * time.Millisecond))
		must(0, f.injectEvents("m", "b", roomID, flooder.signJoins(200, base...)...))

		must(a.engine.JoinRoom(ctx, roomID, "@moderator:a"))
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@moderator:a", 50))
		must(a.engine.ChangeMember(ctx, roomID, "@moderator:a", "@u:m", requests.ActionBan, ""))
		time.Sleep(time.Second)
		if inspectRoom(b, roomID, func(r *rooms.Room) bool { return r.GetState().GetMembership("@moderator:a") != 0 }) {
			t.Fatal("the moderator's join is attached, expected it to wait")
		}
		f.expectRoster(roomID, abm[1:2], "@u:a", "@u:b")
	})
}

func TestUnattachedBanEndsItsTargetsAccessToTheRoom(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		e, ctx := f.servers["b"].engine, context.Background()
		roomID, _ := f.startCall(abc[:2])
		must(f.servers["a"].engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:b", 50))
		time.Sleep(time.Second)
		must(0, f.injectEvents("a", "b", roomID, f.signUnattachable(roomID, newBan("@owner:a", "@u:b"))))
		errorsByCall := make(map[string]error)
		_, errorsByCall["GetRoster"] = e.GetRoster(ctx, roomID, "@u:b")
		_, errorsByCall["JoinRoom"] = e.JoinRoom(ctx, roomID, "@u:b")
		_, errorsByCall["ChangeMember"] = e.ChangeMember(ctx, roomID, "@u:b", "@u:a", requests.ActionBan, "")
		for name, err := range errorsByCall {
			if err == nil || apierror.Encode(err).Code != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
				t.Errorf("%s returned the error %v, expected FORBIDDEN", name, err)
			}
		}
	})
}

func newPromotion(sender, userID string) *pb.Event {
	levels := &pb.PowerLevels{Users: map[string]int64{userID: 50}}
	return &pb.Event{Sender: sender, Intent: pb.Intent_INTENT_PROMOTE, IntentUserId: []byte(userID), Content: &pb.Event_PowerLevels{PowerLevels: levels}}
}

// newDemotion returns power levels without userID, who was the only listed user.
func newDemotion(sender, userID string) *pb.Event {
	return &pb.Event{Sender: sender, Intent: pb.Intent_INTENT_DEMOTE, IntentUserId: []byte(userID), Content: &pb.Event_PowerLevels{PowerLevels: &pb.PowerLevels{}}}
}

func TestPeersRemovalOfOwnDevicesIsNotKept(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		writer := f.servers["a"].newForger(roomID)
		for expectedCount, target := range []string{"@owner:a", "@other:a", ""} {
			removal := &pb.Event{Sender: "@owner:a", Content: &pb.Event_CallRemoval{CallRemoval: &pb.CallRemoval{UserId: target}}}
			must(0, f.injectEvents("a", "b", roomID, writer.signEvent(removal, event.ID{})))
			if count := f.servers["b"].countExclusions(roomID); count != expectedCount {
				t.Errorf("%d exclusions after a removal of %q, expected %d", count, target, expectedCount)
			}
		}
	})
}

func (s *testServer) countExclusions(roomID string) int { return s.getGraphStats(roomID).AppliedCount }

func (s *testServer) countStoredLinks(roomID string) int {
	return inspectRoom(s, roomID, func(r *rooms.Room) int {
		rows, _, err := s.engine.loop.GetStore().ListProofLinks(r.Hash, nil, math.MaxInt)
		return len(must(rows, err))
	})
}

// expectSuspects compares the users whose entries are shown, but unconfirmed.
func (s *testServer) expectSuspects(roomID string, expected ...string) {
	s.federation.t.Helper()
	actual := inspectRoom(s, roomID, func(r *rooms.Room) (userIDs []string) {
		for entry := range r.Roster.ListEntries() {
			if entry.IsShown() && entry.IsUnconfirmed() {
				userIDs = append(userIDs, entry.UserID)
			}
		}
		return userIDs
	})
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		s.federation.t.Errorf("server %s leaves %v unconfirmed, expected %v", s.name, actual, expected)
	}
}

// Server m shows b a demotion of the moderator, which the creator's demotion of @u:m revokes. That event and the ban
// have a parent of m that b lacks. blockFetches stands for the minutes for which m can delay it.
func TestDelayedBanWithholdsKeysAtOnce(t *testing.T) {
	serverNames := []string{"a", "b", "c", "m"}
	for _, moderatorServer := range []string{"a", "c"} {
		runFederation(t, serverNames, func(f *testFederation) {
			a, b, m, moderator := f.servers["a"], f.servers["b"], f.servers["m"], "@u:"+moderatorServer
			roomID, _ := f.startCall(serverNames)
			f.setLevel(roomID, "@owner:a", "@u:m", 100)
			f.setLevel(roomID, "@owner:a", moderator, 50)
			time.Sleep(time.Second)
			f.muteServer("m")
			for _, name := range []string{"a", "c"} {
				f.blockFetches("b", name)
				f.blockFetches(name, "b")
			}
			heads, demotion := a.listHeads(roomID), inspectRoom(a, roomID, func(r *rooms.Room) *pb.Event { return r.GetState().BuildLevelChange(moderator, 0) })
			demotion.Sender = "@u:m"
			must(0, f.injectEvents("m", "a", roomID, m.newForger(roomID).signJoins(1, heads...)...))
			must(0, f.injectEvents("m", "b", roomID, m.newForger(roomID).signEvent(demotion, heads...)))
			f.setLevel(roomID, "@owner:a", "@u:m", 0)
			time.Sleep(5 * time.Second)
			f.servers[moderatorServer].applyMemberAction("u", roomID, "@u:b", requests.ActionBan)
			time.Sleep(5 * linkDelay)
			b.expectSuspects(roomID, "@u:b")

			f.cut("a", "b")
			f.connect("a", "b")
			time.Sleep(10 * time.Second)
			b.expectMembership(roomID, "@u:b", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
		})
	}
}

// addAdministrator makes @admin:a a member of level 100. Unlike the owner's, its demotions can be revoked.
func (f *testFederation) addAdministrator(roomID string) {
	must(0, f.servers["a"].joinRoom("admin", roomID))
	f.setLevel(roomID, "@owner:a", "@admin:a", 100)
}

// startDemotedCall returns a call of abm, in which @admin:a has demoted the moderator @u:m. Server m is then muted.
func (f *testFederation) startDemotedCall() (roomID string, devices []*testDevice) {
	roomID, devices = f.startCall(abm)
	f.addAdministrator(roomID)
	f.setLevel(roomID, "@owner:a", "@u:m", 50)
	f.setLevel(roomID, "@admin:a", "@u:m", 0)
	time.Sleep(time.Second)
	f.muteServer("m")
	return roomID, devices
}

func TestOnlyAPlausibleExclusionMakesASuspect(t *testing.T) {
	// Each of promoters promotes the next, and the last one's promotion names the ban's sender.
	for name, test := range map[string]struct {
		promoters        []string
		sender, targetID string
		isSuspect        bool
	}{
		"former moderator":        {nil, "@u:m", "@u:a", true},
		"member":                  {nil, "@other:m", "@u:a", false},
		"ban of the creator":      {nil, "@u:m", "@owner:a", false},
		"chain from a moderator":  {[]string{"@u:m", "@first:m", "@second:m"}, "@other:m", "@u:a", true},
		"chain from a member":     {[]string{"@first:m", "@second:m"}, "@other:m", "@u:a", false},
		"promotion of the sender": {[]string{"@other:m"}, "@other:m", "@u:a", false},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abm, func(f *testFederation) {
				roomID, _ := f.startDemotedCall()
				f.servers["a"].join("owner", roomID)
				last := f.signUnattachable(roomID, newBan(test.sender, test.targetID))
				must(0, f.injectEvents("m", "b", roomID, last))
				var links []*pb.ProofLink
				for _, promoter := range slices.Backward(test.promoters) {
					promotion := f.signUnattachable(roomID, newPromotion(promoter, last.Body.Sender))
					links, last = append(links, newLink(last, promotion)), promotion
				}
				links = append(links, newLink(last))
				for _, link := range links[1:] {
					link.IsExclusion = false
				}
				must(0, f.injectProof("m", "b", roomID, false, links...))
				time.Sleep(time.Second)
				f.servers["b"].expectSuspects(roomID, map[bool][]string{true: {test.targetID}}[test.isSuspect]...)
			})
		})
	}
}

func TestSuspicionEndsWithoutALeave(t *testing.T) {
	for name, end := range map[string]func(f *testFederation, roomID string, parent *event.Event){
		"revocation": func(f *testFederation, _ string, _ *event.Event) { f.revokeServer("m") },
		"rejection": func(f *testFederation, roomID string, parent *event.Event) {
			must(0, f.injectEvents("m", "b", roomID, parent))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abm, func(f *testFederation) {
				roomID, devices := f.startDemotedCall()
				b, m := f.servers["b"], f.servers["m"]
				parent := m.newForger(roomID).signJoins(1, b.listHeads(roomID)...)[0]
				for _, targetID := range []string{"@u:a", "@u:b"} {
					must(0, f.injectEvents("m", "b", roomID, m.newForger(roomID).signEvent(newBan("@u:m", targetID), parent.ID)))
				}
				time.Sleep(time.Minute)
				b.expectSuspects(roomID, "@u:a", "@u:b")
				b.restart()
				f.muteServer("m")
				devices[1].connect(true)
				time.Sleep(time.Minute)
				b.expectSuspects(roomID, "@u:a", "@u:b")

				end(f, roomID, parent)
				time.Sleep(time.Second)
				b.expectSuspects(roomID)
				if view := devices[1].getView(); view.endReason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || !slices.Contains(view.userIDs, "@u:a") || view.lastReply.GetError() != nil {
					f.t.Errorf("the suspect's device has the roster %v, the end reason %v and the reply %v", view.userIDs, view.endReason, view.lastReply)
				}
			})
		})
	}
}

// splitRoom has m and n fill the hard limit of b, which then cannot attach the events of a.
func (f *testFederation) splitRoom() (roomID string) {
	roomID, _ = f.startCall([]string{"a", "b", "m", "n"})
	f.muteServer("m")
	f.muteServer("n")
	a, m := f.servers["a"], f.servers["m"]
	f.cut("a", "b")
	f.injectAwaitedChain("b", roomID, m.newForger(roomID).signChain(16*testControlQuota, event.ID{}))
	must(0, f.injectEvents("m", "a", roomID, m.newForger(roomID).signChain(10, a.listHeads(roomID)...)...))
	f.connect("a", "b")
	return roomID
}

func TestSplitRoomAdmitsNobodyThroughALock(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, []string{"a", "b", "m", "n"}, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.splitRoom()
		a.applyMemberAction("owner", roomID, "@invited:b", requests.ActionInvite)
		must(a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		for range 2 {
			time.Sleep(20 * time.Second)
			expectErrorCode(f.t, b.joinRoom("nonmember", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "hard limit")
			must(0, b.joinRoom("u", roomID))
			b.restart()
			f.muteServer("m")
			f.muteServer("n")
		}
		f.revokeServer("m")
		f.revokeServer("n")
		time.Sleep(20 * time.Second)
		expectErrorCode(f.t, b.joinRoom("nonmember", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "invite-only")
		must(0, b.joinRoom("invited", roomID))
	})
}

// Server m sends bans with withheld parents in the names of users whose levels change, and releases some of the parents.
func TestRandomWaitingBansOfFormerModeratorsWithholdKeys(t *testing.T) {
	for seed := range uint64(10) {
		runFederation(t, abm, func(f *testFederation) {
			random, b, m, roomID := rand.New(rand.NewPCG(seed, 0)), f.servers["b"], f.servers["m"], f.shareRoom(abm...)
			f.addAdministrator(roomID)
			const userCount = 6
			for index := range userCount {
				must(0, m.joinRoom(fmt.Sprint("sender", index), roomID))
				f.servers["a"].join(fmt.Sprint("target", index), roomID)
			}
			time.Sleep(time.Second)
			f.muteServer("m")
			var wasModerator, hasSentBan, mayBeAuthorized [userCount]bool
			var parents [userCount]*event.Event // The parent of each sender's waiting ban.
			for step := range 40 {
				index := random.IntN(userCount)
				senderID := fmt.Sprintf("@sender%d:m", index)
				switch {
				case random.IntN(4) == 0:
					f.setLevel(roomID, "@owner:a", senderID, 50)
					f.setLevel(roomID, "@admin:a", senderID, 0)
					wasModerator[index], mayBeAuthorized[index] = true, hasSentBan[index]
				case parents[index] == nil:
					parents[index], hasSentBan[index] = m.newForger(roomID).signJoins(1, b.listHeads(roomID)...)[0], true
					must(0, f.injectEvents("m", "b", roomID, m.newForger(roomID).signEvent(newBan(senderID, fmt.Sprintf("@target%d:a", index)), parents[index].ID)))
				default:
					must(0, f.injectEvents("m", "b", roomID, parents[index]))
					parents[index] = nil
				}
				time.Sleep(time.Second)
				var expected []string
				for index, parent := range parents {
					targetID := fmt.Sprintf("@target%d:a", index)
					isListed := slices.Contains(b.listUsers(roomID), targetID)
					if !isListed && !mayBeAuthorized[index] { // A promotion authorises a ban that still waits on either server.
						f.t.Errorf("%s was removed, although no promotion of the ban's sender followed the ban", targetID)
					}
					if isListed && parent != nil && wasModerator[index] {
						expected = append(expected, targetID)
					}
				}
				if b.expectSuspects(roomID, expected...); f.t.Failed() {
					f.t.Fatalf("seed %d, step %d", seed, step)
				}
			}
		})
	}
}
