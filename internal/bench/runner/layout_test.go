package runner

import (
	"os"
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

func loadPlan(t *testing.T, name string) *plan.Plan {
	content, err := os.ReadFile("../../../scenarios/" + name + ".json")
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
	return p
}

func TestPeakIsSplitOnceOverHostsAndWorkers(t *testing.T) {
	p := loadPlan(t, "peak")
	runCounts := make([]int, len(p.Calls))
	for index, expectedHallCount := range []int{0, 1, 1} {
		hallCount := 0
		load, err := selectHostLoad(p.Calls, &Hosts{Index: index, LoadHosts: []int{1, 2}})
		if err != nil {
			t.Fatal(err)
		}
		for _, worker := range assignWorkers(load.calls, 8) {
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
	nodes, linkCount := listNodes(scenario.Servers{Count: 40, NodeCounts: []int{3, 3}}), 0
	needsNodeLinks := func(server int) bool { return server == 0 }
	for _, links := range assignProxies(nodes, nodes, needsNodeLinks) {
		linkCount += len(links)
		for _, l := range links {
			if !slices.Contains(links, link{l.To, l.From}) {
				t.Fatalf("link %v is without its reverse", l)
			}
		}
	}
	// The nodes of server 1 dial each other directly.
	if expected := 44*43 - 3*2; linkCount != expected || len(assignProxies(nodes[:1], nodes[:1], needsNodeLinks)) != 0 {
		t.Errorf("got %d links, expected %d, and no proxy for a single server", linkCount, expected)
	}
}

func TestNodesOfAServerGoToDifferentHosts(t *testing.T) {
	nodes := listNodes(scenario.Servers{Count: 3, NodeCounts: []int{3}})
	for _, test := range []struct{ serverHosts, expected []int }{
		{[]int{4, 5, 6, 7, 8}, []int{4, 5, 6, 7, 8}},
		{[]int{4, 5, 6}, []int{4, 5, 6, 5, 6}},
		{[]int{4}, []int{4, 4, 4, 4, 4}},
	} {
		if actual := placeNodes(nodes, test.serverHosts); !slices.Equal(actual, test.expected) {
			t.Errorf("the nodes %v are on the hosts %v, expected %v", nodes, actual, test.expected)
		}
	}
}

func TestLargeCallsAreSplitIfTheHostsAllow(t *testing.T) {
	for _, test := range []struct {
		scenario                   string
		hostCount, forcedPartCount int
		expectedPartCounts         []int
	}{
		{"peak", 4, 0, nil},
		{"peak", 30, 0, []int{6, 6}},
		{"broadcast", 12, 1, nil},
		{"peak", 9, 3, []int{3, 3}},
		{"broadcast", 2, 0, nil},
		{"broadcast", 5, 0, []int{4}},
		{"broadcast", 12, 0, []int{maxPartCount}},
		{"smoke", 12, 0, nil},
		{"smoke", 4, 2, []int{2}},
	} {
		p, hosts := loadPlan(t, test.scenario), &Hosts{PartCount: test.forcedPartCount}
		for host := range test.hostCount {
			hosts.LoadHosts = append(hosts.LoadHosts, host+1)
		}
		// Each call counts its whole runs and its checkers in runCounts.
		runCounts, partIndexes := make([]int, len(p.Calls)), map[int][]int{}
		for hosts.Index = 0; hosts.Index <= test.hostCount; hosts.Index++ {
			load, err := selectHostLoad(p.Calls, hosts)
			if err != nil {
				t.Fatal(err)
			}
			for _, call := range load.calls {
				if load.partCount == 0 || load.checkerHost == hosts.Index {
					runCounts[call.Index]++
				} else if partIndexes[call.Index] = append(partIndexes[call.Index], load.partIndex); load.partIndex != len(partIndexes[call.Index])-1 {
					t.Errorf("%v: call %d has the parts %v, expected consecutive ones", test, call.Index, partIndexes[call.Index])
				}
			}
		}
		var partCounts []int
		for _, indexes := range partIndexes {
			partCounts = append(partCounts, len(indexes))
		}
		if slices.Sort(partCounts); !slices.Equal(partCounts, test.expectedPartCounts) || slices.Min(runCounts) != 1 || slices.Max(runCounts) != 1 {
			t.Errorf("%v: got the part counts %v, and calls that run %d to %d times", test, partCounts, slices.Min(runCounts), slices.Max(runCounts))
		}
	}
	if _, err := planSplits(loadPlan(t, "peak").Calls, 8, 3); err == nil {
		t.Error("two calls of 3 parts and the meetings fit 8 hosts, expected an error")
	}
}
