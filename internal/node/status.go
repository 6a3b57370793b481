package node

import (
	"cmp"
	"context"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Leader is the node that leads one term, as this node knows it.
type Leader struct {
	// Address is empty while no node is known to lead.
	Address string
	// Leadership is set if the leader is this node.
	Leadership *Leadership
	// Context ends when this is no longer true.
	Context context.Context

	term   uint64
	cancel context.CancelFunc
}

// Status is what a node knew at its last tick.
type Status struct {
	IsLeader bool
	Term     uint64
	// IsCutOff is set if the node hears no majority, or if there is a leader and the two do not hear each other.
	IsCutOff bool
	// IsLeaderUnready is set while another node leads, and is not ready.
	IsLeaderUnready bool
	// UnreadyReason is empty if the node votes and has caught up, and its leader is ready.
	UnreadyReason string
	// Nodes is sorted by address, and read-only.
	Nodes []*pb.NodeStatus
	// DeviceURLs are those of the nodes that this one has heard of, members or not yet. It is sorted and read-only.
	DeviceURLs []string
	// HasOlderNode is set if a member has reported a release without event.LatestRoomVersion, and HasUnheardNode if one
	// has not reported since this node started.
	HasOlderNode, HasUnheardNode bool
}

// GetStatus returns the node's status as of its last tick, without blocking.
func (n *Node) GetStatus() Status { return *n.status.Load() }

// GetLeader returns the present leader, whose Address may be empty.
func (n *Node) GetLeader() *Leader { return n.leader.Load() }

// AwaitLeader returns the present leader, once there is one. It fails when ctx or Run ends.
func (n *Node) AwaitLeader(ctx context.Context) (*Leader, error) {
	for {
		leader := n.leader.Load()
		switch {
		case n.ctx.Err() != nil:
			return nil, errStopped
		case leader.Address != "":
			return leader, nil
		}
		select {
		case <-leader.Context.Done():
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (n *Node) newLeader(address string, term uint64) *Leader {
	leader := &Leader{Address: address, Leadership: n.leadership, term: term}
	leader.Context, leader.cancel = context.WithCancel(n.ctx)
	return leader
}

func (n *Node) publishLeader() {
	var address string
	var term uint64
	if l := n.leadership; l != nil {
		address, term = n.options.Address, l.term
	} else if p := n.findLeaderPeer(); p != nil {
		address, term = p.address, p.report.Term
	}
	if previous := n.leader.Load(); previous.Address != address || previous.term != term {
		n.leader.Store(n.newLeader(address, term))
		previous.cancel()
	}
}

func (n *Node) publishStatus() {
	defer n.publishLeader()
	status := &Status{IsLeader: n.leadership != nil, Term: n.log.state.Term, Nodes: n.listNodes(), IsCutOff: n.isCutOff()}
	leader, own := n.findLeaderPeer(), n.findMember(n.options.Address)
	if leader != nil {
		status.Nodes, status.IsLeaderUnready = leader.report.Nodes, leader.report.UnreadyReason != ""
	}
	switch {
	case n.isStopping:
		status.UnreadyReason = "this node is shutting down"
	case n.raft == nil:
		status.UnreadyReason = n.waitReason
	case status.IsLeader:
		status.UnreadyReason = *n.leadership.unreadyReason.Load()
	case leader == nil:
		status.UnreadyReason = "this node reaches no leader; a majority of the nodes must be up"
	default:
		status.UnreadyReason = leader.report.UnreadyReason
		if !n.guard.isVerified || !own.GetIsVoter() || own.GetNodeId() != n.log.state.NodeId {
			status.UnreadyReason = cmp.Or(status.UnreadyReason, "this node is catching up with the leader")
		}
	}
	status.DeviceURLs = []string{n.options.DeviceURL}
	for _, p := range n.peers {
		status.DeviceURLs = append(status.DeviceURLs, p.report.GetDeviceUrl())
	}
	status.DeviceURLs = slices.DeleteFunc(status.DeviceURLs, func(url string) bool { return url == "" })
	slices.Sort(status.DeviceURLs)
	for _, member := range n.group.Members {
		switch p := n.peers[member.Address]; {
		case member.Address == n.options.Address:
		case p == nil || p.report == nil:
			status.HasUnheardNode = true
		case p.report.RoomVersion < event.LatestRoomVersion:
			status.HasOlderNode = true
		}
	}
	n.status.Store(status)
}

func (n *Node) isCutOff() bool {
	if n.leadership != nil {
		return false
	}
	if leader := n.findLeaderPeer(); leader != nil {
		return slices.ContainsFunc(leader.report.Nodes, func(listed *pb.NodeStatus) bool { return listed.Address == n.options.Address && !listed.IsReachable })
	}
	for _, p := range n.peers {
		if n.isInGroup(p) && p.report.HasLeader {
			return true
		}
	}
	addresses := n.listVoters()
	if !n.hasGroupState() {
		addresses = n.options.Addresses
	}
	reportCount, majority := n.countReports(addresses)
	return reportCount+1 < majority
}

func (n *Node) listVoters() (addresses []string) {
	for _, member := range n.group.Members {
		if member.IsVoter {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}

func (n *Node) listNodes() (nodes []*pb.NodeStatus) {
	for _, member := range n.group.Members {
		listed := &pb.NodeStatus{Address: member.Address, IsVoter: member.IsVoter}
		if p := n.peers[member.Address]; p != nil {
			listed.IsReachable, listed.Version = n.isReachable(p), p.report.GetVersion()
		} else if member.Address == n.options.Address {
			listed.IsReachable, listed.IsLeader, listed.Version = true, n.leadership != nil, n.options.Version
		}
		if applied := n.group.Applied.Index; n.leadership != nil {
			listed.LagEntryCount = applied - min(applied, n.getProgress(member.NodeId).Match)
		}
		nodes = append(nodes, listed)
	}
	slices.SortFunc(nodes, func(a, b *pb.NodeStatus) int { return cmp.Compare(a.Address, b.Address) })
	return nodes
}
