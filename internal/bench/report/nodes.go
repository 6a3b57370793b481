package report

import (
	"fmt"
	"slices"
)

// Target is the node that a fault hit by its role.
type Target struct {
	AtS        float64 `json:"at_s"`
	FaultIndex int     `json:"fault_index"`
	Kind       string  `json:"kind"`
	Server     int     `json:"server"`
	Role       string  `json:"role"`
	// Node is -1 if every node was under a fault already.
	Node int `json:"node"`
}

// mergeTargets fails if two hosts selected different nodes for one fault, which a change of leader at that instant can cause.
func (r *Result) mergeTargets(targets []Target) error {
	for _, target := range targets {
		index := slices.IndexFunc(r.Targets, func(known Target) bool {
			known.Node = target.Node
			return known == target
		})
		if index < 0 {
			r.Targets = append(r.Targets, target)
		} else if r.Targets[index] != target {
			return fmt.Errorf("the hosts took nodes %d and %d for the %s of server %d at %g s, so the run is void",
				r.Targets[index].Node, target.Node, target.Role, target.Server, target.AtS)
		}
	}
	return nil
}

// sumNodes returns one element for each server, from processes in the order of server and node.
func sumNodes(processes []Server) []Server {
	servers := []Server{}
	for _, process := range processes {
		if len(servers) == 0 || servers[len(servers)-1].Index != process.Index {
			servers = append(servers, process)
			continue
		}
		total := &servers[len(servers)-1]
		if total.Nodes == nil {
			first := *total
			*total = Server{Index: first.Index, RedrawCount: first.RedrawCount, Counters: map[string]float64{}}
			total.addNode(first)
		}
		total.addNode(process)
	}
	return servers
}

// addNode takes the greatest of the nodes' memory figures and of their device counts, each of which covers the server.
func (s *Server) addNode(node Server) {
	s.Nodes = append(s.Nodes, node)
	s.DeviceCountMax, s.RSSMaxMiB = max(s.DeviceCountMax, node.DeviceCountMax), max(s.RSSMaxMiB, node.RSSMaxMiB)
	s.CPUS += node.CPUS
	s.DiskBytes += node.DiskBytes
	s.DeviceWriteCount += node.DeviceWriteCount
	for series, increase := range node.Counters {
		s.Counters[series] += increase
	}
}
