package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/node/devicenode"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxLagEntryCount is 10 s of commits at their highest rate.
const maxLagEntryCount = 2500

func (s *server) getNodeStatus() node.Status {
	if s.nodes == nil {
		return node.Status{IsLeader: true}
	}
	if local := s.nodes.getMember(); local != nil {
		return s.nodes.deviceNodes.ExtendStatus(local.GetStatus())
	}
	_, failure := s.peekRun()
	return node.Status{UnreadyReason: describeError(failure)}
}

// listOtherNodes returns the addresses of the server's other nodes, except the lost ones that only served devices.
func (s *server) listOtherNodes() []string {
	return s.selectOtherNodes(func(listed *pb.NodeStatus) bool { return listed.IsReachable || !listed.ServesOnlyDevices })
}

func (s *server) selectOtherNodes(isSelected func(*pb.NodeStatus) bool) (addresses []string) {
	for _, listed := range s.getNodeStatus().Nodes {
		if listed.Address != s.Config.Nodes.Address && isSelected(listed) {
			addresses = append(addresses, listed.Address)
		}
	}
	return addresses
}

// isVoting is also true for a node that is about to vote.
func isVoting(listed *pb.NodeStatus) bool { return !listed.ServesOnlyDevices }

// checkNodeReady is checkReady for a server of several nodes.
func (s *server) checkNodeReady() error {
	status := s.getNodeStatus()
	if status.UnreadyReason != "" {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, reopenInterval, "node %s: %s", s.Config.Nodes.Address, status.UnreadyReason)
	}
	if s.isUnlinked(status) {
		return errUnlinked
	}
	return s.nodes.checkAccepting()
}

func (s adminService) ListNodes(context.Context, *pb.ListNodesRequest) (*pb.ListNodesResponse, error) {
	status := s.getNodeStatus()
	return &pb.ListNodesResponse{IsLeader: status.IsLeader, Nodes: status.Nodes}, nil
}

func (s adminService) RemoveNode(ctx context.Context, request *pb.RemoveNodeRequest) (*pb.RemoveNodeResponse, error) {
	if s.nodes == nil {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "server %s has one node", s.Config.ServerName)
	}
	local := s.nodes.current.Load()
	if local == nil {
		return nil, errNoLeader
	}
	address := strings.TrimSpace(request.Address)
	if slices.Contains(s.selectOtherNodes(func(listed *pb.NodeStatus) bool { return listed.ServesOnlyDevices }), address) {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"node %s only serves devices, and needs no removal: it leaves the list when it is stopped, or %v after it is lost", address, devicenode.ListingTimeout)
	}
	switch err := local.RemoveNode(ctx, address); {
	case errors.Is(err, node.ErrNotRemovable):
		return nil, cmp.Or(s.confirmLeadership(), apierror.WrapInvalidArgument(err))
	case err != nil:
		return nil, errNoLeader
	}
	return &pb.RemoveNodeResponse{}, nil
}

// checkNodes warns of each node that the server could not rely on. It fails for an outdated one, which never recovers by itself.
func checkNodes(status node.Status) *pb.HealthCheck {
	var details []string
	var healthyCount, voterCount, deviceNodeCount int
	var hasLeader, hasOutdatedNode bool
	for _, listed := range status.Nodes {
		switch {
		case listed.Problem != "":
			details = append(details, listed.Address+": "+listed.Problem)
		case !listed.IsReachable:
			details = append(details, listed.Address+" is unreachable")
		case listed.ServesOnlyDevices:
			deviceNodeCount++
		case !listed.IsVoter || listed.LagEntryCount > maxLagEntryCount:
			details = append(details, listed.Address+" is catching up")
		default:
			healthyCount++
		}
		hasLeader = hasLeader || listed.IsLeader
		hasOutdatedNode = hasOutdatedNode || listed.Problem == node.OutdatedProblem
		if listed.IsVoter {
			voterCount++
		}
	}
	if healthyCount-1 <= voterCount/2 {
		details = append(details, "the server cannot afford to lose another node")
	}
	switch {
	case !hasLeader:
		return newHealthCheck("nodes", errors.New(status.UnreadyReason), "")
	case hasOutdatedNode:
		return newHealthCheck("nodes", errors.New(strings.Join(details, "; ")), "")
	case len(details) > 0:
		return &pb.HealthCheck{Name: "nodes", Level: pb.HealthLevel_HEALTH_LEVEL_WARNING, Detail: strings.Join(details, "; ")}
	case deviceNodeCount > 0:
		return newHealthCheck("nodes", nil, fmt.Sprintf("%d nodes vote, and %d only serve devices", voterCount, deviceNodeCount))
	default:
		return newHealthCheck("nodes", nil, fmt.Sprintf("%d nodes vote", voterCount))
	}
}
