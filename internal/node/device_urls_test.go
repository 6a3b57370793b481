package node

import (
	"slices"
	"testing"
	"time"
)

func TestNodeThatRestartsAloneListsTheDeviceURLsOfAllMembers(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, _ []*machine) {
		leader.commitRows("row")
		time.Sleep(time.Second)
		for _, m := range g.machines {
			m.cutPower()
		}
		leader.start()
		time.Sleep(time.Second)
		if urls, expected := leader.node.GetStatus().DeviceURLs, []string{"https://node0", "https://node1", "https://node2"}; !slices.Equal(urls, expected) {
			g.t.Errorf("DeviceURLs is %q, expected %q", urls, expected)
		}
	})
}
