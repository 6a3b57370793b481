package simulation

import (
	"fmt"
	"net"
	"net/http"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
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
