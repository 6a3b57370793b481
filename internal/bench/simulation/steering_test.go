package simulation

import (
	"fmt"
	"testing"
	"time"
)

func TestLeaderLeavesDevicesToHealthyNodes(t *testing.T) {
	simulateNodesWith(t, Options{EdgeCounts: []int{1}, LeaderDeviceCount: 1}, func(f *nodeFixture) {
		// It returns how many of four devices that dial the leader stay there.
		countAfterJoins := func(prefix string) float64 {
			before := f.readMetric(f.nodes[0], "rollcall_gateway_connections ")
			for index := range 4 {
				startedAt := time.Now()
				if f.joinNode(0, fmt.Sprint(prefix, index)); time.Since(startedAt) > 200*time.Millisecond {
					f.Errorf("a join took %v", time.Since(startedAt))
				}
			}
			time.Sleep(time.Second)
			return f.readMetric(f.nodes[0], "rollcall_gateway_connections ") - before
		}
		if count := countAfterJoins("steered"); count != 0 {
			f.Errorf("the leader took %v devices, expected none", count)
		}

		if refusal := f.connectRawDevice(serverA, "earlier-sdk").request(f.newJoin(1)); refusal != nil {
			f.Errorf("a device that accepts no redirect got %v", refusal)
		}

		f.nodes[3].CutPower()
		time.Sleep(3 * time.Second)
		if count := countAfterJoins("kept"); count != 4 {
			f.Errorf("the leader took %v devices while a node is lost, expected 4", count)
		}
	})
}
