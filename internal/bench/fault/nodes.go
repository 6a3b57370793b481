package fault

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

const (
	// NoNode is the target of a fault that found every node under another one.
	NoNode = -1
	// SelectionLead is how long before its start a fault selects its node, so that every process knows it in time.
	SelectionLead = 300 * time.Millisecond
)

// Node names one process of a server.
type Node struct{ Server, Index int }

// NodeFault is a fault of one node of a server that has several. Unless the scenario gives the node's index,
// it is known only when the fault is about to start. It is safe for concurrent use.
type NodeFault struct {
	Interval
	Server int
	// target is valid once selected is closed.
	target   atomic.Int64
	selected chan struct{}
}

func newNodeFault(f Interval, server int) *NodeFault {
	f.Servers = []int{server}
	created := &NodeFault{Interval: f, Server: server, selected: make(chan struct{})}
	created.target.Store(NoNode)
	if f.Node == scenario.NodeByIndex {
		created.SetTarget(f.NodeIndex)
	}
	return created
}

// SetTarget must be called once for a fault that names a role.
func (f *NodeFault) SetTarget(index int) {
	f.target.Store(int64(index))
	close(f.selected)
}

// WaitForTarget returns the index of the node, or NoNode.
func (f *NodeFault) WaitForTarget(ctx context.Context) (int, error) {
	select {
	case <-f.selected:
		return int(f.target.Load()), nil
	case <-ctx.Done():
		return NoNode, ctx.Err()
	}
}

// Hits is false until the target is selected.
func (f *NodeFault) Hits(node Node) bool {
	return node.Server == f.Server && node.Index == int(f.target.Load())
}

// RemovesNode reports whether the node stops voting.
func (f *NodeFault) RemovesNode() bool {
	return f.Kind != scenario.FaultClockSkew && f.Kind != scenario.FaultSlowLink
}

// FindNodeLoss returns the latest fault that has removed the node at a time, or nil.
func (s *Schedule) FindNodeLoss(node Node, at time.Duration) *NodeFault {
	for _, f := range slices.Backward(s.NodeFaults) {
		if f.Start <= at && at < f.End && f.RemovesNode() && f.Hits(node) {
			return f
		}
	}
	return nil
}

// LeaderFinder returns the index of the candidate that leads server, or NoNode if none does within SelectionLead.
type LeaderFinder func(ctx context.Context, server int, candidates []int) int

// SelectTarget returns a node for a fault that names a role, and is due SelectionLead before its start. The faults
// of its server that precede it in NodeFaults must have their targets. Without a leader, any voter has either role.
func (s *Schedule) SelectTarget(ctx context.Context, faultIndex int, findLeader LeaderFinder) int {
	f := s.NodeFaults[faultIndex]
	var candidates []int
	for index := range s.servers.GetVoterCount(f.Server) {
		isHit := func(other *NodeFault) bool {
			return other.Start <= f.Start && f.Start < other.End && other.Hits(Node{f.Server, index})
		}
		if !slices.ContainsFunc(s.NodeFaults, isHit) {
			candidates = append(candidates, index)
		}
	}
	leader := findLeader(ctx, f.Server, candidates)
	if f.Node == scenario.NodeLeader && leader != NoNode {
		return leader
	}
	candidates = slices.DeleteFunc(candidates, func(index int) bool { return index == leader })
	if len(candidates) == 0 {
		return NoNode
	}
	return candidates[faultIndex%len(candidates)]
}

// SelectTargets gives each fault that names a role its target when that is due, and then calls notify, once at a time.
// Servers are asked concurrently, since a late question could find the leader's successor.
func (s *Schedule) SelectTargets(ctx context.Context, findLeader LeaderFinder, waitUntil func(context.Context, time.Duration) error, notify func(faultIndex, nodeIndex int)) error {
	indexesByServer := map[int][]int{}
	for index, f := range s.NodeFaults {
		if f.Node != scenario.NodeByIndex {
			indexesByServer[f.Server] = append(indexesByServer[f.Server], index)
		}
	}
	var group errgroup.Group
	var notifyMutex sync.Mutex
	for _, indexes := range indexesByServer {
		group.Go(func() error {
			for _, index := range indexes {
				f := s.NodeFaults[index]
				if err := waitUntil(ctx, f.Start-SelectionLead); err != nil {
					return err
				}
				target := s.SelectTarget(ctx, index, findLeader)
				f.SetTarget(target)
				notifyMutex.Lock()
				notify(index, target)
				notifyMutex.Unlock()
			}
			return nil
		})
	}
	return group.Wait()
}

// affectsNodeLink reports whether the fault applies to what sender sends to receiver. Nodes of one server lose each other
// whatever the fault's other side is.
func (f *NodeFault) affectsNodeLink(sender, receiver Node) bool {
	if sender.Server != receiver.Server {
		return (f.Hits(sender) || f.Hits(receiver)) && f.affectsLink(sender.Server, receiver.Server)
	}
	isCut := f.Kind == scenario.FaultPartition || f.Kind == scenario.FaultIsolate
	return isCut && (f.Hits(sender) || !f.IsOneWay && f.Hits(receiver))
}

// AffectsNodeLinks reports whether the links between the nodes of server have a delay, or any fault cuts them.
func (s *Schedule) AffectsNodeLinks(server int) bool {
	return s.network.NodeRoundTrip > 0 || slices.ContainsFunc(s.NodeFaults, func(f *NodeFault) bool {
		return f.Server == server && (f.Kind == scenario.FaultPartition || f.Kind == scenario.FaultIsolate)
	})
}
