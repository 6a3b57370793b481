package node

import pb "github.com/rollcall/rollcall/proto/rollcall/v1"

// A node whose disk is a copy has a mark in its store until it is verified, and a leader with that mark waits for every
// mirror (Store.RestoreNodeCopy). Such a node may have forgotten committed entries, so it can elect an original that lacks
// them. The mark therefore spreads as the loss of verification does: from a voter to its candidate, and from a leader to its
// followers.

// inheritCopyMark marks this node if the unverified sender of message is marked. The mark is durable before the log has an
// entry of the new term, which would outrank the forgotten entries in every later election.
func (n *Node) inheritCopyMark(message *pb.NodeMessage) error {
	if !message.HasCopyMark || n.guard.hasCopyMark {
		return nil
	}
	n.options.Logger.Warn("the election depends on a copied data directory, so the leader waits for every mirror", "node", message.Address)
	n.guard.hasCopyMark = true
	return n.options.Store.MarkNodeCopy()
}

// mayLackLatestTerm reports whether this node is marked, and hears no majority of unmarked voters. A leader among those that it
// hears may then have been deposed in a term that the copies have forgotten, so the node must force an election.
func (n *Node) mayLackLatestTerm() bool {
	unmarkedCount := 0
	for _, member := range n.group.Members {
		p := n.findPeerByID(member.NodeId) // A node with a new database at a voter's address knows none of that voter's terms.
		unmarkedCount += countTrue(member.IsVoter && p != nil && n.isInGroup(p) && !p.hasCopyMark)
	}
	return n.guard.hasCopyMark && n.hasGroupState() && unmarkedCount <= len(n.listVoters())/2
}

// coversUnmarkedMajority reports whether a majority of the voters have no mark, and no log that is ahead of this node's. One of
// them has each committed entry that a copy has forgotten.
func (n *Node) coversUnmarkedMajority() bool {
	return n.isMajorityOnBranch(!n.guard.hasCopyMark, func(p *peer) bool {
		return !p.hasCopyMark && comparePositions(p.report.LastEntry, n.log.getLastEntry()) <= 0
	})
}
