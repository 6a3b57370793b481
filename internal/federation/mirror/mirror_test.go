package mirror

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const roundTrip = 2 * oneWayDelay

func requireDuration(t testing.TB, name string, elapsed, least, most time.Duration) {
	t.Helper()
	if elapsed < least || elapsed > most {
		t.Errorf("%s took %v, expected %v to %v", name, elapsed, least, most)
	}
}

// requireCommit checks the result and the virtual duration of one commit on server a.
func (f *testFederation) requireCommit(expected bool, least, most time.Duration) {
	f.t.Helper()
	startedAt := time.Now()
	if isMirrored := f.commit("a", "record"); isMirrored != expected {
		f.t.Errorf("isMirrored is %v, expected %v", isMirrored, expected)
	}
	requireDuration(f.t, "the commit", time.Since(startedAt), least, most)
}

func TestChooseMirrorsIsEven(t *testing.T) {
	for serverCount := 1; serverCount <= 7; serverCount++ {
		current, _ := makeTestDirectory(t, serverCount)
		heldCounts := map[string]int{}
		for _, server := range current.ListServers() {
			for _, name := range ChooseMirrors(current, server.Name) {
				if name == server.Name {
					t.Errorf("%s mirrors itself", name)
				}
				heldCounts[name]++
			}
		}
		for _, server := range current.ListServers() {
			if expected := min(MirrorCount, serverCount-1); heldCounts[server.Name] != expected {
				t.Errorf("%s holds %d of %d logs, expected %d", server.Name, heldCounts[server.Name], serverCount, expected)
			}
		}
	}
}

func TestAcknowledgementWaitsForOneMirrorSync(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		time.Sleep(time.Second)
		f.servers["b"].isSyncSlow.Store(true)
		f.requireCommit(true, roundTrip, roundTrip)
		f.crash("c")
		time.Sleep(2 * time.Second)
		f.requireCommit(true, time.Second+roundTrip, time.Second+roundTrip)
	})
}

// requireSharedPushes commits on server a several times in each minPushInterval, and counts the pushes to mirrorName.
func (f *testFederation) requireSharedPushes(mirrorName string) {
	f.t.Helper()
	const intervalCount, commitsPerInterval = 20, 5
	var pushCount, mirroredCount atomic.Int64
	f.interceptMessages(func(from, to string, _ federation.Lane, message *pb.MirrorMessage) bool {
		if from == "a" && to == mirrorName && message.GetPush() != nil {
			pushCount.Add(1)
		}
		return true
	})
	for range intervalCount * commitsPerInterval {
		go func() {
			if f.commit("a", "payload") {
				mirroredCount.Add(1)
			}
		}()
		time.Sleep(minPushInterval / commitsPerInterval)
	}
	time.Sleep(minPushInterval + roundTrip)
	if pushCount.Load() > intervalCount+1 || mirroredCount.Load() != intervalCount*commitsPerInterval {
		f.t.Errorf("%d pushes mirrored %d commits, expected %d for %d", pushCount.Load(), mirroredCount.Load(), intervalCount+1, intervalCount*commitsPerInterval)
	}
}

func TestFrequentCommitsSharePushes(t *testing.T) {
	runFederation(t, 2, func(f *testFederation) {
		time.Sleep(time.Second)
		f.requireSharedPushes("b")
	})
}

func TestFrequentCommitsSharePushesWhileTheOtherMirrorRefills(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.commitMirrored("a", makePayloads("old", 2*maxLiveLag, 6000)...)
		time.Sleep(time.Second)
		f.wipe("b")
		f.start("b")
		f.requireSharedPushes("c")
		if f.servers["a"].ListMirrors()[0].GetLagRecordCount() == 0 {
			t.Error("the refill ended before the commits")
		}
	})
}

func TestLastChunkOfARefillDelaysNoAcknowledgement(t *testing.T) {
	runFederation(t, 2, func(f *testFederation) {
		f.commitMirrored("a", "old")
		f.wipe("b")
		f.start("b")
		// The inventory of b arrives after oneWayDelay, and one chunk refills it.
		time.Sleep(oneWayDelay + time.Millisecond)
		f.requireCommit(true, roundTrip, roundTrip)
	})
}

func TestAcknowledgementGoesOutWithoutMirrors(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		f.interceptMessages(func(string, string, federation.Lane, *pb.MirrorMessage) bool { return false })
		f.requireCommit(false, AcknowledgementTimeout, AcknowledgementTimeout+tickInterval)
		f.crash("b", "c")
		f.requireCommit(false, 0, 0)
		if status := f.servers["a"].ListMirrors()[0]; status.GetIsConnected() || status.GetLagRecordCount() != 3 {
			t.Errorf("the status is %v, expected a disconnected mirror that lacks a header and 2 records", status)
		}
	})
}

func TestNothingIsSentBeforeMarkDurableOrInPlainText(t *testing.T) {
	runFederation(t, 2, func(f *testFederation) {
		var recordCount atomic.Int64
		f.interceptMessages(func(_, _ string, _ federation.Lane, message *pb.MirrorMessage) bool {
			for _, run := range message.GetPush().GetRuns() {
				recordCount.Add(int64(len(run.GetRecords())))
				if bytes.Contains(bytes.Join(run.GetRecords(), nil), []byte("secret")) {
					t.Error("a record is readable")
				}
			}
			return true
		})
		f.commitMirrored("a", "secret 1")
		a := f.servers["a"]
		batch := a.store.NewBatch()
		a.Append(batch, []byte("secret 2"))
		requireNoError(t, a.store.Apply(batch))
		f.disconnect("a", "b")
		f.connect("a", "b")
		time.Sleep(time.Second)
		if recordCount.Load() != 2 {
			t.Errorf("%d records were sent, expected the header and one more", recordCount.Load())
		}
	})
}

// P1: the link delivers one push in each round trip of 900 ms, as its window does just after the path has become longer.
func TestReceiptWaitsForAMirrorThatKeepsAcknowledging(t *testing.T) {
	for _, test := range []struct {
		name                   string
		pushCount, payloadSize int
		expected               bool
		duration               time.Duration
	}{
		{"short backlog", 4, 10, true, 5*900*time.Millisecond - 4*tickInterval},
		{"many round trips", 10, 10, false, failoverTimeout},
		{"large backlog", 5, pushChunkSize * 3 / 4, false, AcknowledgementTimeout},
	} {
		t.Run(test.name, func(t *testing.T) {
			runFederation(t, 2, func(f *testFederation) {
				f.commitMirrored("a", "first")
				f.interceptMessages(func(from, _ string, _ federation.Lane, message *pb.MirrorMessage) bool {
					if from == "a" && message.GetPush() != nil {
						time.Sleep(900 * time.Millisecond)
					}
					return true
				})
				a := f.servers["a"]
				for _, payload := range makePayloads("earlier", test.pushCount, test.payloadSize) {
					batch := a.store.NewBatch()
					index := a.Append(batch, []byte(payload))
					requireNoError(t, a.store.Apply(batch))
					a.MarkDurable(index)
					a.NotifyMirrored(index, false, func(bool, []string) {})
					time.Sleep(tickInterval)
				}
				f.requireCommit(test.expected, test.duration, test.duration+tickInterval)
			})
		})
	}
}

func TestRefillDoesNotDelayAcknowledgements(t *testing.T) {
	runFederation(t, 3, func(f *testFederation) {
		expected := makePayloads("old", 3000, 1000)
		f.commitMirrored("a", expected...)
		f.interceptMessages(func(_, _ string, lane federation.Lane, _ *pb.MirrorMessage) bool {
			if lane == federation.LaneMirrorBacklog {
				time.Sleep(200 * time.Millisecond)
			}
			return true
		})
		f.wipe("b")
		f.start("b")
		for range 20 {
			f.requireCommit(true, roundTrip, roundTrip)
			expected = append(expected, "record")
		}
		if f.servers["a"].ListMirrors()[0].GetLagRecordCount() == 0 {
			t.Error("the refill ended before the commits")
		}
		time.Sleep(5 * time.Second)
		f.wipe("a", "c")
		f.start("a", "c")
		f.waitRecovered("a")
		f.requireReplayed("a", expected...)
	})
}

func TestRefillingMirrorDoesNotCount(t *testing.T) {
	runFederation(t, 2, func(f *testFederation) {
		f.commitMirrored("a", makePayloads("old", 2*maxLiveLag, 10)...)
		f.interceptMessages(func(_, _ string, lane federation.Lane, _ *pb.MirrorMessage) bool {
			return lane == federation.LaneMirror
		})
		f.crash("a")
		f.wipe("b")
		f.start("a", "b")
		f.waitRecovered("a")
		time.Sleep(time.Second)
		f.requireCommit(false, AcknowledgementTimeout, AcknowledgementTimeout+tickInterval)
	})
}

func TestDirectoryChangeMovesTheLog(t *testing.T) {
	runFederation(t, 5, func(f *testFederation) {
		f.commitMirrored("a", "first")
		revoked, err := f.directory.Get().RevokeServer(f.authority, "b")
		requireNoError(t, err)
		requireNoError(t, f.directory.Install(revoked.Encode()))
		f.crash("d")
		time.Sleep(time.Second)
		countHeld := func(name string) int {
			logs, err := f.servers[name].store.ListLogs()
			requireNoError(t, err)
			return len(logs["a"].Segments)
		}
		a := f.servers["a"]
		if countHeld("b") != 1 || a.changeRequiredCount("d", 0) != 1 || a.changeRequiredCount("b", 0) != 0 {
			t.Error("while the new mirror d is down, b must keep its copy and a must require d instead of b")
		}
		f.start("d")
		time.Sleep(time.Second)
		if countHeld("b") != 0 || countHeld("d") != 1 {
			t.Errorf("b holds %d segments and d holds %d, expected 0 and 1", countHeld("b"), countHeld("d"))
		}
	})
}

func TestQuota(t *testing.T) {
	runFederation(t, 2, func(f *testFederation) {
		f.commitMirrored("a", "record")
		logs, err := f.servers["b"].store.ListLogs()
		requireNoError(t, err)
		const storedRecordSize = 27 + len("record") + 16
		f.crash("b")
		f.servers["b"].quota = logs["a"].Segments[0].Size + uint64(storedRecordSize)
		f.start("b")
		time.Sleep(time.Second)
		f.requireCommit(true, roundTrip, roundTrip)
		f.requireCommit(false, roundTrip, roundTrip)
		f.requireCommit(false, 0, 0)
	})
}

func TestPayloadSizeLimit(t *testing.T) {
	runFederation(t, 2, func(f *testFederation) {
		largest := strings.Repeat("x", MaxPayloadSize)
		f.commitMirrored("a", "small", largest)
		if f.commit("a", largest+"x") {
			t.Error("a payload above MaxPayloadSize was mirrored")
		}
		f.wipe("a")
		f.start("a")
		f.waitRecovered("a")
		f.requireReplayed("a", "small", largest)
	})
}

func TestNewRefusesReusedIncarnationAndWrongSecret(t *testing.T) {
	runFederation(t, 1, func(f *testFederation) {
		f.commit("a", "record")
		options := f.servers["a"].options
		options.Registerer = nil
		if _, err := New(options); err == nil || !strings.Contains(err.Error(), "used before") {
			t.Errorf("New returned %v for a reused incarnation", err)
		}
		options.Incarnation[0]++
		options.Secret = make([]byte, minSecretSize)
		if _, err := New(options); err == nil || !strings.Contains(err.Error(), "key file") {
			t.Errorf("New returned %v for another secret", err)
		}
	})
}

func TestFieldCountLimit(t *testing.T) {
	for recordCount, isAccepted := range map[int]bool{maxFieldCount - 2: true, maxFieldCount - 1: false} {
		push := &pb.MirrorPush{Runs: []*pb.MirrorRun{{Records: make([][]byte, recordCount)}}}
		payload, _ := proto.Marshal(&pb.MirrorMessage{Body: &pb.MirrorMessage_Push{Push: push}})
		if _, err := decodeMessage(payload); (err == nil) != isAccepted {
			t.Errorf("decoding %d records returned %v", recordCount, err)
		}
	}
}

// FuzzHandleMessage checks that no message of one peer affects the log or the other mirror.
func FuzzHandleMessage(f *testing.F) {
	incarnation := make([]byte, 16)
	runs := []*pb.MirrorRun{{Incarnation: incarnation, Records: [][]byte{{1}, {2}}}}
	for _, message := range []*pb.MirrorMessage{
		{Body: &pb.MirrorMessage_Push{Push: &pb.MirrorPush{Runs: runs, IsComplete: true}}},
		{Body: &pb.MirrorMessage_FetchResult{FetchResult: &pb.MirrorFetchResult{Runs: runs}}},
		{Body: &pb.MirrorMessage_Fetch{Fetch: &pb.MirrorFetch{Ranges: []*pb.MirrorRange{{Incarnation: incarnation, FirstIndex: 1<<64 - 2, EndIndex: 1<<64 - 1}}}}},
		{Body: &pb.MirrorMessage_Inventory{Inventory: &pb.MirrorInventory{Segments: []*pb.MirrorSegment{{Incarnation: incarnation, RecordCount: 9}}}}},
		{Body: &pb.MirrorMessage_Acknowledgement{Acknowledgement: &pb.MirrorAcknowledgement{PushCount: 99}}},
		{Body: &pb.MirrorMessage_Release{Release: &pb.MirrorRelease{}}},
	} {
		payload, _ := proto.Marshal(message)
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		runFederation(t, 3, func(f *testFederation) {
			f.crash("b")
			a, link := f.servers["a"], &testLink{peerName: "b", ctx: context.Background(), cancel: func(error) {}}
			a.HandleLinkUp(link)
			for range 2 {
				_ = a.handleMessage(link, slices.Clone(payload))
				synctest.Wait()
			}
			f.commitMirrored("a", "record")
			f.requireReplayed("a")
			logs, err := a.store.ListLogs()
			if segments := logs[store.OwnLog].Segments; len(segments) != 1 || segments[0].RecordCount != 2 {
				t.Fatal(errors.Join(errors.New("the own log changed"), err))
			}
		})
	})
}
