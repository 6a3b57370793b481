package cli

import (
	"context"
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestDoctorWarnsOfNodesBehindOneName(t *testing.T) {
	addresses := map[string][]string{"north.test": {"192.0.2.1", "192.0.2.2"}, "balancer.test": {"192.0.2.9", "2001:db8::9"}}
	lookupHost := func(_ context.Context, host string) ([]string, error) { return addresses[host], nil }
	for name, test := range map[string]struct {
		nodeCount    int
		nodeURLs     []string
		serverURL    string
		warningCount int
	}{
		"the server's name": {3, nil, "", 1},
		"the URL's host":    {3, nil, "https://north.test:8443", 1},
		"load balancer":     {3, nil, "https://balancer.test", 0},
		"device URLs":       {3, []string{"https://node1.north.test"}, "", 0},
		"one node":          {0, nil, "", 0},
	} {
		status := &pb.GetStatusResponse{ServerName: "north.test", Nodes: make([]*pb.NodeStatus, test.nodeCount), NodeUrls: test.nodeURLs}
		if checks := checkDeviceName(t.Context(), status, test.serverURL, lookupHost); len(checks) != test.warningCount {
			t.Errorf("%s: the checks are %v, expected %d warnings", name, checks, test.warningCount)
		}
	}
}
