package core

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// encodeAccessRecord returns a log record with one rule for @u:a.
func encodeAccessRecord(isDenied bool, revision, replacedRevision int64) []byte {
	return wire.Encode(&pb.LogRecord{AccessRules: []*pb.AccessRule{{UserId: "@u:a", IsDenied: isDenied, Revision: revision, ReplacedRevision: &replacedRevision}}})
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
				var logged []*pb.AccessRule
				a.observeLogRecord = func(payload []byte) { logged = append(logged, must(decodeRecord(payload)).AccessRules...) }
				revision := f.clock.WallTime().Add(time.Hour).UnixMilli()
				must(0, a.engine.Recommit(ctx, [][]byte{encodeAccessRecord(test.isDenied, revision, 0), encodeAccessRecord(!test.isDenied, revision+1, revision)}))
				// The log has the lost rules now, so a later replay must not apply them either.
				isExpected := func(rule *pb.AccessRule) bool { return rule.IsDenied == test.isDenied && rule.Revision > revision+1 }
				if stored := must(a.engine.options.Store.ListAccessRules()); !isExpected(stored[0]) || !slices.ContainsFunc(logged, isExpected) {
					t.Errorf("stored %v and logged %v, expected is_denied %t with a revision above %d in both", stored, logged, test.isDenied, revision+1)
				}
			})
		})
	}
}

// The store is a snapshot from between the suspension and the reinstatement.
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
			must(0, a.engine.Replay(record))
			if denials := must(a.engine.ListDenials(ctx)); len(denials) > 0 {
				t.Errorf("isFromVersion02 %t: the denials are %v, expected none", isFromVersion02, denials)
			}
		})
	}
}
