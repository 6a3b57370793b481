//go:build knownissues

package core

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestReplayedReinstatementOfVersion02UndoesNoSuspension(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, now := f.servers["a"], f.clock.WallTime()
		f.startCall(abc[:1])
		lost := wire.Encode(&pb.LogRecord{AccessRules: []*pb.AccessRule{{UserId: "@u:a", Revision: now.Add(time.Hour).UnixMilli()}}})
		must(0, a.engine.Replay(lost, encodeAccessRecord(true, now.UnixMilli(), 0)))
		if len(must(a.engine.ListDenials(context.Background()))) == 0 {
			t.Error("the lost reinstatement has undone the later suspension")
		}
	})
}

// S5: the lost suspension precedes both acknowledged requests, and every clock is correct.
func TestReplayedSuspensionUndoesNoLaterReinstatement(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, ctx := f.servers["a"], context.Background()
		lost := encodeAccessRecord(true, f.clock.WallTime().UnixMilli(), 0)
		f.startCall(abc[:1])
		must(a.engine.SetAccess(ctx, &pb.SetAccessRequest{UserId: "@u:a", IsDenied: true}))
		must(a.engine.SetAccess(ctx, &pb.SetAccessRequest{UserId: "@u:a"}))
		a.restart()
		time.Sleep(5 * time.Second)
		must(0, a.engine.Replay(lost))
		if len(must(a.engine.ListDenials(ctx))) > 0 {
			t.Error("the lost suspension has undone the later reinstatement")
		}
	})
}
