package simulation

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/test/slow"
)

// runFailoverSeries waits for delay, and then isolates each leader before its first commit, for at least duration. It returns the
// node that is still isolated.
func (f *nodeFixture) runFailoverSeries(delay, duration time.Duration) *Server {
	for _, node := range f.nodes {
		for _, other := range f.nodes {
			f.Network.SetConditions(node.Name, other.Name, memnet.Conditions{Latency: 20 * time.Millisecond})
		}
	}
	time.Sleep(delay)
	isolated := f.nodes[0]
	f.cutFromNodes(isolated)
	for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(5 * time.Millisecond) {
		if index := slices.IndexFunc(f.nodes, func(node *Server) bool { return node != isolated && node.isLeader(f.Context()) }); index >= 0 {
			// The other node has voted, and the new leader's first round of messages is still in transit.
			other := f.nodes[3-index-slices.Index(f.nodes, isolated)]
			f.cutFromNodes(f.nodes[index])
			f.Network.Heal(isolated.Name, other.Name)
			isolated = f.nodes[index]
			time.Sleep(500 * time.Millisecond) // The former leader learns that it no longer leads.
		}
	}
	return isolated
}

// verifyFailoverSeries begins a series of duration when a device has been silent for silence.
func (f *nodeFixture) verifyFailoverSeries(silence, duration time.Duration) {
	getStayDuration := f.startVanishingDevice(1, "vanished")
	f.runFailoverSeries(silence, duration)
	f.requireStayWithinLimits("vanished", getStayDuration())
	f.requireSameMembership(f.devices...)
}

// P2, P8: a majority is up throughout, so no grace period delays the leave beyond 30 s.
func TestSeriesOfFailoversExtendsNoLease(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, duration := range []time.Duration{limits.MaxHandoverAge + 500*time.Millisecond, 10 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) { f.verifyFailoverSeries(limits.LeaseDelay-3*time.Second, duration) })
		})
	}
}

// P2: the silent device's 30 s end within the series, where no leader commits. Its leave waits for no grace period.
func TestSeriesOfFailoversDelaysALeaveOnlyUntilItEnds(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		getStayDuration, vanishedAt := f.startVanishingDevice(1, "vanished"), time.Now()
		f.runFailoverSeries(limits.LeaseDelay-3*time.Second, 15*time.Second)
		limit := time.Since(vanishedAt) + maxFailoverDuration + time.Second
		if stayDuration := getStayDuration(); stayDuration > limit {
			f.Errorf("the device stayed for %v after its last keep-alive, expected at most %v", stayDuration, limit)
		}
		f.requireSameMembership(f.devices...)
	})
}

// P2, P6: every lease is overdue when the series ends.
func TestSeriesOfFailoversLongerThanALeaseEndsOnlyASilentMembership(t *testing.T) {
	slow.SkipIfShort(t)
	simulateNodes(t, func(f *nodeFixture) { f.verifyFailoverSeries(time.Second, limits.LeaseDelay+4*time.Second) })
}

// verifyLiveDevicesInLongSeries powers off the node that a series of failovers isolates last. With hasMoves, every
// device must move to another node early in the series.
func verifyLiveDevicesInLongSeries(t *testing.T, hasMoves bool) {
	// Election timeouts are random, so a single series can end before or after the leases are due.
	for _, duration := range []time.Duration{22 * time.Second, 23 * time.Second, 24 * time.Second, 25 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				// Each node gets keep-alives at every phase of their interval.
				const deviceCount = 24
				var members []*device
				for index := range deviceCount {
					members = append(members, f.joinNode(index%len(f.nodes), fmt.Sprint("member", index)))
					time.Sleep(limits.KeepAliveInterval / deviceCount)
				}
				for index, member := range members {
					if hasMoves {
						f.Network.Cut(member.hostName, f.nodes[index%len(f.nodes)].Name)
					}
				}
				f.runFailoverSeries(0, duration).CutPower()
				for index, member := range members {
					f.Network.Heal(member.hostName, f.nodes[index%len(f.nodes)].Name)
				}
				time.Sleep(limits.LeaseDelay)
				f.requireSameMembership(members...)
			})
		})
	}
}

// P6, P8: no leader replicates the keep-alives that the nodes receive.
func TestLongSeriesOfFailoversEndsNoLiveMembership(t *testing.T) {
	slow.SkipIfShort(t)
	verifyLiveDevicesInLongSeries(t, false)
}

// P6, P8: only the node that is lost last has seen the devices since they moved to it.
func TestLongSeriesOfFailoversEndsNoMembershipOfAMovedDevice(t *testing.T) {
	slow.SkipIfShort(t)
	verifyLiveDevicesInLongSeries(t, true)
}

// edgeRefusingConnection fails the TLS hello of each connection on which an edge could link to a leader.
type edgeRefusingConnection struct{ spareRefusingConnection }

func (c edgeRefusingConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(link.PurposeEdge)) {
		return 0, net.ErrClosed
	}
	return c.spareRefusingConnection.Write(data)
}

// P2, P6: the third node has the leases, but lags in the log, and so cannot be elected.
func TestLeaderWhoseEdgeNeverLinkedTakesTheLeasesOfAnotherNode(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		restarted := f.nodes[1]
		restarted.Terminate()
		restarted.wrapConnection = func(dialed net.Conn) net.Conn { return edgeRefusingConnection{spareRefusingConnection{dialed}} }
		f.requireNoError(restarted.Start())
		time.Sleep(5 * time.Second)
		getStayDuration := f.startVanishingDevice(0, "vanished")
		time.Sleep(time.Second)
		f.Network.Cut(f.nodes[0].Name, f.nodes[2].Name)
		f.joinNode(0, "joiner")
		f.nodes[0].CutPower()
		f.requireStayWithinLimits("vanished", getStayDuration())
		if f.findLeaderNode() != restarted {
			f.Fatal("the restarted node does not lead")
		}
		f.requireSameMembership(f.devices...)
	})
}
