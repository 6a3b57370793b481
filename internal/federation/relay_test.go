package federation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/test/slow"
)

func TestRelayAndLosslessReturnToDirectPath(t *testing.T) {
	for name, cut := range map[string]func(*testFederation){
		"both ways":    func(f *testFederation) { f.Cut("s00", "s01") },
		"from arbiter": func(f *testFederation) { f.CutOneWay("s00", "s01") },
		"to arbiter":   func(f *testFederation) { f.CutOneWay("s01", "s00") },
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, 3, func(t *testing.T, f *testFederation) {
				third := f.servers[2]
				third.Require("s00")
				third.Require("s01")
				a, b := f.connectPair()
				restartSilence(a, b)
				cut(f)
				waitForPath(t, a, b, relayed, limits.LinkTimeout+10*roundTrip)
				verify := startSequences(t, a, b)
				time.Sleep(5 * time.Second)
				if steps := a.Diagnose(t.Context(), b.name); !strings.Contains(steps[len(steps)-1].Detail, "relayed through s02") {
					t.Errorf("diagnosis is %v", steps)
				}
				if count := third.sumMetric("relay_connections", ""); count != 1 {
					t.Errorf("the relay forwards %v connections, expected 1", count)
				}
				f.HealAll()
				waitForPath(t, a, b, direct, time.Second+4*roundTrip)
				time.Sleep(5 * time.Second)
				verify()
				expectUpCount(t, a, b, 2)
				if third.sumMetric("relay_connections", "") != 0 || len(third.listDeliveries(LaneEvents)) != 0 {
					t.Error("the relay kept a connection or received a message")
				}
			})
		})
	}
}

func TestOnlyRelayAmongManyServersIsFound(t *testing.T) {
	runFederation(t, 100, func(t *testing.T, f *testFederation) {
		a, b := f.connectPair()
		const relayIndex = 73
		restartSilence(a, b)
		f.Cut(a.name, b.name)
		for index, other := range f.servers[2:] {
			if index+2 != relayIndex {
				f.Cut(f.servers[index%2].name, other.name)
			}
		}
		waitForPath(t, a, b, relayed, 4*time.Second)
		if name := a.getPeerStatus(b).RelayName; name != f.servers[relayIndex].name {
			t.Errorf("relay is %q", name)
		}
	})
}

func TestRelayOverSlowHops(t *testing.T) {
	runFederation(t, 3, func(t *testing.T, f *testFederation) {
		a, b := f.connectPair()
		restartSilence(a, b)
		for _, end := range []string{a.name, b.name} {
			f.SetConditions(end, "s02", memnet.Conditions{Latency: 245 * time.Millisecond})
		}
		f.Cut(a.name, b.name)
		waitForPath(t, a, b, relayed, 10*time.Second)
	})
}

func TestFailedRelayIsReplaced(t *testing.T) {
	runFederation(t, 4, func(t *testing.T, f *testFederation) {
		a, b := f.servers[0], f.servers[1]
		f.Cut(a.name, b.name)
		b.Require(a.name)
		waitForPath(t, a, b, relayed, 3500*time.Millisecond)
		first := a.getPeerStatus(b).RelayName
		f.GetHost(first).PowerOff()
		waitUntil(t, "second relay", 4*time.Second, func() bool { return hasPath(a, b, relayed) && a.getPeerStatus(b).RelayName != first })
	})
}

func TestIsolatedServerCausesNoDialStorm(t *testing.T) {
	const serverCount, seconds = 12, 90
	runFederation(t, serverCount, func(t *testing.T, f *testFederation) {
		isolated, others := f.servers[0], f.servers[1:]
		for _, other := range others {
			isolated.Require(other.name)
			other.Require(isolated.name)
		}
		time.Sleep(time.Second)
		for _, other := range others {
			f.Cut(isolated.name, other.name)
			other.dialCount.Store(0)
		}
		isolated.dialCount.Store(0)
		time.Sleep(seconds * time.Second)
		for _, server := range f.servers {
			limit := int64(seconds + serverCount)
			if server == isolated {
				limit = seconds * (serverCount - 1)
			}
			if count := server.dialCount.Load(); count > limit {
				t.Errorf("%s dialled %d times, limit is %d", server.name, count, limit)
			}
		}
		f.HealAll()
		waitUntil(t, "all links are direct", 1300*time.Millisecond, func() bool {
			return isolated.sumMetric("link_up", "") == serverCount-1 && isolated.sumMetric("link_relayed", "") == 0
		})
	})
}

func TestRelayCapacity(t *testing.T) {
	const sourceCount = maxRelayCount / maxRelayCountPerSource
	runFederation(t, sourceCount+3, func(t *testing.T, f *testFederation) {
		third, target, sources := f.servers[0], f.servers[1], f.servers[2:]
		var finish func()
		for _, source := range sources[:sourceCount] {
			for count := range maxRelayCountPerSource + 1 {
				_, admitted, err := third.admitRelay(source.name, target.name)
				if (err == nil) != (count < maxRelayCountPerSource) {
					t.Fatalf("relay %d of %s: %v", count+1, source.name, err)
				} else if err == nil {
					finish = admitted
				}
			}
		}
		for _, expectsRefusal := range []bool{true, false} {
			if _, _, err := third.admitRelay(sources[sourceCount].name, target.name); (err != nil) != expectsRefusal {
				t.Fatalf("admitRelay returned %v with %d relays", err, len(third.relays))
			}
			finish()
		}
		if _, _, err := third.admitRelay(sources[sourceCount].name, "unlisted"); err == nil {
			t.Error("a relay to an unlisted server was admitted")
		}
	})
}

// After any sequence of faults, each pair that one or two hops join gets a link on the shorter path.
func TestLinksConvergeAfterRandomFaults(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	const serverCount = 3
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			f := startFederation(t, serverCount)
			defer f.stopServers()
			requireSuccessor := func(index int) { f.servers[index].Require(f.servers[(index+1)%serverCount].name) }
			for index := range serverCount {
				requireSuccessor(index)
			}
			var isCut [serverCount]bool // between a server and its successor
			for range rapid.IntRange(1, 6).Draw(t, "faultCount") {
				index := rapid.IntRange(0, serverCount-1).Draw(t, "index")
				a, b := f.servers[index], f.servers[(index+1)%serverCount]
				switch rapid.SampledFrom([]string{"cut", "cut one way", "heal", "pause", "restart", "rotate", "delay"}).Draw(t, "fault") {
				case "cut":
					f.Cut(a.name, b.name)
					isCut[index] = true
				case "cut one way":
					f.CutOneWay(b.name, a.name)
					isCut[index] = true
				case "heal":
					f.Heal(a.name, b.name)
					isCut[index] = false
				case "pause":
					a.host.Pause()
				case "restart":
					a.host.PowerOff()
					a.stop()
					a.host.PowerOn()
					f.servers[index] = f.startServer(a.name, a.options.Directory.Get())
					requireSuccessor(index)
				case "rotate":
					if next, err := f.directory.RotateKey(authority, a.name, derivePublicKey(a.name+"-next")); err == nil {
						f.directory = next
						b.installVersion(next)
					}
				case "delay":
					f.SetConditions(a.name, b.name, memnet.Conditions{Latency: 150 * time.Millisecond})
				}
				time.Sleep(time.Duration(rapid.IntRange(0, 40).Draw(t, "gap")) * 130 * time.Millisecond)
			}
			for _, server := range f.servers {
				server.host.Resume()
			}
			time.Sleep(10 * time.Second)
			for index, a := range f.servers {
				b, expected := f.servers[(index+1)%serverCount], direct
				if isCut[index] {
					if expected = relayed; isCut[(index+1)%serverCount] || isCut[(index+2)%serverCount] {
						continue
					}
				}
				if !hasPath(a, b, expected) {
					t.Fatalf("%s has %v, expected %v", a.name, a.getPeerStatus(b), expected)
				}
				a.getLink(b).Send(LaneEvents, nil)
				waitUntil(t, fmt.Sprint("delivery to ", b.name), time.Second, func() bool { return len(b.listDeliveries(LaneEvents)) == 1 })
			}
		})
	})
}
