package engine

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// blockFetches keeps reader from getting any event of source by its marks or as a parent.
func (f *testFederation) blockFetches(reader, source string) {
	link := f.getLink(reader, source)
	link.configure(func() {
		link.isDropped = func(message *pb.ReplicationMessage) bool {
			return message.GetSummary() != nil || message.GetHistoryRequest() != nil || message.GetParentRequest() != nil
		}
	})
}

// isExcluded reports whether a ban of userID applies, whether it is attached or not.
func (s *testServer) isExcluded(roomID, userID string) bool {
	return inspectRoom(s, roomID, func(r *room) bool {
		return r.control.GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_BAN ||
			r.control.getExclusion(userID, event.MembershipID{}) != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	})
}

// Each moderator invites and promotes the next. Server b gets none of that, and 300 of them take several pages.
func TestBanAppliesWithAuthorityOfAnyLength(t *testing.T) {
	for _, moderatorCount := range []int{2, 12, 300} {
		t.Run(fmt.Sprint(moderatorCount), func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b, c, ctx := f.servers["a"], f.servers["b"], f.servers["c"], context.Background()
				roomID, _ := f.startCall(abc)
				b.join("banned", roomID)
				time.Sleep(time.Second)
				must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
				time.Sleep(time.Second)
				f.cut("a", "b")
				f.blockFetches("b", "c")
				moderator := "@owner:a"
				for index := range moderatorCount {
					home := a
					if index == moderatorCount-1 {
						home = c
					}
					next := home.getUserID(fmt.Sprint("moderator", index))
					must(a.engine.ChangeMember(ctx, roomID, moderator, next, ActionInvite, ""))
					must(a.engine.SetPowerLevel(ctx, roomID, moderator, next, 100))
					time.Sleep(2 * linkDelay)
					must(home.engine.JoinRoom(ctx, roomID, next))
					moderator = next
				}
				must(c.engine.ChangeMember(ctx, roomID, moderator, "@banned:b", ActionBan, ""))
				time.Sleep(time.Second)
				f.expectRoster(roomID, abc[1:2], "@u:a", "@u:b", "@u:c")

				a.crash()
				c.crash()
				b.crash()
				if b.start(); !b.isExcluded(roomID, "@banned:b") {
					t.Error("the ban does not apply after a restart without peers")
				}
			})
		})
	}
}

func TestEveryBanDuringALoadAppliesAtItsEnd(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		b, writer := f.servers["b"], f.servers["a"].newForger(roomID)
		release := b.restartWithBlockedLoad(roomID)
		time.Sleep(2 * limits.ResumeGrace)
		var bans []*event.Event
		for index := range 5000 {
			bans = append(bans, writer.signEvent(newBan("@owner:a", fmt.Sprintf("@%d:b", index)), event.ID{}))
		}
		must(0, f.injectEvents("a", "b", roomID, bans...))
		f.dropMessages("b", "a")
		release()
		for index, ban := range bans {
			if !b.isExcluded(roomID, ban.Body.GetMember().UserId) {
				f.t.Fatalf("ban %d of %d does not apply", index, len(bans))
			}
		}
	})
}

func TestAbsentServerGetsEveryExclusionAfterAGap(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID, _ := f.startCall(abm)
		must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:m", 50))
		b.crash()
		f.muteServer("m")
		writer := f.servers["m"].newForger(roomID)
		removal := &pb.CallRemoval{MembershipPrefixes: slices.Repeat([]uint64{1}, limits.MaxCallSize)}
		for range 2 * maxAnswerSize / (8 * limits.MaxCallSize) {
			writer.sequence++
			must(0, f.injectEvents("m", "a", roomID, writer.signEvent(&pb.Event{Sender: "@u:m", Content: &pb.Event_CallRemoval{CallRemoval: removal}}, event.ID{})))
		}
		must(0, f.injectEvents("m", "a", roomID, writer.signEvent(newBan("@u:m", "@other:b"), event.ID{})))
		time.Sleep(time.Second)
		f.servers["m"].crash()
		b.start()
		if time.Sleep(10 * time.Second); !b.isExcluded(roomID, "@other:b") {
			t.Error("server b lacks the last ban")
		}
	})
}

func TestDemotedModeratorCannotBanUnderItsOwnWaitingPowerLevels(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a, ctx := f.servers["a"], context.Background()
		roomID, _ := f.startCall(abm)
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 50))
		f.muteServer("m")
		writer := f.servers["m"].newForger(roomID)
		levels := writer.signEvent(newPromotion("@u:m", "@u:m"), event.ID{})
		injectBan := func(target string) {
			ban := writer.signEvent(newBan("@u:m", target), levels.ID)
			must(0, f.injectEvents("m", "a", roomID, levels, ban))
			must(0, f.injectProof("m", "a", roomID, false, newLink(ban, levels), newLink(levels)))
		}
		injectBan("@earlier:a")
		time.Sleep(time.Second)
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 0))
		injectBan("@u:a")
		time.Sleep(time.Second)
		f.expectRoster(roomID, abm[:1], "@u:a", "@u:b", "@u:m")
		if a.isExcluded(roomID, "@earlier:a") {
			t.Error("the ban from before the demotion still applies")
		}
	})
}

// newLink takes the auth events by role. An element may be nil.
func newLink(linked *event.Event, auth ...*event.Event) *pb.ProofLink {
	link := &pb.ProofLink{Event: linked.Signed, AuthEventIds: make([][]byte, roomgraph.AuthRoleCount), IsExclusion: true}
	for role, named := range auth {
		if named != nil {
			link.AuthEventIds[role] = named.ID[:]
		}
	}
	return link
}

func (f *testFederation) injectProof(from, to, roomID string, isRelayed bool, links ...*pb.ProofLink) error {
	lane, now := federation.LaneEvents, f.clock.Now()
	if isRelayed {
		lane = federation.LaneHistory
	}
	frame := encodeFrame(newProofMessage(roomID, &pb.ProofPage{Links: links, IsRelayed: isRelayed}))
	return f.servers[to].engine.HandleMessage(f.getLink(to, from), lane, frame, clock.Dating{WrittenAt: now, PeerSentAt: now})
}

func (s *testServer) expectNoProofs(roomID string) {
	s.federation.t.Helper()
	time.Sleep(2 * tickInterval)
	if setCount := inspectRoom(s, roomID, func(r *room) int { return len(r.control.exclusions.sets) }); setCount != 0 || s.countStoredLinks(roomID) != 0 {
		s.federation.t.Errorf("server %s has %d proof sets and %d stored links, expected none", s.name, setCount, s.countStoredLinks(roomID))
	}
}

// signUnattachable returns an event with an unknown parent.
func (f *testFederation) signUnattachable(roomID string, body *pb.Event) *event.Event {
	return f.servers[event.GetServerName(body.Sender)].newForger(roomID).signEvent(body, event.ID{})
}

func TestProofAuthorizesOnlyIfEachOfItsEventsIsAuthorized(t *testing.T) {
	const moderator = "@moderator:m"
	for name, test := range map[string]struct {
		promoter, inviter, invitee string
		isExpected                 bool
	}{
		"valid":                  {"@owner:a", "@u:a", moderator, true},
		"unauthorised promotion": {"@u:a", "@u:a", moderator, false},
		"cyclic promotion":       {moderator, "@u:a", moderator, false},
		"unauthorised invite":    {"@owner:a", "@outsider:a", moderator, false},
		"cyclic invite":          {"@owner:a", moderator, moderator, false},
		"invite of another user": {"@owner:a", "@u:a", "@other:m", false},
	} {
		runFederation(t, abm, func(f *testFederation) {
			roomID, _ := f.startCall(abm)
			must(f.servers["a"].engine.SetJoinRule(context.Background(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
			time.Sleep(time.Second)
			f.muteServer("m")
			promotion := f.signUnattachable(roomID, newPromotion(test.promoter, moderator))
			invite := f.signUnattachable(roomID, newMemberEvent(test.inviter, test.invitee, pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, ""))
			join := f.signUnattachable(roomID, newMemberEvent(moderator, moderator, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
			ban := f.signUnattachable(roomID, newBan(moderator, "@target:b"))
			must(0, f.injectEvents("m", "b", roomID, ban))
			must(0, f.injectProof("m", "b", roomID, false,
				newLink(ban, promotion, nil, join), newLink(promotion, promotion, nil, join), newLink(join, nil, nil, invite, invite), newLink(invite, nil, nil, join)))
			time.Sleep(time.Second)
			for _, serverName := range abm[:2] {
				if actual := f.servers[serverName].isExcluded(roomID, "@target:b"); actual != test.isExpected {
					t.Errorf("%s: isExcluded is %t on server %s, expected %t", name, actual, serverName, test.isExpected)
				}
			}
		})
	}
}

func TestWaitingBanFollowsTheResolvedAuthorityOfItsSender(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		must(0, f.injectEvents("m", "b", roomID, f.signUnattachable(roomID, newBan("@u:m", "@target:b"))))
		for _, level := range []int64{0, 50, 0} {
			must(f.servers["a"].engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:m", level))
			time.Sleep(2 * tickInterval)
			if actual := f.servers["b"].isExcluded(roomID, "@target:b"); actual != (level > 0) {
				t.Errorf("isExcluded is %t at level %d, expected %t", actual, level, level > 0)
			}
		}
	})
}

// Server b relays a ban that needs no proof. After the demotion, it applies by a promotion that only b was given.
func TestServersAgreeWhenTheProofOfARelayedBanChanges(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a, ctx := f.servers["a"], context.Background()
		roomID, _ := f.startCall(abm)
		must(f.servers["m"].engine.JoinRoom(ctx, roomID, "@admin:m"))
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@admin:m", 100))
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 50))
		time.Sleep(time.Second)
		f.muteServer("m")
		promotion, ban := f.signUnattachable(roomID, newPromotion("@admin:m", "@u:m")), f.signUnattachable(roomID, newBan("@u:m", "@target:b"))
		must(0, f.injectProof("m", "b", roomID, true, newLink(ban, promotion), newLink(promotion)))
		for index, demoted := range []string{"@u:m", "@admin:m"} {
			time.Sleep(time.Second)
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", demoted, 0))
			time.Sleep(5 * time.Second)
			for _, name := range abm[:2] {
				if actual := f.servers[name].isExcluded(roomID, "@target:b"); actual != (index == 0) {
					t.Errorf("isExcluded is %t on server %s after the demotion of %s, expected %t", actual, name, demoted, index == 0)
				}
			}
			hasRequested, hasRelayed := f.recordMessages("a", "b"), f.recordMessages("b", "a")
			if time.Sleep(5 * time.Second); hasRequested(string(ban.ID[:])) || hasRelayed("@target:b") {
				t.Errorf("the servers still exchange the ban after the demotion of %s", demoted)
			}
		}
	})
}

func TestProofExchangeContinuesAfterALostMessage(t *testing.T) {
	for name, isDropped := range map[string]func(*pb.ProofPage) bool{
		"relayed page": func(page *pb.ProofPage) bool { return page.GetRelayPageId() != 0 },
		"answer":       func(page *pb.ProofPage) bool { return page.GetRequestId() != 0 },
	} {
		runFederation(t, abm, func(f *testFederation) {
			roomID, _ := f.startCall(abm)
			f.muteServer("m")
			link := f.getLink("b", "a")
			link.configure(func() {
				link.isDropped = func(message *pb.ReplicationMessage) bool { return isDropped(message.GetProofPage()) }
			})
			promotion, ban := f.signUnattachable(roomID, newPromotion("@owner:a", "@u:m")), f.signUnattachable(roomID, newBan("@u:m", "@target:b"))
			must(0, f.injectProof("m", "b", roomID, true, newLink(ban, promotion), newLink(promotion)))
			time.Sleep(2 * time.Second)
			wasExcluded := f.servers["a"].isExcluded(roomID, "@target:b")
			link.configure(func() { link.isDropped = nil })
			if time.Sleep(relayTimeout); wasExcluded || !f.servers["a"].isExcluded(roomID, "@target:b") {
				t.Errorf("lost %s: expected the ban to apply only after relayTimeout, and isExcluded was %t before", name, wasExcluded)
			}
		})
	}
}

func TestProofIsRequestedAgainOnANewLink(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		f.dropMessages("b", "a")
		ban := f.signUnattachable(roomID, newBan("@u:a", "@target:b"))
		must(0, f.injectEvents("a", "b", roomID, ban))
		time.Sleep(time.Second)
		f.cut("a", "b")
		f.connect("a", "b")
		hasSent := f.recordMessages("b", "a")
		if time.Sleep(time.Second); !hasSent(string(ban.ID[:])) {
			t.Error("server b sent no further request")
		}
	})
}

// Each reading of the clock takes 1 ms, so the review of server m's bans outlasts the test.
func TestReviewOfAnotherServersBansDelaysNoBan(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		b := f.servers["b"]
		slow := b.restartWithSlowClock()
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		var flood []*event.Event
		for writer := f.servers["m"].newForger(roomID); len(flood) < 3000; writer.sequence++ {
			flood = append(flood, writer.signEvent(newBan("@u:m", "@u:a"), event.ID{}))
		}
		must(0, f.injectEvents("m", "b", roomID, flood...))
		must(0, f.injectEvents("a", "b", roomID, f.signUnattachable(roomID, newBan("@u:a", "@target:b"))))
		time.Sleep(time.Second)
		slow.step.Store(int64(time.Millisecond))
		must(f.servers["a"].engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:a", 50))
		time.Sleep(time.Second)
		isReviewing := inspectRoom(b, roomID, func(r *room) bool { return len(r.findOrigin("m").peer.dueProofSets) > 0 })
		if isExcluded := b.isExcluded(roomID, "@target:b"); !isExcluded || !isReviewing {
			t.Errorf("isExcluded is %t and isReviewing is %t, expected both", isExcluded, isReviewing)
		}
	})
}

func TestMalformedProofMessagesAreRefusedAndOutsidersGetNoProof(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm[:2])
		ban := f.signUnattachable(roomID, newBan("@u:m", "@u:a"))
		leave := f.signUnattachable(roomID, &pb.Event{Sender: "@u:m", Content: &pb.Event_CallLeave{CallLeave: &pb.CallLeave{DeviceId: "phone", PublicKey: make([]byte, 32), Reason: 1}}})
		for name, link := range map[string]*pb.ProofLink{
			"no event":      {},
			"bad signature": {Event: &pb.SignedEvent{Body: ban.Signed.Body, Signature: leave.Signed.Signature}},
			"call event":    newLink(leave),
			"one role":      {Event: ban.Signed, AuthEventIds: [][]byte{nil}},
			"short ID":      {Event: ban.Signed, AuthEventIds: [][]byte{nil, nil, {1}, nil}},
		} {
			if f.injectProof("m", "a", roomID, true, link) == nil {
				t.Errorf("%s: the page was accepted, expected an error", name)
			}
		}
		hasSent, head := f.recordMessages("a", "m"), f.servers["a"].listHeads(roomID)[0]
		for index, request := range []*pb.ProofRequest{{EventIds: [][]byte{head[:]}}, {EventIds: [][]byte{{1}}}, {AttachedEventIds: [][]byte{{1}}}} {
			if err := f.inject("m", "a", &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_ProofRequest{ProofRequest: request}}); (err == nil) != (index == 0) {
				t.Errorf("request %d has the error %v, expected one for all but the first", index, err)
			}
		}
		if time.Sleep(time.Second); hasSent("@owner:a") {
			t.Error("server m was sent events of a room that it is not in")
		}
	})
}

var authoritySeedCount = flag.Int("authority-seed-count", 24, "number of seeds of TestExclusionsApplyExactlyWithTheirAuthority")

// authoritySchedule is a random history of servers a and c, of which server b gets only parts.
type authoritySchedule struct {
	*testFederation
	random *rand.Rand
	roomID string
	// bannedIDs has the targets of server c's acknowledged bans.
	bannedIDs []string
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// changeState attempts one change, and then a ban by a user of server c. Most attempts lack the permission.
func (s *authoritySchedule) changeState() {
	ctx, userIDs := context.Background(), []string{"@0:c", "@1:c", "@0:a", "@1:a", "@2:a"}
	sender, target := drawElement(s.random, append(userIDs, "@owner:a", "@owner:a")...), drawElement(s.random, userIDs...)
	home := s.servers[event.GetServerName(sender)].engine
	switch s.random.IntN(8) {
	case 0:
		_, _ = home.SetJoinRule(ctx, s.roomID, sender, drawElement(s.random, pb.JoinRule_JOIN_RULE_INVITE, pb.JoinRule_JOIN_RULE_PUBLIC))
	case 1, 2, 3:
		_, _ = home.SetPowerLevel(ctx, s.roomID, sender, target, drawElement[int64](s.random, 0, 50, 100, 100))
	default:
		_, _ = home.ChangeMember(ctx, s.roomID, sender, target, drawElement(s.random, ActionInvite, ActionInvite, ActionUnban, ActionUnban, ActionLeave, ActionBan), "")
	}
	time.Sleep(2 * linkDelay)
	_, _ = s.servers[event.GetServerName(target)].engine.JoinRoom(ctx, s.roomID, target)
	time.Sleep(2 * linkDelay)
	bannedID := fmt.Sprintf("@banned%d:b", len(s.bannedIDs))
	if _, err := s.servers["c"].engine.ChangeMember(ctx, s.roomID, drawElement(s.random, userIDs[:2]...), bannedID, ActionBan, ""); err == nil {
		s.bannedIDs = append(s.bannedIDs, bannedID)
	}
	time.Sleep(2 * tickInterval)
}

func (s *authoritySchedule) listControlEvents() []*event.Event {
	return slices.DeleteFunc(s.servers["c"].listHistory(s.roomID), func(listed *event.Event) bool { return listed.Stream.Class != event.ClassControl })
}

// injectNoise has server m send server b real events in any order, and real and forged ones with false proofs.
func (s *authoritySchedule) injectNoise() {
	history := s.listControlEvents()
	forged := []*event.Event{s.signUnattachable(s.roomID, newBan("@u:m", "@u:b")), s.signUnattachable(s.roomID, newPromotion("@u:m", "@u:m"))}
	drawEvent := func() *event.Event { return drawElement(s.random, drawElement(s.random, history, forged)...) }
	var links []*pb.ProofLink
	for range 8 {
		links = append(links, newLink(drawEvent(), drawEvent(), drawEvent(), drawEvent(), drawEvent()))
	}
	must(0, s.injectEvents("m", "b", s.roomID, drawEvent(), drawEvent()))
	must(0, s.injectProof("m", "b", s.roomID, s.random.IntN(2) == 0, links...))
}

func (s *authoritySchedule) checkInvariant(phase string) {
	s.t.Helper()
	for _, userID := range append([]string{"@u:b"}, s.bannedIDs...) {
		if actual := s.servers["b"].isExcluded(s.roomID, userID); actual != (userID != "@u:b") {
			s.t.Fatalf("%s: isExcluded is %t for %s, expected %t", phase, actual, userID, !actual)
		}
	}
}

func TestExclusionsApplyExactlyWithTheirAuthority(t *testing.T) {
	banCount := 0
	for seed := range uint64(*authoritySeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			names := []string{"a", "b", "c", "m"}
			runFederation(t, names, func(f *testFederation) {
				s, b := &authoritySchedule{testFederation: f, random: rand.New(rand.NewPCG(seed, 0))}, f.servers["b"]
				s.roomID, _ = f.startCall(names)
				for _, level := range []int64{100, 0} {
					must(f.servers["a"].engine.SetPowerLevel(context.Background(), s.roomID, "@owner:a", "@u:m", level))
				}
				time.Sleep(time.Second)
				f.muteServer("m")
				f.cut("a", "b")
				f.blockFetches("b", "c")
				for range 6 {
					release := func() {}
					switch s.random.IntN(4) {
					case 0:
						release = b.blockLoads()
						b.unloadAfterStart(s.roomID)
					case 1:
						b.rebuildGraph(s.roomID)
					case 2: // Server b refuses the next event of server c, which leaves a gap.
						inspectRoom(b, s.roomID, func(r *room) bool { r.findOrigin("c").peer.pendingSize += maxPendingSize; return true })
					}
					for range s.random.IntN(20) {
						s.changeState()
						s.injectNoise()
					}
					release()
					s.checkInvariant("before the fetch")
				}
				banCount += b.countExclusions(s.roomID)
				// No intermediate state may end a ban.
				for missing := s.listControlEvents(); len(missing) > 0; time.Sleep(tickInterval) {
					index := inspectRoom(b, s.roomID, func(r *room) int { return slices.IndexFunc(missing, r.control.canAttach) })
					must(0, f.injectEvents("m", "b", s.roomID, missing[index]))
					missing = slices.Delete(missing, index, index+1)
					s.checkInvariant("during the fetch")
				}
				if count := b.countExclusions(s.roomID); count != 0 {
					t.Errorf("%d exclusions are unattached at the end, expected none", count)
				}
			})
		})
	}
	if t.Logf("%d exclusions applied unattached", banCount); banCount < *authoritySeedCount {
		t.Error("expected at least one for each seed on average")
	}
}

// BenchmarkReview replays a proof of 10,000 events.
func BenchmarkReview(b *testing.B) {
	const eventCount = 10_000
	opened := must(store.Open(store.Options{Directory: "data", FS: vfs.NewMem()}))
	defer opened.Close()
	h, _ := newControlHistory()
	h.appendMember("@moderator:a", "@moderator:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, h.events[len(h.events)-1].ID)
	h.storeEvents(opened)
	loaded := loadEngine(opened)
	defer loaded.Close()
	h.appendEvent(newPromotion("@creator:a", "@moderator:a"), event.ID{})
	for range eventCount - 1 {
		h.appendEvent(newPromotion("@moderator:a", "@moderator:a"), event.ID{})
	}
	h.appendEvent(newBan("@moderator:a", "@u:a"), event.ID{})
	table := loaded.findExclusionTable(h.roomID)
	set := table.ensureSet(store.ProofSource{ServerName: "a"})
	for index := len(h.events) - eventCount - 1; index < len(h.events); index++ {
		set.addEvent(h.events[index], index == len(h.events)-1, newLink(h.events[index], h.events[index-1]).AuthEventIds)
	}
	for b.Loop() {
		set.scheduleReview()
		set.runReview(hasUnlimitedTime)
	}
	if table.applied == nil {
		b.Fatal("the ban does not apply")
	}
}
