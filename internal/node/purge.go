package node

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// runPurges serves the store's purge requests. The log has a copy of each deleted row, so it is compacted first.
func (n *Node) runPurges() {
	// prepared is the applied entry at the start of the last purge, which has ended before the next one is prepared.
	var prepared *pb.LogPosition
	// A failure of the store ends Run.
	_ = n.options.Store.RunPurges(n.ctx, n.options.Clock, func() error {
		var applied *pb.LogPosition
		err := n.call(n.ctx, func() error { n.purgedEntry, applied = prepared, n.group.GetApplied(); return nil })
		for isCompacted := false; err == nil && !isCompacted; {
			err = n.call(n.ctx, func() (err error) { isCompacted, err = n.compactLogUpTo(applied.GetIndex()); return err })
			if err == nil && !isCompacted {
				err = n.options.Clock.Sleep(n.ctx, tickInterval)
			}
		}
		if err == nil {
			prepared = applied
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

// NewPurgeCheck returns the check of every node's files, whether or not it is reachable.
func (l *Leadership) NewPurgeCheck(ctx context.Context) (store.PurgeCheck, error) {
	var applied *pb.LogPosition
	if l.Store.Sync() != nil || l.node.call(ctx, func() error { applied = l.node.group.Applied; return nil }) != nil {
		return nil, ErrDeposed
	}
	checkLocalPurge := l.Store.NewPurgeCheck()
	return func(ctx context.Context) (bool, []string, error) {
		isDone, _, localError := checkLocalPurge(ctx)
		addresses, err := l.listUnpurgedNodes(ctx, applied)
		err = cmp.Or(localError, err)
		return isDone && len(addresses) == 0 && err == nil, addresses, err
	}, nil
}

// listUnpurgedNodes returns the addresses of the other nodes that have reported neither the latest purge request as
// served, nor those up to entry.
func (l *Leadership) listUnpurgedNodes(ctx context.Context, entry *pb.LogPosition) ([]string, error) {
	latest, err := l.Store.FindLatestPurgeRequest()
	if err != nil {
		return nil, err
	}
	var addresses []string
	err = l.node.call(ctx, func() error {
		for _, address := range l.node.listStoreAddresses() {
			p := l.node.ensurePeer(address)
			if p == nil || bytes.Equal(p.report.GetServedPurgeRequest(), latest) {
				continue
			}
			// An entry of another term may be on another branch of the log.
			if purged := p.report.GetPurgedEntry(); purged.GetTerm() != entry.Term || purged.GetIndex() < entry.Index {
				addresses = append(addresses, address)
			}
		}
		return nil
	})
	if err != nil {
		return nil, ErrDeposed
	}
	return addresses, nil
}

// listStoreAddresses returns the members, and the nodes that are about to become members.
func (n *Node) listStoreAddresses() []string {
	addresses := slices.Clone(n.group.RejoiningAddresses)
	for _, member := range n.group.Members {
		addresses = append(addresses, member.Address)
	}
	for address, p := range n.peers {
		if n.isInGroup(p) && p.report.AppliedIndex > 0 {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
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
	return true, n.saveLog(batch, false)
}
