package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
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

func newBan(sender, target string) *pb.Event {
	return newMemberEvent(sender, target, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")
}

// Server a has the creator but no device, so that its own confirmation limits no key.
func TestBanAppliesWithoutBeingCachedOrStored(t *testing.T) {
	for name, obstructBan := range map[string]func(*room, *forger){
		"not cached":  func(r *room, _ *forger) { r.control.budget.sizes["a"] = maxCachedSize },
		"not stored":  func(r *room, _ *forger) { r.findOrigin("a").peer.pendingSize = maxPendingSize },
		"after a gap": func(_ *room, writer *forger) { writer.sequence++ },
	} {
		runFederation(t, abm, func(f *testFederation) {
			roomID, devices := f.startCall(abm)
			devices[0].leave()
			time.Sleep(time.Second)
			b, writer := f.servers["b"], f.servers["a"].newForger(roomID)
			inspectRoom(b, roomID, func(r *room) bool { obstructBan(r, writer); return true })
			f.dropMessages("b", "a")
			f.dropMessages("b", "m")
			parent := f.servers["m"].newForger(roomID).signJoins(1, b.listHeads(roomID)...)[0]
			gapLength := int(writer.sequence)
			ban := writer.signEvent(newBan("@owner:a", "@u:m"), parent.ID)
			unban := writer.signEvent(newMemberEvent("@owner:a", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, ""), ban.ID)
			must(0, f.injectEvents("a", "b", roomID, ban, ban))
			f.expectRoster(roomID, abm[1:2], "@u:b")
			time.Sleep(lockoutDelay)
			f.expectRoster(roomID, abm[1:2], "@u:b")
			devices[1].expectValidKey(name)

			writer.sequence = 0
			must(0, f.injectEvents("a", "b", roomID, append(writer.signJoins(gapLength, parent.ID), parent, ban, unban, ban)...))
			if count := inspectRoom(b, roomID, func(r *room) int { return len(r.control.exclusions) + r.control.moderationCount }); count != 0 {
				t.Errorf("%s: %d exclusions and moderation events remain after the unban, expected none", name, count)
			}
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
			inspectRoom(b, roomID, func(r *room) bool {
				if remote := r.findOrigin("a"); hasAnswered {
					remote.hasStated = true
					b.engine.raiseStatedMark(remote, ban)
				}
				return true
			})
			time.Sleep(maxRoomCatchUpDuration + time.Second)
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
		must(a.engine.ChangeMember(ctx, roomID, "@owner:a", "@u:m", ActionLeave, ""))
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
func TestRetainedBanReachesEveryServerAndEndsWithItsAuthority(t *testing.T) {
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
				if count := inspectRoom(f.servers[name], roomID, func(r *room) int { return len(r.control.exclusions) }); count != expected {
					t.Errorf("server %s has %d exclusions, expected %d", name, count, expected)
				}
			}
		}
		expectExclusionCount(1)
		inspectRoom(a, roomID, func(r *room) bool { a.engine.startRebuild(r); return true })
		expectExclusionCount(1)
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:m")
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 0))
		expectExclusionCount(0)
	})
}

func TestUnreviewedBanOfANewModeratorApplies(t *testing.T) {
	h, _ := newControlHistory()
	graph := loadControlGraph(h.roomID, "b", store.Room{ControlEvents: h.events}, nil, nil)
	graph.loadExclusions(&cacheBudget{sizes: map[string]int{"a": maxCachedSize}}, nil)
	graph.findStored = h.findEvent
	addEvent := func(body *pb.Event, expectedCount int) {
		t.Helper()
		h.appendEvent(body, event.ID{})
		if graph.add(h.events[len(h.events)-1], false, hasUnlimitedTime); len(graph.exclusions) != expectedCount {
			t.Errorf("%d exclusions, expected %d", len(graph.exclusions), expectedCount)
		}
	}
	addEvent(newBan("@moderator:c", "@first:m"), 0)
	addEvent(newPromotion("@creator:a", "@moderator:c"), 0)
	addEvent(newBan("@moderator:c", "@second:m"), 1)
	if graph.advanceReview(hasUnlimitedTime); len(graph.exclusions) != 2 {
		t.Errorf("%d exclusions after the review, expected 2", len(graph.exclusions))
	}
}

func TestOnlyAuthorizedBansExceedTheBudgetsUpToTheControlQuota(t *testing.T) {
	setControlQuota(t, 4096)
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		must(f.servers["a"].engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:m", 50))
		time.Sleep(time.Second)
		f.dropMessages("b", "a")
		f.dropMessages("b", "m")
		b, expectedCount := f.servers["b"], 0
		inspectRoom(b, roomID, func(r *room) bool {
			for _, name := range []string{"a", "m"} {
				r.control.budget.sizes[name], r.findOrigin(name).peer.pendingSize = maxCachedSize, maxPendingSize
			}
			return true
		})
		for _, sender := range []string{"@unauthorised:m", "@u:m", "@owner:a"} {
			writer := f.servers[event.GetServerName(sender)].newForger(roomID)
			writer.sequence++
			var bans []*event.Event
			for size := 0; size < 2<<20; size += getCachedSize(bans[len(bans)-1]) {
				bans = append(bans, writer.signEvent(newBan(sender, fmt.Sprintf("@%s%d:b", writer.server.name, len(bans))), event.ID{}))
				if sender != "@unauthorised:m" {
					expectedCount++
				}
			}
			must(0, f.injectEvents(writer.server.name, "b", roomID, bans...))
			if count := inspectRoom(f.servers["b"], roomID, func(r *room) int { return len(r.control.exclusions) }); count != expectedCount {
				t.Errorf("%d exclusions after the bans of %s, expected %d", count, sender, expectedCount)
			}
		}
		if b.rebuildGraph(roomID); b.countExclusions(roomID) != expectedCount {
			t.Fatalf("%d exclusions after a rebuild, expected %d", b.countExclusions(roomID), expectedCount)
		}
		inspectRoom(b, roomID, func(r *room) bool {
			if sizes := r.control.sumCachedSizes(); len(sizes) > 0 || r.control.waiting.count != expectedCount {
				t.Errorf("%d events wait with cached sizes %v, expected %d and none", r.control.waiting.count, sizes, expectedCount)
			}
			return true
		})

		writer := f.servers["m"].newForger(roomID)
		for writer.sequence++; writer.sequence < 2000; {
			must(0, f.injectEvents("m", "b", roomID, writer.signEvent(newBan("@u:m", "@other:b"), event.ID{})))
		}
		if count := inspectRoom(b, roomID, func(r *room) int { return r.control.usage.countUnits("m") }); count != int(originControlQuota)+1 {
			t.Errorf("server m has %d units, expected %d", count, originControlQuota+1)
		}
		time.Sleep(time.Second)
	})
}

func TestRemovalOfOwnDevicesIsNotRetained(t *testing.T) {
	for target, expected := range map[string]bool{"@u:a": false, "@other:a": true, "": true} {
		removal := &pb.Event{Sender: "@u:a", Content: &pb.Event_CallRemoval{CallRemoval: &pb.CallRemoval{UserId: target}}}
		if actual := isRetainableKind(removal); actual != expected {
			t.Errorf("isRetainableKind is %t for a removal of %q, expected %t", actual, target, expected)
		}
	}
}

func (s *testServer) countExclusions(roomID string) int {
	return inspectRoom(s, roomID, func(r *room) int { return len(r.control.exclusions) })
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
					if !inspectRoom(server, roomID, func(r *room) bool {
						return r.control.exclusions["@other:b"] == 1 || r.control.GetMembership("@other:b") == pb.RoomMembership_ROOM_MEMBERSHIP_BAN
					}) {
						t.Errorf("server %s lacks the ban", server.name)
					}
				}
			})
		})
	}
}

// Server b is cut off from the creator's server, and its fetches from the moderator's server do not finish.
func TestPushedBanCarriesTheAuthorityOfItsSender(t *testing.T) {
	for name, cachedSize := range map[string]int{"within the budget": 0, "beyond the budget": maxCachedSize} {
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
				inspectRoom(b, roomID, func(r *room) bool { r.control.budget.sizes["a"] = cachedSize; return true })
				must(a.engine.ChangeMember(ctx, roomID, "@owner:a", "@unrelated:a", ActionInvite, ""))
				must(a.engine.ChangeMember(ctx, roomID, "@owner:a", "@moderator:c", ActionInvite, ""))
				must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:a", 100))
				must(a.engine.SetPowerLevel(ctx, roomID, "@u:a", "@moderator:c", 50))
				time.Sleep(time.Second)
				must(c.engine.JoinRoom(ctx, roomID, "@moderator:c"))
				must(c.engine.ChangeMember(ctx, roomID, "@moderator:c", "@banned:b", ActionBan, ""))
				time.Sleep(linkDelay + viewDelay)
				f.expectRoster(roomID, abc[1:2], "@u:b", "@u:c")
				time.Sleep(lockoutDelay)
				b.rebuildGraph(roomID)
				if count := b.countExclusions(roomID); count != 1 {
					t.Errorf("%d exclusions after a rebuild, expected 1", count)
				}
			})
		})
	}
}

// The invite arrived before the promotion, and a review is beyond it when the ban's push repeats it.
func TestRepeatedInviteAuthorizesABanDuringAReview(t *testing.T) {
	h, head := newControlHistory()
	h.appendEvent(&pb.Event{Sender: "@creator:a", Content: &pb.Event_JoinRules{JoinRules: &pb.JoinRules{JoinRule: pb.JoinRule_JOIN_RULE_INVITE}}}, head)
	graph := loadControlGraph(h.roomID, "b", store.Room{ControlEvents: h.events}, nil, nil)
	graph.loadExclusions(&cacheBudget{sizes: map[string]int{"a": maxOrdinaryCachedSize}}, nil)
	graph.findStored = h.findEvent
	addEvent := func(body *pb.Event) *event.Event {
		added := h.findEvent(h.appendEvent(body, event.ID{}))
		graph.add(added, false, hasUnlimitedTime)
		return added
	}
	invite := addEvent(newMemberEvent("@creator:a", "@moderator:c", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, ""))
	addEvent(newPromotion("@creator:a", "@moderator:c"))
	for range reviewStepCount {
		addEvent(newBan("@u:m", "@other:m"))
	}
	hasNoTime := func() bool { return false }
	for !graph.review.isSecondPass || graph.review.index <= 1 {
		graph.advanceReview(hasNoTime)
	}
	graph.retainEvent(invite)
	for addEvent(newBan("@moderator:c", "@u:m")); graph.review != nil; graph.advanceReview(hasNoTime) {
		if graph.exclusions["@u:m"] != 1 {
			t.Fatalf("the exclusions are %v, expected @u:m", graph.exclusions)
		}
	}
}

func (h *controlHistory) findEvent(id event.ID) *event.Event {
	return h.events[slices.IndexFunc(h.events, func(candidate *event.Event) bool { return candidate.ID == id })]
}

// newGraphBeyondBudget returns a graph that caches no event of server a, and a function that signs an event with an unknown parent.
func newGraphBeyondBudget() (*controlGraph, func(*pb.Event) *event.Event) {
	h, _ := newControlHistory()
	graph := loadControlGraph(h.roomID, "b", store.Room{ControlEvents: h.events}, nil, nil)
	graph.loadExclusions(&cacheBudget{sizes: map[string]int{"a": maxCachedSize}}, nil)
	graph.findStored = h.findEvent
	return graph, func(body *pb.Event) *event.Event { return h.findEvent(h.appendEvent(body, event.ID{})) }
}

func TestFetchedPowerLevelsDoNotReplaceLaterOnesOfTheirSender(t *testing.T) {
	graph, signEvent := newGraphBeyondBudget()
	earlier, later := signEvent(newPromotion("@creator:a", "@other:c")), signEvent(newPromotion("@creator:a", "@moderator:c"))
	later.Body.CreatedAtMs = earlier.Body.CreatedAtMs + 1
	for _, added := range []*event.Event{later, earlier, signEvent(newBan("@moderator:c", "@u:m"))} {
		graph.add(added, false, hasUnlimitedTime)
	}
	if graph.advanceReview(hasUnlimitedTime); graph.exclusions["@u:m"] != 1 {
		t.Errorf("the exclusions are %v, expected @u:m", graph.exclusions)
	}
}

func TestOnlyTheFirstInviteOfAModeratorIsRetained(t *testing.T) {
	graph, signEvent := newGraphBeyondBudget()
	graph.add(signEvent(newPromotion("@creator:a", "@moderator:c")), false, hasUnlimitedTime)
	for _, target := range []string{"@other:c", "@moderator:c", "@moderator:c"} {
		graph.add(signEvent(newMemberEvent("@creator:a", target, pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, "")), false, hasUnlimitedTime)
	}
	if len(graph.cached) != 2 {
		t.Errorf("%d events are retained, expected the promotion and one invite", len(graph.cached))
	}
}

func TestWaitingBanDistinguishesLongUserIDs(t *testing.T) {
	graph, signEvent := newGraphBeyondBudget()
	prefix := "@" + strings.Repeat("u", 200)
	graph.add(signEvent(newBan("@creator:a", prefix+":m")), false, hasUnlimitedTime)
	if !graph.hasWaitingExclusion(prefix+":m") || graph.hasWaitingExclusion(prefix+":b") {
		t.Errorf("the exclusions are %x, expected only the user of server m", graph.exclusions)
	}
}

func TestDeferredEventsLeaveSpaceForThePeersOwnBans(t *testing.T) {
	h, _ := newControlHistory()
	var deferred deferredEvents
	sender := &peer{Source: roster.Source{Name: "a"}}
	for index, moderator := range []string{"@u:m", "@creator:a"} {
		for range maxDeferredSize / cachedEventOverhead {
			h.appendEvent(newBan(moderator, "@u:b"), event.ID{})
			deferred.addEvent(sender, h.events[len(h.events)-1])
		}
		if size, expected := deferred.sizes[sender], (index+1)<<20; size < expected || size > expected+1<<10 {
			t.Errorf("%d bytes are deferred after the bans of %s, expected about %d", size, moderator, expected)
		}
	}
}

// The first Mirror.Append orders this run's segment after the known ones, so it must follow the replay.
func TestBanDuringALoadIsNotLoggedBeforeTheMirrorsAreReplayed(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		a, b := f.servers["a"], f.servers["b"]
		release := b.restartWithBlockedLoad(roomID)
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@other:b", ActionBan, ""))
		ban := inspectRoom(a, roomID, func(r *room) *event.Event { return a.engine.findControlEvent(r.hash, r.control.GetHeads()[0]) })
		must(0, f.injectEvents("a", "b", roomID, ban))
		release()
		inspectRoom(b, roomID, func(*room) bool {
			if e := b.engine; e.readiness.isRecovered || e.mirrorIndex != 0 || e.batch.record != nil {
				t.Errorf("isRecovered is %t, mirrorIndex is %d and the open record has %d events, expected false, 0 and 0",
					e.readiness.isRecovered, e.mirrorIndex, len(e.batch.record.GetEvents()))
			}
			return true
		})
		time.Sleep(time.Second)
		if actual := inspectRoom(b, roomID, func(r *room) pb.RoomMembership { return r.control.GetMembership("@other:b") }); actual != pb.RoomMembership_ROOM_MEMBERSHIP_BAN {
			t.Errorf("the membership is %v after the replay, expected a ban", actual)
		}
	})
}

func TestWaitingPromotionAppliesAfterABackwardClockStep(t *testing.T) {
	graph, signEvent := newGraphBeyondBudget()
	earlier, later := signEvent(newPromotion("@creator:a", "@other:c")), signEvent(newPromotion("@creator:a", "@moderator:c"))
	later.Body.CreatedAtMs = earlier.Body.CreatedAtMs - 1
	for _, added := range []*event.Event{earlier, later, signEvent(newBan("@moderator:c", "@u:m")), signEvent(newBan("@other:c", "@u:b"))} {
		graph.add(added, false, hasUnlimitedTime)
	}
	if graph.advanceReview(hasUnlimitedTime); graph.exclusions["@u:m"] != 1 || len(graph.exclusions) != 1 {
		t.Errorf("the exclusions are %v, expected only @u:m", graph.exclusions)
	}
}

func TestMemberCannotRepeatARetainedInvite(t *testing.T) {
	newInvite := func() *pb.Event {
		return newMemberEvent("@u:m", "@moderator:c", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, "")
	}
	for name, isAttached := range map[string]bool{"after an attached invite": true, "after the sender's waiting leave": false} {
		h, head := newControlHistory()
		head = h.appendMember("@u:m", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head)
		head = h.appendEvent(&pb.Event{Sender: "@creator:a", Content: &pb.Event_JoinRules{JoinRules: &pb.JoinRules{JoinRule: pb.JoinRule_JOIN_RULE_INVITE}}}, head)
		if head = h.appendEvent(newPromotion("@creator:a", "@moderator:c"), head); isAttached {
			h.appendEvent(newInvite(), head)
		} else {
			h.appendMember("@u:m", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, event.ID{})
			h.appendEvent(newInvite(), event.ID{})
		}
		graph := newControlGraph(h.roomID)
		graph.loadExclusions(&cacheBudget{sizes: map[string]int{}}, nil)
		for _, added := range h.events {
			graph.add(added, false, hasUnlimitedTime)
		}
		if graph.advanceReview(hasUnlimitedTime); graph.isRetainable(h.findEvent(h.appendEvent(newInvite(), event.ID{}))) {
			t.Errorf("isRetainable is true for a second invite %s, expected false", name)
		}
	}
}

func TestBanAfterAGapIsForwardedOnceAndNotByItsOrigin(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		writer := f.servers["a"].newForger(roomID)
		for name, expectedCount := range map[string]int{"a": 0, "b": 1} {
			writer.sequence++
			server, ban := f.servers[name], writer.signEvent(newBan("@owner:a", "@other:b"), event.ID{})
			if count := inspectRoom(server, roomID, func(r *room) int {
				for range 2 {
					server.engine.applyEvent(r, ban, fromPeer)
				}
				return len(r.outgoing)
			}); count != expectedCount {
				t.Errorf("server %s forwards %d events, expected %d", name, count, expectedCount)
			}
		}
	})
}
