package core

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// blockFetches keeps reader from getting any event of source by its marks or as a parent.
func (f *testFederation) blockFetches(reader, source string) {
	link := f.getLink(reader, source)
	link.configure(func() {
		link.isDropped = func(message *pb.ReplicationMessage) bool {
			return message.GetSummary() != nil || message.GetSummaryChanges() != nil || message.GetHistoryRequest() != nil || message.GetParentRequest() != nil
		}
	})
}

// isExcluded reports whether a ban of userID applies, whether it is attached or not.
func (s *testServer) isExcluded(roomID, userID string) bool {
	return inspectRoom(s, roomID, func(r *rooms.Room) bool {
		return r.GetState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_BAN ||
			r.Control.GetExclusion(userID, event.MembershipID{}) != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	})
}

// Each moderator invites and promotes the next. Server b gets none of that, and 300 of them take several pages.
func TestBanAppliesWithAuthorityOfAnyLength(t *testing.T) {
	slow.SkipIfShort(t)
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
					must(a.engine.ChangeMember(ctx, roomID, moderator, next, requests.ActionInvite, ""))
					must(a.engine.SetPowerLevel(ctx, roomID, moderator, next, 100))
					time.Sleep(2 * linkDelay)
					must(home.engine.JoinRoom(ctx, roomID, next))
					moderator = next
				}
				must(c.engine.ChangeMember(ctx, roomID, moderator, "@banned:b", requests.ActionBan, ""))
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
		for range 2 * replication.MaxAnswerSize / (8 * limits.MaxCallSize) {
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

func (s *testServer) findEventOfReceipt(roomID string, receipt *pb.Receipt) *event.Event {
	return inspectRoom(s, roomID, func(r *rooms.Room) *event.Event {
		return must(s.engine.loop.GetStore().FindControlEvent(r.Hash, event.ID(receipt.EventId)))
	})
}

func (s *testServer) buildProof(roomID string, eventID []byte) []*pb.ProofLink {
	return inspectRoom(s, roomID, func(r *rooms.Room) []*pb.ProofLink {
		return r.Control.AnswerProofRequest(&pb.ProofRequest{EventIds: [][]byte{eventID}}).Links
	})
}

// Server b attaches one change of a level. The creator's concurrent power levels would authorise the ban as a whole.
func TestStalePowerLevelsAuthorizeNoBan(t *testing.T) {
	type levelChange struct {
		userID string
		level  int64
	}
	for name, test := range map[string]struct{ attached, concurrent levelChange }{
		"repeated level of the sender": {levelChange{"@u:m", 0}, levelChange{"@other:a", 1}},
		"unchanged level":              {levelChange{"@u:m", 0}, levelChange{"@u:m", 60}},
		"smaller demotion":             {levelChange{"@u:m", 0}, levelChange{"@u:m", 50}},
		"repeated level of the target": {levelChange{"@target:b", 70}, levelChange{"@other:a", -1}},
		"smaller promotion":            {levelChange{"@target:b", 70}, levelChange{"@target:b", 10}},
	} {
		for _, roomVersion := range []uint32{event.RoomVersion, event.RoomVersion3} {
			runFederation(t, abm, func(f *testFederation) {
				a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
				if roomVersion == event.RoomVersion {
					f.keepRoomVersion2()
				}
				roomID := f.startPartitionedCall(60)
				must(b.engine.SetPowerLevel(ctx, roomID, "@u:b", test.attached.userID, test.attached.level))
				levels := a.findEventOfReceipt(roomID, must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", test.concurrent.userID, test.concurrent.level)))
				ban := f.signUnattachable(roomID, newBan("@u:m", "@target:b"))
				must(0, f.injectProof("m", "b", roomID, true, newLink(ban, levels, nil, nil, nil, levels), newLink(levels)))
				if time.Sleep(time.Second); b.isExcluded(roomID, "@target:b") {
					t.Errorf("%s: the ban applies during the partition", name)
				}
				f.setKeepsVersion2(false) // The servers of this release upgrade the room, which has forked under version 2.
				f.connect("a", "b")
				// The lower of two concurrent levels of one user wins, so the resolved state itself authorises this ban.
				// Version 2 keeps the higher one, and so does its upgrade.
				expected := name == "smaller promotion" && roomVersion == event.RoomVersion3
				if time.Sleep(5 * time.Second); a.isExcluded(roomID, "@target:b") != expected || b.isExcluded(roomID, "@target:b") != expected {
					t.Errorf("%s, version %d: after the partition, expected that the ban applies: %t", name, roomVersion, expected)
				}
			})
		}
	}
}

// A moderator demotes itself on server c only, where its former equal then bans it. Server b can attach neither event.
func TestAcknowledgedBanWaitsForNoLevelChange(t *testing.T) {
	for name, modify := range map[string]func(*pb.Event){
		"valid":           func(*pb.Event) {},
		"no intent":       func(body *pb.Event) { body.Intent, body.IntentUserId = pb.Intent_INTENT_UNSPECIFIED, nil },
		"wrong direction": func(body *pb.Event) { body.Intent = pb.Intent_INTENT_PROMOTE },
		"another user": func(body *pb.Event) {
			body.IntentUserId, body.GetPowerLevels().Users["@other:m"] = []byte("@other:m"), -1
		},
	} {
		runFederation(t, authorityServerNames, func(f *testFederation) {
			c, ctx := f.servers["c"], context.Background()
			roomID, _ := f.startCall(authorityServerNames)
			for _, userID := range []string{"@u:c", "@u:m"} {
				must(f.servers["a"].engine.SetPowerLevel(ctx, roomID, "@owner:a", userID, 50))
			}
			time.Sleep(time.Second)
			f.muteServer("m")
			f.cut("a", "b")
			f.blockFetches("b", "c")
			body := inspectRoom(c, roomID, func(r *rooms.Room) *pb.Event { return r.GetState().BuildLevelChange("@u:m", 0) })
			body.Sender = "@u:m"
			modify(body)
			must(0, f.injectEvents("m", "c", roomID, f.servers["m"].newForger(roomID).signEvent(body, c.listHeads(roomID)...)))
			_, err := c.engine.ChangeMember(ctx, roomID, "@u:c", "@u:m", requests.ActionBan, "")
			time.Sleep(time.Second)
			if isExcluded, expected := f.servers["b"].isExcluded(roomID, "@u:m"), name == "valid"; (err == nil) != expected || isExcluded != expected {
				t.Errorf("%s: the ban returned %v and isExcluded is %t on server b, expected success and isExcluded to be %t", name, err, isExcluded, expected)
			}
		})
	}
}

func TestUnattachedLeaveKicksOnlyWithThatIntent(t *testing.T) {
	for intent := range pb.Intent(len(pb.Intent_name) + 1) {
		runFederation(t, abc, func(f *testFederation) {
			roomID, _ := f.startCall(abc)
			must(0, f.injectEvents("a", "b", roomID, f.signUnattachable(roomID, newLeave("@owner:a", "@u:c", intent))))
			time.Sleep(2 * time.Second)
			expected := []string{"@u:a", "@u:b", "@u:c"}
			if intent == pb.Intent_INTENT_KICK {
				expected = expected[:2]
			}
			f.expectRoster(roomID, abc, expected...)
		})
	}
}

func TestConcurrentKickDoesNotUnbanAModerator(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
		roomID := f.startPartitionedCall(50)
		must(b.engine.ChangeMember(ctx, roomID, "@u:b", "@u:m", requests.ActionBan, ""))
		kick := a.findEventOfReceipt(roomID, must(a.engine.ChangeMember(ctx, roomID, "@owner:a", "@u:m", requests.ActionLeave, "")))
		join := f.signUnattachable(roomID, event.NewMemberBody("@u:m", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
		ban := f.signUnattachable(roomID, newBan("@u:m", "@target:b"))
		must(0, f.injectProof("m", "b", roomID, true, newLink(ban, nil, nil, join), newLink(join, nil, nil, kick), newLink(kick)))
		if time.Sleep(time.Second); b.isExcluded(roomID, "@target:b") {
			t.Error("the ban of the banned moderator applies")
		}
	})
}

// After the promotion, the target's server delegates 300 times. In the second case, the target is the last delegate,
// which has the new moderator's level and demotes itself.
func TestTargetCannotLengthenTheProofOfANewModerator(t *testing.T) {
	slow.SkipIfShort(t)
	for _, targetID := range []string{"@u:a", "@delegate299:a"} {
		runFederation(t, abc, func(f *testFederation) {
			a, b, c, ctx := f.servers["a"], f.servers["b"], f.servers["c"], context.Background()
			roomID, _ := f.startCall(abc)
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:a", 50))
			time.Sleep(time.Second)
			f.cut("a", "b")
			f.blockFetches("b", "c")
			isDemoted, level := targetID != "@u:a", int64(100)
			if isDemoted {
				level = 50
			}
			must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:c", level))
			delegator := "@u:a"
			for index := range 300 {
				delegate := fmt.Sprintf("@delegate%d:a", index)
				must(a.engine.JoinRoom(ctx, roomID, delegate))
				must(a.engine.SetPowerLevel(ctx, roomID, delegator, delegate, 50))
				delegator = delegate
			}
			if isDemoted {
				must(a.engine.SetPowerLevel(ctx, roomID, targetID, targetID, 0))
			}
			time.Sleep(time.Second)
			receipt := must(c.engine.ChangeMember(ctx, roomID, "@u:c", targetID, requests.ActionBan, ""))
			time.Sleep(time.Second)
			// Each replayed event is authorised, and therefore stored.
			expectedCount := 2
			if !isDemoted {
				expectedCount++ // That target is in the call, so a binding removal follows the ban.
			}
			if linkCount := b.countStoredLinks(roomID); !b.isExcluded(roomID, targetID) || linkCount != expectedCount {
				t.Errorf("target %s: %d events were replayed, expected the ban to apply with %d", targetID, linkCount, expectedCount)
			}
			for _, link := range c.buildProof(roomID, receipt.EventId) {
				if body := must(event.Decode(link.Event)).Body; !isDemoted && body.GetPowerLevels() != nil && string(body.IntentUserId) != "@u:c" {
					f.t.Fatalf("the proof has a level change of %q, expected only the moderator's promotion", body.IntentUserId)
				}
			}
		})
	}
}

func TestBanAppliesUnderTheUnattachedDemotionsOfItsTarget(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, ctx := f.servers["a"].engine, context.Background()
		roomID, _ := f.startCall(abc)
		must(a.SetPowerLevel(ctx, roomID, "@owner:a", "@u:a", 100))
		must(a.SetPowerLevel(ctx, roomID, "@owner:a", "@u:c", 60))
		time.Sleep(time.Second)
		f.cut("a", "b")
		f.blockFetches("b", "c")
		must(a.JoinRoom(ctx, roomID, "@admin:a"))
		must(a.SetPowerLevel(ctx, roomID, "@owner:a", "@admin:a", 90))
		must(a.SetPowerLevel(ctx, roomID, "@owner:a", "@u:a", 80))
		must(a.SetPowerLevel(ctx, roomID, "@admin:a", "@u:a", 50))
		must(a.SetPowerLevel(ctx, roomID, "@u:a", "@u:a", 0))
		time.Sleep(time.Second)
		must(f.servers["c"].engine.ChangeMember(ctx, roomID, "@u:c", "@u:a", requests.ActionBan, ""))
		if time.Sleep(time.Second); !f.servers["b"].isExcluded(roomID, "@u:a") {
			t.Error("the ban does not apply")
		}
	})
}

func TestUnattachedPowerLevelsHaveOnlyTheEffectOfAPermittedIntent(t *testing.T) {
	for name, modify := range map[string]func(*pb.Event){
		"valid":            func(*pb.Event) {},
		"no intent":        func(body *pb.Event) { body.Intent, body.IntentUserId = pb.Intent_INTENT_UNSPECIFIED, nil },
		"unknown intent":   func(body *pb.Event) { body.Intent = 99 },
		"malformed user":   func(body *pb.Event) { body.IntentUserId = []byte{0xff} },
		"above the signer": func(body *pb.Event) { body.GetPowerLevels().Users["@u:m"] = 51 },
		"lower ban level":  func(body *pb.Event) { body.GetPowerLevels().Users["@u:m"], body.GetPowerLevels().Ban = 1, new(int64) },
	} {
		runFederation(t, abm, func(f *testFederation) {
			a := f.servers["a"]
			roomID, _ := f.startCall(abm)
			must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:b", 50))
			body := newPromotion("@u:b", "@u:m")
			modify(body)
			promotion, ban := f.signUnattachable(roomID, body), f.signUnattachable(roomID, newBan("@u:m", "@target:b"))
			must(0, f.injectProof("m", "a", roomID, true, newLink(ban, promotion), newLink(promotion)))
			time.Sleep(time.Second)
			if actual := a.isExcluded(roomID, "@target:b"); actual != (name == "valid") {
				t.Errorf("%s: isExcluded is %t, expected %t", name, actual, !actual)
			}
		})
	}
}

// The second proof also names a leave of the ban's sender. A replay skips it only if the first has authorised the promotion.
func TestProofResultIsIndependentOfOtherProofs(t *testing.T) {
	for _, firstTargetID := range []string{"", "@owner:a", "@first:b"} {
		runFederation(t, abm, func(f *testFederation) {
			roomID, _ := f.startCall(abm)
			promotion := f.signUnattachable(roomID, newPromotion("@owner:a", "@u:m"))
			leave := f.signUnattachable(roomID, event.NewMemberBody("@u:m", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, ""))
			var links []*pb.ProofLink
			if firstTargetID != "" {
				links = append(links, newLink(f.signUnattachable(roomID, newBan("@u:m", firstTargetID)), promotion))
			}
			ban := f.signUnattachable(roomID, newBan("@u:m", "@target:b"))
			must(0, f.injectProof("m", "a", roomID, true, append(links, newLink(ban, promotion, nil, leave), newLink(promotion), newLink(leave))...))
			time.Sleep(15 * time.Second)
			if onA, onB := f.servers["a"].isExcluded(roomID, "@target:b"), f.servers["b"].isExcluded(roomID, "@target:b"); !onA || !onB {
				t.Errorf("after a ban of %q, isExcluded is %t on server a and %t on server b, expected true on both", firstTargetID, onA, onB)
			}
		})
	}
}

// startPartitionedCall gives @u:m moderatorLevel and @u:b 100, and then mutes m and cuts a from b.
func (f *testFederation) startPartitionedCall(moderatorLevel int64) string {
	a, ctx := f.servers["a"], context.Background()
	roomID, _ := f.startCall(abm)
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", moderatorLevel))
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:b", 100))
	time.Sleep(time.Second)
	f.muteServer("m")
	f.cut("a", "b")
	return roomID
}

// dropRequestsToFormerServer makes the server from ask the server to for no watermarks.
func (f *testFederation) dropRequestsToFormerServer(from, to string) {
	link := f.getLink(from, to)
	link.configure(func() {
		link.isDropped = func(message *pb.ReplicationMessage) bool {
			return message.GetSummary().GetNeedsAnswer() && !message.GetSummary().GetIsAnswer()
		}
	})
}

// joinDuringBan joins user from server b, whose join reaches c only after a ban that a has sent to c alone.
func (f *testFederation) joinDuringBan(roomID, user string) *testDevice {
	b, link := f.servers["b"], f.getLink("b", "c")
	entrant := b.join(user, roomID)
	time.Sleep(linkDelay + time.Millisecond)
	link.configure(func() { link.extraDelay = time.Second })
	f.servers["a"].applyMemberAction("owner", roomID, b.getUserID(user), requests.ActionBan)
	time.Sleep(time.Second / 2)
	b.expectMembership(roomID, b.getUserID(user), pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	link.configure(func() { link.extraDelay = 0 })
	return entrant
}

func TestReturningServerLearnsOfEachConcurrentBan(t *testing.T) {
	for _, askingServer := range []string{"both", "former", "participant"} {
		t.Run(askingServer, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				roomID := f.shareRoom(abc...)
				f.servers["b"].leaveRoom("u", roomID)
				time.Sleep(5 * time.Second)
				f.cut("a", "b")
				if askingServer == "former" {
					f.dropRequestsToFormerServer("c", "b")
				}
				link := f.getLink("b", "c")
				for _, user := range []string{"first", "second"} {
					entrant := f.joinDuringBan(roomID, user)
					link.configure(func() {
						link.isDropped = func(message *pb.ReplicationMessage) bool {
							summary := message.GetSummary()
							return askingServer == "participant" && summary.GetNeedsAnswer() && !summary.IsAnswer && summary.EnteringUserId == ""
						}
					})
					time.Sleep(5 * time.Second)
					f.expectRoomRemoval(entrant)
				}
				f.waitForUnloading("c")
			})
		})
	}
}

func TestLaterEntrantSendsABanToTheBannedUsersServer(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		f.cut("a", "b")
		f.cut("b", "c")
		f.servers["a"].applyMemberAction("owner", roomID, "@u:b", requests.ActionBan)
		must(0, f.servers["c"].joinRoom("u", roomID))
		f.servers["a"].crash()
		time.Sleep(3 * rooms.IdleTimeout)
		f.connect("b", "c")
		time.Sleep(5 * time.Second)
		f.expectRoomRemoval(devices[1])
	})
}

func TestLoadOfAnIdleRoomAsksNoFormerServer(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID := f.shareRoom("a", "b")
		f.servers["b"].leaveRoom("u", roomID)
		f.waitForUnloading("a", "b")
		f.servers["b"].crash()
		must(0, f.servers["a"].joinRoom("u", roomID))
		f.waitForUnloading("a")
	})
}

func TestRestartedServerLearnsThatAnEmptiedRoomRevokedItsFirstJoin(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		time.AfterFunc(linkDelay/2, func() { f.dropMessages("b", "a") })
		must(0, b.joinRoom("u", roomID))
		b.crash()
		must(a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		a.leaveRoom("owner", roomID)
		b.start()
		time.Sleep(7 * time.Second)
		expectErrorCode(f.t, b.joinRoom("uninvited", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
		f.waitForUnloading("a", "b")
	})
}
