package core

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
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
