package node

import (
	"errors"

	"go.etcd.io/raft/v3"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An election with a rolled-back node can split the log into two branches that both have committed entries. Their terms
// do not order them, because each side may have skipped terms without the other. So no node supports another branch
// than its own. The branch of a majority then elects the leader, and the other nodes leave theirs (guard.go).

// getCommittedEntry returns the last entry that the log knows to be committed.
func (l *raftLog) getCommittedEntry() *pb.LogPosition {
	term, _ := l.Term(l.state.CommitIndex) // The log has it.
	return &pb.LogPosition{Term: term, Index: l.state.CommitIndex}
}

// isOnOtherBranch reports whether the log of p, which may be nil, would win an election against this node's committed
// entries although it lacks one of them. It is false for a node of version 0.2, which does not report its terms.
func (n *Node) isOnOtherBranch(p *peer) bool {
	committed := n.log.getCommittedEntry()
	if p == nil || len(p.report.GetTermStarts()) == 0 || comparePositions(p.report.LastEntry, committed) < 0 {
		return false
	}
	reported := &raftLog{state: &pb.NodeState{TermStarts: p.report.TermStarts, LastIndex: p.report.LastEntry.GetIndex()}}
	term, err := reported.Term(committed.Index)
	if errors.Is(err, raft.ErrCompacted) {
		return p.getCompactedEntry().Term < committed.Term
	}
	return term != committed.Term
}

// getCompactedEntry returns the last entry that p, which may be nil, has compacted, or nil if that is unknown.
func (p *peer) getCompactedEntry() *pb.LogPosition {
	if p == nil || len(p.report.GetTermStarts()) == 0 {
		return nil
	}
	return p.report.TermStarts[0]
}
