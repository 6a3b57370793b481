package mirror

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// limitFetchBandwidth delays each fetch result as a link of 0.25 Mbit/s does.
func (f *testFederation) limitFetchBandwidth() {
	f.interceptMessages(func(_, _ string, _ federation.Lane, message *pb.MirrorMessage) bool {
		time.Sleep(time.Duration(proto.Size(message.GetFetchResult())) * time.Second / 31_250)
		return true
	})
}

// rollBackLongLog stops a with a disk that lacks the returned payloads, which take 32 s at 0.25 Mbit/s.
func (f *testFederation) rollBackLongLog(hasNewSegment bool) []string {
	f.commitMirrored("a", "1")
	oldDisk := f.copyDisk("a")
	payloads := makePayloads("ban", 100, 10_000)
	f.commitMirrored("a", payloads...)
	if hasNewSegment {
		f.restart("a")
		f.commitMirrored("a", "2")
		payloads = append(payloads, "2")
	}
	time.Sleep(time.Second)
	f.replaceDisk("a", oldDisk)
	f.limitFetchBandwidth()
	return payloads
}

func TestRolledBackServerWaitsForASlowChunk(t *testing.T) {
	for _, hasNewSegment := range []bool{false, true} {
		runFederation(t, 3, func(f *testFederation) {
			payloads := f.rollBackLongLog(hasNewSegment)
			f.restart("a")
			f.requireReplayed("a", payloads...)
		})
	}
}

func TestRolledBackServerWaitsForOneLargeRecord(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", "1")
		oldDisk := f.copyDisk("a")
		payloads := makePayloads("ban", 1, 1_000_000)
		f.commitMirrored("a", payloads...)
		f.replaceDisk("a", oldDisk)
		f.limitFetchBandwidth()
		f.restart("a")
		f.requireReplayed("a", payloads...)
	})
}

func TestSlowChunkOfALateMirrorEndsTheRun(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.rollBackLongLog(false)
		f.crash("b", "c")
		f.restartWithoutQuorum("a")
		f.start("b", "c")
		if err := f.servers["a"].waitForRunError(fetchTimeout + time.Second); !errors.Is(err, ErrOldDisk) {
			t.Errorf("Run returned %v, expected ErrOldDisk", err)
		}
	})
}

func TestRestoreAdvisesNoLossOfAMirrorThatIsSending(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.rollBackLongLog(false)
		f.wipe("a")
		f.start("a")
		time.Sleep(25 * time.Second)
		const expected = "the database is missing or old, and the server is fetching its log from b, c"
		if wait := f.servers["a"].CheckRecovery(); wait == nil || wait.Error() != expected {
			t.Errorf("CheckRecovery returned %v, expected %q", wait, expected)
		}
	})
}

func TestChunkMayOvertakeAProbe(t *testing.T) {
	runFederation(t, 2, func(f *testFederation) {
		payloads := f.rollBackLongLog(false)
		f.crash("b")
		f.restartWithoutQuorum("a")
		f.interceptMessages(func(_, _ string, lane federation.Lane, message *pb.MirrorMessage) bool {
			if lane == federation.LaneMirror && message.GetFetchResult() != nil {
				time.Sleep(time.Second)
			}
			return true
		})
		f.start("b")
		f.restartForReplay("a")
		f.requireReplayed("a", payloads...)
	})
}

func TestForgedProbeResultIsNoEvidence(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", "1")
		time.Sleep(time.Second)
		incarnation := f.servers["a"].options.Incarnation
		f.crash("a")
		f.interceptMessages(func(from, _ string, _ federation.Lane, message *pb.MirrorMessage) bool {
			if from == "b" {
				for _, segment := range message.GetInventory().GetSegments() {
					segment.RecordCount++
				}
				if result := message.GetFetchResult(); result != nil {
					result.Runs = []*pb.MirrorRun{{Incarnation: incarnation[:], FirstIndex: 2, Records: [][]byte{slices.Repeat([]byte{1}, 2*tagSize)}}}
				}
			}
			return true
		})
		requireDuration(t, "recovery", f.restart("a"), 0, fetchTimeout)
	})
}
