package node

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/store"
)

func TestDetachRefusesOnlyALeaderThatMayLackUnmirroredWrites(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount, stoppedCount                  int
		hasConnectedMirror, catchesUp, isRefused bool
	}{
		"leader stops first":   {nodeCount: 3, isRefused: true},
		"leader stops last":    {nodeCount: 3, stoppedCount: 2},
		"others lack a quorum": {nodeCount: 2},
		"mirror is connected":  {nodeCount: 3, hasConnectedMirror: true},
		"leader has caught up": {nodeCount: 3, catchesUp: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, test.nodeCount, func(g *testGroup, leader *machine, followers []*machine) {
				leader.commitRows("a")
				for _, m := range followers[:test.stoppedCount] {
					m.cutPower()
				}
				leader.node.HandOver(g.t.Context(), test.hasConnectedMirror)
				time.Sleep(time.Second)
				leader.cutPower()
				if !test.catchesUp {
					for _, m := range followers[test.stoppedCount:] {
						m.cutPower()
					}
				}
				// A start without the other nodes changes nothing.
				leader.start()
				time.Sleep(2 * guardTimeout)
				leader.cutPower()
				opened, err := store.Open(store.Options{Directory: dataDirectory, FS: leader.files})
				requireNoError(g.t, err)
				if err = Detach(opened, false); (err != nil) != test.isRefused {
					g.t.Errorf("Detach returned %v, expected isRefused=%t", err, test.isRefused)
				} else if test.isRefused {
					requireNoError(g.t, Detach(opened, true))
				}
				requireNoError(g.t, opened.Close())
			})
		})
	}
}
