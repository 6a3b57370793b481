//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// S5: no restore separates the two branches, and the lost one has more runs.
func TestDeeperReinstatementOfVersion02UndoesNoSuspension(t *testing.T) {
	const depth = 5
	runFederation(t, abc[:1], func(f *testFederation) {
		a, now := f.servers["a"], f.clock.WallTime()
		f.startCall(abc[:1])
		lost := wire.Encode(&pb.LogRecord{AccessRules: []*pb.AccessRule{{UserId: "@u:a", Revision: now.Add(time.Hour).UnixMilli()}}})
		must(0, a.engine.Replay(requests.AddLogDepth(lost, depth+1), requests.AddLogDepth(encodeAccessRecord(true, now.UnixMilli(), 0), depth)))
		if !a.isAnyAccessDenied() {
			t.Error("the lost reinstatement has undone the later suspension")
		}
	})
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
