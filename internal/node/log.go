package node

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// raftLog is the replicated log and the node's own state, in the store. Its changes take effect with a batch that includes save.
type raftLog struct {
	store *store.Store
	state *pb.NodeState
	// syncedCommitIndex is the commit index that the last fsync of Run has stored.
	syncedCommitIndex uint64
	// readError is set once Entries has found the stored log damaged, at which Raft panics.
	readError error
}

// comparePositions orders two logs by their last entries, as an election does.
func comparePositions(a, b *pb.LogPosition) int {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex()))
}

func (l *raftLog) save(batch *store.Batch) { batch.PutNodeState(wire.Encode(l.state)) }

func (l *raftLog) getCompactedIndex() uint64 { return l.state.TermStarts[0].Index }

func (l *raftLog) getLastEntry() *pb.LogPosition {
	return &pb.LogPosition{Term: l.state.TermStarts[len(l.state.TermStarts)-1].Term, Index: l.state.LastIndex}
}

// hasEntry reports whether the log has or had an entry. A position without a term matches by its index.
func (l *raftLog) hasEntry(position *pb.LogPosition) bool {
	term, err := l.Term(position.GetIndex())
	return errors.Is(err, raft.ErrCompacted) || err == nil && (term == position.GetTerm() || position.GetTerm() == 0)
}

// appendEntries replaces the entries from the first of entries on.
func (l *raftLog) appendEntries(batch *store.Batch, entries []*raftpb.Entry) {
	for _, entry := range entries {
		state, index := l.state, entry.GetIndex()
		if index <= state.LastIndex {
			batch.DeleteLogEntries(index, state.LastIndex+1)
			state.TermStarts = slices.DeleteFunc(state.TermStarts, func(start *pb.LogPosition) bool { return start.Index >= index })
		}
		if entry.GetTerm() != l.getLastEntry().Term {
			state.TermStarts = append(state.TermStarts, &pb.LogPosition{Term: entry.GetTerm(), Index: index})
		}
		batch.PutLogEntry(index, wire.Encode(entry))
		state.LastIndex = index
	}
}

// reset empties the log, which then continues after applied.
func (l *raftLog) reset(batch *store.Batch, applied *pb.LogPosition) {
	batch.DeleteLogEntries(0, math.MaxUint64)
	l.state.TermStarts, l.state.LastIndex, l.state.CommitIndex = []*pb.LogPosition{applied}, applied.Index, applied.Index
	if applied.Term > l.state.Term {
		l.state.Term, l.state.Vote = applied.Term, raft.None
	}
}

// compact deletes the entries up to index, which is in the log.
func (l *raftLog) compact(batch *store.Batch, index uint64) {
	term, _ := l.Term(index)
	batch.DeleteLogEntries(l.getCompactedIndex(), index+1)
	later := slices.DeleteFunc(l.state.TermStarts, func(start *pb.LogPosition) bool { return start.Index <= index })
	l.state.TermStarts = slices.Insert(later, 0, &pb.LogPosition{Term: term, Index: index})
}

// Entries implements raft.Storage. Raft compares the errors by identity, so they are not wrapped.
func (l *raftLog) Entries(firstIndex, endIndex, maxSize uint64) (entries []*raftpb.Entry, err error) {
	if firstIndex <= l.getCompactedIndex() {
		return nil, raft.ErrCompacted
	}
	if endIndex > l.state.LastIndex+1 {
		return nil, raft.ErrUnavailable
	}
	size, isFull := uint64(0), false
	err = l.store.ScanLogEntries(firstIndex, endIndex, func(encoded []byte) (bool, error) {
		size += uint64(len(encoded))
		isFull = size > maxSize && len(entries) > 0
		entry := &raftpb.Entry{}
		isNext := !isFull && proto.Unmarshal(encoded, entry) == nil && entry.GetIndex() == firstIndex+uint64(len(entries))
		if isNext {
			entries = append(entries, entry)
		}
		return isNext, nil
	})
	if missingIndex := firstIndex + uint64(len(entries)); err == nil && !isFull && missingIndex < endIndex {
		l.readError = fmt.Errorf("entry %d of the node's Raft log is missing or damaged; start this node with an empty data_directory: %w", missingIndex, raft.ErrUnavailable)
		return nil, raft.ErrUnavailable
	}
	return entries, err
}

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	if index > l.state.LastIndex {
		return 0, raft.ErrUnavailable
	}
	for _, start := range slices.Backward(l.state.TermStarts) {
		if start.Index <= index {
			return start.Term, nil
		}
	}
	return 0, raft.ErrCompacted
}

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.state.LastIndex, nil }

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.getCompactedIndex() + 1, nil }

// raftStorage completes raft.Storage with the applied state.
type raftStorage struct {
	*raftLog
	node *Node
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.state.CommitIndex)}, s.getConfiguration(), nil
}

// Snapshot describes the store as it is now. sendSnapshot adds its rows.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	applied := s.node.group.Applied
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: s.getConfiguration(), Index: new(applied.Index), Term: new(applied.Term)}}, nil
}

func (s raftStorage) getConfiguration() *raftpb.ConfState {
	configuration := raftpb.EnsureConfState(nil)
	for _, member := range s.node.group.Members {
		if member.IsVoter {
			configuration.Voters = append(configuration.Voters, member.NodeId)
		} else {
			configuration.Learners = append(configuration.Learners, member.NodeId)
		}
	}
	return configuration
}
