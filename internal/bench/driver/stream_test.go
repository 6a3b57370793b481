package driver

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// generateAddressFaults returns the streams of scenarios/address-faults.json with deviceCount devices.
func generateAddressFaults(t testing.TB, deviceCount int, lossProbability float64) *syntheticCall {
	content, err := os.ReadFile("../../../scenarios/address-faults.json")
	if err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Parse(content)
	if err != nil {
		t.Fatal(err)
	}
	s.CallGroups[0].Devices = scenario.Distribution{Min: deviceCount, Max: deviceCount}
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	return generateSyntheticCall(newSplitDriver(t, p, nil, time.Now()).calls[0], lossProbability)
}

// checkSyntheticCall merges the streams into a new checker. maxLag is the most that it would have been behind the run.
func checkSyntheticCall(t testing.TB, s *syntheticCall) (report *check.Report, maxLag time.Duration) {
	var streams []chan []byte
	for _, batches := range s.batches {
		stream := make(chan []byte, len(batches))
		for _, batch := range batches {
			stream <- batch
		}
		streams = append(streams, stream)
	}
	d := s.call.driver
	checker := newCallChecker(s.call, d.Timeline)
	m := newMerger(checker, streams)
	var lag time.Duration
	for at := time.Second; at <= d.duration; at += time.Second {
		start := time.Now()
		m.stopAt.Store(int64(at))
		if err := m.mergeStreams(t.Context()); err != nil {
			t.Fatal(err)
		}
		lag = max(lag+time.Since(start)-time.Second, 0)
		maxLag = max(maxLag, lag)
	}
	states := map[int]check.FinalState{}
	for _, server := range checker.ListServers() {
		states[server] = check.FinalState{Members: s.listMemberIDs(server), EventIDs: s.eventIDs}
	}
	return checker.Finish(d.duration, states), maxLag
}

// BenchmarkAddressFaults checks 195 s of one call. An optimisation of the checker must leave each report's digest unchanged.
func BenchmarkAddressFaults(b *testing.B) {
	for _, workload := range []struct {
		deviceCount     int
		lossProbability float64
	}{{2000, 0}, {2000, 0.01}, {20_000, 0}, {20_000, 0.01}} {
		b.Run(fmt.Sprintf("devices=%d,loss=%g", workload.deviceCount, workload.lossProbability), func(b *testing.B) {
			s := generateAddressFaults(b, workload.deviceCount, workload.lossProbability)
			for b.Loop() {
				report, maxLag := checkSyntheticCall(b, s)
				encoded, err := json.Marshal(report)
				if err != nil {
					b.Fatal(err)
				}
				b.Logf("%d records; digest %.8x; checks %v; violations %v", s.recordCount, sha256.Sum256(encoded), report.Checks, report.ViolationsByRule)
				b.ReportMetric(maxLag.Seconds(), "max-lag-s")
			}
		})
	}
}
