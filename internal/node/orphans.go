package node

import (
	"cmp"
	"math"

	"github.com/rollcall/rollcall/internal/store"
)

// An election without a majority of verified disks can choose a leader that lacks committed entries. A node that has proof
// of that keeps the log records of those entries before it drops them, and package mirror returns them to the leader. The
// entries above its commit index may have failed and been overtaken by later requests, so it keeps their records apart.

// runCommitSyncs makes the commit index durable while no further entry does, so that the proof survives a power loss.
func (n *Node) runCommitSyncs() {
	var previousIndex, syncedIndex uint64
	for n.options.Clock.Sleep(n.ctx, tickInterval) == nil {
		var commitIndex uint64
		var isSynced bool
		if n.call(n.ctx, func() error {
			commitIndex, isSynced = n.log.state.CommitIndex, n.log.state.CommitIndex == n.log.syncedCommitIndex
			return nil
		}) != nil {
			return
		}
		if commitIndex == previousIndex && commitIndex != syncedIndex && !isSynced && n.options.Store.Sync() == nil { // A failure ends Run.
			syncedIndex = commitIndex
		}
		previousIndex = commitIndex
	}
}

// keepUnappliedEntries adds to batch the records of the entries that are not applied.
func (n *Node) keepUnappliedEntries(batch *store.Batch) error {
	entries, err := n.log.Entries(n.group.Applied.Index+1, n.log.state.LastIndex+1, math.MaxUint64)
	for _, entry := range entries {
		set := store.CommittedOrphans
		if entry.GetIndex() > n.log.state.CommitIndex {
			set = store.UncommittedOrphans
		}
		if hasWrites(entry) && err == nil {
			err = batch.PutOrphanedEntry(entry.GetData(), set)
		}
	}
	return cmp.Or(n.log.readError, err)
}

// HasAppliedTermOf reports whether the store has an entry of the term of leader. Until then the orphaned records may lack
// earlier ones, which keepOrphanedRecords has yet to add.
func (n *Node) HasAppliedTermOf(leader *Leader) bool {
	return n.status.Load().appliedTerm == leader.term
}

// keepOrphanedRecords durably keeps the applied records that the staged copy of the leader's store lacks, if such an
// election may have lost them. Each one skips terms, and half of minTermGap allows for those that its voters did not
// know. Otherwise a compaction has removed the records.
func (n *Node) keepOrphanedRecords() error {
	isRollbackProven := !n.hasGroupState() || n.log.state.HasOutrankedBranch
	if !isRollbackProven && n.raft.BasicStatus().GetTerm() < n.group.Applied.Term+minTermGap/2 {
		return nil
	}
	if n.findLeaderPeer() == nil { // The leader begins its term with this node's answer, and must then wait for the records.
		n.guard.endsAt = max(n.guard.endsAt, n.now.Add(2*orphanDelay))
		n.sendReports()
	}
	return n.staged.SaveOrphanedRecords(isRollbackProven)
}
