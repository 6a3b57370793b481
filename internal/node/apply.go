package node

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// handleReady processes one raft.Ready. A leader's messages go out first, so that its followers write to their
// disks while it writes to its own. Any message that reports this node's own log is sent after the fsync.
func (n *Node) handleReady(ready raft.Ready) error {
	n.getLeadership()
	for _, message := range ready.Messages {
		if isFromLeader(message) {
			n.sendRaftMessage(message)
		}
	}
	// Entries that this node has stored before need not wait for the next fsync.
	committed, storedCount := ready.CommittedEntries, 0
	if len(ready.Entries) > 0 && raft.IsEmptySnap(ready.Snapshot) {
		for storedCount < len(committed) && committed[storedCount].GetIndex() < ready.Entries[0].GetIndex() {
			storedCount++
		}
	}
	if l := n.getLeadership(); l != nil {
		l.recordReads(ready.ReadStates)
	}
	if err := n.applyEntries(committed[:storedCount]); err != nil {
		return err
	}
	if err := n.persistLog(ready); err != nil {
		return err
	}
	for _, message := range ready.Messages {
		if !isFromLeader(message) {
			n.sendRaftMessage(message)
		}
	}
	if err := n.applyEntries(committed[storedCount:]); err != nil {
		return err
	}
	n.raft.Advance(ready)
	n.publishLeader()
	return nil
}

func isFromLeader(message *raftpb.Message) bool {
	kind := message.GetType()
	return kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap
}

func (n *Node) persistLog(ready raft.Ready) error {
	hasSnapshot := !raft.IsEmptySnap(ready.Snapshot)
	if !hasSnapshot && len(ready.Entries) == 0 && raft.IsEmptyHardState(ready.HardState) {
		return nil
	}
	batch := n.options.Store.NewBatch()
	if hasSnapshot {
		if err := n.installSnapshot(batch); err != nil {
			return err
		}
	}
	if state := n.log.state; !raft.IsEmptyHardState(ready.HardState) {
		state.Term, state.Vote, state.CommitIndex = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
	}
	replacesEntries := hasSnapshot || len(ready.Entries) > 0 && ready.Entries[0].GetIndex() <= n.log.state.LastIndex
	n.log.appendEntries(batch, ready.Entries)
	if err := n.saveLog(batch, ready.MustSync || hasSnapshot); err != nil {
		return err
	}
	n.recordEntries(ready.Entries, replacesEntries)
	if len(ready.Entries) > 0 {
		n.copyProblem = ""
	}
	return nil
}

func (n *Node) saveLog(batch *store.Batch, needsSync bool) error {
	n.log.save(batch)
	if err := n.options.Store.Apply(batch); err != nil || !needsSync {
		return err
	}
	n.log.syncedCommitIndex = n.log.state.CommitIndex // A failure ends Run.
	n.logSync.startedAt.Store(int64(n.options.Clock.Now()))
	defer n.logSync.recordEnd(n.options.Clock)
	return n.options.Store.Sync()
}

// applyEntries applies committed entries to the store. Their writes need no fsync: the log has the entries, and the applied
// position is in the same batch as their writes.
func (n *Node) applyEntries(entries []*raftpb.Entry) error {
	if len(entries) > 0 {
		batch := n.options.Store.NewBatch()
		for _, entry := range entries {
			if err := n.addEntry(batch, entry); err != nil {
				return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
			}
		}
		batch.PutGroupState(wire.Encode(n.group))
		n.compactLog(batch)
		err := n.options.Store.Apply(batch)
		if err == nil && slices.ContainsFunc(entries, isMemberChange) {
			err = n.options.Store.Sync() // The guard waits for the stored members before any entry is applied again.
		}
		if err != nil {
			return err
		}
	}
	if l := n.getLeadership(); l != nil {
		l.releaseEntries(entries)
	} else if status := n.raft.BasicStatus(); status.RaftState == raft.StateLeader && status.GetTerm() == n.group.Applied.Term && !n.isStopping {
		if !n.isSteppingDown() && !n.transferLeadershipOnProblem() {
			n.startLeadership()
		}
	}
	return nil
}

func (n *Node) addEntry(batch *store.Batch, entry *raftpb.Entry) error {
	n.group.Applied = &pb.LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
	switch {
	case entry.GetType() == raftpb.EntryConfChange:
		return n.applyMemberChange(entry.GetData())
	case hasWrites(entry):
		return batch.AddEntry(entry.GetData())
	default:
		return nil
	}
}

func hasWrites(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0
}

// compactLog removes old log entries, a tenth of the retained count at a time. A leader keeps the entries that a
// responsive node still needs after its snapshot, because that node could otherwise never catch up.
func (n *Node) compactLog(batch *store.Batch) {
	retainedCount, applied := n.options.RetainedEntryCount, n.group.Applied.Index
	if applied <= n.log.getCompactedIndex()+retainedCount+retainedCount/10 {
		return
	}
	index := applied - retainedCount
	if n.leadership != nil {
		n.raft.WithProgress(func(nodeID uint64, _ raft.ProgressType, progress tracker.Progress) {
			if n.isFollowing(n.findPeerByID(nodeID)) && max(progress.Match, progress.PendingSnapshot) >= n.log.getCompactedIndex() {
				index = min(index, max(progress.Match, progress.PendingSnapshot))
			}
		})
	}
	if index > n.log.getCompactedIndex() {
		n.log.compact(batch, index)
		n.log.save(batch)
	}
}
