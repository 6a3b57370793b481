package node

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/store"
)

// The follower stops before its purge, and then waits in the guard, because the other nodes are down.
func TestNodeThatStartsAloneTruncatesItsLogBeforeAPurge(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		follower, shared := followers[0], leader.getLeadership().Store
		time.Sleep(store.PurgePollInterval)
		for {
			leader.commitRows("deleted")
			batch := shared.NewBatch()
			batch.RequestPurge()
			requireNoError(t, errors.Join(shared.Apply(batch), shared.Sync()))
			time.Sleep(tickInterval)
			requireNoError(t, follower.store.Sync())
			if request, _ := follower.store.FindPurgeRequest(); request != nil {
				break
			}
		}
		for _, m := range g.machines {
			m.cutPower()
		}
		follower.start()
		g.waitUntil(5*time.Second, "the purge is done", func() bool {
			request, err := follower.store.FindPurgeRequest()
			return request == nil && err == nil
		})
		requireNoError(t, follower.store.ScanLogEntries(0, math.MaxUint64, func([]byte) (bool, error) {
			return false, errors.New("the log still has an entry from before the purge")
		}))
	})
}

// The follower sends reports, and waits for nodes that do not exist.
func TestFollowerThatCannotCatchUpDelaysNoPurge(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		g.addresses = append(slices.Clone(g.addresses), "gone1:1", "gone2:1", "gone3:1")
		followers[0].cutPower()
		followers[0].start()
		shared := leader.getLeadership().Store
		batch := shared.NewBatch()
		batch.RequestPurge()
		requireNoError(t, errors.Join(shared.Apply(batch), shared.Sync()))
		g.waitUntil(store.PurgePollInterval+5*time.Second, "purge", func() bool {
			request, err := leader.store.FindPurgeRequest()
			return request == nil && err == nil
		})
	})
}
