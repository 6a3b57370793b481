package mirror

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// withholdingMirror controls b, which alone has 100 records that a has lost.
type withholdingMirror struct {
	// withheldCount is the records that b omits from its inventory.
	withheldCount atomic.Uint64
	dropsResults  atomic.Bool
}

// startWithholdingMirror returns while a serves without those records, of which b has listed one.
func (f *testFederation) startWithholdingMirror() *withholdingMirror {
	a, b := f.servers["a"], &withholdingMirror{}
	a.lateReplays = &LateReplayBackoff{}
	f.commitMirrored("a", "first")
	time.Sleep(time.Second)
	f.crash("c")
	f.commitMirrored("a", makePayloads("lost", 100, 10)...)
	f.crash("b")
	f.wipe("a")
	f.start("c", "a")
	requireNoError(f.t, a.AcceptLoss([]string{"b"}, false))
	f.waitRecovered("a")
	b.withheldCount.Store(99)
	f.interceptMessages(func(from, to string, _ federation.Lane, message *pb.MirrorMessage) bool {
		if from != "b" || to != "a" {
			return true
		}
		for _, segment := range message.GetInventory().GetSegments() {
			if segment.RecordCount > 100 {
				segment.RecordCount -= b.withheldCount.Load()
			}
		}
		return message.GetFetchResult() == nil || !b.dropsResults.Load()
	})
	f.start("b")
	return b
}

// P5, P6: b lists one more record each time that it has ended a run.
func TestMirrorThatReleasesRecordsOneAtATimeEndsFewRuns(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		b, endedCount := f.startWithholdingMirror(), 0
		for startedAt := time.Now(); time.Since(startedAt) < 5*time.Minute && b.withheldCount.Load() > 0; {
			if errors.Is(f.servers["a"].waitForRunError(10*time.Second), ErrLateRecords) {
				endedCount++
				f.restart("a")
				f.waitRecovered("a")
				b.withheldCount.Store(b.withheldCount.Load() - 1)
				f.restart("b")
			}
		}
		if endedCount != 3 {
			f.t.Errorf("b has ended %d runs in 5 minutes, expected 3: at once, after a minute, and two minutes later", endedCount)
		}
	})
}

func TestMirrorThatHasEndedARunProlongsNoRecovery(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		b := f.startWithholdingMirror()
		if err := f.servers["a"].waitForRunError(time.Minute); !errors.Is(err, ErrLateRecords) {
			f.t.Fatalf("Run returned %v, expected ErrLateRecords", err)
		}
		b.withheldCount.Store(0)
		b.dropsResults.Store(true)
		startedAt := time.Now()
		f.restart("a")
		if f.waitRecovered("a"); time.Since(startedAt) >= fetchTimeout {
			f.t.Errorf("the recovery took %v of simulated time, expected no wait for the next record of b", time.Since(startedAt))
		}
	})
}
