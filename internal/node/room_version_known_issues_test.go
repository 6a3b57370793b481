//go:build knownissues

package node

import (
	"testing"
	"time"
)

// A stopped node may return with release 0.2. Unless the status has one of these flags, the server allows its first room of version 3.
func TestStoppedNodeDoesNotCountAsUpgraded(t *testing.T) {
	runWithGroup(t, 3, func(_ *testGroup, leader *machine, followers []*machine) {
		time.Sleep(time.Second)
		if status := leader.node.GetStatus(); status.HasOlderNode || status.HasUnheardNode {
			t.Error("the status has HasOlderNode or HasUnheardNode while every node runs")
			return
		}
		followers[0].cutPower()
		time.Sleep(10 * time.Second)
		if status := leader.node.GetStatus(); !status.HasOlderNode && !status.HasUnheardNode {
			t.Error("the stopped node counts as upgraded after 10 s")
		}
	})
}
