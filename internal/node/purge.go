package node

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// runPurges serves the store's purge requests. The log has a copy of each deleted row, so it is compacted first.
func (n *Node) runPurges() {
	// A failure of the store ends Run.
	_ = n.options.Store.RunPurges(n.ctx, n.options.Clock, func() error {
		var index uint64
		err := n.call(n.ctx, func() error { index = n.group.GetApplied().GetIndex(); return nil })
		for isCompacted := false; err == nil && !isCompacted; {
			err = n.call(n.ctx, func() (err error) { isCompacted, err = n.compactLogUpTo(index); return err })
			if err == nil && !isCompacted {
				err = n.options.Clock.Sleep(n.ctx, tickInterval)
			}
		}
		return err
	})
}

// compactLogUpTo removes the log entries up to index. On a leader it returns false instead while a responsive
// follower lacks that entry.
func (n *Node) compactLogUpTo(index uint64) (isCompacted bool, err error) {
	index = min(index, n.group.Applied.Index) // leaveGroup lowers it.
	if index <= n.log.getCompactedIndex() {
		return true, nil
	}
	isNeeded := false
	if n.leadership != nil {
		n.raft.WithProgress(func(nodeID uint64, _ raft.ProgressType, progress tracker.Progress) {
			isNeeded = isNeeded || n.isFollowing(n.findPeerByID(nodeID)) && progress.Match < index
		})
	}
	if isNeeded {
		return false, nil
	}
	batch := n.options.Store.NewBatch()
	n.log.compact(batch, index)
	n.log.save(batch)
	return true, n.options.Store.Apply(batch)
}
