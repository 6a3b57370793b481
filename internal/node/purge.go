package node

import (
	"bytes"
	"context"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rollcall/rollcall/internal/store"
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

// pollServedPurgeRequest updates n.servedPurgeRequest, so that a report needs no read from the disk.
func (n *Node) pollServedPurgeRequest() {
	var previous []byte
	for n.options.Clock.Sleep(n.ctx, store.PurgePollInterval) == nil {
		// A failure of the store ends Run.
		if served, _ := n.options.Store.FindServedPurgeRequest(); !bytes.Equal(served, previous) {
			previous = served
			n.post(func() error { n.servedPurgeRequest = served; return nil })
		}
	}
}

// ListUnpurgedNodes returns the addresses of the members that have not reported the latest purge request as served,
// whether or not they are reachable.
func (l *Leadership) ListUnpurgedNodes(ctx context.Context) ([]string, error) {
	served, err := l.Store.FindServedPurgeRequest()
	if err != nil {
		return nil, err
	}
	var addresses []string
	err = l.node.call(ctx, func() error {
		for _, member := range l.node.group.Members {
			if p := l.node.ensurePeer(member.Address); served == nil || p != nil && !bytes.Equal(p.report.GetServedPurgeRequest(), served) {
				addresses = append(addresses, member.Address)
			}
		}
		return nil
	})
	if err != nil {
		return nil, ErrDeposed
	}
	return addresses, nil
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
