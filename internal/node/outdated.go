package node

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rollcall/rollcall/internal/event"
)

// A member can return with an earlier release after the server has stored its first room of event.LatestRoomVersion. It
// follows and votes, but would exit as the leader. So the other nodes neither vote for it nor hand the leadership to it.

// OutdatedProblem is the NodeStatus.Problem of such a member.
const OutdatedProblem = "it can neither lead nor restart until it is upgraded, because its release lacks the version of the server's rooms"

// isOutdated reports whether the release of p, which may be nil, would fail on the store's rooms once it is elected.
func (n *Node) isOutdated(p *peer) bool {
	return p != nil && p.report.GetRoomVersion() < event.LatestRoomVersion && n.options.Store.ReadHasLatestRooms()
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
