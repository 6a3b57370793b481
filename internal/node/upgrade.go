package node

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A node of a release that cannot read storeFormat counts as silent. It never stores an entry or a vote of this release, because
// each Raft message is sent in a field that it drops.

const (
	// storeFormat is store.FormatVersion. Each new format needs its own field in wrapRaftMessage.
	storeFormat = 7

	// OutdatedProblem is the NodeStatus.Problem of a node that is refused for its release.
	OutdatedProblem = "its release is too old to take part in this server; upgrade it"
)

// isRefused reports whether p can take no part until it is upgraded. Such a node is not reachable.
func (p *peer) isRefused() bool { return p.unsupportedRelease != "" }

// wrapRaftMessage returns message as a NodeMessage.
func (n *Node) wrapRaftMessage(message *raftpb.Message) *pb.NodeMessage {
	wrapped := n.newMessage()
	wrapped.Body = &pb.NodeMessage_Format7RaftMessage{Format7RaftMessage: wire.Encode(message)}
	return wrapped
}

// unwrapRaftMessage returns an empty message if wrapped has another body.
func unwrapRaftMessage(wrapped *pb.NodeMessage) (*raftpb.Message, error) {
	message, encoded := &raftpb.Message{}, wrapped.GetFormat7RaftMessage()
	if encoded == nil {
		encoded = wrapped.GetRaftMessage()
	}
	return message, proto.Unmarshal(encoded, message)
}

// checkRelease records whether the sender of report is older than release 0.4, and returns false if so.
func (n *Node) checkRelease(p *peer, report *pb.NodeReport) bool {
	if report.StoreFormat >= storeFormat {
		p.unsupportedRelease = ""
		return true
	}
	if !p.isRefused() {
		n.options.Logger.Error("a node is refused, because this release works only beside release 0.4 or later", "node", p.address, "release", report.Version)
	}
	p.report, p.unsupportedRelease = nil, fmt.Sprintf("%.64s (0.3 or earlier)", report.Version)
	return false
}

// describeRefusal returns why p takes no part. isRefused must hold.
func describeRefusal(p *peer) string {
	return fmt.Sprintf("node %s, which runs %s and must be upgraded", p.address, p.getRelease())
}

func (p *peer) getRelease() string {
	if p.isRefused() {
		return p.unsupportedRelease
	}
	return p.report.GetVersion()
}

// adaptReport returns report for p. A refused node is told that the leader does not hear it, so it is not ready, says why, and sends
// its devices to the other nodes.
func (p *peer) adaptReport(report *pb.NodeReport) *pb.NodeReport {
	if !report.IsLeader || !p.isRefused() {
		return report
	}
	adapted := proto.CloneOf(report)
	adapted.UnreadyReason = OutdatedProblem
	adapted.Nodes = slices.DeleteFunc(adapted.Nodes, func(listed *pb.NodeStatus) bool { return listed.Address == p.address })
	adapted.Nodes = append(adapted.Nodes, &pb.NodeStatus{Address: p.address, Version: p.getRelease(), Problem: OutdatedProblem})
	return adapted
}
