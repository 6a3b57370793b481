package core

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// runAfterInterruptedFetch calls check after each kind of recovery of b, which has fetched its invitee's unban but not the
// later ban. The other servers are down.
func runAfterInterruptedFetch(t *testing.T, check func(f *testFederation, b *testServer, roomID string)) {
	for _, kind := range []string{"restart", "replay at the start", "late replay"} {
		t.Run(kind, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				b := f.servers["b"]
				var records [][]byte
				b.crash()
				emptyDisk := b.copyDisk()
				b.observeLogRecord = func(payload []byte) { records = append(records, slices.Clone(payload)) }
				b.start()
				time.Sleep(5 * time.Second)
				roomID := f.stallFetchAfterUnban("a")
				for _, name := range abc {
					f.servers[name].crash()
				}
				b.observeLogRecord = nil
				if kind != "restart" {
					b.disk = emptyDisk
				}
				b.start()
				switch kind {
				case "replay at the start":
					must(0, b.engine.Replay(records...))
				case "late replay":
					time.Sleep(time.Minute)
					b.replayLate(records...)
				}
				time.Sleep(3 * rooms.IdleTimeout)
				check(f, b, roomID)
			})
		})
	}
}

func TestInterruptedFetchAdmitsNobodyAfterARestart(t *testing.T) {
	slow.SkipIfShort(t)
	runAfterInterruptedFetch(t, func(f *testFederation, b *testServer, roomID string) {
		must(0, b.joinRoom("other", roomID))
		for range 2 {
			expectErrorCode(f.t, b.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "still fetching")
			b.restart()
			time.Sleep(time.Minute)
		}
		f.servers["c"].start()
		time.Sleep(20 * time.Second)
		expectErrorCode(f.t, b.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
		if markers := must(b.engine.options.Store.ListFetchMarkers()); len(markers) > 0 {
			f.t.Errorf("the store has the markers %v after the fetch, expected none", markers)
		}
	})
}

func TestModeratorsInviteOutlastsARestartDuringAnInterruptedFetch(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.stallFetchAfterUnban("a")
		f.servers["a"].crash()
		f.servers["c"].crash()
		b.applyMemberAction("u", roomID, "@invitee:b", requests.ActionInvite)
		b.restart()
		time.Sleep(time.Minute)
		if err := b.joinRoom("invitee", roomID); err != nil {
			t.Errorf("the invited invitee's join failed with %v, expected nil", err)
		}
	})
}

// Server d can get the backlog only from b, which has fetched the unban of d's invitee but not the later ban.
func TestInterruptedFetchAdmitsNobodyOnAnotherServer(t *testing.T) {
	slow.SkipIfShort(t)
	for _, kind := range []string{"bootstrap for the invitee", "bootstrap for another user", "participant"} {
		t.Run(kind, func(t *testing.T) {
			runFederation(t, []string{"a", "b", "d"}, func(f *testFederation) {
				a, b, d, roomID := f.servers["a"], f.servers["b"], f.servers["d"], f.shareRoom("a", "b")
				if kind == "participant" {
					must(0, d.joinRoom("u", roomID))
				}
				a.applyMemberAction("owner", roomID, "@invitee:d", requests.ActionBan)
				time.Sleep(time.Second)
				b.isolate()
				d.isolate()
				a.applyMemberAction("owner", roomID, "@invitee:d", requests.ActionUnban)
				a.applyMemberAction("owner", roomID, "@invited:d", requests.ActionInvite)
				f.interruptFetchBeforeInviteeBan(roomID)
				if kind == "bootstrap for another user" {
					must(0, d.joinRoom("other", roomID))
				}
				for range 2 {
					expectErrorCode(f.t, d.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "")
					d.restart()
					time.Sleep(20 * time.Second)
				}
				must(0, d.joinRoom("other", roomID))
				a.start()
				time.Sleep(20 * time.Second)
				expectErrorCode(f.t, d.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
				must(0, d.joinRoom("invited", roomID))
			})
		})
	}
}

// Server d is down while a moderator of b, which lacks the same events, writes the admission.
func TestNewAdmissionInABacklogAdmitsDespiteAnInterruptedFetch(t *testing.T) {
	slow.SkipIfShort(t)
	for _, kind := range []string{"invite", "unlock"} {
		t.Run(kind, func(t *testing.T) {
			runFederation(t, []string{"a", "b", "d"}, func(f *testFederation) {
				a, b, d, roomID := f.servers["a"], f.servers["b"], f.servers["d"], f.shareRoom("a", "b", "d")
				must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:b", 100))
				time.Sleep(time.Second)
				d.isolate()
				b.applyMemberAction("u", roomID, "@invitee:d", requests.ActionInvite)
				must(b.engine.SetJoinRule(context.Background(), roomID, "@u:b", pb.JoinRule_JOIN_RULE_INVITE))
				time.Sleep(time.Second)
				b.isolate()
				a.applyMemberAction("owner", roomID, "@invited:d", requests.ActionInvite)
				f.interruptFetchBeforeInviteeBan(roomID)
				d.crash()
				if kind == "invite" {
					b.applyMemberAction("u", roomID, "@new:d", requests.ActionInvite)
				} else {
					must(b.engine.SetJoinRule(context.Background(), roomID, "@u:b", pb.JoinRule_JOIN_RULE_PUBLIC))
				}
				d.start()
				time.Sleep(10 * time.Second)
				if err := d.joinRoom("new", roomID); err != nil {
					f.t.Errorf("the join after the new %s failed with %v, expected nil", kind, err)
				}
				expectErrorCode(f.t, d.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "still fetching")
			})
		})
	}
}

// interruptFetchBeforeInviteeBan leaves the isolated servers b and d with a part of a backlog that ends in a ban of @invitee:d.
func (f *testFederation) interruptFetchBeforeInviteeBan(roomID string) {
	a := f.servers["a"]
	for index := range 4000 {
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", fmt.Sprintf("@u%d:a", index), requests.ActionBan, strings.Repeat("x", limits.MaxReasonSize)))
	}
	a.applyMemberAction("owner", roomID, "@invitee:d", requests.ActionBan)
	f.connect("a", "b")
	link := f.getLink("b", "a")
	link.configure(func() {
		link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetHistoryRequest() != nil }
	})
	time.Sleep(3 * time.Second)
	a.crash()
	time.Sleep(time.Minute)
	f.connect("b", "d")
	time.Sleep(20 * time.Second)
}

// The invitee is refused both before and after a backlog that takes several fetches.
func TestPartOfAFetchedBacklogAdmitsNobody(t *testing.T) {
	slow.SkipIfShort(t)
	ctx := context.Background()
	for name, setRestricted := range map[string]func(a *testServer, roomID string, isRestricted bool){
		"ban": func(a *testServer, roomID string, isRestricted bool) {
			a.applyMemberAction("owner", roomID, "@invitee:b", map[bool]requests.MemberAction{true: requests.ActionBan, false: requests.ActionUnban}[isRestricted])
		},
		"lock": func(a *testServer, roomID string, isRestricted bool) {
			must(a.engine.SetJoinRule(ctx, roomID, "@owner:a", map[bool]pb.JoinRule{true: pb.JoinRule_JOIN_RULE_INVITE, false: pb.JoinRule_JOIN_RULE_PUBLIC}[isRestricted]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
				setRestricted(a, roomID, true)
				time.Sleep(time.Second)
				b.isolate()
				setRestricted(a, roomID, false)
				for index := range 4000 {
					must(a.engine.ChangeMember(ctx, roomID, "@owner:a", fmt.Sprintf("@u%d:a", index), requests.ActionBan, strings.Repeat("x", limits.MaxReasonSize)))
				}
				setRestricted(a, roomID, true)
				f.connect("a", "b")
				for deadline := time.Now().Add(5 * time.Second); inspectRoom(b, roomID, func(r *rooms.Room) error { return r.AuthorizeJoin("@invitee:b") }) != nil; time.Sleep(time.Millisecond) {
					if time.Now().After(deadline) {
						t.Error("no state during the fetch admits the invitee")
						return
					}
				}
				if b.joinRoom("invitee", roomID) == nil {
					t.Error("the invitee joined the room during the fetch")
				}
			})
		})
	}
}

// missUnbanAndBan isolates b from a long backlog that begins with an unban of its invitee, and ends with a ban.
func (f *testFederation) missUnbanAndBan() (roomID string) {
	a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom(abc...)
	must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:b", 50))
	a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionBan)
	time.Sleep(time.Second)
	b.isolate()
	a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionUnban)
	for index := range 4000 {
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", fmt.Sprintf("@u%d:a", index), requests.ActionBan, strings.Repeat("x", limits.MaxReasonSize)))
	}
	a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionBan)
	time.Sleep(5 * time.Second)
	return roomID
}

// stallFetchAfterUnban lets b fetch from source an unban of its invitee, but not the ban at the end of that backlog.
func (f *testFederation) stallFetchAfterUnban(source string) (roomID string) {
	b, roomID := f.servers["b"], f.missUnbanAndBan()
	f.connect(source, "b")
	link := f.getLink("b", source)
	link.configure(func() {
		link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetHistoryRequest() != nil }
	})
	time.Sleep(3 * time.Second)
	must(0, inspectRoom(b, roomID, func(r *rooms.Room) error { return r.AuthorizeJoin("@invitee:b") }))
	return roomID
}

func TestStalledOrInterruptedFetchAdmitsNobody(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.stallFetchAfterUnban("a")
		expectErrorCode(f.t, b.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "still fetching")
		b.isolate()
		time.Sleep(time.Minute)
		expectErrorCode(f.t, b.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "still fetching")
		must(0, b.joinRoom("other", roomID))
		f.connect("c", "b")
		time.Sleep(10 * time.Second)
		expectErrorCode(f.t, b.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
	})
}

func TestOnlyAModeratorsInviteAdmitsDespiteAnInterruptedFetch(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.stallFetchAfterUnban("a")
		b.isolate()
		time.Sleep(time.Minute)
		must(0, b.joinRoom("other", roomID))
		b.commitBody(roomID, event.NewMemberBody("@other:b", "@invitee:b", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, "")) // As release 0.3 permits.
		expectErrorCode(f.t, b.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "still fetching")
		b.applyMemberAction("u", roomID, "@invitee:b", requests.ActionLeave)
		b.applyMemberAction("u", roomID, "@invitee:b", requests.ActionInvite)
		if err := b.joinRoom("invitee", roomID); err != nil {
			t.Errorf("the invited invitee's join failed with %v, expected nil", err)
		}
	})
}

func TestBacklogThatPrecedesItsSummaryAdmitsNobody(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.missUnbanAndBan()
		f.servers["c"].crash()
		f.servers["a"].restart() // It sends no summary of an unloaded room until it is asked.
		link := f.getLink("a", "b")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetSummary() != nil }
		})
		time.Sleep(time.Second)
		must(0, inspectRoom(b, roomID, func(r *rooms.Room) error { return r.AuthorizeJoin("@invitee:b") }))
		result := make(chan error, 1)
		go func() { result <- b.joinRoom("invitee", roomID) }()
		time.Sleep(time.Second)
		f.cut("a", "b")
		f.connect("a", "b")
		expectErrorCode(f.t, <-result, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
	})
}

func TestPeerWithoutAModeratorDelaysAJoinOnlyForABacklogSync(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc, func(f *testFederation) {
		must(0, f.servers["b"].joinRoom("invitee", f.stallFetchAfterUnban("c")))
	})
}

func TestSlowLateReplayAdmitsNobody(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, roomID := f.servers["a"], f.shareRoom("a")
		records := a.loseUnbanAndBan(roomID)
		a.restartForReplay()
		release := a.suspendGraph(roomID)
		must(0, a.engine.Replay(records...))
		time.Sleep(10 * time.Second)
		results := make(chan error, 1)
		go func() { results <- a.joinRoom("u", roomID) }()
		time.Sleep(time.Second)
		release()
		expectErrorCode(f.t, <-results, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
	})
}

func TestThirdServerFinishesABacklogAfterARestart(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.stallFetchAfterUnban("a")
		f.servers["a"].crash()
		b.restart()
		time.Sleep(10 * time.Second)
		expectErrorCode(f.t, b.joinRoom("invitee", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
	})
}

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
