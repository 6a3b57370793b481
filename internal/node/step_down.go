package node

import (
	"cmp"

	"go.etcd.io/raft/v3"
)

// SetProblem sets why this node should not lead, or nothing if problem is empty. It then leads only while no other
// voter is free of problems. Under such a leader it is not ready.
func (n *Node) SetProblem(problem string) { n.problem.Store(&problem) }

// getProblem returns why the server cannot rely on this node.
func (n *Node) getProblem() string {
	if n.raft == nil {
		return "it does not vote, because " + n.waitReason
	}
	return cmp.Or(*n.problem.Load(), n.copyProblem)
}

// findSuccessor returns the responsive voter with the longest log, preferring one without a problem and then a much faster one, or nil.
func (n *Node) findSuccessor() (successor *peer) {
	var successorIndex uint64
	for _, member := range n.group.Members {
		p := n.peers[member.Address]
		if !member.IsVoter || p == nil || !n.isInGroup(p) || p.report.IsStopping || p.report.NodeId != member.NodeId {
			continue
		}
		index, order := n.getProgress(member.NodeId).Match, 0
		if successor != nil {
			order = cmp.Or(countTrue(successor.report.Problem != "")-countTrue(p.report.Problem != ""), compareAvailability(p.report.Capacity, successor.report.Capacity))
		}
		if index > 0 && (order > 0 || order == 0 && index > successorIndex) {
			successor, successorIndex = p, index
		}
	}
	return successor
}

// transferLeadershipOnProblem makes another node the leader if this one has a problem, and the other has none and has caught up. The
// node must be Raft's leader.
func (n *Node) transferLeadershipOnProblem() bool {
	problem := n.getProblem()
	if problem == "" {
		return false
	}
	successor := n.findSuccessor()
	if successor == nil || successor.report.Problem != "" || n.getProgress(successor.report.NodeId).Match < n.group.Applied.Index {
		return false
	}
	n.options.Logger.Warn("handing the leadership to another node", "problem", problem, "successor", successor.address)
	n.transferLeadershipTo(successor)
	return true
}

func (n *Node) transferLeadershipTo(successor *peer) {
	n.endLeadership()
	n.endedTerm, n.endedAt = n.raft.BasicStatus().GetTerm(), n.now
	n.publishLeader()
	n.raft.TransferLeader(successor.report.NodeId)
}

// isSteppingDown reports whether the node is Raft's leader in a term in which it serves no more. It then sends no heartbeat, so
// that the others hold an election if the transfer fails.
func (n *Node) isSteppingDown() bool {
	status := n.raft.BasicStatus()
	return status.RaftState == raft.StateLeader && status.GetTerm() == n.endedTerm
}

// completeStepDown makes the node a follower if no other has taken over, since a leader gives no vote. Raft has no call for
// that, so it starts again from the stored state.
func (n *Node) completeStepDown() error {
	if n.isSteppingDown() && n.now.Sub(n.endedAt) >= electionTimeout && !n.raft.HasReady() {
		return n.startRaft()
	}
	return nil
}
