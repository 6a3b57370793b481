package runner

import (
	"os"
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

func TestPeakIsSplitOnceOverHostsAndWorkers(t *testing.T) {
	content, err := os.ReadFile("../../../scenarios/peak.json")
	if err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Parse(content)
	if err != nil {
		t.Fatal(err)
	}
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	runCounts := make([]int, len(p.Calls))
	for index, expectedHallCount := range []int{0, 1, 1} {
		hallCount := 0
		for _, worker := range assignWorkers(selectHostCalls(p.Calls, &Hosts{Index: index, LoadHosts: []int{1, 2}}), 8) {
			if worker.deviceCount > maxWorkerConnectionCount+50 {
				t.Errorf("a worker has %d devices, expected at most one call above %d", worker.deviceCount, maxWorkerConnectionCount)
			}
			if len(worker.calls) == 1 && worker.deviceCount == 2000 {
				hallCount++
			}
			for _, call := range worker.calls {
				runCounts[call.Index]++
			}
		}
		if hallCount != expectedHallCount {
			t.Errorf("host %d has %d workers with one town hall, expected %d", index, hallCount, expectedHallCount)
		}
	}
	if slices.Min(runCounts) != 1 || slices.Max(runCounts) != 1 {
		t.Errorf("calls run %d to %d times, expected once", slices.Min(runCounts), slices.Max(runCounts))
	}
}

func TestBothLinksOfAPairShareAProxy(t *testing.T) {
	var servers []int
	for server := range 40 {
		servers = append(servers, server)
	}
	linkCount := 0
	for _, links := range assignProxies(servers, len(servers)) {
		linkCount += len(links)
		for _, l := range links {
			if !slices.Contains(links, link{l.To, l.From}) {
				t.Fatalf("link %v is without its reverse", l)
			}
		}
	}
	if linkCount != 40*39 || len(assignProxies([]int{0}, 1)) != 0 {
		t.Errorf("got %d links, expected %d, and no proxy for a single server", linkCount, 40*39)
	}
}
