//go:build knownissues

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// joinSharedCalls returns the devices on server A of callCount calls, each of which has one more device on server B.
func (f *fixture) joinSharedCalls(callCount, localCount int) (calls [][]*device) {
	for callIndex := range callCount {
		f.createRoom()
		f.join(serverB, fmt.Sprint("remote", callIndex))
		var call []*device
		for index := range localCount {
			call = append(call, f.startDevice(deviceOptions{id: fmt.Sprintf("member%d-%d", callIndex, index), nodeIndex: index % len(f.Servers[serverA].Nodes)}))
		}
		calls = append(calls, call)
	}
	f.waitUntil(time.Minute, verifyPairs(calls))
	time.Sleep(limits.GracePeriod)
	return calls
}

// The nodes can send the three packets a second for each device that the sizing guide names.
func TestRotationsAfterACutCauseNoReconnection(t *testing.T) {
	simulate(t, Options{ServerCount: 2, NodeCounts: []int{3}, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		f.joinSharedCalls(25, 12)
		countReconnections := func() (count float64) {
			for _, node := range f.Servers[serverA].Nodes {
				count += f.readMetric(node, "rollcall_gateway_marked_connections_total")
			}
			return count
		}
		for _, node := range f.Servers[serverA].Nodes {
			node.host.SetPacketLimit(300, 15)
		}
		earlierCount := countReconnections()
		time.Sleep(limits.ConvergenceTimeout)
		if !*omitsTrigger {
			f.cutServer(serverB)
		}
		time.Sleep(limits.LeaseDelay)
		if count := countReconnections() - earlierCount; count > 0 {
			f.Errorf("the devices of a server that is up have dialled %.0f times", count)
		}
	})
}

// P5: the server can send one packet a second for each device.
func TestRotationsAfterACutLoseNoLocalFrame(t *testing.T) {
	simulate(t, Options{ServerCount: 2, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		calls := f.joinSharedCalls(25, 12)
		f.Servers[serverA].host.SetPacketLimit(330, 30)
		time.Sleep(limits.ConvergenceTimeout)
		if !*omitsTrigger {
			f.cutServer(serverB)
		}
		for second := range 20 {
			time.Sleep(time.Second)
			if err := verifyPairs(calls)(); err != nil {
				f.Fatalf("%d s after the cut of another server: %v", second+1, err)
			}
		}
	})
}

// The target for joins in a failover is 3 s. The leader needs 6 s for the resumes of its predecessor's devices.
func TestJoinDoesNotWaitForAllResumesOfAFailover(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.joinPairs(90)
		time.Sleep(limits.GracePeriod)
		for _, node := range f.nodes[1:] {
			defer node.BeginSlowness(Slowness{JoinDuration: 100 * time.Millisecond})()
		}
		if !*omitsTrigger {
			f.nodes[0].CutPower()
		}
		time.Sleep(2 * time.Second)
		joiner := f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
		time.Sleep(3 * time.Second)
		if err := joiner.verifyResumed(); err != nil {
			f.Errorf("a join during the failover has no roster after 3 s: %v", err)
		}
	})
}
