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
