package engine

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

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
		must(a.engine.ChangeMember(ctx, roomID, "@moderator:a", "@u:m", ActionBan, ""))
		time.Sleep(time.Second)
		if inspectRoom(b, roomID, func(r *room) bool { return r.control.GetMembership("@moderator:a") != 0 }) {
			t.Fatal("the moderator's join is attached, expected it to wait")
		}
		f.expectRoster(roomID, abm[1:2], "@u:a", "@u:b")
	})
}

func newPromotion(sender, userID string) *pb.Event {
	return &pb.Event{Sender: sender, Content: &pb.Event_PowerLevels{PowerLevels: &pb.PowerLevels{Users: map[string]int64{userID: 50}}}}
}

func TestWaitingBanFollowsTheAuthorityOfItsSender(t *testing.T) {
	for name, test := range map[string]struct {
		promoter                             string
		isAttached, isRebuilt, isDemotedNext bool
		expectedCount                        int
	}{
		"attached promotion":          {promoter: "@owner:a", isAttached: true, expectedCount: 1},
		"waiting promotion":           {promoter: "@owner:a", expectedCount: 1},
		"waiting promotion, reloaded": {promoter: "@owner:a", isRebuilt: true, expectedCount: 1},
		"unauthorised promotion":      {promoter: "@u:a"},
		"demotion":                    {promoter: "@owner:a", isAttached: true, isDemotedNext: true},
	} {
		runFederation(t, abm, func(f *testFederation) {
			roomID, _ := f.startCall(abm)
			f.muteServer("a")
			b, writer := f.servers["b"], f.servers["a"].newForger(roomID)
			injectEvent := func(body *pb.Event, isAttached bool) {
				parents := []event.ID{{}}
				if isAttached {
					parents = b.listHeads(roomID)
				}
				must(0, f.injectEvents("a", "b", roomID, writer.signEvent(body, parents...)))
				time.Sleep(2 * tickInterval)
			}
			injectEvent(newMemberEvent("@u:a", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, ""), false)
			injectEvent(newPromotion(test.promoter, "@u:a"), test.isAttached)
			if test.isDemotedNext {
				injectEvent(newPromotion("@owner:a", "@other:a"), true)
			}
			if test.isRebuilt {
				b.rebuildGraph(roomID)
			}
			if count := inspectRoom(b, roomID, func(r *room) int { return r.control.exclusions["@u:m"] }); count != test.expectedCount {
				t.Errorf("%s: %d waiting bans apply, expected %d", name, count, test.expectedCount)
			}
		})
	}
}

func TestReviewDerivesAuthorityOnlyFromAuthorisedEvents(t *testing.T) {
	const invite, join, ban = pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, pb.RoomMembership_ROOM_MEMBERSHIP_BAN
	for inviter, expectedCount := range map[string]int{"@owner:a": 1, "@outsider:a": 0} {
		runFederation(t, abm, func(f *testFederation) {
			roomID, _ := f.startCall(abm)
			must(f.servers["a"].engine.SetJoinRule(context.Background(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
			time.Sleep(time.Second)
			f.muteServer("a")
			f.muteServer("m")
			for _, body := range []*pb.Event{
				newMemberEvent(inviter, "@moderator:a", invite, ""),
				newMemberEvent("@moderator:a", "@moderator:a", join, ""),
				newMemberEvent("@u:m", "@moderator:a", ban, ""),
				// Only the resolved state permits this, and it must not replace the join.
				newMemberEvent(inviter, "@moderator:a", invite, ""),
				newPromotion("@owner:a", "@moderator:a"),
				newMemberEvent("@moderator:a", "@u:m", ban, ""),
			} {
				origin := event.GetServerName(body.Sender)
				must(0, f.injectEvents(origin, "b", roomID, f.servers[origin].newForger(roomID).signEvent(body, event.ID{})))
			}
			time.Sleep(2 * tickInterval)
			if count := inspectRoom(f.servers["b"], roomID, func(r *room) int { return len(r.control.exclusions) }); count != expectedCount {
				t.Errorf("after an invite by %s, %d users are excluded, expected %d", inviter, count, expectedCount)
			}
		})
	}
}

// A load caches no waiting join, and neither does an origin beyond maxOrdinaryCachedSize.
func TestWaitingBanNeedsNoCachedJoinOfASenderWhoMayJoin(t *testing.T) {
	h, _ := newControlHistory()
	head := h.appendMember("@moderator:a", "@moderator:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, event.ID{})
	head = h.appendEvent(newPromotion("@creator:a", "@moderator:a"), head)
	h.appendMember("@moderator:a", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, head)
	graph := loadControlGraph(h.roomID, "b", store.Room{ControlEvents: h.events}, nil, nil)
	if graph.loadExclusions(&cacheBudget{sizes: map[string]int{}}, nil); graph.exclusions["@u:m"] != 1 {
		t.Errorf("the exclusions are %v, expected @u:m", graph.exclusions)
	}
}

// BenchmarkReview reviews one origin's whole budget of unauthorised bans.
func BenchmarkReview(b *testing.B) {
	h, _ := newControlHistory()
	for range maxCachedSize / cachedEventOverhead {
		h.appendMember("@u:m", "@u:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, event.ID{})
	}
	graph := loadControlGraph(h.roomID, "a", store.Room{ControlEvents: h.events}, nil, nil)
	graph.loadExclusions(&cacheBudget{sizes: map[string]int{}}, nil)
	for b.Loop() {
		graph.scheduleReview()
		graph.advanceReview(hasUnlimitedTime)
	}
	b.ReportMetric(float64(len(graph.cached)), "events")
}
