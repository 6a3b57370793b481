package core

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/account"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// encodeAccessRecord returns a log record with one rule for @u:a, whose writer knew only the denial replacedID, or none if that is 0.
func encodeAccessRecord(isDenied bool, revision, replacedID int64) []byte {
	rule := &pb.AccessRule{UserId: "@u:a", IsDenied: isDenied, Revision: revision, ReplacedIds: []int64{replacedID}, ReplacedThroughId: new(int64)}
	if isDenied {
		rule.DenialIds = []int64{revision}
	}
	return wire.Encode(&pb.LogRecord{AccessRules: []*pb.AccessRule{rule}})
}

// Each run starts with an empty disk, so its rules are concurrent with the other's. The reinstatement has the highest revision.
func TestReplayOfTwoConcurrentRulesUndoesNoSuspension(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {1, 2, 0}, {2, 0, 1}} {
		runFederation(t, abc[:1], func(f *testFederation) {
			a := f.servers["a"]
			var records [][]byte
			for _, decisions := range [][]bool{{true}, {true, false}} {
				f.startCall(abc[:1])
				for _, isDenied := range decisions {
					must(a.engine.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: "@u:a", IsDenied: isDenied}))
					records = append(records, wire.Encode(&pb.LogRecord{AccessRules: must(a.engine.options.Store.ListAccessRules())}))
				}
				a.restartWithEmptyDisk()
				time.Sleep(time.Minute)
			}
			for _, index := range order {
				a.replayLate(records[index])
			}
			if len(must(a.engine.ListDenials(context.Background()))) == 0 {
				t.Errorf("order %v: the reinstatement has undone a suspension that its writer did not know", order)
			}
			must(a.engine.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: "@u:a"}))
			a.restart()
			time.Sleep(time.Minute)
			a.replayLate(records...)
			if denials := must(a.engine.ListDenials(context.Background())); len(denials) > 0 {
				t.Errorf("order %v: the denials are %v after a further reinstatement and replay, expected none", order, denials)
			}
		})
	}
}

func TestLateReplayFromAClockThatWasAheadUndoesNoAccessRule(t *testing.T) {
	for _, test := range []struct{ isDenied, hasRestart bool }{{true, false}, {false, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				a, ctx := f.servers["a"], context.Background()
				f.startCall(abc[:1])
				must(a.engine.SetAccess(ctx, &pb.SetAccessRequest{UserId: "@u:a", IsDenied: true}))
				must(a.engine.SetAccess(ctx, &pb.SetAccessRequest{UserId: "@u:a", IsDenied: test.isDenied}))
				if test.hasRestart {
					a.restart()
					time.Sleep(5 * time.Second)
				}
				revision := f.clock.WallTime().Add(time.Hour).UnixMilli()
				a.replayLate(encodeAccessRecord(test.isDenied, revision, 0), encodeAccessRecord(!test.isDenied, revision+1, revision))
				if actual := a.isAnyAccessDenied(); actual != test.isDenied {
					t.Errorf("denial is %t, expected %t", actual, test.isDenied)
				}
			})
		})
	}
}

// The store is a snapshot from between the suspension and the reinstatement. A rule of version 0.2 names no suspension.
func TestReplayedReinstatementLiftsTheSuspensionThatItReplaced(t *testing.T) {
	for _, isFromVersion02 := range []bool{false, true} {
		runFederation(t, abc[:1], func(f *testFederation) {
			a, ctx := f.servers["a"], context.Background()
			f.startCall(abc[:1])
			must(a.engine.SetAccess(ctx, &pb.SetAccessRequest{UserId: "@u:a", IsDenied: true}))
			a.restart()
			time.Sleep(5 * time.Second)
			revision := must(a.engine.options.Store.ListAccessRules())[0].Revision
			record := encodeAccessRecord(false, revision+1, revision)
			if isFromVersion02 {
				record = wire.Encode(&pb.LogRecord{AccessRules: []*pb.AccessRule{{UserId: "@u:a", Revision: revision + 1}}})
			}
			a.replayLate(record)
			if denials := must(a.engine.ListDenials(ctx)); len(denials) > 0 != isFromVersion02 {
				t.Errorf("isFromVersion02 %t: the denials are %v", isFromVersion02, denials)
			}
		})
	}
}

// The second rule is the first of a restored run, so only the third has the acknowledged depth that replaces the first.
func TestReplayedReinstatementReplacesASuspensionFromBeforeARestore(t *testing.T) {
	const restoredDepth = 1 << 40
	record := &pb.LogRecord{AccessRules: []*pb.AccessRule{
		{UserId: "@u:a", IsDenied: true, Revision: 9000, DenialIds: []int64{9000}, ReplacedThroughId: new(int64), LogDepth: 1},
		{UserId: "@u:a", IsDenied: true, Revision: 1000, DenialIds: []int64{1000}, ReplacedThroughId: new(int64), LogDepth: restoredDepth, AcknowledgedLogDepth: new(uint64)},
		{UserId: "@u:a", Revision: 2000, ReplacedIds: []int64{1000, 2000}, ReplacedThroughId: new(int64), LogDepth: restoredDepth},
	}}
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		f.startCall(abc[:1])
		if a.replayLate(wire.Encode(record)); a.isAnyAccessDenied() {
			t.Error("the suspension from before the restore is in force")
		}
	})
}

func (s *testServer) isAnyAccessDenied() bool {
	return len(must(s.engine.ListDenials(context.Background()))) > 0
}

func TestServingEngineRefusesAReplay(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		f.startCall(abc[:1])
		if err := a.engine.Replay(encodeAccessRecord(true, 1, 0)); err == nil || a.isAnyAccessDenied() {
			t.Errorf("Replay returned %v, and the denial is %t; expected an error and no denial", err, a.isAnyAccessDenied())
		}
	})
}

// replaySlowly is replayLate for a graph that takes duration to attach the records. The devices resume meanwhile.
func (s *testServer) replaySlowly(roomID string, records [][]byte, duration time.Duration, check func(), devices ...*testDevice) {
	s.restartForReplay()
	release := s.suspendGraph(roomID)
	must(0, s.engine.Replay(records...))
	for _, device := range devices {
		device.connect(true)
	}
	for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(250 * time.Millisecond) {
		check()
	}
	if !inspectRoom(s, roomID, func(r *rooms.Room) bool { return r.Control.HasPendingReplay() }) {
		s.federation.t.Error("the graph has attached the records before its release")
	}
	release()
	time.Sleep(3 * time.Second)
}

// P4, P6: a membership follows only the outcome of the records, and gets no key before that is known.
func TestSlowReplayEnforcesOnlyItsOutcome(t *testing.T) {
	type branch = func(a *testServer, roomID string)
	ban := func(userID string) branch {
		return func(a *testServer, roomID string) { a.applyMemberAction("owner", roomID, userID, requests.ActionBan) }
	}
	readmitBy := func(sender string) branch {
		return func(a *testServer, roomID string) {
			ban("@visitor:a")(a, roomID)
			a.applyMemberAction(sender, roomID, "@visitor:a", requests.ActionUnban)
			must(0, a.joinRoom("visitor", roomID))
		}
	}
	readmit := readmitBy("owner")
	setLevel := func(a *testServer, roomID string) {
		must(a.engine.SetPowerLevel(a.federation.t.Context(), roomID, "@owner:a", "@other:a", 10))
	}
	for name, test := range map[string]struct {
		lostBranches []branch
		isKept       bool
	}{
		"lifted ban":                           {[]branch{readmit}, true},
		"second ban":                           {[]branch{func(a *testServer, roomID string) { readmit(a, roomID); ban("@visitor:a")(a, roomID) }}, false},
		"ban on another branch":                {[]branch{ban("@visitor:a"), readmit}, false},
		"another user's ban on another branch": {[]branch{ban("@other:a"), readmit}, true},
		"level on another branch":              {[]branch{setLevel, readmit}, true},
		"revoked unban":                        {[]branch{ban("@moderator:a"), readmitBy("moderator")}, false},
		"lifted suspension":                    {[]branch{func(a *testServer, _ string) { a.setAccess("@visitor:a", true); a.setAccess("@visitor:a", false) }, setLevel}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				a, roomID := f.servers["a"], f.shareRoom("a")
				must(0, a.joinRoom("visitor", roomID))
				must(0, a.joinRoom("moderator", roomID))
				must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@moderator:a", 50))
				var records [][]byte
				for _, write := range test.lostBranches {
					records = append(records, a.loseRecords(func() { write(a, roomID) })...)
				}
				visitor := a.join("visitor", roomID)
				time.Sleep(time.Second)
				a.replaySlowly(roomID, records, 30*time.Second, func() {
					if !test.isKept && inspectRoom(a, roomID, func(r *rooms.Room) bool { return r.IsPublished && r.Roster.Len() > 0 }) {
						f.t.Fatal("the banned visitor is published during the replay")
					}
				}, visitor)
				if reason := visitor.getView().endReason; (reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED) != test.isKept || (len(a.listUsers(roomID)) == 1) != test.isKept {
					f.t.Errorf("the visitor's end reason is %v and the roster is %v, expected isKept %t", reason, a.listUsers(roomID), test.isKept)
				}
			})
		})
	}
}

// P6: the roster is not published until the server knows that b's unban is valid.
func TestSlowReplayHidesNoRemoteUserWhoseBanItLifts(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
		must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@u:b", 50))
		must(0, b.joinRoom("visitor", roomID))
		time.Sleep(time.Second)
		backup := b.copyDisk()
		records := a.loseRecords(func() {
			a.applyMemberAction("owner", roomID, "@visitor:b", requests.ActionBan)
			time.Sleep(time.Second)
			b.applyMemberAction("u", roomID, "@visitor:b", requests.ActionUnban)
			must(0, b.joinRoom("visitor", roomID))
			time.Sleep(time.Second)
			b.crash()
		})
		b.disk = backup
		b.start()
		time.Sleep(30 * time.Second)
		b.join("visitor", roomID)
		time.Sleep(time.Second)
		a.replaySlowly(roomID, records, 30*time.Second, func() {
			if inspectRoom(a, roomID, func(r *rooms.Room) bool { return r.IsPublished && r.Roster.Len() == 0 }) {
				f.t.Fatal("a roster without the visitor is published during the replay")
			}
		})
		f.expectRoster(roomID, abc[:2], "@visitor:b")
	})
}

// S5: the lost suspension precedes both acknowledged requests.
func TestReplayedSuspensionUndoesNoLaterReinstatement(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, time.Hour} {
		runFederation(t, abc[:1], func(f *testFederation) {
			a := f.servers["a"]
			lost := encodeAccessRecord(true, f.clock.WallTime().Add(clockOffset).UnixMilli(), 0)
			f.startCall(abc[:1])
			a.setAccess("@u:a", true)
			a.setAccess("@u:a", false)
			a.restart()
			time.Sleep(5 * time.Second)
			if a.replayLate(lost); a.isAnyAccessDenied() {
				t.Errorf("clockOffset %s: the lost suspension has undone the later reinstatement", clockOffset)
			}
		})
	}
}

// S5: no restore separates the two branches, and the disk that had only the second is lost too.
func TestReplayOfTwoBranchesKeepsTheLaterReinstatement(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		must(0, a.joinRoom("u", f.shareRoom("a")))
		first := a.loseRecords(func() { a.setAccess("@u:a", true) })
		second := a.loseRecords(func() { a.setAccess("@u:a", true); a.setAccess("@u:a", false) })
		if a.replayLate(append(first, second...)...); a.isAnyAccessDenied() {
			t.Error("the lost suspension has undone the later reinstatement")
		}
	})
}

func TestSavedReinstatementLiftsOnlyEarlierSuspensions(t *testing.T) {
	const depth, restoredDepth = 5, 1 << 40
	newSuspension := func(logDepth uint64, replacedIDs ...int64) *pb.AccessRule {
		return &pb.AccessRule{UserId: "@u:a", IsDenied: true, Revision: 9000, DenialIds: []int64{9000}, ReplacedIds: replacedIDs, ReplacedThroughId: new(int64), LogDepth: logDepth, AcknowledgedLogDepth: new(uint64)}
	}
	unsaved := &pb.AccessRule{UserId: "@u:a", Revision: 2000, ReplacedIds: []int64{1000, 2000}, ReplacedThroughId: new(int64), LogDepth: depth}
	saved := proto.CloneOf(unsaved)
	saved.SavedReinstatement = &pb.AccessDecision{Id: 2000, LogDepth: depth, IsSaved: true}
	for name, test := range map[string]struct {
		replays  [][]*pb.AccessRule
		isDenied bool
	}{
		"suspension last":              {[][]*pb.AccessRule{{unsaved, saved, newSuspension(depth)}}, false},
		"suspension in a later replay": {[][]*pb.AccessRule{{unsaved, saved}, {newSuspension(depth)}}, false},
		"suspension in the store":      {[][]*pb.AccessRule{{newSuspension(depth)}, {unsaved, saved}}, false},
		"unsaved reinstatement":        {[][]*pb.AccessRule{{newSuspension(depth), unsaved}}, true},
		"suspension that knows it":     {[][]*pb.AccessRule{{unsaved, saved, newSuspension(depth, 1000, 2000)}}, true},
		"suspension that prevailed":    {[][]*pb.AccessRule{{newSuspension(depth), unsaved, saved, newSuspension(depth, 1000, 2000)}}, true},
		"accepted loss":                {[][]*pb.AccessRule{{unsaved, saved, newSuspension(restoredDepth)}}, true},
		"accepted loss, later replay":  {[][]*pb.AccessRule{{unsaved, saved}, {newSuspension(restoredDepth)}}, true},
	} {
		runFederation(t, abc[:1], func(f *testFederation) {
			a := f.servers["a"]
			f.startCall(abc[:1])
			for _, rules := range test.replays {
				a.replayLate(wire.Encode(&pb.LogRecord{AccessRules: rules}))
			}
			if actual := a.isAnyAccessDenied(); actual != test.isDenied {
				t.Errorf("%s: denial is %t, expected %t", name, actual, test.isDenied)
			}
		})
	}
}

// The store is a backup with a local decision, which the lost records continue.
func TestReplayedRulesReplaceTheLocalDecisionThatTheyFollow(t *testing.T) {
	for _, decisions := range [][]bool{{false, true}, {true, false}, {false, true, false, true}, {true, false, true, false}} {
		t.Run(fmt.Sprint(decisions), func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				a := f.servers["a"]
				must(0, a.joinRoom("u", f.shareRoom("a")))
				a.setAccess("@u:a", true)
				a.setAccess("@u:a", decisions[0])
				a.replayLate(a.loseRecords(func() {
					for _, isDenied := range decisions[1:] {
						a.setAccess("@u:a", isDenied)
					}
				})...)
				if actual, expected := a.isAnyAccessDenied(), decisions[len(decisions)-1]; actual != expected {
					t.Errorf("denial is %t, expected %t", actual, expected)
				}
			})
		})
	}
}

// The reinstatement has the higher revision, and no restore follows the suspension.
func TestReplayedReinstatementOfVersion02UndoesNoSuspension(t *testing.T) {
	const restoredDepth = 1 << 40
	for _, depth := range []uint64{5, restoredDepth, restoredDepth + 1} {
		for _, order := range [][2]int{{0, 1}, {1, 0}} {
			runFederation(t, abc[:1], func(f *testFederation) {
				a, now := f.servers["a"], f.clock.WallTime()
				f.startCall(abc[:1])
				reinstatement := wire.Encode(&pb.LogRecord{AccessRules: []*pb.AccessRule{{UserId: "@u:a", Revision: now.Add(time.Hour).UnixMilli()}}})
				records := [][]byte{account.AddLogDepth(reinstatement, depth), account.AddLogDepth(encodeAccessRecord(true, now.UnixMilli(), 0), restoredDepth)}
				a.replayLate(records[order[0]], records[order[1]])
				if !a.isAnyAccessDenied() {
					t.Errorf("depth %d, order %v: the reinstatement has undone the suspension", depth, order)
				}
			})
		}
	}
}

// The first replay repeats the reinstatement, which the second then has.
func TestReinstatementThatOutlastedAReplayOutlastsADiskLoss(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, lost := f.servers["a"], encodeAccessRecord(true, f.clock.WallTime().UnixMilli(), 0)
		f.startCall(abc[:1])
		a.setAccess("@u:a", true)
		a.setAccess("@u:a", false)
		must(0, a.engine.options.Store.Sync())
		a.crash()
		records := [][]byte{lost}
		a.observeLogRecord = func(payload []byte) { records = append(records, payload) }
		a.start()
		must(0, a.engine.Replay(lost))
		time.Sleep(5 * time.Second)
		a.crash()
		a.observeLogRecord = nil
		a.start()
		a.restartWithEmptyDisk()
		if a.replayLate(records...); a.isAnyAccessDenied() {
			t.Error("the lost suspension has undone the later reinstatement")
		}
	})
}

// createRooms returns public rooms, each with its own creator. The user of the same name on visitor, unless that is nil, has joined it.
func (s *testServer) createRooms(count int, visitor *testServer) (roomIDs []string) {
	for index := range count {
		user := fmt.Sprint("u", index)
		roomID, _, err := s.engine.CreateRoom(context.Background(), s.getUserID(user), "", pb.JoinRule_JOIN_RULE_PUBLIC, 0)
		roomIDs = append(roomIDs, must(roomID, err))
		if visitor != nil {
			go func() { must(0, visitor.joinRoom(user, roomID)) }()
		}
	}
	time.Sleep(10 * time.Second)
	return roomIDs
}

func TestReplayOfALongHistoryKeepsFewRoomsLoaded(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomIDs := a.createRooms(2500, nil)
		device := a.join("u", roomIDs[0])
		time.Sleep(time.Second)
		var records [][]byte
		for _, roomID := range roomIDs {
			records = append(records, wire.Encode(&pb.LogRecord{Events: listSigned(a.listHistory(roomID))}))
		}
		a.restartWithEmptyDisk()
		must(0, a.engine.Replay(records...))
		if count := a.engine.GetStatus().LoadedRoomCount; count > 1100 {
			f.t.Errorf("%d rooms are loaded after the replay, expected at most 1100", count)
		}
		device.connect(true)
		time.Sleep(5 * time.Second)
		f.expectRoster(roomIDs[0], abc[:1], "@u:a")
		must(a.engine.GetRoom(context.Background(), roomIDs[1], "@u1:a"))
	})
}

// stalledLink is a link whose queue does not drain until isStalled is cleared.
type stalledLink struct {
	*testLink
	isStalled atomic.Bool
}

func (l *stalledLink) GetQueuedSize(federation.Lane) (size int) {
	if l.isStalled.Load() {
		l.configure(func() { size = l.sentSize })
	}
	return size
}

func TestSummariesOfIdleRoomsWaitForTheQueueOfALink(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomIDs := a.createRooms(2500, b)
		activeID := roomIDs[0]
		a.join("u0", activeID)
		f.cut("a", "b")
		var summarisedIDs []string
		link := &stalledLink{testLink: &testLink{federation: f, peerName: "b", queue: make(chan testMessage, 1<<14)}}
		link.isDropped = func(message *pb.ReplicationMessage) bool {
			if message.GetSummary() != nil {
				summarisedIDs = append(summarisedIDs, message.RoomId)
			}
			return false
		}
		link.isStalled.Store(true)
		a.engine.HandleLinkUp(link)
		time.Sleep(time.Second)
		link.configure(func() {
			if link.sentSize > 300<<10 || !slices.Contains(summarisedIDs, activeID) {
				f.t.Errorf("%d bytes are queued, expected at most 300 KiB that include the summary of the running call", link.sentSize)
			}
		})
		link.isStalled.Store(false)
		time.Sleep(time.Second)
		link.configure(func() {
			if count := len(slices.Compact(slices.Sorted(slices.Values(summarisedIDs)))); count != len(roomIDs) {
				f.t.Errorf("%d rooms were summarised, expected %d", count, len(roomIDs))
			}
		})
	})
}

func TestUnchangedRoomIsUnloadedWhileAPeerIsDown(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID := f.shareRoom("a", "b")
		f.waitForUnloading("a", "b")
		f.servers["b"].crash()
		must(f.servers["a"].engine.GetRoom(context.Background(), roomID, "@owner:a"))
		f.waitForUnloading("a")
	})
}

// finishRestore does what the mirrors' replay would, so that the next start has no evidence of a loss.
func (s *testServer) finishRestore() { must(0, s.engine.options.Store.FinishRestore()) }

func (s *testServer) restartWithEmptyDisk() {
	s.crash()
	s.disk = vfs.NewCrashableMem()
	s.start()
}

// rollBackIdleRoom returns an idle room of a and b, and a disk of a that lacks a later stay of a user of b.
func (f *testFederation) rollBackIdleRoom(needsRestore bool) (roomID string) {
	a, b := f.servers["a"], f.servers["b"]
	roomID = f.shareRoom("a", "b")
	f.waitForUnloading("a", "b")
	if !needsRestore {
		a.finishRestore()
	}
	backup := a.copyDisk()
	b.visitCall("u", roomID)
	f.waitForUnloading("a", "b")
	a.crash()
	a.disk = backup
	return roomID
}

func (f *testFederation) expectSameEventCount(roomID string) {
	f.t.Helper()
	if actual, expected := f.servers["a"].countStoredEvents(roomID), f.servers["b"].countStoredEvents(roomID); actual != expected {
		f.t.Fatalf("a has %d events, expected the %d of b", actual, expected)
	}
}

func TestRolledBackServerFetchesTheEventsOfIdleRooms(t *testing.T) {
	for _, needsRestore := range []bool{true, false} {
		runFederation(t, abc[:2], func(f *testFederation) {
			roomID := f.rollBackIdleRoom(needsRestore)
			f.servers["a"].start()
			time.Sleep(5 * time.Second)
			f.expectSameEventCount(roomID)
			f.waitForUnloading("a", "b")
		})
	}
}

func TestServerThatLostItsDiskFetchesRoomsThatOnlyAPeerHas(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc[:2], func(f *testFederation) {
		a := f.servers["a"]
		// These need several pages, and more loads than one burst.
		roomIDs := a.createRooms(1200, f.servers["b"])
		f.waitForUnloading("a", "b")
		a.restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		for _, roomID := range roomIDs {
			f.expectSameEventCount(roomID)
		}
	})
}

func TestHistoryOfALostRoomWaitsForThePeerThatHasIt(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, a := f.shareRoom("a", "b"), f.servers["a"]
		f.waitForUnloading("a", "b")
		a.restartWithEmptyDisk()
		for a.engine.CheckReady() != nil {
			time.Sleep(time.Millisecond)
		}
		page := must(a.engine.ListRoomEvents(context.Background(), &pb.ListEventsRequest{RoomId: roomID}))
		if expected := f.servers["b"].countStoredEvents(roomID); len(page.Events) != expected {
			f.t.Errorf("the history has %d events, expected %d", len(page.Events), expected)
		}
	})
}

func TestRestartLoadsNoIdleRoomThatItsPeersAgreeOn(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.shareRoom("a", "b")
		f.waitForUnloading("a", "b")
		f.servers["a"].restart()
		time.Sleep(5 * time.Second)
		must(0, f.servers["a"].engine.WaitForResync(context.Background()))
		for name, server := range f.servers {
			if count := server.engine.GetStatus().LoadedRoomCount; count != 0 {
				f.t.Errorf("server %s has %d loaded rooms, expected none", name, count)
			}
		}
	})
}

func TestHistoryFailsUntilARestoredServerHasHeardItsPeers(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, a, b, ctx := f.rollBackIdleRoom(true), f.servers["a"], f.servers["b"], context.Background()
		b.crash()
		// c shares no room, so its absence must not matter.
		f.servers["c"].crash()
		a.start()
		time.Sleep(time.Second)
		a.finishRestore()
		a.restart()
		time.Sleep(time.Second)
		const cause = "has yet to compare its rooms with b;"
		expectErrorCode(f.t, a.engine.WaitForResync(ctx), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, cause)
		_, err := a.engine.ListRoomEvents(ctx, &pb.ListEventsRequest{RoomId: roomID})
		expectErrorCode(f.t, err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, cause)
		b.start()
		time.Sleep(3 * time.Second)
		must(0, a.engine.WaitForResync(ctx))
		f.expectSameEventCount(roomID)
	})
}

func TestRoomListNamesOnlyTheRoomsOfItsReader(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		privateID, sharedID := f.shareRoom("a", "b"), f.shareRoom("a", "m")
		hasSent := f.recordMessages("a", "m")
		must(0, f.inject("m", "a", &pb.ReplicationMessage{Body: &pb.ReplicationMessage_RoomListRequest{RoomListRequest: &pb.RoomListRequest{}}}))
		time.Sleep(time.Second)
		if hasSent(privateID) || !hasSent(sharedID) {
			f.t.Errorf("m was sent the ID of another room: %t, and that of its own: %t", hasSent(privateID), hasSent(sharedID))
		}
		hash := store.HashRoomID(sharedID)
		for _, page := range []*pb.RoomListPage{{FirstRoomHash: hash[:], NextRoomHash: hash[:]}, {NextRoomHash: hash[:3]}, {Rooms: []*pb.RoomDigest{{RoomId: "x"}}}} {
			if f.inject("m", "a", &pb.ReplicationMessage{Body: &pb.ReplicationMessage_RoomListPage{RoomListPage: page}}) == nil {
				f.t.Errorf("the malformed page %v was accepted", page)
			}
		}
	})
}

// A peer ignores a request while it replays its mirrors.
func TestIgnoredRoomListRequestIsRepeated(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID := f.rollBackIdleRoom(true)
		f.servers["a"].start()
		link := f.getLink("a", "b")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetRoomListRequest() != nil }
		})
		time.Sleep(3 * time.Second)
		link.configure(func() { link.isDropped = nil })
		must(0, f.servers["a"].engine.WaitForResync(context.Background()))
		f.expectSameEventCount(roomID)
	})
}
