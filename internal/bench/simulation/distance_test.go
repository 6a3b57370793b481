package simulation

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var resumeMarkPattern = regexp.MustCompile(`rollcall-resume-[0-9a-f]+`)

// probingConnection calls probe with the resume mark of the WebSocket upgrade, before it writes that upgrade.
type probingConnection struct {
	net.Conn
	probe func(mark string)
	once  sync.Once
}

func (c *probingConnection) Write(request []byte) (int, error) {
	c.once.Do(func() { c.probe(string(resumeMarkPattern.Find(request))) })
	return c.Conn.Write(request)
}

// probeServer sends a browser's health check to server A on a new connection.
func (f *fixture) probeServer(host *memnet.Host, mark string) {
	address := f.Servers[serverA].identity.DeviceAddress
	request, err := http.NewRequestWithContext(f.Context(), http.MethodHead, "http://"+address+"/healthz?"+mark, nil)
	if err != nil {
		f.Error(err)
		return
	}
	if response, err := (&http.Transport{DialContext: host.Dial, DisableKeepAlives: true}).RoundTrip(request); err == nil {
		response.Body.Close()
	}
}

// P6: as with TLS, the probe arrives 2.5 round trips after the dial, and the Join 6.5.
func TestDistantBrowserKeepsItsMembershipThroughARestart(t *testing.T) {
	for _, roundTrip := range []time.Duration{600 * time.Millisecond, 900 * time.Millisecond, 990 * time.Millisecond} {
		for name, interruptServer := range outages {
			t.Run(name+"/"+roundTrip.String(), func(t *testing.T) {
				simulateRoom(t, 2, func(f *fixture) {
					var isInterrupted atomic.Bool
					probe := func(mark string) {
						if isInterrupted.Load() {
							f.probeServer(f.Network.GetHost("distant"), mark)
							time.Sleep(2 * roundTrip)
						}
					}
					distant := f.startDevice(deviceOptions{id: "distant", latency: roundTrip / 2, wrapConnection: func(connection net.Conn) net.Conn {
						return &probingConnection{Conn: connection, probe: probe}
					}}).waitJoined()
					b := f.join(serverB, "b")
					distant.disconnect()
					isInterrupted.Store(true)
					interruptServer(f)
					time.Sleep(limits.ResumeGrace + 400*time.Millisecond) // A browser's dials are that much rarer.
					f.Network.HealAll()
					time.Sleep(limits.LeaseDelay)
					f.requireNoError(f.verifyCall(distant, b)())
					f.requireSameMembership(distant)
				})
			})
		}
	}
}

// P2: a mark can be replayed, and a browser whose WebSockets are blocked probes for ever.
func TestProbesKeepNoSilentDevice(t *testing.T) {
	for name, test := range map[string]struct {
		isMarkValid, isCrashLoop bool
		timeout                  time.Duration
	}{
		"invalid mark": {false, false, limits.GracePeriod + time.Second},
		"one restart":  {true, false, limits.GracePeriod + limits.MaxResumeGap + time.Second},
		"crash loop":   {true, true, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 1, func(f *fixture) {
				var mark atomic.Value
				silent := f.startDevice(deviceOptions{id: "silent", wrapConnection: func(connection net.Conn) net.Conn {
					return &probingConnection{Conn: connection, probe: func(sent string) { mark.Store(sent) }}
				}}).waitJoined()
				silent.host.Crash()
				time.Sleep(2 * time.Second)
				silent.Close()
				if mark.Load() == "" {
					f.Fatal("the redial has no resume mark")
				}
				if !test.isMarkValid {
					mark.Store("rollcall-resume-00000000000000000000000000000000")
				}
				for second := range int(test.timeout / time.Second) {
					if second == 0 || (test.isCrashLoop && second%8 == 0) {
						f.restartServer(serverA, nil)
					}
					for range 2 {
						time.Sleep(500 * time.Millisecond)
						f.probeServer(f.Network.GetHost(apiHostName), mark.Load().(string))
					}
				}
				if _, leaveCounts := f.countCallEvents(); leaveCounts["silent"] != 1 {
					f.Errorf("the silent device has %d leaves after %v, expected 1", leaveCounts["silent"], test.timeout)
				}
			})
		})
	}
}

// P6: after a long outage Chromium delays its dials, and its probes hang.
func TestThrottledBrowserKeepsItsMembershipThroughALongOutage(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		throttled, b := f.startDevice(deviceOptions{id: "throttled", latency: 400 * time.Millisecond}).waitJoined(), f.join(serverB, "b")
		silent := f.join(serverA, "silent")
		throttled.disconnect()
		f.Servers[serverA].CutPower()
		silent.Close()
		time.Sleep(95 * time.Second)
		f.requireNoError(f.Servers[serverA].Start())
		time.Sleep(limits.ResumeGrace + limits.MaxThrottledDialGap - limits.RedialInterval/2) // The Go SDK dials within that half.
		f.requireNoError(f.verifyRosters(b))
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(f.verifyCall(throttled, b)())
		f.requireSameMembership(throttled)
		if _, leaveCounts := f.countCallEvents(); leaveCounts["silent"] != 1 {
			f.Errorf("the silent device has %d leaves, expected 1", leaveCounts["silent"])
		}
	})
}

// P5: the wait for throttled browsers reserves no packets for the devices that a long outage has lost.
func TestJoinAfterALongOutageWaitsOnlyForTheGracePeriod(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.limitPacketBudget(200)
		b, lost := f.join(serverB, "b"), make([]*device, 20)
		for index := range lost {
			lost[index] = f.startDevice(deviceOptions{id: fmt.Sprint("lost", index), isListener: true}).waitJoined()
		}
		f.Servers[serverA].CutPower()
		for _, closed := range lost {
			closed.Close()
		}
		time.Sleep(95 * time.Second)
		f.requireNoError(f.Servers[serverA].Start())
		time.Sleep(limits.ResumeGrace)
		f.waitUntil(10*time.Second, f.verifyCall(f.startDevice(deviceOptions{id: "joiner"}), b))
	})
}

// P3: the last full renewal is older than the TTL, but partial renewals have kept the entry on the peer's roster.
func TestWaitForAThrottledBrowserKeepsNoEntryThatAPeerShows(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		home, absent, resumed, b := f.Servers[serverA], f.join(serverA, "absent"), f.join(serverA, "resumed"), f.join(serverB, "b")
		home.CutPower()
		absent.Close()
		time.Sleep(limits.EntryTTL + 5*time.Second)
		f.requireNoError(home.Start())
		time.Sleep(limits.ResumeGrace + time.Second)
		f.requireNoError(resumed.verifyResumed())
		home.Crash()
		resumed.Close()
		f.requireNoError(home.Start())
		f.waitUntil(limits.ConvergenceTimeout, func() error { return f.verifyRosters(b) })
	})
}

// P1, P8: the join is on its way to the leader when that is lost. The next leader needs a new link, at the longest round
// trip at which two servers are connected.
func TestJoinOnADistantPeerSurvivesAFailover(t *testing.T) {
	t.Parallel()
	for _, lead := range []time.Duration{0, 250 * time.Millisecond, 490 * time.Millisecond} {
		t.Run(fmt.Sprint(lead), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				f.requireJoinAcrossAFailover(lead, func() {})
			})
		})
	}
}

// requireJoinAcrossAFailover has the leader fail lead after a join on server B, which must be listed within 5 s.
func (f *nodeFixture) requireJoinAcrossAFailover(lead time.Duration, prepareFailover func()) {
	const latency, replicationLimit = 495 * time.Millisecond, 5 * time.Second
	for _, node := range f.nodes {
		for _, peer := range f.Servers[serverB:] {
			f.Network.SetConditions(node.Name, peer.Name, memnet.Conditions{Latency: latency})
		}
	}
	time.Sleep(10 * time.Second)
	f.join(serverB, "joiner")
	time.Sleep(lead)
	prepareFailover()
	f.nodes[0].CutPower()
	f.waitUntil(replicationLimit-lead, func() error {
		if !slices.Contains(f.devices[1].listRoster(), "joiner") {
			return errors.New("the joiner is not listed")
		}
		return nil
	})
}

// listWatchedDevices returns the device IDs in the first response of a new WatchRosters stream.
func (f *fixture) listWatchedDevices(server int) (deviceIDs []string) {
	for _, change := range f.readFirstRosters(server).Changes {
		deviceIDs = append(deviceIDs, change.DeviceId)
	}
	return deviceIDs
}

func (f *fixture) readFirstRosters(server int) *pb.WatchRostersResponse {
	ctx, cancel := context.WithTimeout(f.Context(), limits.ConvergenceTimeout)
	defer cancel()
	stream, err := f.newOperatorClient(server).WatchRosters(ctx, &pb.WatchRostersRequest{})
	f.requireNoError(err)
	defer stream.Close()
	if !stream.Receive() {
		f.Fatal(stream.Err())
	}
	return stream.Msg()
}

// P3: a new link to the leaver's server takes longer than limits.RecoveryTimeout.
func TestPausedServerAwaitsTheLeavesOfADistantPeer(t *testing.T) {
	simulate(t, Options{ServerCount: 3, RoundTrip: 950 * time.Millisecond}, func(f *fixture) {
		f.createRoom()
		a, b, leaver := f.join(serverB, "a"), f.join(serverA, "b"), f.join(serverA, "leaver")
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, leaver))
		f.requireNoError(f.Servers[serverB].Pause())
		time.Sleep(4 * time.Second)
		leaver.hangUp()
		time.Sleep(10 * time.Second)
		f.requireNoError(f.Servers[serverB].Resume())
		resumedAt := time.Now()
		if deviceIDs := f.listWatchedDevices(serverB); slices.Contains(deviceIDs, "leaver") {
			f.Errorf("%v after the pause the stream added %v, expected no leaver", time.Since(resumedAt), deviceIDs)
		}
		f.waitUntil(limits.ConvergenceTimeout-time.Since(resumedAt), f.verifyCall(a, b))
		f.requireSameMembership(a, b)
	})
}

// P5, P6: the wait for a distant peer that was lost during the pause is bounded.
func TestPausedServerResumesItsCallWithoutALostDistantPeer(t *testing.T) {
	simulate(t, Options{ServerCount: 3, RoundTrip: 950 * time.Millisecond}, func(f *fixture) {
		f.createRoom()
		a, b, c := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, c))
		f.requireNoError(f.Servers[serverA].Pause())
		f.Servers[serverB].CutPower()
		time.Sleep(25 * time.Second)
		f.requireNoError(f.Servers[serverA].Resume())
		f.requireNoError(f.Servers[serverA].WaitUntilReady(6500 * time.Millisecond))
		time.Sleep(limits.ConvergenceTimeout)
		f.waitUntil(time.Second, f.verifyCall(a, c))
		f.requireSameMembership(a, c)
	})
}

// P3: the second pause begins before the leaver's server has a new link.
func TestTwicePausedServerAwaitsTheLeavesOfADistantPeer(t *testing.T) {
	for _, secondPauseDuration := range []time.Duration{2500 * time.Millisecond, 5 * time.Second, 11 * time.Second} {
		t.Run(secondPauseDuration.String(), func(t *testing.T) {
			simulate(t, Options{ServerCount: 3, RoundTrip: 950 * time.Millisecond}, func(f *fixture) {
				f.createRoom()
				a, b, leaver := f.join(serverB, "a"), f.join(serverA, "b"), f.join(serverA, "leaver")
				f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, leaver))
				f.requireNoError(f.Servers[serverB].Pause())
				time.Sleep(4 * time.Second)
				leaver.hangUp()
				time.Sleep(6 * time.Second)
				f.requireNoError(f.Servers[serverB].Resume())
				time.Sleep(1900 * time.Millisecond)
				f.requireNoError(f.Servers[serverB].Pause())
				time.Sleep(secondPauseDuration)
				f.requireNoError(f.Servers[serverB].Resume())
				resumedAt := time.Now()
				if deviceIDs := f.listWatchedDevices(serverB); slices.Contains(deviceIDs, "leaver") {
					f.Errorf("%v after the second pause the stream added %v, expected no leaver", time.Since(resumedAt), deviceIDs)
				}
				f.waitUntil(limits.ConvergenceTimeout-time.Since(resumedAt), f.verifyCall(a, b))
				f.requireSameMembership(a, b)
			})
		})
	}
}

// P5: a series of pauses does not prolong the wait for a lost peer beyond the lifetime of its members' entries.
func TestRepeatedlyPausedServerStopsAwaitingALostDistantPeer(t *testing.T) {
	simulate(t, Options{ServerCount: 3, RoundTrip: 950 * time.Millisecond}, func(f *fixture) {
		f.createRoom()
		a, b, c := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, c))
		for index := range 6 {
			f.requireNoError(f.Servers[serverA].Pause())
			if index == 0 {
				f.Servers[serverB].CutPower()
			}
			time.Sleep(4 * time.Second)
			f.requireNoError(f.Servers[serverA].Resume())
			resumedAt := time.Now()
			err := f.Servers[serverA].WaitUntilReady(5 * time.Second)
			if index == 5 {
				f.requireNoError(err)
			}
			time.Sleep(5*time.Second - time.Since(resumedAt))
		}
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, c))
		f.requireSameMembership(a, c)
	})
}

// P3: serverA is linked, but awaits its mirror serverB for longer than the paused server awaits serverA.
func TestPausedServerAwaitsTheLeavesOfAStartingPeer(t *testing.T) {
	simulate(t, Options{ServerCount: 3, NodeCounts: []int{3}, RoundTrip: 4 * time.Millisecond}, func(f *fixture) {
		f.createRoom()
		leaver := f.join(serverA, "leaver")
		f.waitUntil(2*time.Second, f.verifyCall(leaver, f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")))
		time.Sleep(6 * time.Second)
		f.requireNoError(f.Servers[serverC].Pause())
		time.Sleep(time.Second)
		leaver.hangUp()
		time.Sleep(8 * time.Second)
		f.Servers[serverB].Crash()
		for _, node := range f.Servers[serverA].Nodes {
			node.Crash()
		}
		time.Sleep(time.Second)
		for _, node := range f.Servers[serverA].Nodes {
			f.requireNoError(node.Start())
		}
		time.Sleep(1700 * time.Millisecond)
		f.requireNoError(f.Servers[serverC].Resume())
		if deviceIDs := f.listWatchedDevices(serverC); slices.Contains(deviceIDs, "leaver") {
			f.Errorf("a new stream adds the devices %v, expected no leaver", deviceIDs)
		}
	})
}
