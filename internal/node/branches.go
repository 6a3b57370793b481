package node

import (
	"cmp"
	"errors"

	"go.etcd.io/raft/v3"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An election with a rolled-back node can split the log into two branches that both have committed entries. Their terms
// do not order them, because each side may have skipped terms without the other. So no node supports another branch
// than its own. The branch of a majority then elects the leader, and the other nodes leave theirs (guard.go).
//
// If a majority is up, and no branch has one, the outranked nodes yield: they vote as unverified nodes, and copy the new leader's
// store under their old IDs, because it needs them for its first commit. It serves once it has replayed their records.

// yieldDelay is how long such a majority has no leader before that. Any branch with a majority has elected one by then.
const yieldDelay = 3 * electionTimeout

// branchConflict is the state of a node that may have to yield.
type branchConflict struct {
	// startedAt is zero unless an outranking branch is part of a majority without a leader.
	startedAt clock.Time
	// isYielding is set from yieldDelay after that, until the node follows a leader or the conflict ends.
	isYielding bool
}

// advance runs at each tick of n.
func (c *branchConflict) advance(n *Node) {
	reportCount, majority := n.countReports(n.listVoters())
	// The leader's first entry commits, and with it its reports begin, only when this node has the copy.
	isCopying := c.isYielding && n.now.Sub(n.guard.lastLeaderContactAt) < electionTimeout && n.findLeaderPeer() == nil
	hasConflict := reportCount+1 >= majority && n.countVoters(n.isOnOtherBranch) > 0 && n.countVoters(func(p *peer) bool { return p.report.HasLeader }) == 0
	if !hasConflict && !isCopying {
		*c = branchConflict{}
		return
	}
	if c.startedAt = cmp.Or(c.startedAt, n.now); n.now.Sub(c.startedAt) < yieldDelay {
		return
	}
	if !c.isYielding {
		n.options.Logger.Warn("no branch of the log has a majority, so this node supports the other branch, and will send its leader the records of its own")
	}
	if n.guard.clearVerification(); !c.isYielding {
		n.options.Logger.Warn("no branch of the log has a majority, so this node supports the other branch, and will send its leader the records of its own")
		c.isYielding, n.guard.isContinuous = true, false
		n.sendReports() // They precede the vote.
	}
}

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
		case p.isRefused():
			return "this node reaches no leader, and no majority may include " + describeRefusal(p)
		case n.isInGroup(p) && (n.isOnOtherBranch(p) || n.outranksBranchOf(p)):
			return "node " + address + " has another branch of the log since a rollback, and no branch has a majority; " +
				"if that lasts, start the missing nodes"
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
