package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ErrNotRemovable marks a refusal of RemoveNode.
var ErrNotRemovable = errors.New("the node cannot be removed")

// rejoinChangeID is the ConfChange.Id of a removal that adds to GroupState.rejoining_addresses.
const rejoinChangeID uint64 = 1

func (n *Node) findMember(address string) *pb.GroupMember {
	if index := slices.IndexFunc(n.group.Members, func(member *pb.GroupMember) bool { return member.Address == address }); index >= 0 {
		return n.group.Members[index]
	}
	return nil
}

func (n *Node) getProgress(nodeID uint64) (found tracker.Progress) {
	n.raft.WithProgress(func(visitedID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if visitedID == nodeID {
			found = progress
		}
	})
	return found
}

// reconcileMembers proposes one change that brings Raft's members closer to the nodes that send reports. A new
// node is added as a learner, and becomes a voter when it has caught up. A node that was wiped has a new ID, and
// one that was rolled back contradicts what Raft knows of its log, so the member at its address is removed first.
// Raft ignores a change while another is pending.
func (n *Node) reconcileMembers() {
	for _, p := range n.peers {
		if !n.isInGroup(p) || p.report.IsStopping {
			continue
		}
		switch member := n.findMember(p.address); {
		case member == nil:
			n.proposeMemberChange(newMemberChange(raftpb.ConfChangeAddLearnerNode, p.report.NodeId, p.address))
		case member.NodeId != p.report.NodeId || p.lostTerm == n.leadership.term:
			change := newMemberChange(raftpb.ConfChangeRemoveNode, member.NodeId, p.address)
			change.Id = new(rejoinChangeID)
			n.proposeMemberChange(change)
		case !member.IsVoter && n.getProgress(member.NodeId).Match >= max(p.catchUpIndex, 1):
			n.proposeMemberChange(newMemberChange(raftpb.ConfChangeAddNode, member.NodeId, p.address))
		default:
			p.catchUpIndex = n.group.Applied.Index
			continue
		}
		return
	}
}

func newMemberChange(kind raftpb.ConfChangeType, nodeID uint64, address string) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: kind.Enum(), NodeId: new(nodeID), Context: []byte(address)}
}

func (n *Node) proposeMemberChange(change *raftpb.ConfChange) {
	// A change that Raft drops is proposed again by a later tick.
	_ = n.raft.ProposeConfChange(change)
}

func (n *Node) applyMemberChange(encoded []byte) error {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(encoded, change); err != nil {
		return err
	}
	n.raft.ApplyConfChange(change)
	address := string(change.GetContext())
	n.group.Members = slices.DeleteFunc(n.group.Members, func(member *pb.GroupMember) bool { return member.NodeId == change.GetNodeId() })
	if change.GetType() != raftpb.ConfChangeRemoveNode {
		n.group.Members = append(n.group.Members, &pb.GroupMember{NodeId: change.GetNodeId(), Address: address, IsVoter: change.GetType() == raftpb.ConfChangeAddNode})
	}
	n.group.RejoiningAddresses = slices.DeleteFunc(n.group.RejoiningAddresses, func(other string) bool { return other == address })
	if change.GetId() == rejoinChangeID {
		n.group.RejoiningAddresses = append(n.group.RejoiningAddresses, address)
	}
	p := n.ensurePeer(address)
	if p != nil {
		p.lostTerm = 0
	}
	n.options.Logger.Info("the nodes have changed", "change", change.GetType().String(), "address", address)
	return nil
}

// RemoveNode removes the stopped node at address. It needs the leader, and returns when the change is committed.
func (n *Node) RemoveNode(ctx context.Context, address string) error {
	// A node that has just exited stays reachable for silenceTimeout.
	refusesAt := n.options.Clock.Now().Add(2 * silenceTimeout)
	for isFirst := true; ; isFirst = false {
		var refusal error
		var isRemoved bool
		err := n.call(ctx, func() error {
			member, p := n.findMember(address), n.peers[address]
			switch isRemoved = member == nil && !slices.Contains(n.group.RejoiningAddresses, address); {
			case n.getLeadership() == nil:
				refusal = ErrDeposed
			case isRemoved && isFirst:
				refusal = fmt.Errorf("%w: no node has the address %.80q", ErrNotRemovable, address)
			case isRemoved:
			case p != nil && n.isReachable(p) && n.now < refusesAt:
			case address == n.options.Address || p != nil && n.isReachable(p):
				refusal = fmt.Errorf("%w: node %s is running, and would join again; stop it first", ErrNotRemovable, address)
			default:
				// Raft ignores the zero ID of a rejoining address.
				n.proposeMemberChange(newMemberChange(raftpb.ConfChangeRemoveNode, member.GetNodeId(), address))
			}
			return nil
		})
		if err != nil {
			return err
		}
		if refusal != nil || isRemoved {
			return refusal
		}
		_ = n.options.Clock.Sleep(ctx, tickInterval) // The next call returns the error.
	}
}

// HandOver begins a shutdown. The node no longer campaigns. If it leads and another voter is reachable, it ends its Leadership and
// makes that voter the leader. It returns when another node leads, or after one election timeout.
func (n *Node) HandOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	isTransferring := make(chan bool, 1)
	err := n.call(ctx, func() error { isTransferring <- n.transferLeadership(); n.sendReports(); return nil })
	hasStartedTransfer := err == nil && <-isTransferring
	if hasStartedTransfer {
		_, _ = n.AwaitLeader(ctx) // The others hold an election otherwise.
	}
}

func (n *Node) transferLeadership() bool {
	n.isStopping = true
	if n.raft == nil || n.getLeadership() == nil {
		return false
	}
	successor := n.findSuccessor()
	if successor != nil {
		n.transferLeadershipTo(successor)
	}
	return successor != nil
}
