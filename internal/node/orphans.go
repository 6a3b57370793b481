package node

import (
	"math"

	"github.com/rollcall/rollcall/internal/store"
)

// An election without a majority of verified disks can choose a leader that lacks committed entries. A node that
// has them keeps their records of the mirrored log before it drops them, and the server replays those. It cannot
// tell whether the last entries of its log were committed, so it keeps theirs too.

// hasSkippedTerms reports whether such an election may have followed term, since each one skips terms. Half of
// minTermGap allows for the terms that its voters did not know.
func (n *Node) hasSkippedTerms(term uint64) bool {
	return n.raft.BasicStatus().GetTerm() >= term+minTermGap/2
}

// keepOrphanedEntries adds to batch the records of the entries from firstIndex on whose term satisfies mayBeCommitted.
func (n *Node) keepOrphanedEntries(batch *store.Batch, firstIndex uint64, mayBeCommitted func(term uint64) bool) error {
	if firstIndex > n.log.state.LastIndex {
		return nil
	}
	entries, err := n.log.Entries(firstIndex, n.log.state.LastIndex+1, math.MaxUint64)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if hasWrites(entry) && mayBeCommitted(entry.GetTerm()) {
			if err := batch.PutOrphanedEntry(entry.GetData()); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepOrphanedRecords durably keeps the records that the staged copy of the leader's store lacks, and those of the
// unapplied entries, if they may have been committed.
func (n *Node) keepOrphanedRecords() error {
	if n.hasGroupState() && !n.hasSkippedTerms(n.group.Applied.Term) {
		return nil
	}
	batch := n.options.Store.NewBatch()
	if err := n.keepOrphanedEntries(batch, n.group.Applied.Index+1, n.hasSkippedTerms); err != nil {
		return err
	}
	if err := n.options.Store.Apply(batch); err != nil {
		return err
	}
	return n.staged.SaveOrphanedRecords()
}
