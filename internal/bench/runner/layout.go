package runner

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

const (
	// maxWorkerConnectionCount keeps a worker under 20,000 open files, with room for the second
	// connection of a device that redials.
	maxWorkerConnectionCount = 10_000
	// A call with this many sender-receiver pairs has a worker to itself, so that its key exchange
	// delays no other call's devices.
	exclusivePairCount = 500_000
	// pairsPerDevice is how many pairs cost a worker as much as one device's connection and frames.
	pairsPerDevice = 40
	// rosterEntriesPerDevice is the same for the entries of the devices' rosters.
	rosterEntriesPerDevice = 1500
	// sharedWorkerThreadCount is the most threads of a worker, unless its largest call needs more.
	sharedWorkerThreadCount = 4
	// devicesPerThread gives a worker the threads for a join of its largest call, which every device answers at once.
	devicesPerThread = 128
	// workerGCPercent applies during setup, and to a worker that reserves no heap.
	workerGCPercent = 200

	linksPerProxy    = 400
	proxyThreadCount = 1
	// defaultServerThreadCount is the number of cores that the sizing guide gives the largest server.
	defaultServerThreadCount = 8
)

// shard is a set of whole calls.
type shard struct {
	calls       []*plan.Call
	deviceCount int
	cost        int
	// A worker has threadCount threads, of which its largest call can keep busyThreadCount busy.
	busyThreadCount, threadCount int
}

// getNiceness favours a large call, whose threads are busier than those of the many small workers.
func (s *shard) getNiceness() int {
	if s.busyThreadCount > sharedWorkerThreadCount {
		return 8
	}
	return 16
}

func countPairs(call *plan.Call) int { return len(call.Slots) * call.CountSenders() }

// countRosterEntries sums the sizes of the devices' rosters.
func countRosterEntries(call *plan.Call) int {
	if call.Group.HasSummaryRoster {
		return 2 * countPairs(call)
	}
	return len(call.Slots) * len(call.Slots)
}

func estimateCost(call *plan.Call) int {
	return len(call.Slots) + countPairs(call)/pairsPerDevice + countRosterEntries(call)/rosterEntriesPerDevice
}

// estimateConnectionCount includes the connections that churn's vanished devices leave open.
func estimateConnectionCount(call *plan.Call) int {
	factor := 1.0
	for _, phase := range call.Group.Phases {
		if phase.Action == scenario.ActionChurn {
			factor += phase.VanishFraction * min(float64(phase.Over), driver.VanishedConnectionLifetime.Seconds()) / float64(phase.MeanStay)
		}
	}
	return int(math.Round(factor * float64(len(call.Slots))))
}

// splitCalls balances calls over shardCount shards by weight, heaviest call first.
func splitCalls(calls []*plan.Call, shardCount int, getWeight func(*plan.Call) int) []*shard {
	type weightedCall struct {
		*plan.Call
		weight int
	}
	weighted := make([]weightedCall, len(calls))
	for index, call := range calls {
		weighted[index] = weightedCall{call, getWeight(call)}
	}
	slices.SortStableFunc(weighted, func(a, b weightedCall) int { return cmp.Compare(b.weight, a.weight) })
	shards := make([]*shard, shardCount)
	for index := range shards {
		shards[index] = &shard{}
	}
	for _, call := range weighted {
		lightest := slices.MinFunc(shards, func(a, b *shard) int { return cmp.Compare(a.cost, b.cost) })
		lightest.calls = append(lightest.calls, call.Call)
		lightest.deviceCount += len(call.Slots)
		lightest.cost += call.weight
	}
	return shards
}

// assignWorkers splits a machine's calls over worker processes.
func assignWorkers(calls []*plan.Call, cpuCount int) []*shard {
	var shards []*shard
	var sharedCalls []*plan.Call
	sharedConnectionCount := 0
	for _, call := range calls {
		if countPairs(call) >= exclusivePairCount || estimateConnectionCount(call) > maxWorkerConnectionCount/2 {
			shards = append(shards, &shard{calls: []*plan.Call{call}, deviceCount: len(call.Slots)})
		} else {
			sharedCalls = append(sharedCalls, call)
			sharedConnectionCount += estimateConnectionCount(call)
		}
	}
	// Enough workers for the file limit, and for all cores to be usable.
	workerCount := max(divideRoundingUp(sharedConnectionCount, maxWorkerConnectionCount), divideRoundingUp(cpuCount, sharedWorkerThreadCount))
	workerCount = min(workerCount, len(sharedCalls))
	shards = append(shards, splitCalls(sharedCalls, workerCount, estimateConnectionCount)...)
	for _, worker := range shards {
		for _, call := range worker.calls {
			worker.busyThreadCount = max(worker.busyThreadCount, divideRoundingUp(len(call.Slots), devicesPerThread))
		}
		worker.threadCount = min(cpuCount, max(worker.busyThreadCount, sharedWorkerThreadCount))
	}
	return shards
}

// link is the connections that node From dials to node To.
type link struct {
	From, To fault.Node
}

// assignProxies splits the links that localNodes dial over proxy processes. All links between two servers
// are in one process, where both links of a pair of nodes share their bandwidth caps.
func assignProxies(localNodes, allNodes []fault.Node, needsNodeLinks func(server int) bool) [][]link {
	var links []link
	for _, from := range localNodes {
		for _, to := range allNodes {
			if to.Server != from.Server || to != from && needsNodeLinks(from.Server) {
				links = append(links, link{from, to})
			}
		}
	}
	proxies := make([][]link, divideRoundingUp(len(links), linksPerProxy))
	pairProxies := map[[2]int]int{}
	for _, l := range links {
		pair := [2]int{min(l.From.Server, l.To.Server), max(l.From.Server, l.To.Server)}
		if _, isAssigned := pairProxies[pair]; !isAssigned {
			pairProxies[pair] = len(pairProxies) % len(proxies)
		}
		proxies[pairProxies[pair]] = append(proxies[pairProxies[pair]], l)
	}
	return proxies
}

func formatThreadCount(threadCount int) string { return fmt.Sprintf("GOMAXPROCS=%d", threadCount) }

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
