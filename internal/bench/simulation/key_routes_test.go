package simulation

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/test/slow"
)

// readMetric returns the sum of the series of node whose names and labels start with prefix.
func (f *fixture) readMetric(node *Server, prefix string) (sum float64) {
	for _, match := range regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(prefix)+`(?:.* )?(\S+)$`).FindAllStringSubmatch(f.readPage(node, "/metrics"), -1) {
		value, err := strconv.ParseFloat(match[1], 64)
		f.requireNoError(err)
		sum += value
	}
	return sum
}

// P5, P8: the senders of a large call rotate 4 to 9 s after a leave. Slow fsyncs stand for the takeover of a large server.
func TestKeysThatAreDrawnDuringASlowFailoverArriveInTime(t *testing.T) {
	slow.SkipIfShort(t)
	s, err := scenario.Parse([]byte(`{"seed": 1, "duration_s": 48, "measure_from_s": 25,
		"servers": {"count": 2, "node_counts": [3]}, "network": {"round_trip_ms": 40},
		"call_groups": [{"count": 1, "devices": 150, "servers": [0, 1], "frames_per_s": 2,
			"phases": [{"at_s": 0, "action": "join", "over_s": 5}, {"at_s": 24, "action": "leave", "fraction": 0.02}]}],
		"faults": [{"at_s": 32.2, "kind": "pause", "servers": [0], "node": "leader", "for_s": 8}]}`))
	if err != nil {
		t.Fatal(err)
	}
	simulate(t, Options{Seed: s.Seed, ServerCount: s.Servers.Count, NodeCounts: s.Servers.NodeCounts}, func(f *fixture) {
		time.AfterFunc(s.Faults[0].At.ToDuration(), func() {
			for _, node := range f.Servers[serverA].Nodes {
				time.AfterFunc(7*time.Second, node.BeginDiskFault(DiskFault{SyncDelay: time.Second}))
			}
		})
		f.verifyScenario(s)
	})
}

func TestLeaderCarriesNoKeysOfOtherNodes(t *testing.T) {
	simulateDeviceNodes(t, func(f *nodeFixture) {
		f.devices[0].hangUp()
		members := f.devices[1:]
		f.requireMediaDuringRotations(2*time.Second, members...)
		countBytes := func() (size float64) {
			for _, direction := range []string{"sent", "received"} {
				size += f.readMetric(f.nodes[0], "rollcall_federation_"+direction+`_bytes_total{lane="keys"`) + f.readMetric(f.nodes[0], "rollcall_key_link_"+direction+"_bytes_total")
			}
			return size
		}
		time.Sleep(time.Second)
		before := countBytes()
		f.requireMediaDuringRotations(6*time.Second, members...)
		if after := countBytes(); before == 0 || after != before {
			f.Errorf("the leader had carried %v bytes of keys before the key links were up, and %v now", before, after)
		}
	})
}

func TestIdleNodeKeepsNoKeyLink(t *testing.T) {
	simulateDeviceNodes(t, func(f *nodeFixture) {
		countLinks := func() (count float64) {
			for _, node := range f.listNodes() {
				count += f.readMetric(node, "rollcall_key_links{")
			}
			return count
		}
		before := countLinks()
		time.Sleep(time.Minute)
		if after := countLinks(); before == 0 || after != 0 {
			f.Errorf("there were %v ends of key links after the joins, and are %v a minute later", before, after)
		}
	})
}

// The senders of a large call ask for no report on the keys for a joiner, so a new link epoch would make them repeat those.
func TestFailoverMakesNoSenderRepeatItsKeys(t *testing.T) {
	slow.SkipIfShort(t)
	simulateDeviceNodes(t, func(f *nodeFixture) {
		f.devices[0].hangUp()
		for index := range 140 {
			f.startDevice(deviceOptions{server: index % 2, nodeIndex: (1 - index%2) * (1 + index/2%4), id: fmt.Sprint("member", index)}).waitJoined()
		}
		time.Sleep(20 * time.Second)
		countBundles := func() (count float64) {
			for _, node := range append([]*Server{f.Servers[serverB]}, f.nodes[1:]...) {
				count += f.readMetric(node, `rollcall_device_messages_total{kind="key_bundle"`)
			}
			return count
		}
		before := countBundles()
		f.nodes[0].CutPower()
		time.Sleep(8 * time.Second)
		if count := countBundles() - before; before == 0 || count != 0 {
			f.Errorf("the devices sent %v bundles before the failover, and %v after it", before, count)
		}
	})
}

// TestKeyRouteSchedules cuts paths that only keys need: between two nodes that do not lead, and from a node that only serves devices
// to another server. The checker is not told of them, so it grants no exemption.
func TestKeyRouteSchedules(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := GenerateScenario(seed, SeveralNodes)
			s.Faults, s.Servers.EdgeCounts = nil, []int{2}
			simulate(t, Options{Seed: seed, ServerCount: s.Servers.Count, NodeCounts: s.Servers.NodeCounts, EdgeCounts: s.Servers.EdgeCounts}, func(f *fixture) {
				var injector sync.WaitGroup
				defer injector.Wait()
				injector.Go(func() {
					g, nodes := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 1))}, f.Servers[serverA].Nodes
					for endsAt := time.Now().Add(s.Duration.ToDuration()); time.Until(endsAt) > 30*time.Second; {
						time.Sleep(g.drawSeconds(1, 8).ToDuration())
						first, second := nodes[len(nodes)-1-g.IntN(2)], selectOne(g, f.listNodes()...)
						if second.isLeader(f.Context()) && second.Nodes[0] == nodes[0] {
							continue
						}
						if g.IntN(2) == 0 {
							first, second = second, first
						}
						selectOne(g, f.Network.Cut, f.Network.CutOneWay)(first.Name, second.Name)
						time.Sleep(g.drawSeconds(0.1, 20).ToDuration())
						f.Network.Heal(first.Name, second.Name)
					}
				})
				f.verifyScenario(s)
			})
		})
	}
}

func TestKeysOfALargeCallSurviveFaultsOfTheirRoutes(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	const pause = `{"at_s": 26, "kind": "pause", "servers": [0], "for_s": 8, "node": `
	for name, faults := range map[string]string{
		"a site and the peer's leader": pause + `"leader"}, ` + pause + `"follower"}, ` + pause + `6}, {"at_s": 26, "kind": "kill", "servers": [1], "node": "leader", "for_s": 8}`,
		"a failover behind a relay":    `{"at_s": 8, "kind": "partition", "servers": [0], "from": [1], "for_s": 40}, ` + pause + `"leader"}`,
		"a slow link":                  `{"at_s": 10, "kind": "slow_link", "servers": [0], "mbit_s": 0.064, "for_s": 30}`,
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenarioFile(t, `{"seed": 1, "duration_s": 55, "servers": {"count": 3, "node_counts": [5, 3], "edge_counts": [3]}, "network": {"round_trip_ms": 80},
				"call_groups": [{"count": 1, "devices": 140, "servers": [0, 1, 2],
					"phases": [{"at_s": 0, "action": "join", "over_s": 5}, {"at_s": 10, "action": "churn", "mean_stay_s": 200, "over_s": 30}]}],
				"faults": [`+faults+`]}`)
		})
	}
}
