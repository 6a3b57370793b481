package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/account"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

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
