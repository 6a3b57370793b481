package node

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The first Leadership of this release migrates the store to storeFormat, which earlier ones would misread. No node of those
// ever stores that entry: a leader whose log may have it sends its messages in a field that they drop. Once the entry
// is committed, Raft therefore elects no such node.
//
// Until a majority of the voters are upgraded, the entry could not be committed. An upgraded node that wins an election then
// starts no Leadership. It replicates its log, and transfers the leadership to a node of release 0.3.

const (
	// storeFormat is store.FormatVersion. Each new format needs its own field in wrapRaftMessage.
	storeFormat = 7
	// minRoomVersion is the NodeReport.room_version of release 0.3. Earlier releases do not report the branch of their logs.
	minRoomVersion = 3

	// OutdatedProblem is the NodeStatus.Problem of a node that is refused for its release.
	OutdatedProblem = "its release is too old to take part in this server; upgrade it"
	minorityProblem = "it leads only once a majority of the nodes are upgraded"
)

// isOutdated reports whether p has reported an earlier store format.
func (p *peer) isOutdated() bool { return p.report != nil && p.report.StoreFormat < storeFormat }

// mayHaveNewFormat reports whether the log may have an entry of storeFormat, including one that is not stored yet.
func (n *Node) mayHaveNewFormat() bool {
	return n.hasGroupState() && (n.hasNewFormat || n.raft != nil && n.servedTerm == n.raft.BasicStatus().GetTerm())
}

// isRefused reports whether p can take no part until it is upgraded.
func (n *Node) isRefused(p *peer) bool {
	return p.unsupportedRelease != "" || p.isOutdated() && n.mayHaveNewFormat()
}

// loadFormat sets n.hasNewFormat from the stored rows and entries.
func (n *Node) loadFormat() error {
	version, err := n.options.Store.ReadFormatVersion()
	if n.hasNewFormat = version >= storeFormat; n.hasNewFormat || err != nil {
		return err
	}
	entries, err := n.log.Entries(n.group.Applied.Index+1, n.log.state.LastIndex+1, math.MaxUint64)
	n.hasNewFormat = slices.ContainsFunc(entries, writesNewFormat)
	return err
}

func writesNewFormat(entry *raftpb.Entry) bool {
	return hasWrites(entry) && store.FindEntryFormat(entry.GetData()) >= storeFormat
}

// lacksUpgradedMajority reports whether the voters that this node hears need one of release 0.3 to form a majority.
func (n *Node) lacksUpgradedMajority() bool {
	upgradedCount := 1 + n.countVoters(func(p *peer) bool { return !p.isOutdated() })
	return n.countVoters((*peer).isOutdated) > 0 && upgradedCount <= len(n.listVoters())/2
}

// wrapRaftMessage returns message as a NodeMessage.
func (n *Node) wrapRaftMessage(message *raftpb.Message) *pb.NodeMessage {
	wrapped := n.newMessage()
	if (isFromLeader(message) || message.GetType() == raftpb.MsgTimeoutNow) && n.mayHaveNewFormat() {
		wrapped.Body = &pb.NodeMessage_Format7RaftMessage{Format7RaftMessage: wire.Encode(message)}
	} else {
		wrapped.Body = &pb.NodeMessage_RaftMessage{RaftMessage: wire.Encode(message)}
	}
	return wrapped
}

// unwrapRaftMessage returns an empty message if wrapped has another body.
func unwrapRaftMessage(wrapped *pb.NodeMessage) (*raftpb.Message, error) {
	message, encoded := &raftpb.Message{}, wrapped.GetFormat7RaftMessage()
	if encoded == nil {
		encoded = wrapped.GetRaftMessage()
	}
	if encoded == nil {
		encoded = wrapped.GetFormat6RaftMessage()
	}
	return message, proto.Unmarshal(encoded, message)
}

// checkRelease records whether the sender of report is older than release 0.3, and returns false if so. Such a node counts as silent.
func (n *Node) checkRelease(p *peer, report *pb.NodeReport) bool {
	if report.RoomVersion >= minRoomVersion {
		p.unsupportedRelease = ""
		return true
	}
	if p.unsupportedRelease == "" {
		n.options.Logger.Error("a node is refused, because this release works only beside release 0.3 or later", "node", p.address, "release", report.Version)
	}
	p.report, p.unsupportedRelease = nil, fmt.Sprintf("%.64s (before 0.3)", report.Version)
	return false
}

// describeRefusal returns why p takes no part. isRefused must hold.
func describeRefusal(p *peer) string {
	return fmt.Sprintf("node %s, which runs %s and must be upgraded", p.address, p.getRelease())
}

func (p *peer) getRelease() string {
	if p.unsupportedRelease != "" {
		return p.unsupportedRelease
	}
	return p.report.GetVersion()
}

// adaptReport returns report for p. A refused node is told that the leader does not hear it, so it is not ready, says why, and sends
// its devices to the other nodes.
func (n *Node) adaptReport(p *peer, report *pb.NodeReport) *pb.NodeReport {
	if !report.IsLeader || !n.isRefused(p) {
		return report
	}
	adapted := proto.CloneOf(report)
	adapted.UnreadyReason = OutdatedProblem
	adapted.Nodes = slices.DeleteFunc(adapted.Nodes, func(listed *pb.NodeStatus) bool { return listed.Address == p.address })
	adapted.Nodes = append(adapted.Nodes, &pb.NodeStatus{Address: p.address, Version: p.getRelease(), Problem: OutdatedProblem})
	return adapted
}
