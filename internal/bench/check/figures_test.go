package check

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// newMeasuredHistory returns a history at 20 s.
func newMeasuredHistory(t *testing.T, faults ...Fault) *history {
	h := newHistory(t, faults...)
	h.advanceTo(20)
	return h
}

func expectSamples(t *testing.T, name string, histogram Histogram, count int64, maxSeconds float64) {
	t.Helper()
	if actual := histogram.Summarize(); actual.Count != count || histogram.Max != toDuration(maxSeconds) {
		t.Errorf("%s is %+v, expected %d samples up to %v s", name, actual, count, maxSeconds)
	}
}

// joinWithoutCarol joins dave at 20 s, and completes his pairs with alice and bob by 20.3 s.
func joinWithoutCarol(h *history) *participant {
	dave := h.connect("dave", 0)
	h.advanceTo(20.1)
	h.requestJoin(dave)
	h.changeRosters(dave, added)
	h.advanceTo(20.2)
	h.rotate(dave, newKeyIndex(1, 0), h.alice, h.bob)
	h.advanceTo(20.3)
	h.shareKey(h.alice, newKeyIndex(1, 0), dave)
	h.shareKey(h.bob, newKeyIndex(1, 0), dave)
	return dave
}

func TestJoinStages(t *testing.T) {
	h := newMeasuredHistory(t)
	var traces []JoinTrace
	h.options.ObserveJoin = func(trace JoinTrace) { traces = append(traces, trace) }
	dave := joinWithoutCarol(h)
	h.shareKey(dave, newKeyIndex(1, 0), h.carol)
	h.shareKey(h.carol, newKeyIndex(2, 0), dave) // A pending key decrypts nothing yet.
	h.advanceTo(20.7)
	h.carol.RecordKeySwitch(h.now, newKeyIndex(2, 0))
	h.advanceTo(70)
	h.rotate(h.alice, newKeyIndex(2, 0), dave)

	report := h.finish()
	expectSamples(t, "JoinToRoster", report.JoinToRoster, 1, 0.1)
	expectSamples(t, "JoinToOwnKeyDelivered", report.JoinToOwnKeyDelivered, 1, 0.3)
	expectSamples(t, "JoinToKeysReceived", report.JoinToKeysReceived, 1, 0.7)
	expectSamples(t, "JoinToDecrypt", report.JoinToDecrypt, 1, 0.7)
	expectSamples(t, "JoinToDecryptByMinute[0]", *report.JoinToDecryptByMinute[0], 4, 0.7)
	if len(traces) != 1 {
		t.Fatalf("ObserveJoin got %d joins, expected 1", len(traces))
	}
	received := traces[0].KeysReceived
	if received.P50.Round(time.Millisecond) != 300*time.Millisecond || received.Max.Round(time.Millisecond) != 700*time.Millisecond || received.LastServer != h.carol.home {
		t.Errorf("KeysReceived is %+v, expected 300 ms at p50, and 700 ms for server %d", received, h.carol.home)
	}
	if report.KeyDeliveryCount != 7 {
		t.Errorf("KeyDeliveryCount is %d, expected 7", report.KeyDeliveryCount)
	}
}

func TestJoinWithOpenPairs(t *testing.T) {
	type counts struct{ complete, incomplete, abandoned, excluded int64 }
	exchangeKeys := func(h *history, dave *participant) {
		h.shareKey(dave, newKeyIndex(1, 0), h.carol)
		h.shareKey(h.carol, newKeyIndex(1, 0), dave)
	}
	tests := []struct {
		name       string
		faults     []Fault
		at         float64
		action     func(h *history, dave *participant)
		expected   counts
		maxSeconds float64
	}{
		{"peer never answers", nil, 25, func(*history, *participant) {}, counts{incomplete: 1}, 0},
		{"peer answers late", nil, 45, exchangeKeys, counts{complete: 1}, 25},
		{"peer vanishes", nil, 23, func(h *history, _ *participant) { h.vanish(h.carol) }, counts{complete: 1}, 3},
		{"peer is cut off", []Fault{newFault(Partition, 15, 40, 2)}, 41, exchangeKeys, counts{complete: 1, excluded: 2}, 0.3},
		{"peer stalls", nil, 21, func(h *history, _ *participant) { h.carol.RecordInterruption(h.now) }, counts{complete: 1, excluded: 2}, 0.3},
		{"joiner's server pauses", []Fault{newFault(Pause, 21, 40, 0)}, 41, exchangeKeys, counts{complete: 1}, 21},
		{"joiner's server stays down", []Fault{newFault(Kill, 21, 99, 0)}, 41, func(*history, *participant) {}, counts{incomplete: 1}, 0},
		{
			"joiner's server fails after the peer's", []Fault{newFault(Kill, 15, 99, 2), newFault(Kill, 21, 99, 0)},
			41, func(*history, *participant) {}, counts{complete: 1, excluded: 2}, 0.3,
		},
		{"joiner leaves early", nil, 30, func(h *history, dave *participant) { h.leave(dave) }, counts{abandoned: 1}, 0},
		{"joiner leaves late", nil, 30.001, func(h *history, dave *participant) { h.leave(dave) }, counts{incomplete: 1}, 0},
		{"joiner is refused", nil, 21, func(h *history, dave *participant) { dave.RecordJoinRefusal(h.now) }, counts{incomplete: 1}, 0},
		{"another joiner never connects", nil, 21, func(h *history, _ *participant) { h.connect("erin", 1) }, counts{incomplete: 2}, 0},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			h := newMeasuredHistory(t, test.faults...)
			dave := joinWithoutCarol(h)
			h.advanceTo(test.at)
			test.action(h, dave)
			h.advanceTo(48)
			report := h.finish()
			expectSamples(t, "JoinToDecrypt", report.JoinToDecrypt, test.expected.complete, test.maxSeconds)
			actual := counts{test.expected.complete, report.IncompleteJoinCount, report.AbandonedJoinCount, report.ExcludedPairCount}
			if actual != test.expected {
				t.Errorf("counts are %+v, expected %+v", actual, test.expected)
			}
		})
	}
}

func TestDepartureFigures(t *testing.T) {
	h := newMeasuredHistory(t)
	dave := h.join("dave", 0)
	h.shareKey(h.alice, newKeyIndex(1, 0), dave)
	h.leave(h.bob, 0, 1)
	h.advanceTo(20.05)
	h.changeRosters(h.bob, hangUp, 2)
	h.rotate(h.alice, newKeyIndex(2, 0), h.carol, dave)
	h.advanceTo(22)
	h.carol.RecordFrameWithheld(h.now)
	h.vanish(h.carol)
	h.advanceTo(30)
	h.ban(dave)
	h.advanceTo(31.5)
	h.rotate(h.alice, newKeyIndex(3, 0), h.carol)
	h.advanceTo(41)
	h.changeRosters(h.carol, leaseExpired)
	h.advanceTo(42)

	report := h.finish()
	expectSamples(t, "Replication", report.Replication, 2, 0.05)
	expectSamples(t, "LeaveToLockout", report.LeaveToLockout, 2, 2)
	expectSamples(t, "KickToLockout", report.KickToLockout, 1, 1.5)
	expectSamples(t, "VanishToRemoval", report.VanishToRemoval, 1, 19)
	if report.UnfinishedSampleCount != 1 {
		t.Errorf("UnfinishedSampleCount is %d, expected 1: alice still uses a key of carol's", report.UnfinishedSampleCount)
	}
	for _, promise := range []Promise{P1, P2, P3, P5, P6} {
		if report.Checks[promise] == 0 {
			t.Errorf("Checks[%s] is 0", promise)
		}
	}
}

func TestHealToConvergence(t *testing.T) {
	h := newMeasuredHistory(t, newFault(Partition, 20, 40, 2), newFault(Kill, 60, 63, 1))
	dave := h.join("dave", 0, 0, 1)
	h.exchangeKeys(dave)
	h.advanceTo(41)
	erin := h.join("erin", 0, 0, 1) // A change after the heal does not count.
	h.exchangeKeys(erin)
	h.shareKey(dave, newKeyIndex(1, 0), erin)
	h.shareKey(erin, newKeyIndex(1, 0), dave)
	h.advanceTo(41.5)
	h.changeRosters(dave, added, 2)
	h.advanceTo(44)
	h.changeRosters(erin, added, 2)
	h.advanceTo(60)
	h.RecordServerStreamBreak(h.now, 1)
	h.advanceTo(65)
	h.restoreStream(1)
	h.advanceTo(80)

	report := h.finish()
	expectRules(t, report)
	expectSamples(t, "HealToConvergence", report.HealToConvergence, 2, 2)
	if median := report.HealToConvergence.GetQuantile(0.5); median.Round(100*time.Millisecond) != toDuration(1.5) {
		t.Errorf("the median is %v, expected 1.5 s", median)
	}
}

func TestHealToConvergenceDuringAnotherCut(t *testing.T) {
	h := newMeasuredHistory(t, newFault(Partition, 15, 200, 2), newFault(Pause, 30, 33, 1))
	dave := h.join("dave", 0, 0, 1) // Server 2 differs on dave from here on.
	h.advanceTo(33.1)
	h.changeRosters(h.alice, entryExpired, 1)
	h.advanceTo(34)
	h.changeRosters(h.alice, added, 1)
	h.advanceTo(50)
	h.leave(dave, 0)
	h.advanceTo(50.1)
	h.changeRosters(dave, hangUp, 1)
	expectSamples(t, "HealToConvergence", h.finish().HealToConvergence, 1, 1)
}

func TestReportMergesAfterJSON(t *testing.T) {
	h := newHistory(t)
	h.advanceTo(20)
	h.alice.RecordFrameWithheld(h.now)
	h.alice.RecordFrameWithheld(h.now)
	h.bob.RecordDecryption(h.now, h.alice.sendFrame(h.now, h.now, newKeyIndex(1, 0)), Decrypted)
	report := h.finish()

	encoded, err := json.Marshal(report)
	if err != nil {
		t.Fatal(err)
	}
	var decoded, total Report
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		t.Fatal(err)
	}
	if total.Merge(&decoded); !reflect.DeepEqual(&total, report) {
		t.Errorf("merged report is %+v, expected %+v", total, report)
	}
	total.Merge(report)
	frames := FrameCounts{Sent: 2, Withheld: 4, Decrypted: 2}
	if total.Violations[P5] != 4 || len(total.Examples) != maxExamplesPerRule || total.Frames != frames || total.SettledFrames != frames {
		t.Errorf("two merged reports are %+v", total)
	}
}

func TestHistogramMatchesSortedSamples(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		samples := rapid.SliceOfN(rapid.Int64Range(0, int64(time.Hour)), 1, 300).Draw(t, "samples")
		var parts [2]Histogram
		for index, sample := range samples {
			parts[index%2].Add(time.Duration(sample))
		}
		parts[0].Merge(&parts[1])
		slices.Sort(samples)
		for _, quarters := range []int{1, 2, 3, 4} {
			exact := time.Duration(samples[(len(samples)*quarters+3)/4-1])
			actual := parts[0].GetQuantile(float64(quarters) / 4)
			if actual < exact || actual > exact+exact/127+time.Microsecond {
				t.Fatalf("quantile %d/4 is %v, expected %v", quarters, actual, exact)
			}
		}
	})
}

func TestLockoutCountsNoTimeWithoutFrames(t *testing.T) {
	t.Run("a muted sender switches to an expired key", func(t *testing.T) {
		h := newMeasuredHistory(t, newFault(Isolate, 19, 99, 0))
		h.shareKey(h.alice, newKeyIndex(2, 0), h.bob)
		h.alice.sendFrame(h.now, h.now, newKeyIndex(1, 0))
		h.leave(h.bob)
		h.rotate(h.carol, newKeyIndex(2, 0))
		h.advanceTo(30)
		h.alice.RecordFrameWithheld(h.now)
		h.advanceTo(42)
		h.alice.RecordKeySwitch(h.now, newKeyIndex(2, 0))
		h.alice.RecordFrameWithheld(h.now)
		expectSamples(t, "LeaveToLockout", h.finish().LeaveToLockout, 1, 10)
	})
	t.Run("the final comparison is slow", func(t *testing.T) {
		h := newMeasuredHistory(t)
		h.options.FramesEnd = toDuration(24)
		h.leave(h.bob)
		h.advanceTo(42)
		h.rotate(h.alice, newKeyIndex(2, 0))
		h.rotate(h.carol, newKeyIndex(2, 0))
		report := h.finish()
		expectSamples(t, "LeaveToLockout", report.LeaveToLockout, 1, 4)
		if report.UnfinishedSampleCount != 1 {
			t.Errorf("UnfinishedSampleCount is %d, expected 1", report.UnfinishedSampleCount)
		}
	})
}

func TestOutageEndToReattachment(t *testing.T) {
	h := newMeasuredHistory(t, newFault(Kill, 30, 33, 0))
	dave := h.join("dave", 0)
	dave.RecordSnapshot(h.now)
	for _, at := range []float64{35.5, 40.2} { // Only the first resume follows the outage.
		h.advanceTo(at)
		dave.RecordDisconnect(h.now, "EOF")
		dave.RecordConnect(h.now)
		dave.RecordSnapshot(h.now)
	}
	h.join("erin", 0).RecordSnapshot(h.now) // A scheduled join is no reattachment.

	report := h.finish()
	expectSamples(t, "OutageEndToReattachment", report.OutageEndToReattachment, 1, 2.5)
	for second, expected := range map[int]int64{20: 0, 35: 1, 40: 1} {
		if actual := report.Seconds.getSecond(toDuration(float64(second))).ReattachmentCount; actual != expected {
			t.Errorf("second %d has %d reattachments, expected %d", second, actual, expected)
		}
	}
}
