package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
)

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
