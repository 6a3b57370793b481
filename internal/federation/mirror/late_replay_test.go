package mirror

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ruleDeferral is a call of Options.DeferRules that followed the replay of replayedCount payloads.
type ruleDeferral struct {
	defersDenials, defersReinstatements bool
	replayedCount                       int
}

func (s *testServer) listDeferrals() []ruleDeferral {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.deferrals)
}

func TestSlowLateReplayDefersOnlyReinstatementsToItsEnd(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		const payloadCount = 100
		f.commitMirrored("a", "first")
		old := f.copyDisk("a")
		f.crash("c")
		f.commitMirrored("a", makePayloads("lost", payloadCount, 64<<10)...)
		f.crash("b")
		f.replaceDisk("a", old)
		f.start("c")
		f.restart("a")
		var chunkCount atomic.Int32
		f.interceptMessages(func(from, _ string, _ federation.Lane, message *pb.MirrorMessage) bool {
			runs := message.GetFetchResult().GetRuns()
			if from == "b" && len(runs) > 0 && len(runs[0].Records) > 1 && chunkCount.Add(1) == 2 {
				time.Sleep(maxDenialDelay + 3*time.Second)
			}
			return true
		})
		f.start("b")
		time.Sleep(maxDenialDelay + 2*time.Second)
		deferrals := f.servers["a"].listDeferrals()
		if len(deferrals) == 0 || deferrals[0] != (ruleDeferral{true, true, 0}) {
			f.t.Fatalf("deferrals %v, expected both kinds deferred before the first payload", deferrals)
		}
		if last := deferrals[len(deferrals)-1]; last.defersDenials || !last.defersReinstatements {
			f.t.Errorf("deferrals %v, expected only reinstatements deferred after maxDenialDelay", deferrals)
		}
		time.Sleep(3 * time.Second)
		deferrals = slices.DeleteFunc(f.servers["a"].listDeferrals(), func(deferral ruleDeferral) bool { return deferral.defersReinstatements })
		if expected := []ruleDeferral{{false, false, payloadCount}}; !slices.Equal(deferrals, expected) {
			f.t.Errorf("the deferral ended with %v, expected %v", deferrals, expected)
		}
	})
}
