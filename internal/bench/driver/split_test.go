package driver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// namedEnvironment has server names and nothing else.
type namedEnvironment struct{ Environment }

func (namedEnvironment) GetEndpoint(server int) Endpoint {
	return Endpoint{Name: fmt.Sprintf("server%d", server)}
}

func buildPlan(t testing.TB, groupFields string) *plan.Plan {
	s, err := scenario.Parse([]byte(`{"seed": 1, "duration_s": 100, "servers": {"count": 3}, "call_groups": [{"name": "hall", "count": 1, ` +
		groupFields + `, "phases": [{"at_s": 0, "action": "join"}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func newSplitDriver(t testing.TB, p *plan.Plan, split *Split, start time.Time) *Driver {
	d, err := New(Options{Plan: p, Calls: p.Calls, Environment: namedEnvironment{}, Clock: &runclock.Clock{}, Split: split})
	if err != nil {
		t.Fatal(err)
	}
	d.Clock.SetStart(start)
	t.Cleanup(d.Close)
	return d
}

// connectSplitCall returns a checker and two parts, whose clocks began 80 ms apart, before time 0.
// Before the parts, a connection with a wrong token is refused.
func connectSplitCall(t *testing.T) (checker *Driver, parts []*Driver) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p, start := buildPlan(t, `"devices": 2, "servers_per_call": 1`), time.Now().Add(time.Hour)
	checker = newSplitDriver(t, p, &Split{PartCount: 2, Secret: "secret", Listener: listener}, start)
	var group errgroup.Group
	group.Go(func() error { return checker.collector.acceptParts("room") })

	for index, offset := range []time.Duration{-40 * time.Millisecond, 40 * time.Millisecond} {
		split := Split{PartCount: 2, Secret: "wrong", CheckerAddress: listener.Addr().String(), PartIndex: index}
		if _, err := newSplitDriver(t, p, new(split), start).part.joinChecker(); err == nil {
			t.Fatal("a part with a wrong secret joined")
		}
		split.Secret = "secret"
		d := newSplitDriver(t, p, &split, start.Add(offset))
		parts = append(parts, d)
		group.Go(func() error {
			roomID, err := d.part.joinChecker()
			if err == nil && roomID != "room" {
				return fmt.Errorf("the room ID is %q", roomID)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	return checker, parts
}

func TestMissingKeyInAnotherPartIsReported(t *testing.T) {
	t.Parallel()
	checker, parts := connectSplitCall(t)
	ids := []check.MembershipID{{1}, {2}}
	frameAt := 12 * time.Second
	// Each part writes its whole history at once, so only the merge orders them. Both send a frame,
	// and the device of part 1 gets its key 1 ns too late.
	for index, d := range parts {
		keyAt := frameAt + time.Duration(2*index-1)
		history := []record{
			{kind: recordJoinScheduled}, {kind: recordConnect}, {kind: recordJoinRequest, membership: ids[index]}, {kind: recordJoinReceipt},
			{kind: recordRosterAddition, at: 1, membership: ids[0]}, {kind: recordRosterAddition, at: 1, membership: ids[1]},
			{kind: recordKeyReceived, at: keyAt, membership: ids[1-index]},
			{kind: recordFrameSent, at: frameAt, frame: check.Frame{SentAt: frameAt, EncryptedAt: frameAt}},
			{kind: recordWatermark, at: time.Minute},
		}
		slices.SortStableFunc(history, func(a, b record) int { return int(a.at - b.at) })
		for _, r := range history {
			r.subject = index
			d.calls[0].recorder.addRecord(r)
		}
	}
	checker.calls[0].recorder.addRecord(record{kind: recordWatermark, at: time.Minute})
	if err := checker.collector.releaseParts(frameAt + time.Second); err != nil {
		t.Fatal(err, context.Cause(checker.ctx))
	}
	report := checker.calls[0].checker.Finish(frameAt+time.Second, nil)
	index := slices.IndexFunc(report.Examples, func(example check.Example) bool { return example.Rule == check.RuleKeyMissing })
	if report.Checks[check.P5] != 2 || report.Violations[check.P5] != 1 || report.ViolationsByRule[check.RuleUnknownMember] != 0 ||
		index < 0 || !strings.HasPrefix(report.Examples[index].Message, "02") {
		t.Errorf("got %d checks of P5 and the violations %v, expected 2 checks and a missing key of membership 02", report.Checks[check.P5], report.Examples)
	}
	for _, d := range parts {
		if err := d.part.waitUntilJudged(); err != nil {
			t.Error(err)
		}
	}
}

func TestPartsAdoptTheClockAndTheirLossFailsTheRun(t *testing.T) {
	t.Parallel()
	checker, parts := connectSplitCall(t)
	for index, d := range parts {
		before, actual, after := checker.Clock.GetElapsed(), d.Clock.GetElapsed(), checker.Clock.GetElapsed()
		if tolerance := 20 * time.Millisecond; actual < before-tolerance || actual > after+tolerance {
			t.Errorf("the clock of part %d reads %v, expected %v to %v", index, actual, before, after)
		}
	}
	parts[1].Close()
	<-checker.ctx.Done()
	if cause := context.Cause(checker.ctx); !strings.Contains(cause.Error(), "part 1") {
		t.Errorf("the checker failed with %q, expected the loss of part 1", cause)
	}
}

func TestRecordOfAnUnstartedDeviceFailsTheMerge(t *testing.T) {
	checker := newSplitDriver(t, buildPlan(t, `"devices": 2, "servers_per_call": 1`), nil, time.Now()).calls[0].checker
	for _, r := range []record{{kind: recordConnect}, {kind: recordJoinScheduled, subject: 2}, {kind: recordBanRequest}, {kind: recordServerStreamBreak, subject: 3}} {
		batches := make(chan []byte, 1)
		batches <- encodeRecords([]record{r})
		if err := newMerger(checker, []chan []byte{batches}).mergeStreams(t.Context()); !strings.Contains(err.Error(), "invalid subject") {
			t.Errorf("the merge of %v ended with %q, expected an invalid subject", r, err)
		}
	}
}

func TestWideOffsetBoundsCauseOnlyANecessaryCorrection(t *testing.T) {
	var follower clockFollower
	for _, test := range [][3]time.Duration{{37, 43, 40}, {-2, 4, 1}, {-3, 90, 0}, {5, 90, 5}, {-90, -7, -7}} {
		bounds := offsetBounds{test[0] * time.Millisecond, test[1] * time.Millisecond}
		if actual, expected := follower.selectCorrection(bounds), test[2]*time.Millisecond; actual != expected {
			t.Errorf("the correction for %v is %v, expected %v", bounds, actual, expected)
		}
	}
}

func TestEachUserRunsInOnePart(t *testing.T) {
	p := buildPlan(t, `"devices": 90, "servers_per_call": 3, "devices_per_user": 2, "sender_fraction": 0.2`)
	script, partsByUser, runCounts := p.BuildScript(p.Calls[0]), map[int]int{}, map[int]int{}
	for partIndex := range 4 {
		for slot, isLocal := range (&Split{PartCount: 4, PartIndex: partIndex, CheckerAddress: "checker"}).selectSlots(p.Calls[0], script) {
			if !isLocal {
				continue
			}
			user := script.Devices[slot].User
			if other, isFound := partsByUser[user]; isFound && other != partIndex {
				t.Errorf("user %d runs in the parts %d and %d", user, other, partIndex)
			}
			partsByUser[user] = partIndex
			runCounts[slot]++
		}
	}
	if len(runCounts) != 90 || slices.Max(slices.Collect(maps.Values(runCounts))) != 1 {
		t.Errorf("the slots run %v times, expected each of 90 once", runCounts)
	}
}

func TestMessageSizeIsLimited(t *testing.T) {
	for size, isAllowed := range map[int]bool{maxBatchSize: true, maxBatchSize + 1: false} {
		var buffer bytes.Buffer
		if err := writeMessage(&buffer, make([]byte, size)); err != nil {
			t.Fatal(err)
		}
		if content, err := readMessage(&buffer); (err == nil) != isAllowed || errors.Is(err, io.ErrUnexpectedEOF) || isAllowed && len(content) != size {
			t.Errorf("a message of %d bytes was read as %d bytes with the error %v", size, len(content), err)
		}
	}
}

func TestFullQueueFailsTheRun(t *testing.T) {
	d := newSplitDriver(t, buildPlan(t, `"devices": 2, "servers_per_call": 1`), nil, time.Now())
	writer := newRecordWriter(d)
	for batchCount := 1; batchCount <= maxQueuedBatchCount+1; batchCount++ {
		if writer.addRecord(record{kind: recordWatermark}); (d.ctx.Err() != nil) != (batchCount > maxQueuedBatchCount) {
			t.Fatalf("after %d batches the driver's error is %v", batchCount, context.Cause(d.ctx))
		}
	}
}

// BenchmarkMergeRotation merges one rotation of 2,000 senders in 6 parts: 4 million key receipts.
func BenchmarkMergeRotation(b *testing.B) {
	const deviceCount, partCount = 2000, 6
	p := buildPlan(b, `"devices": 2000, "servers_per_call": 3`)
	getID := func(device int) check.MembershipID {
		return check.MembershipID(bytes.Repeat([]byte{byte(device), byte(device >> 8)}, 16))
	}
	encoders := make([]recordEncoder, partCount)
	for device := range deviceCount {
		encoders[device%partCount].encodeRecord(&record{kind: recordJoinScheduled, subject: device})
		encoders[device%partCount].encodeRecord(&record{kind: recordJoinRequest, subject: device, membership: getID(device)})
	}
	for pair := range deviceCount * deviceCount {
		device, sender := pair%deviceCount, (pair/deviceCount+pair%deviceCount*37)%deviceCount
		encoders[device%partCount].encodeRecord(&record{kind: recordKeyReceived, subject: device, at: time.Duration(pair+1) * 2000, membership: getID(sender), keyIndex: 1 << 16})
	}
	byteCount := 0
	for index := range encoders {
		encoders[index].encodeRecord(&record{kind: recordWatermark, at: time.Hour})
		byteCount += len(encoders[index].batch)
	}
	for b.Loop() {
		var streams []chan []byte
		for index, encoder := range encoders {
			streams = append(streams, make(chan []byte, 1))
			streams[index] <- encoder.batch
		}
		m := newMerger(newSplitDriver(b, p, nil, time.Now()).calls[0].checker, streams)
		m.stopAt.Store(int64(time.Minute))
		if err := m.mergeStreams(b.Context()); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*deviceCount*deviceCount), "ns/record")
	b.ReportMetric(float64(byteCount)/(deviceCount*deviceCount), "bytes/record")
}
