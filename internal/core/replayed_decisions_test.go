package core

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// loseRecords returns the log records of write, and rolls the disk of s back to before them.
func (s *testServer) loseRecords(write func()) (records [][]byte) {
	backup := s.copyDisk()
	s.crash()
	s.observeLogRecord = func(payload []byte) { records = append(records, slices.Clone(payload)) }
	s.start()
	time.Sleep(30 * time.Second)
	write()
	s.crash()
	s.disk, s.observeLogRecord = backup, nil
	s.start()
	time.Sleep(30 * time.Second)
	return records
}

// replayLate returns records as a mirror does after recovery.
func (s *testServer) replayLate(records ...[]byte) {
	must(0, s.engine.ReplayDecisions(func(yield func([][]byte, error) bool) { yield(records, nil) }))
	must(0, s.engine.Replay(records...))
}

// loseUnbanAndBan leaves @u:a banned both before and after the records that it returns.
func (s *testServer) loseUnbanAndBan(roomID string) [][]byte {
	s.applyMemberAction("owner", roomID, "@u:a", requests.ActionBan)
	return s.loseRecords(func() {
		s.applyMemberAction("owner", roomID, "@u:a", requests.ActionUnban)
		s.applyMemberAction("owner", roomID, "@u:a", requests.ActionBan)
	})
}

func TestLateReplayEnforcesNoSupersededUnban(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, roomID := f.servers["a"], f.shareRoom("a")
		var records [][]byte
		for _, record := range a.loseUnbanAndBan(roomID) {
			records = append(records, slices.Repeat([][]byte{record}, 2000)...) // The copies take several tasks.
		}
		eventCount := a.countStoredEvents(roomID)
		var replay sync.WaitGroup
		replay.Go(func() { a.replayLate(records...) })
		defer replay.Wait()
		for a.countStoredEvents(roomID) < eventCount+2 {
			if a.joinRoom("u", roomID) == nil {
				t.Error("the banned user joined the room during the replay")
				return
			}
		}
	})
}

func TestLateReplayEndsAMembershipOnlyByItsOutcome(t *testing.T) {
	for _, isAttachedSlowly := range []bool{false, true} {
		runFederation(t, abc[:1], func(f *testFederation) {
			a, roomID := f.servers["a"], f.shareRoom("a")
			users := []string{"u", "banned", "suspended"}
			for _, user := range users {
				must(0, a.joinRoom(user, roomID))
			}
			records := a.loseRecords(func() {
				a.setAccess("@u:a", true)
				a.applyMemberAction("owner", roomID, "@u:a", requests.ActionBan)
				a.applyMemberAction("owner", roomID, "@banned:a", requests.ActionBan)
				a.setAccess("@suspended:a", true)
				a.applyMemberAction("owner", roomID, "@u:a", requests.ActionUnban)
				a.setAccess("@u:a", false)
				must(0, a.joinRoom("u", roomID))
			})
			for _, user := range users {
				a.join(user, roomID)
			}
			time.Sleep(time.Second)
			release := func() {}
			if isAttachedSlowly {
				release = a.suspendGraph(roomID)
			}
			a.replayLate(records...)
			time.Sleep(time.Second)
			release()
			f.expectRoster(roomID, abc[:1], "@u:a")
		})
	}
}

func (s *testServer) setAccess(userID string, isDenied bool) {
	must(s.engine.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: userID, IsDenied: isDenied}))
}

// The rest of the log, which suspends the user again, is still missing.
func TestRestartDuringALateReplayEnforcesNoReinstatement(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		f.startCall(abc[:1])
		a.replayLate(encodeAccessRecord(true, 1, 0))
		err := a.engine.ReplayDecisions(func(yield func([][]byte, error) bool) {
			_ = yield(slices.Repeat([][]byte{encodeAccessRecord(false, 2, 1)}, 10_000), nil) && yield(nil, io.ErrUnexpectedEOF)
		})
		a.restart()
		time.Sleep(time.Minute)
		a.replayLate(wire.Encode(&pb.LogRecord{AccessRules: []*pb.AccessRule{{UserId: "@other:a", Revision: 1}}}))
		if !errors.Is(err, io.ErrUnexpectedEOF) || !a.isAnyAccessDenied() {
			t.Errorf("the reinstatement of an unfinished replay is in force, or its error is %v", err)
		}
	})
}

func TestLateReplayDelaysItsOwnRulesAndNoRequest(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		f.startCall(abc[:1])
		expectDenialCount := func(step string, expected int) {
			if actual := len(must(a.engine.ListDenials(context.Background()))); actual != expected {
				t.Errorf("%s: %d denials, expected %d", step, actual, expected)
			}
		}
		a.replayLate(encodeAccessRecord(true, 1, 0))
		must(0, a.engine.ReplayDecisions(func(yield func([][]byte, error) bool) {
			yield(slices.Repeat([][]byte{encodeAccessRecord(false, 2, 1)}, 10_000), nil)
			expectDenialCount("during the replay", 1)
			a.setAccess("@other:a", true)
			expectDenialCount("after a requested suspension", 2)
			a.setAccess("@other:a", false)
			expectDenialCount("after a requested reinstatement", 1)
		}))
		expectDenialCount("after the replay", 0)
	})
}

// The crash follows the unban, and precedes the ban.
func TestStartCompletesAnInterruptedLateReplay(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, roomID := f.servers["a"], f.shareRoom("a")
		records := a.loseUnbanAndBan(roomID)
		target := a.engine.options.Store
		batch := target.NewBatch()
		for index, payload := range records {
			batch.StageDecisions(uint64(index), must(decodeRecord(payload)).selectDecisions())
		}
		batch.CommitStagedDecisions()
		must(0, errors.Join(target.Apply(batch), a.engine.Replay(records[:len(records)-1]...), target.Sync()))
		a.restart()
		time.Sleep(30 * time.Second)
		if a.joinRoom("u", roomID) == nil {
			t.Error("the banned user joined the room after the restart")
		}
	})
}
