package core

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/graph/graphtest"
	"github.com/rollcall/rollcall/internal/platform/clock"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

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
	frame := replication.EncodeFrame(newProofMessage(roomID, &pb.ProofPage{Links: links, IsRelayed: isRelayed}))
	return f.servers[to].engine.handleFrame(f.getLink(to, from), lane, frame, clock.Dating{WrittenAt: now, PeerSentAt: now})
}

func (s *testServer) expectNoProofs(roomID string) {
	s.federation.t.Helper()
	time.Sleep(2 * tickInterval)
	if setCount := s.getGraphStats(roomID).ProofSetCount; setCount != 0 || s.countStoredLinks(roomID) != 0 {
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
		"unauthorised invite":    {"@owner:a", "@nonmember:a", moderator, false},
		"cyclic invite":          {"@owner:a", moderator, moderator, false},
		"invite of another user": {"@owner:a", "@u:a", "@other:m", false},
	} {
		runFederation(t, abm, func(f *testFederation) {
			roomID, _ := f.startCall(abm)
			must(f.servers["a"].engine.SetJoinRule(context.Background(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
			time.Sleep(time.Second)
			f.muteServer("m")
			promotion := f.signUnattachable(roomID, newPromotion(test.promoter, moderator))
			invite := f.signUnattachable(roomID, event.NewMemberBody(test.inviter, test.invitee, pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, ""))
			join := f.signUnattachable(roomID, event.NewMemberBody(moderator, moderator, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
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

func TestBannedModeratorCannotBeInvitedByTheUnbanOfAnotherUser(t *testing.T) {
	for unbannedID, isExpected := range map[string]bool{"@u:m": true, "@other:m": false} {
		runFederation(t, abm, func(f *testFederation) {
			a, ctx := f.servers["a"], context.Background()
			roomID, _ := f.startCall(abm)
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 50))
			must(a.engine.ChangeMember(ctx, roomID, "@owner:a", "@u:m", requests.ActionBan, ""))
			unban := f.signUnattachable(roomID, newLeave("@owner:a", unbannedID, pb.Intent_INTENT_UNBAN))
			invite := f.signUnattachable(roomID, event.NewMemberBody("@u:b", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, ""))
			join := f.signUnattachable(roomID, event.NewMemberBody("@u:m", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
			ban := f.signUnattachable(roomID, newBan("@u:m", "@target:b"))
			must(0, f.injectProof("m", "a", roomID, true, newLink(ban, nil, nil, join), newLink(join, nil, nil, invite), newLink(invite, nil, nil, nil, unban), newLink(unban)))
			if actual := a.isExcluded(roomID, "@target:b"); actual != isExpected {
				t.Errorf("isExcluded is %t after an unban of %s, expected %t", actual, unbannedID, isExpected)
			}
		})
	}
}

// One request names more removals than fit an answer.
func TestProofAnswersSkipAttachedEventsAndCoverEveryRequestedOne(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, c, ctx := f.servers["a"], f.servers["b"], f.servers["c"], context.Background()
		roomID, _ := f.startCall(abc)
		f.cut("a", "b")
		f.blockFetches("b", "c")
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:c", 50))
		time.Sleep(time.Second)
		link := f.getLink("c", "b")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetProofPage().GetIsRelayed() }
		})
		var attachedIDs [][]byte
		requests := f.getLink("b", "c")
		requests.configure(func() {
			isDropped := requests.isDropped
			requests.isDropped = func(message *pb.ReplicationMessage) bool {
				if request := message.GetProofRequest(); request != nil && !request.IsRelayed {
					attachedIDs = request.AttachedEventIds
				}
				return isDropped(message)
			}
		})
		const removalCount = 4 * replication.MaxPageSize / largeRemovalSize
		inspectRoom(c, roomID, func(r *rooms.Room) bool {
			for index := range removalCount {
				must(r.CommitEvent(graphtest.NewDistinctRemoval("@u:c", index)))
			}
			return true
		})
		if time.Sleep(time.Second); b.countExclusions(roomID) != removalCount {
			t.Errorf("%d removals apply, expected %d", b.countExclusions(roomID), removalCount)
		}
		inspectRoom(c, roomID, func(r *rooms.Room) bool { // The push proves only the first, so server b sends another request.
			for index := range 2 {
				must(r.CommitEvent(graphtest.NewDistinctRemoval("@u:c", removalCount+index)))
			}
			return true
		})
		time.Sleep(time.Second)
		f.cut("b", "c")
		head := c.listHeads(roomID)[0]
		page := inspectRoom(c, roomID, func(r *rooms.Room) *pb.ProofPage {
			return r.Control.AnswerProofRequest(&pb.ProofRequest{EventIds: [][]byte{head[:]}, AttachedEventIds: attachedIDs})
		})
		if len(page.Links) != 2 {
			t.Errorf("the next answer has %d events, expected the removal and the promotion", len(page.Links))
		}
	})
}

// A store of an earlier release has waiting events, but no proof links.
func TestWaitingBanAppliesAfterALoadWithoutStoredLinks(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		b := f.servers["b"]
		roomID, _ := f.startCall(abc[:2])
		must(0, f.injectEvents("a", "b", roomID, f.signUnattachable(roomID, newBan("@owner:a", "@target:b"))))
		f.servers["a"].crash()
		inspectRoom(b, roomID, func(r *rooms.Room) bool {
			b.engine.loop.GetWrites().DeleteProofLinks(r.Hash, store.ProofSource{ServerName: "a"})
			return true
		})
		time.Sleep(time.Second)
		linkCount := b.countStoredLinks(roomID)
		b.crash()
		if b.start(); linkCount != 0 || !b.isExcluded(roomID, "@target:b") {
			t.Errorf("expected the ban to apply with 0 stored links, and there were %d", linkCount)
		}
	})
}

func TestUnattachedBansOfAnOriginEndAtItsQuotaAndWithItsSuspension(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abm, func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abm)
		must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:m", 50))
		f.muteServer("a")
		for index := range 2 * testControlQuota {
			must(0, f.injectProof(abm[1+index%2], "a", roomID, true, newLink(f.signUnattachable(roomID, newBan("@u:m", "@target:b")))))
		}
		if count := a.countExclusions(roomID); count != testControlQuota {
			t.Errorf("%d bans apply, expected %d", count, testControlQuota)
		}
		must(0, f.injectEvents("m", "a", roomID, f.servers["m"].newForger(roomID).signChain(testControlQuota, a.listHeads(roomID)...)...))
		if time.Sleep(time.Second); a.countExclusions(roomID) != 0 {
			t.Errorf("%d bans apply after the suspension, expected none", a.countExclusions(roomID))
		}
	})
}

// The ban is in the graph before the resolution of the heads, which is suspended.
func TestBanAppliesDuringItsOwnResolution(t *testing.T) {
	setControlQuota(t, 8192)
	runFederation(t, abm, func(f *testFederation) {
		b := f.servers["b"]
		slow := b.restartWithSlowClock()
		roomID, _ := f.startCall(abm)
		f.muteServer("b")
		base := b.listHeads(roomID)
		must(0, f.injectEvents("m", "b", roomID, f.servers["m"].newForger(roomID).signInviteChain(1000, base...)...))
		synctest.Wait() // The ban must not wait behind the job that attaches the invites.
		slow.step.Store(int64(50 * time.Millisecond))
		ban := f.servers["a"].newForger(roomID).signEvent(newBan("@owner:a", "@target:b"), base...)
		must(0, f.injectEvents("a", "b", roomID, ban))
		isResolving := inspectRoom(b, roomID, func(r *rooms.Room) bool {
			return r.GetState().Has(ban.ID) && r.GetState().GetMembership("@target:b") == 0
		})
		if isExcluded := b.isExcluded(roomID, "@target:b"); !isResolving || !isExcluded {
			t.Errorf("isResolving is %t and isExcluded is %t, expected both", isResolving, isExcluded)
		}
	})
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

// relayBanWithTwoProofs has server b relay a ban that needs no proof. After a demotion of its sender, the ban
// applies by a promotion that only b was given.
func (f *testFederation) relayBanWithTwoProofs() (string, *event.Event) {
	a, ctx := f.servers["a"], context.Background()
	roomID, _ := f.startCall(abm)
	must(f.servers["m"].engine.JoinRoom(ctx, roomID, "@admin:m"))
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@admin:m", 100))
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 50))
	time.Sleep(time.Second)
	f.muteServer("m")
	promotion, ban := f.signUnattachable(roomID, newPromotion("@admin:m", "@u:m")), f.signUnattachable(roomID, newBan("@u:m", "@target:b"))
	must(0, f.injectProof("m", "b", roomID, true, newLink(ban, promotion), newLink(promotion)))
	return roomID, ban
}

func TestServersAgreeWhenTheProofOfARelayedBanChanges(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a, ctx := f.servers["a"], context.Background()
		roomID, ban := f.relayBanWithTwoProofs()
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

// The demotion is attached while server a awaits an answer of server b, which then has no event.
func TestServersAgreeWhenAProofChangesDuringARequest(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a, ctx := f.servers["a"], context.Background()
		roomID, _ := f.relayBanWithTwoProofs()
		time.Sleep(time.Second)
		link := f.getLink("b", "a")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetProofPage().GetRequestId() != 0 }
		})
		other := f.signUnattachable(roomID, newBan("@other:m", "@other:b"))
		must(0, f.injectProof("b", "a", roomID, true, newLink(other, other)))
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 0))
		time.Sleep(time.Second)
		link.configure(func() { link.isDropped = nil })
		time.Sleep(9 * time.Second)
		for _, name := range abm[:2] {
			if !f.servers[name].isExcluded(roomID, "@target:b") {
				t.Errorf("the ban does not apply on server %s", name)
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
			if time.Sleep(5 * time.Second); wasExcluded || !f.servers["a"].isExcluded(roomID, "@target:b") {
				t.Errorf("lost %s: expected the ban to apply only after 5 s, and isExcluded was %t before", name, wasExcluded)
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

// Each step takes 4 ms, so the review of server m's bans outlasts the test.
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
		isReviewing := inspectRoom(b, roomID, func(r *rooms.Room) bool { return r.Control.IsProving() })
		if isExcluded := b.isExcluded(roomID, "@target:b"); !isExcluded || !isReviewing {
			t.Errorf("isExcluded is %t and isReviewing is %t, expected both", isExcluded, isReviewing)
		}
	})
}

func TestMalformedProofMessagesAreRefusedAndNonMembersGetNoProof(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm[:2])
		ban := f.signUnattachable(roomID, newBan("@u:m", "@u:a"))
		leave := f.signUnattachable(roomID, &pb.Event{Sender: "@u:m", Content: &pb.Event_CallLeave{CallLeave: &pb.CallLeave{DeviceId: "phone", PublicKey: make([]byte, 32), Reason: 1}}})
		for name, link := range map[string]*pb.ProofLink{
			"no event":      {},
			"bad signature": {Event: &pb.SignedEvent{Body: ban.Signed.Body, Signature: leave.Signed.Signature}},
			"another room":  newLink(f.signUnattachable(f.servers["a"].createPrivateRoom(), newBan("@owner:a", "@u:a"))),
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

func newProofMessage(roomID string, page *pb.ProofPage) *pb.ReplicationMessage {
	return &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_ProofPage{ProofPage: page}}
}

// injectFalseBans has server m send server a two quotas of unauthorised bans after gaps, and returns how many are kept.
func (f *testFederation) injectFalseBans(roomID string, isRelayed bool) int {
	for writer := f.servers["m"].newForger(roomID); int(writer.sequence) < 4*int(controlQuota); {
		writer.sequence++
		if ban := writer.signEvent(newBan("@u:m", "@u:a"), event.ID{}); isRelayed {
			must(0, f.injectProof("m", "a", roomID, true, newLink(ban)))
		} else {
			must(0, f.injectEvents("m", "a", roomID, ban))
		}
	}
	return f.servers["a"].getGraphStats(roomID).ProofNodeCount
}

func TestProofsOfANonMemberShareOneQuotaOverAllRooms(t *testing.T) {
	const quota, allowance = 256, 256 / 64
	setControlQuota(t, quota)
	for _, isRelayed := range []bool{false, true} {
		runFederation(t, []string{"a", "m"}, func(f *testFederation) {
			a := f.servers["a"]
			sharedID, _ := f.startCall([]string{"a", "m"})
			f.muteServer("m")
			expectKeptCount := func(phase, roomID string, expected int) {
				if actual := f.injectFalseBans(roomID, isRelayed); actual != expected {
					t.Errorf("isRelayed=%t, %s: %d bans are kept, expected %d", isRelayed, phase, actual, expected)
				}
			}
			firstID := a.createPrivateRoom()
			expectKeptCount("first room", firstID, quota)
			expectKeptCount("second room", a.createPrivateRoom(), allowance)
			expectKeptCount("joined room", sharedID, quota)
			a.unloadAfterStart(firstID)
			expectKeptCount("after the first room was unloaded", a.createPrivateRoom(), quota-allowance)

			roomID := a.createPrivateRoom()
			must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:m", 50))
			invite := f.signUnattachable(roomID, event.NewMemberBody("@owner:a", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, ""))
			join := f.signUnattachable(roomID, event.NewMemberBody("@u:m", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
			ban := f.signUnattachable(roomID, newBan("@u:m", "@target:a"))
			must(0, f.injectEvents("m", "a", roomID, ban))
			must(0, f.injectProof("m", "a", roomID, isRelayed, newLink(ban, nil, nil, join), newLink(join, nil, nil, invite), newLink(invite)))
			if time.Sleep(time.Second); !a.isExcluded(roomID, "@target:a") {
				t.Errorf("isRelayed=%t: a ban with a short proof does not apply at the quota", isRelayed)
			}
		})
	}
}

func TestReplacedProofsOfARelayedBanCountTowardsTheQuota(t *testing.T) {
	const quota = 64
	setControlQuota(t, quota)
	runFederation(t, []string{"a", "m"}, func(f *testFederation) {
		roomID, _ := f.startCall([]string{"a", "m"})
		link := newLink(f.signUnattachable(roomID, newBan("@u:m", "@u:a")))
		for range 4 * quota {
			link.AuthEventIds[0] = []byte(rand.Text() + rand.Text())[:len(event.ID{})]
			must(0, f.injectProof("m", "a", roomID, true, link))
			time.Sleep(tickInterval)
			f.servers["a"].rebuildGraph(roomID) // It reviews every proof.
			time.Sleep(tickInterval)
		}
		if nodeCount := f.servers["a"].getGraphStats(roomID).ProofNodeCount; nodeCount != 1+quota {
			t.Errorf("the set has %d nodes, expected %d", nodeCount, 1+quota)
		}
	})
}

// One check can decode power levels of 128 KiB, so the size of the proofs does not bound the time of their replay.
func TestSmallRoomWithStoredProofsLoadsInTheBackground(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		b := f.servers["b"]
		roomID, devices := f.startCall(abc[:2])
		devices[1].leave()
		must(0, f.injectEvents("a", "b", roomID, f.signUnattachable(roomID, newBan("@owner:a", "@target:b"))))
		time.Sleep(time.Second)
		isLoading := inspectRoom(b, roomID, func(r *rooms.Room) bool {
			b.engine.rooms.UnloadRoom(r)
			_, err := b.engine.rooms.FindRoom(roomID)
			return err != nil
		})
		if isExcluded := b.isExcluded(roomID, "@target:b"); !isLoading || !isExcluded {
			t.Errorf("isLoading is %t and isExcluded is %t, expected both", isLoading, isExcluded)
		}
	})
}

func TestProofPageEndsAtItsTimeLimit(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		b := f.servers["b"]
		slow := b.restartWithSlowClock()
		roomID, _ := f.startCall(abc[:2])
		var ids [][]byte
		for index := range 100 {
			ban := f.signUnattachable(roomID, newBan("@owner:a", fmt.Sprintf("@%d:b", index)))
			must(0, f.injectEvents("a", "b", roomID, ban))
			ids = append(ids, ban.ID[:])
		}
		for step, maxCount := range map[time.Duration]int{10 * time.Millisecond: 11, time.Second: 1} {
			page := inspectRoom(b, roomID, func(r *rooms.Room) *pb.ProofPage {
				slow.step.Store(int64(step))
				defer slow.step.Store(0)
				return r.Control.AnswerProofRequest(&pb.ProofRequest{EventIds: ids})
			})
			if count := len(page.Links); count == 0 || count > maxCount || int(page.AnsweredCount) != count {
				t.Errorf("at %v for each link, the page has %d links and answered_count %d, expected 1 to %d of both", step, count, page.AnsweredCount, maxCount)
			}
		}
		time.Sleep(time.Second)
		relayedCount := inspectRoom(b, roomID, func(r *rooms.Room) int {
			slow.step.Store(int64(time.Second))
			defer slow.step.Store(0)
			return len(r.Control.BuildRelayPage("c", 1).Links)
		})
		if relayedCount != 1 {
			t.Errorf("at 1 s for each link, the relayed page has %d links, expected 1", relayedCount)
		}
	})
}
