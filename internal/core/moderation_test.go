package core

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// moderationCases has chains of events, each of which keeps userID out of a public room of server a.
var moderationCases = map[string]func(userID string) []*pb.Event{
	"join rule": func(string) []*pb.Event {
		return []*pb.Event{{Sender: "@owner:a", Content: &pb.Event_JoinRules{JoinRules: &pb.JoinRules{JoinRule: pb.JoinRule_JOIN_RULE_INVITE}}}}
	},
	"ban by a promoted user": func(userID string) []*pb.Event {
		levels := &pb.Event_PowerLevels{PowerLevels: &pb.PowerLevels{Users: map[string]int64{"@u:c": 50}}}
		return []*pb.Event{{Sender: "@owner:a", Intent: pb.Intent_INTENT_PROMOTE, IntentUserId: []byte("@u:c"), Content: levels}, newBan("@u:c", userID)}
	},
}

// signAfterSlowChain returns a fork of server m, a chain of count events that each replay it, and bodies on top of that.
func (f *testFederation) signAfterSlowChain(roomID string, count int, bodies []*pb.Event) []*event.Event {
	flooder, base := f.servers["m"].newForger(roomID), f.servers["a"].listHeads(roomID)[0]
	events := flooder.signInviteChain(1000, base)
	for range count {
		body := event.NewMemberBody("@u:m", "@invited:m", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, "")
		events = append(events, flooder.signEvent(body, base, events[len(events)-1].ID))
	}
	for _, body := range bodies {
		events = append(events, f.servers[event.GetServerName(body.Sender)].newForger(roomID).signEvent(body, events[len(events)-1].ID))
	}
	return events
}

// The source of the bootstrap approves only the user for whom the entry began.
func TestEntrantAdmitsNobodyWhomAWaitingModerationEventExcludes(t *testing.T) {
	setControlQuota(t, 8192)
	for name, listBodies := range moderationCases {
		t.Run(name, func(t *testing.T) {
			runFederation(t, []string{"a", "b", "c", "m"}, func(f *testFederation) {
				a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
				slow := b.restartWithSlowClock()
				roomID, _ := f.startCall([]string{"a", "c", "m"})
				must(a.engine.ChangeMember(ctx, roomID, "@owner:a", "@invited:b", requests.ActionInvite, ""))
				f.muteServer("m")
				must(0, f.injectEvents("m", "a", roomID, f.signAfterSlowChain(roomID, 200, listBodies("@excluded:b"))...))
				time.Sleep(5 * time.Second)
				f.muteServer("c") // It proves no ban, like a server that has left the room.

				slow.step.Store(int64(time.Millisecond))
				_, _ = b.engine.JoinRoom(ctx, roomID, "@invited:b") // It may time out.
				_, err := b.engine.JoinRoom(ctx, roomID, "@excluded:b")
				if b.expectSlowEventsToWait(roomID); err == nil {
					t.Error("the excluded user joined the room")
				}

				slow.step.Store(0)
				must(b.engine.JoinRoom(ctx, roomID, "@invited:b"))
				time.Sleep(time.Second)
				a.expectMembership(roomID, "@invited:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
			})
		})
	}
}

// The record has what server b had attached before it lost its disk. No other server is up.
func TestRestoredServerAdmitsNobodyWhomAWaitingModerationEventExcludes(t *testing.T) {
	slow.SkipIfShort(t)
	for name, listBodies := range moderationCases {
		for suffix, test := range map[string]struct{ isRestarted, isSplit, isVersion3 bool }{
			"": {}, ", with a restart": {isRestarted: true}, ", with a tick between two records and a restart": {isRestarted: true, isSplit: true},
			", in version 3": {isVersion3: true}, ", in version 3 with a tick and a restart": {isRestarted: true, isSplit: true, isVersion3: true},
		} {
			t.Run(name+suffix, func(t *testing.T) {
				names := []string{"a", "b", "c", "m"}
				runFederation(t, names, func(f *testFederation) {
					b := f.servers["b"]
					if !test.isVersion3 {
						f.keepRoomVersion2()
					}
					slow := b.restartWithSlowClock()
					roomID, _ := f.startCall(names)
					events := f.signAfterSlowChain(roomID, 800, listBodies("@excluded:b"))
					for _, crashed := range f.servers {
						crashed.crash()
					}
					release := b.blockJobs(roomID, graph.JobResolution)
					b.start()
					if test.isSplit {
						const firstEventCount = 1800
						must(0, b.engine.Replay(wire.Encode(&pb.LogRecord{Events: listSigned(events[:firstEventCount])})))
						slow.step.Store(int64(time.Millisecond))
						must(0, b.engine.update(b.engine.runTimers))
						slow.step.Store(0)
						events = events[firstEventCount:]
					}
					must(0, b.engine.Replay(wire.Encode(&pb.LogRecord{Events: listSigned(events)})))
					if !test.isVersion3 { // Version 3 resolves the slow chain within the budget of a replay.
						b.expectSlowEventsToWait(roomID)
					}
					if time.Sleep(time.Second); test.isRestarted {
						b.crash()
						release = b.blockJobs(roomID, graph.JobResolution)
						b.start()
					}
					time.Sleep(2 * limits.ResumeGrace)

					slow.step.Store(int64(time.Millisecond))
					release()
					time.Sleep(time.Second)
					excluded := b.join("excluded", roomID)
					time.Sleep(3 * time.Second)
					slow.step.Store(0)
					time.Sleep(time.Second)
					member := b.join("u", roomID)
					time.Sleep(3 * time.Second)
					if additions := excluded.getView().additions; len(additions) > 0 {
						t.Errorf("the excluded user got the roster %v", additions)
					}
					if f.expectRoster(roomID, []string{"b"}, "@u:b"); len(member.getView().userIDs) == 0 {
						t.Error("a member of the room got no roster")
					}
				})
			})
		}
	}
}

func TestModerationEventOfAServerWithoutAModeratorDelaysNoEntrant(t *testing.T) {
	setControlQuota(t, 8192)
	for level, isDelayed := range map[int64]bool{49: false, 50: true} {
		runFederation(t, abm, func(f *testFederation) {
			b, ctx := f.servers["b"], context.Background()
			slow := b.restartWithSlowClock()
			roomID, _ := f.startCall([]string{"a", "m"})
			must(f.servers["a"].engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", level))
			f.muteServer("m")
			must(0, f.injectEvents("m", "a", roomID, f.signAfterSlowChain(roomID, 200, []*pb.Event{newBan("@u:m", "@other:b")})...))
			slow.step.Store(int64(time.Millisecond))
			if _, err := b.engine.JoinRoom(ctx, roomID, "@entrant:b"); (err != nil) != isDelayed {
				t.Errorf("level %d: JoinRoom returned %v", level, err)
			}
			b.expectSlowEventsToWait(roomID)
		})
	}
}
