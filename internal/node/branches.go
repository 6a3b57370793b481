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

// outranksWithout reports whether the log would win an election against one that ends with committed, although it lacks that entry.
func (l *raftLog) outranksWithout(committed *pb.LogPosition) bool {
	if comparePositions(l.getLastEntry(), committed) < 0 {
		return false
	}
	term, err := l.Term(committed.Index)
	if errors.Is(err, raft.ErrCompacted) {
		return l.state.TermStarts[0].Term < committed.Term
	}
	return term != committed.Term
}

// getReportedLog returns the positions of the log of p, which may be nil. It returns nil before a report.
func (p *peer) getReportedLog() *raftLog {
	if p == nil || len(p.report.GetTermStarts()) == 0 {
		return nil
	}
	return &raftLog{state: &pb.NodeState{TermStarts: p.report.TermStarts, LastIndex: p.report.LastEntry.GetIndex(), CommitIndex: p.report.AppliedIndex}}
}

// isOnOtherBranch reports whether the log of p, which may be nil, outranks this node's committed entries without having them.
func (n *Node) isOnOtherBranch(p *peer) bool {
	reported := p.getReportedLog()
	return reported != nil && reported.outranksWithout(n.log.getCommittedEntry())
}

// isMajorityOnBranch reports whether a majority of the voters count: this node if isSelfCounted, and each reachable one
// on its branch for which isCounted holds.
func (n *Node) isMajorityOnBranch(isSelfCounted bool, isCounted func(*peer) bool) bool {
	count := 0
	for _, member := range n.group.Members {
		switch p := n.findPeerByID(member.NodeId); {
		case !member.IsVoter:
		case member.NodeId == n.log.state.NodeId:
			count += countTrue(isSelfCounted)
		case p != nil && n.isInGroup(p) && !n.isOnOtherBranch(p):
			count += countTrue(isCounted(p))
		}
	}
	return count > len(n.listVoters())/2
}

// outranksBranchOf reports whether this node's log outranks the committed entries of p, which may be nil, without having them.
func (n *Node) outranksBranchOf(p *peer) bool {
	reported := p.getReportedLog()
	return reported != nil && p.groupID == n.log.state.GroupId && n.log.outranksWithout(reported.getCommittedEntry())
}

// recordOutrankedBranch runs for each report, and so before this node answers p with its term. That closes the gap in
// terms by which keepOrphanedRecords would recognize the branch of p.
func (n *Node) recordOutrankedBranch(p *peer) error {
	if n.log.state.HasOutrankedBranch || !n.outranksBranchOf(p) {
		return nil
	}
	n.log.state.HasOutrankedBranch = true
	return n.saveLog(n.options.Store.NewBatch(), true)
}

// describeMissingLeader returns why a node that takes part has no leader.
func (n *Node) describeMissingLeader() string {
	for _, address := range n.listVoters() {
		switch p := n.peers[address]; {
		case p == nil:
		case n.isRefused(p):
			return "this node reaches no leader, and no majority may include " + describeRefusal(p)
		case n.isInGroup(p) && (n.isOnOtherBranch(p) || n.outranksBranchOf(p)):
			return "node " + address + " has another branch of the log since a rollback, and no branch has a majority; " +
				"start the missing nodes, or if their disks are lost, run `rollcall node detach` on the node that served last"
		}
	}
	return "this node reaches no leader; a majority of the nodes must be up"
}

// getCompactedEntry returns the last entry that p, which may be nil, has compacted, or nil if that is unknown.
func (p *peer) getCompactedEntry() *pb.LogPosition {
	if reported := p.getReportedLog(); reported != nil {
		return reported.state.TermStarts[0]
	}
	return nil
}
