package core

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestServerThatIsAddedAfterAnErasureIsAskedToo(t *testing.T) {
	runFederation(t, []string{"a", "b", "d"}, func(f *testFederation) {
		f.setRetention(nil)
		a, d := f.servers["a"], f.servers["d"]
		roomID, _ := f.startCall([]string{"a", "b", "d"})
		a.visitCall("zoe", roomID)
		d.crash()

		// Server d gets its copy first, which has the effect of fetching it from a server that has not erased yet.
		complete := f.holder
		added, _ := complete.Get().GetServer("d")
		f.holder = directory.NewHolder(must(directory.Create(f.authority, complete.Get().ListServers()[:2]...)), nil)
		a.crash()
		a.start()
		time.Sleep(5 * time.Second)
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		must(0, f.holder.Install(must(f.holder.Get().AddServer(f.authority, added)).Encode()))
		expectUnconfirmed := func(expected ...string) {
			t.Helper()
			if actual := must(a.engine.GetErasure(context.Background(), []string{"@zoe:a"})).UnconfirmedServers; !slices.Equal(actual, expected) {
				t.Errorf("%v have not confirmed, expected %v", actual, expected)
			}
		}
		expectUnconfirmed("d")

		d.start()
		time.Sleep(15 * time.Second)
		expectUnconfirmed()
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"a": 0, "b": 0, "d": 0})
	})
}

func TestServerThatForgotAConfirmedErasureErasesAgain(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.setRetention(nil)
		a, b := f.servers["a"], f.servers["b"]
		roomID, _ := f.startCall(abc[:2])
		a.visitCall("zoe", roomID)
		backup := b.copyDisk()
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"b": 0})
		b.crash()
		b.disk = backup
		b.start()
		time.Sleep(15 * time.Second)
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"b": 0})
	})
}

func TestLateReplayOfAnErasedUsersJoinLeavesNoStay(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.setRetention(nil)
		a := f.servers["a"]
		roomID, devices := f.startCall(abc[:2])
		must(0, a.joinRoom("zoe", roomID))
		backup := a.copyDisk()
		a.restart()
		a.isolate()
		time.Sleep(5 * time.Second)
		a.join("zoe", roomID)
		time.Sleep(time.Second)
		lost := &pb.LogRecord{}
		for _, stored := range a.listHistory(roomID) {
			if stored.Stream.Class == event.ClassCall && stored.Body.Sender == "@zoe:a" {
				lost.Events = append(lost.Events, stored.Signed)
			}
		}
		if len(lost.Events) != 1 || must(event.Decode(lost.Events[0])).Body.Sequence != 1 {
			t.Fatalf("the lost run has %d call events of the user, expected its first event", len(lost.Events))
		}
		a.crash()
		a.disk = backup
		a.start()
		devices[0].connect(true)
		time.Sleep(15 * time.Second)
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)

		a.replayLate(wire.Encode(lost))
		devices[0].connect(true)
		time.Sleep(time.Minute)
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"a": 0, "b": 0})
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
	})
}

// A record that returns late enters the log as it is, so only a compaction can remove the erased stay again.
func TestLateRecordWithAnErasedStayRequestsACompaction(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		f.setRetention(nil)
		a, roomID := f.servers["a"], f.shareRoom("a")
		a.visitCall("zoe", roomID)
		late := &pb.LogRecord{}
		for _, stored := range a.listHistory(roomID) {
			if stored.Stream.Class == event.ClassCall {
				late.Events = append(late.Events, stored.Signed)
			}
		}
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		if needsCompaction := must(a.engine.options.Store.NeedsLogCompaction()); len(late.Events) != 2 || needsCompaction {
			t.Fatalf("the stay has %d events and needsCompaction is %t, expected 2 and false", len(late.Events), needsCompaction)
		}
		a.retentionPeriod = nil // Its worker would take the request.
		a.replayLate(wire.Encode(late))
		f.expectCallEventCounts(roomID, a.getUserID("zoe"), map[string]int{"a": 0})
		if !must(a.engine.options.Store.NeedsLogCompaction()) {
			t.Error("the log has the erased stay again, and no compaction is requested")
		}
	})
}

// forkStayOfZoe gives the sequence numbers of a stay of @zoe:a to the events that writeOther commits after a rollback.
func (f *testFederation) forkStayOfZoe(writeOther func(roomID string)) (roomID string) {
	f.setRetention(nil)
	a := f.servers["a"]
	roomID = f.shareRoom("a", "b")
	a.writeAsRuns(roomID, stream.ReuseThreshold)
	backup := a.copyDisk()
	a.restartWithStreamIndex(0)
	time.Sleep(15 * time.Second)
	a.visitCall("zoe", roomID)

	a.crash()
	a.disk = backup
	a.restartWithStreamIndex(0)
	a.isolate()
	time.Sleep(15 * time.Second)
	writeOther(roomID)
	f.connect("a", "b")
	f.connect("a", "c")
	time.Sleep(10 * time.Second)
	f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"a": 2, "b": 2})
	return roomID
}

// expectLaterCall restarts server a, and requires that all servers, c for the first time, agree on a call and on the stay of @other:a.
func (f *testFederation) expectLaterCall(roomID string, otherEventCount int) {
	f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"a": 0, "b": 0})
	f.expectCallEventCounts(roomID, "@other:a", map[string]int{"a": otherEventCount, "b": otherEventCount})
	f.servers["a"].restart()
	time.Sleep(15 * time.Second)
	for _, name := range abc {
		f.servers[name].join("u", roomID)
		time.Sleep(15 * time.Second)
	}
	time.Sleep(time.Minute)
	f.expectRoster(roomID, abc, "@u:a", "@u:b", "@u:c")
	f.expectCallEventCounts(roomID, "@other:a", map[string]int{"c": otherEventCount})
	f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"c": 0})
}

func TestStayThatSharesItsSequenceNumbersIsErasedAlone(t *testing.T) {
	for name, idleDuration := range map[string]time.Duration{"active room": 0, "idle room": 15 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a := f.servers["a"]
				roomID := f.forkStayOfZoe(func(roomID string) { a.visitCall("other", roomID) })
				time.Sleep(idleDuration)
				a.eraseUser("zoe")
				time.Sleep(time.Minute)
				f.expectLaterCall(roomID, 2)
			})
		})
	}
}

func TestErasureOfAForkedStayWaitsForTheEndOfTheOther(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a := f.servers["a"]
		var other *testDevice
		roomID := f.forkStayOfZoe(func(roomID string) {
			other = a.join("other", roomID)
			a.visitCall("third", roomID)
		})
		a.eraseUser("zoe")
		time.Sleep(time.Minute)
		f.expectRoster(roomID, abc[:2], "@other:a")
		other.leave()
		time.Sleep(3 * time.Minute)
		// Only its join is displaced, and the copy of that follows one of its leave.
		f.expectLaterCall(roomID, 3)
	})
}

// joinWithDecisionTime returns a device of user whose membership has a pb.Expiry.LastJoin.
func (s *testServer) joinWithDecisionTime(user, roomID string) *testDevice {
	device := s.join(user, roomID)
	time.Sleep(time.Second)
	device.publicKey = append([]byte{^device.publicKey[0]}, device.publicKey[1:]...)
	message := device.newJoin(false)
	message.GetJoin().DecidedAtUs = time.Now().UnixMicro()
	device.send(message)
	time.Sleep(time.Second)
	return device
}

// expectJoinTimeCount checks how many of the device's Expiry rows have the time of a join.
func (d *testDevice) expectJoinTimeCount(step string, expected int) {
	lastJoinKey, deviceKey := admission.ComputeLastJoinKey(d.roomID, d.userID, "phone"), admission.ComputeDeviceKey(d.roomID, d.userID, "phone")
	rowCount := 0
	for _, key := range [][]byte{lastJoinKey[:], deviceKey[:]} {
		row := must(d.server.engine.options.Store.FindExpiry(key))
		if row.GetLastJoin() != nil {
			rowCount++
		}
	}
	if rowCount != expected {
		d.server.federation.t.Errorf("%s: %d rows have a join time, expected %d", step, rowCount, expected)
	}
}

func TestErasureDeletesTheJoinTimeOfAnExpiredStay(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		f.setRetention(nil)
		a := f.servers["a"]
		visitor := a.joinWithDecisionTime("zoe", a.createRoom())
		visitor.expireLease()
		visitor.expectJoinTimeCount("before the erasure", 1)
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		visitor.expectJoinTimeCount("after the erasure", 0)
		visitor.verifyRejoinAfterExpiry()
	})
}

func TestReplayedErasureDeletesJoinTimes(t *testing.T) {
	for name, isLiveInBackup := range map[string]bool{"ended stay": false, "live stay": true} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				f.setRetention(nil)
				a := f.servers["a"]
				visitor := a.joinWithDecisionTime("zoe", a.createRoom())
				if !isLiveInBackup {
					visitor.expireLease()
				}
				rollBack := a.prepareRollback()
				records := a.loseRecords(func() { a.eraseUser("zoe"); time.Sleep(10 * time.Second) })
				rollBack()
				must(0, a.engine.Replay(records...))
				time.Sleep(time.Minute)
				visitor.expectJoinTimeCount("after the replay", 0)
			})
		})
	}
}

func TestReplayedJoinOfAnErasedStayRestoresNoJoinTime(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		f.setRetention(nil)
		a := f.servers["a"]
		roomID := a.createRoom()
		var visitor *testDevice
		records := a.loseRecords(func() { visitor = a.joinWithDecisionTime("zoe", roomID); visitor.expireLease() })
		a.replayLate(records...)
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		a.replayLate(records...)
		time.Sleep(10 * time.Second)
		visitor.expectJoinTimeCount("after the second replay", 0)
	})
}

func TestErasureDeletesTheTimeOfTheLastJoin(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		f.setRetention(nil)
		roomID, _ := f.startCall(abc[:1])
		a := f.servers["a"]
		visitor := a.join("zoe", roomID)
		time.Sleep(time.Second)
		visitor.publicKey = append([]byte{^visitor.publicKey[0]}, visitor.publicKey[1:]...)
		message := visitor.newJoin(false)
		message.GetJoin().DecidedAtUs = time.Now().UnixMicro()
		visitor.send(message)
		time.Sleep(time.Second)
		visitor.leave()
		time.Sleep(time.Second)
		key := admission.ComputeLastJoinKey(roomID, visitor.userID, "phone")
		if must(a.engine.options.Store.FindExpiry(key[:])) == nil {
			t.Fatal("the store has no last join before the erasure")
		}
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		if stored := must(a.engine.options.Store.FindExpiry(key[:])); stored != nil {
			t.Errorf("the store has %v after the erasure, expected no last join", stored)
		}
	})
}

// A server that has confirmed an erasure stores no invitation that the erasure covers.
func TestAnnouncerConfirmsAnErasureAfterItHasDeletedTheInvitation(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		const userID = "@zoe:b"
		f.setRetention(nil)
		a, b := f.servers["a"], f.servers["b"]
		countNotices := func() (count int) {
			must(0, a.engine.update(func() error {
				notices, err := store.ListUserNotices(a.engine.rooms.GetStore(), "b", store.HashUserID(userID))
				count = len(notices)
				return err
			}))
			return count
		}
		a.applyMemberAction("owner", a.createRoom(), userID, requests.ActionInvite)
		time.Sleep(5 * time.Second)
		if count := countNotices(); count != 1 {
			f.t.Fatalf("server a has %d notices before the erasure, expected 1", count)
		}
		// It stands for an acknowledgement that takes longer than the purge.
		f.dropSelected("b", "a", func(message *pb.ReplicationMessage) bool { return message.GetNotices() != nil })
		b.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		isConfirmed := func() bool {
			return slices.Contains(must(b.engine.GetErasure(f.t.Context(), []string{userID})).ConfirmedServers, "a")
		}
		if isConfirmed() && countNotices() > 0 {
			f.t.Error("server a has confirmed the erasure, and still stores the invitation")
		}
		f.dropSelected("b", "a", func(*pb.ReplicationMessage) bool { return false })
		a.restart()
		time.Sleep(time.Minute)
		if !isConfirmed() || countNotices() > 0 {
			f.t.Errorf("after a restart isConfirmed is %t with %d notices, expected true with none", isConfirmed(), countNotices())
		}
	})
}
