package node

import (
	"cmp"
	"context"
	"slices"

	"github.com/rollcall/rollcall/internal/node/link"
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
	// IsLeaderSilent is set while the last leader that this node has followed misses its heartbeats, so an election may follow.
	IsLeaderSilent bool
	// HasHealthyLeader is set while another node leads, and reports no problem.
	HasHealthyLeader bool
	// UnreadyReason is empty if the node votes, has caught up and has no problem under a healthy leader, and its leader is ready.
	UnreadyReason string
	// Nodes is sorted by address, and read-only.
	Nodes []*pb.NodeStatus
	// DeviceURLs are those of the members and of the nodes that are about to join. It is sorted and read-only.
	DeviceURLs []string

	// appliedTerm is the term of the last applied entry.
	appliedTerm uint64

	// The fields below are for the watchdog. noticeWriters are the streams to the other nodes.
	groupID       uint64
	noticeWriters []*link.Writer
}

// GetStatus returns the node's status as of its last tick, without blocking.
func (n *Node) GetStatus() Status { return *n.status.Load() }

// SetFailedChecks sets the checks that the leader lists for this node. They have no effect on elections. checks must not change.
func (n *Node) SetFailedChecks(checks []*pb.HealthCheck) { n.failedChecks.Store(&checks) }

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

func (n *Node) newLeader(address string, term uint64, leadership *Leadership) *Leader {
	leader := &Leader{Address: address, Leadership: leadership, term: term}
	leader.Context, leader.cancel = context.WithCancel(n.ctx)
	return leader
}

func (n *Node) publishLeader() {
	n.publishMutex.Lock()
	defer n.publishMutex.Unlock()
	if l := n.leadership; l != nil && !l.HasEnded() {
		n.replaceLeader(n.options.Address, l.term, l)
	} else if p := n.findLeaderPeer(); p != nil {
		n.replaceLeader(p.address, p.report.Term, nil)
	} else {
		n.replaceLeader("", 0, nil)
	}
}

// replaceLeader needs publishMutex.
func (n *Node) replaceLeader(address string, term uint64, leadership *Leadership) {
	if previous := n.leader.Load(); previous.Address != address || previous.term != term {
		n.leader.Store(n.newLeader(address, term, leadership))
		previous.cancel()
	}
}

func (n *Node) publishStatus() {
	defer n.publishLeader()
	status := &Status{IsLeader: n.getLeadership() != nil, Term: n.log.state.Term, Nodes: n.listNodes(), IsCutOff: n.isCutOff(), groupID: n.log.state.GroupId}
	status.appliedTerm = n.group.Applied.Term
	status.IsLeaderSilent = !status.IsLeader && n.guard.hasHeardLeader && n.now.Sub(n.guard.lastLeaderContactAt) >= 3*heartbeatTickCount*tickInterval
	leader, own := n.findLeaderPeer(), n.findMember(n.options.Address)
	if leader != nil {
		status.Nodes, status.IsLeaderUnready = leader.report.Nodes, leader.report.UnreadyReason != ""
		status.HasHealthyLeader = leader.report.Problem == ""
	}
	switch {
	case n.isStopping:
		status.UnreadyReason = "this node is shutting down"
	case n.raft == nil:
		status.UnreadyReason = n.waitReason
	case status.IsLeader:
		status.UnreadyReason = *n.leadership.unreadyReason.Load()
	case leader == nil:
		status.UnreadyReason = n.describeMissingLeader()
	case status.HasHealthyLeader && n.getProblem() != "":
		status.UnreadyReason = n.getProblem()
	default:
		status.UnreadyReason = leader.report.UnreadyReason
		if !n.guard.isVerified || !own.GetIsVoter() || own.GetNodeId() != n.log.state.NodeId {
			status.UnreadyReason = cmp.Or(status.UnreadyReason, "this node is catching up with the leader")
		}
	}
	status.DeviceURLs = n.listDeviceURLs()
	for _, p := range n.peers {
		if p.writer != nil {
			status.noticeWriters = append(status.noticeWriters, p.writer)
		}
	}
	n.status.Store(status)
}

func (n *Node) isCutOff() bool {
	if n.leadership != nil {
		return false
	}
	if leader := n.findLeaderPeer(); leader != nil {
		return n.isListedAsUnreachable(leader.report)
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

// describeProblem returns why the server cannot rely on member, at whose address the reachable p reports, or "".
func (n *Node) describeProblem(p *peer, member *pb.GroupMember) string {
	switch {
	case p.report.Problem != "":
		return p.report.Problem
	case p.report.NodeId != member.NodeId:
		return "it has not joined with its new database yet"
	case n.isWaitingForDisk(p) && p.diskNoticeAt.Sub(p.reportedAt) >= silenceTimeout:
		return SlowDiskProblem
	default:
		return ""
	}
}

// getStoredIndex returns the last entry that member is known to have. A new leader has no acknowledgement from a node that
// is down, so it takes that node's last report.
func (n *Node) getStoredIndex(member *pb.GroupMember) uint64 {
	index := n.getProgress(member.NodeId).Match
	if p := n.peers[member.Address]; index == 0 && p != nil && p.report.GetNodeId() == member.NodeId {
		return p.report.GetAppliedIndex()
	}
	return index
}

func (n *Node) listNodes() (nodes []*pb.NodeStatus) {
	for _, member := range n.group.Members {
		listed := &pb.NodeStatus{Address: member.Address, IsVoter: member.IsVoter}
		if p := n.peers[member.Address]; p != nil {
			listed.IsReachable, listed.Version = n.isReachable(p), p.getRelease()
			if p.isRefused() {
				listed.Problem = OutdatedProblem
			} else if listed.IsReachable {
				listed.Problem, listed.FailedChecks, listed.Capacity = n.describeProblem(p, member), p.report.FailedChecks, p.report.Capacity
			}
		} else if member.Address == n.options.Address {
			listed.IsReachable, listed.IsLeader, listed.Version = true, n.leadership != nil, n.options.Version
			listed.Problem, listed.FailedChecks, listed.Capacity = n.getProblem(), *n.failedChecks.Load(), n.capacity.Load()
		}
		if applied := n.group.Applied.Index; n.leadership != nil {
			listed.LagEntryCount = applied - min(applied, n.getStoredIndex(member))
		}
		nodes = append(nodes, listed)
	}
	slices.SortFunc(nodes, func(a, b *pb.NodeStatus) int { return cmp.Compare(a.Address, b.Address) })
	return nodes
}
