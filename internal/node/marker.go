package node

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rollcall/rollcall/internal/platform/marker"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A node's log is continuous if the node was verified earlier in this boot, and has since lost entries and taken writes only
// from leaders with every committed entry. Options.Marker has the end of such a log, so a restart of the process keeps that property.
// A majority of continuous logs has every committed entry, even if too few nodes run for the guard to verify one. A leader's own log
// stays continuous only if it covers such a majority or is verified, so its report tells the followers whether it has every entry.

// loadMarker sets guard.isContinuous at the start. A log that ends before the marker has been rolled back, so it gets
// the mark of a copy (copies.go).
func (n *Node) loadMarker() error {
	position := n.options.Marker.GetPosition()
	nodeID, term := binary.BigEndian.Uint64(position.Segment[:]), binary.BigEndian.Uint64(position.Segment[8:])
	n.guard.isContinuous = position.Index > 0 && !n.options.Marker.IsOutdated() && nodeID == n.log.state.NodeId && n.log.hasEntry(&pb.LogPosition{Term: term, Index: position.Index})
	if nodeID != n.log.state.NodeId || position.Index <= n.log.getLastEntry().GetIndex() || n.guard.hasCopyMark {
		return nil
	}
	n.options.Logger.Warn("the marker shows that the data directory is old, so this node waits for every mirror if it leads before it has caught up")
	n.guard.hasCopyMark = true
	return n.options.Store.MarkNodeCopy()
}

// recordEntries follows the sync of entries, and precedes their acknowledgement.
func (n *Node) recordEntries(entries []*raftpb.Entry, replacesEntries bool) {
	isLeader := n.leadership != nil && n.leadership.term == n.log.state.Term
	if !isLeader && (replacesEntries || slices.ContainsFunc(entries, hasWrites)) {
		// A leader without a Leadership sends only entries of its own continuous log, and appending those loses nothing.
		leader := n.findPeerByID(n.raft.BasicStatus().Lead)
		n.guard.isContinuous = n.guard.isContinuous && leader != nil && leader.report.GetIsContinuous() && (!replacesEntries || leader == n.findLeaderPeer())
	}
	n.updateMarker()
}

func (n *Node) updateMarker() {
	n.guard.isContinuous = n.guard.isVerified || n.guard.isContinuous && n.hasGroupState()
	var position marker.Position
	if last := n.log.getLastEntry(); n.guard.isContinuous {
		position.Index = last.GetIndex()
		binary.BigEndian.PutUint64(position.Segment[:], n.log.state.NodeId)
		binary.BigEndian.PutUint64(position.Segment[8:], last.GetTerm())
	}
	if err := n.options.Marker.SetPosition(position); err != nil {
		n.options.Logger.Warn("the marker cannot be written, so a restart of most nodes waits for a quorum of mirrors", "error", err)
	}
}

// coversContinuousMajority reports whether this node's log has the continuous logs of a majority of the voters.
func (n *Node) coversContinuousMajority() bool {
	return n.isMajorityOnBranch(n.guard.isContinuous, func(p *peer) bool { return p.report.IsContinuous && n.log.hasEntry(p.report.LastEntry) })
}
