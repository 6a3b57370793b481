package node

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A member can return with an earlier release after the server has stored its first room of event.LatestRoomVersion. It
// follows and votes, but would exit as the leader. So the other nodes do not hand the leadership to it, and vote for it only
// to get entries that they all lack. They then store its log without acknowledging the entry of its term, and ignore it. It
// commits nothing, so it starts no Leadership, and it steps down with a log that is no longer than theirs.

// OutdatedProblem is the NodeStatus.Problem of such a member.
const OutdatedProblem = "it can neither lead nor restart until it is upgraded, because its release lacks the version of the server's rooms"

// isOutdated reports whether the release of p, which may be nil, would fail on the store's rooms once it is elected.
func (n *Node) isOutdated(p *peer) bool {
	return p != nil && p.report.GetRoomVersion() < event.LatestRoomVersion && (n.options.Store.ReadHasLatestRooms() || n.hasUnappliedLatestRooms())
}

// hasUnappliedLatestRooms reports whether the next leader would commit the first room of event.LatestRoomVersion. This node may get
// that entry only from an outdated leader, but it stores it before it acknowledges the entry of that leader's term.
func (n *Node) hasUnappliedLatestRooms() bool {
	if n.leadership != nil || n.findLeaderPeer() != nil {
		return false // Only an election needs the result, and the status would read the log at each tick.
	}
	entries, _ := n.log.Entries(n.group.Applied.Index+1, n.log.state.LastIndex+1, math.MaxUint64) // A read error fails the store.
	return slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return hasWrites(entry) && store.AddsLatestRooms(entry.GetData()) })
}

// isAheadOfUpgradedNodes reports whether entry is beyond the logs of this node and of each reachable voter that can lead.
func (n *Node) isAheadOfUpgradedNodes(entry *pb.LogPosition) bool {
	return comparePositions(entry, n.log.getLastEntry()) > 0 && !slices.ContainsFunc(n.listVoters(), func(address string) bool {
		p := n.peers[address]
		return p != nil && n.isInGroup(p) && !n.isOutdated(p) && comparePositions(p.report.LastEntry, entry) >= 0
	})
}

// wouldStartOutdatedLeader reports whether p, Raft's leader in term, is outdated and would start its Leadership once it commits
// this node's entry at index.
func (n *Node) wouldStartOutdatedLeader(p *peer, term, index uint64) bool {
	if p == nil || p.report.GetIsLeader() || !n.isOutdated(p) {
		return false
	}
	entryTerm, _ := n.log.Term(index) // It is zero for a compacted entry.
	return entryTerm == term
}

func (n *Node) isForbiddenAcknowledgement(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject() &&
		n.wouldStartOutdatedLeader(n.findPeerByID(message.GetTo()), message.GetTerm(), message.GetIndex())
}

// trimForOutdatedNode removes from message the entries that the leader's successor has yet to acknowledge, if p is outdated.
// With the longer log, p would vote for no node that can lead. A successor that lags or has a problem delays no commit.
func (n *Node) trimForOutdatedNode(p *peer, message *raftpb.Message) {
	if message.GetType() != raftpb.MsgApp || n.leadership == nil || !n.leadership.Store.HasLatestRooms() || !n.isOutdated(p) {
		return
	}
	successor := n.findSuccessor()
	if !n.isFollowing(successor) || n.describeProblem(successor, n.findMember(successor.address)) != "" {
		return
	}
	storedIndex := n.getProgress(successor.report.NodeId).Match
	count := slices.IndexFunc(message.Entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() > storedIndex })
	if count >= 0 && storedIndex >= n.group.Applied.Index {
		message.Entries = message.Entries[:count]
	}
}
