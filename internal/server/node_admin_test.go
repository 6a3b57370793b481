package server

import (
	"testing"

	"github.com/rollcall/rollcall/internal/node"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestNodesCheckFailsBesideAnOutdatedNode(t *testing.T) {
	for problem, expected := range map[string]pb.HealthLevel{
		"":                   pb.HealthLevel_HEALTH_LEVEL_OK,
		stallProblem:         pb.HealthLevel_HEALTH_LEVEL_WARNING,
		node.OutdatedProblem: pb.HealthLevel_HEALTH_LEVEL_FAILED,
	} {
		check := checkNodes(node.Status{Nodes: []*pb.NodeStatus{
			{Address: "a:1", IsVoter: true, IsReachable: true, IsLeader: true},
			{Address: "b:1", IsVoter: true, IsReachable: true, Problem: problem},
			{Address: "c:1", IsVoter: true, IsReachable: true},
		}})
		if check.Level != expected {
			t.Errorf("the check is %v with the problem %q, expected %v", check, problem, expected)
		}
	}
}
