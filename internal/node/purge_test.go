package node

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// No node is ever seen to have served the latest request, because the next one precedes its report.
func TestLaterPurgeRequestsDoNotStarveACheck(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		shared := leader.getLeadership().Store
		requestPurge := func() {
			batch := shared.NewBatch()
			batch.RequestPurge()
			requireNoError(g.t, shared.Apply(batch))
		}
		startCheck := func() store.PurgeCheck {
			requestPurge()
			check, err := leader.getLeadership().NewPurgeCheck(g.t.Context())
			requireNoError(g.t, err)
			return check
		}
		pollCheck := func(check store.PurgeCheck) (isDone bool, addresses []string) {
			for range 20 {
				time.Sleep(store.PurgePollInterval / 2)
				requestPurge()
				var err error
				isDone, addresses, err = check(g.t.Context())
				requireNoError(g.t, errors.Join(err, shared.Sync()))
			}
			return isDone, addresses
		}
		if isDone, addresses := pollCheck(startCheck()); !isDone {
			g.t.Errorf("with all nodes running, the check waits for %v", addresses)
		}
		followers[0].cutPower()
		check := startCheck()
		if isDone, addresses := pollCheck(check); isDone || !slices.Equal(addresses, []string{followers[0].address}) {
			g.t.Errorf("isDone is %t and the check waits for %v, expected the stopped node", isDone, addresses)
		}
		followers[0].start()
		if isDone, addresses := pollCheck(check); !isDone {
			g.t.Errorf("after the node's return, the check waits for %v", addresses)
		}
	})
}

func TestPurgeCheckWaitsForANodeThatStoppedBeforeItsReadmission(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
			rolledBack, leadership := followers[0], leader.getLeadership()
			oldFiles := rolledBack.files.CrashClone(vfs.CrashCloneCfg{})
			leader.commitRows("later")
			time.Sleep(time.Second)
			rolledBack.cutPower()
			rolledBack.restartWith(oldFiles)
			for isMember := true; isMember; time.Sleep(time.Millisecond) {
				requireNoError(g.t, leader.node.call(g.t.Context(), func() error { isMember = leader.node.findMember(rolledBack.address) != nil; return nil }))
			}
			batch := leadership.Store.NewBatch()
			batch.RequestPurge()
			requireNoError(g.t, leadership.Store.Apply(batch))
			rolledBack.cutPower()
			// The leader would otherwise add the node by its last report.
			time.Sleep(5 * time.Millisecond)
			requireNoError(g.t, leader.node.call(g.t.Context(), func() error { leader.node.peers[rolledBack.address].report = nil; return nil }))
			check, err := leadership.NewPurgeCheck(g.t.Context())
			requireNoError(g.t, err)
			isDone := func() bool {
				result, _, err := check(g.t.Context())
				requireNoError(g.t, err)
				return result
			}
			time.Sleep(5 * time.Second)
			if isDone() {
				g.t.Fatal("the check is done, although the rolled-back node has not purged")
			}
			if isRemoved {
				requireNoError(g.t, leader.node.RemoveNode(g.t.Context(), rolledBack.address))
			} else {
				rolledBack.start()
			}
			g.waitUntil(10*time.Second, "the check is done", isDone)
		})
	}
}
