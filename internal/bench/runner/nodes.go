package runner

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/report"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

const (
	leaderPollInterval = 20 * time.Millisecond
	// earlyQueryLead is how long before a fault its server is first asked for its leader. A busy host may get no
	// answer within fault.SelectionLead, above all on a new connection, and must still select the same node as the others.
	earlyQueryLead = 5 * time.Second
)

// listNodes numbers the processes of all servers: the first nodes by server, and then the others.
func listNodes(servers scenario.Servers) (nodes []fault.Node) {
	for server := range servers.Count {
		nodes = append(nodes, fault.Node{Server: server})
	}
	for server := range servers.Count {
		for index := 1; index < servers.GetNodeCount(server); index++ {
			nodes = append(nodes, fault.Node{Server: server, Index: index})
		}
	}
	return nodes
}

// placeNodes returns the host of each node. The hosts are used round-robin, but none gets a second node of a server
// while another has none.
func placeNodes(nodes []fault.Node, serverHosts []int) (hosts []int) {
	hostsByServer := map[int][]int{}
	for number, node := range nodes {
		used := hostsByServer[node.Server]
		if len(used) == len(serverHosts) {
			used = nil
		}
		position := number
		for slices.Contains(used, serverHosts[position%len(serverHosts)]) {
			position++
		}
		host := serverHosts[position%len(serverHosts)]
		hosts, hostsByServer[node.Server] = append(hosts, host), append(used, host)
	}
	return hosts
}

// targetMessage gives a child the target of one element of a schedule's NodeFaults.
type targetMessage struct {
	IsExternal            bool
	FaultIndex, NodeIndex int
}

// selectTargets returns the targets of the faults that name a role. Each host selects them by itself, and the
// merge of the results checks that they agreed.
func (r *run) selectTargets(schedule *fault.Schedule, notBefore time.Duration) (targets []report.Target) {
	earlyLeaders := make([]atomic.Pointer[int], r.plan.Scenario.Servers.Count)
	for _, f := range schedule.NodeFaults {
		if f.Node == scenario.NodeByIndex {
			continue
		}
		r.goroutines.Go(func() {
			if r.clock.WaitUntil(r.ctx, f.Start-earlyQueryLead) == nil {
				voters := make([]int, r.plan.Scenario.Servers.GetVoterCount(f.Server))
				for index := range voters {
					voters[index] = index
				}
				earlyLeaders[f.Server].Store(new(r.queryLeader(r.ctx, f.Server, voters, earlyQueryLead-fault.SelectionLead)))
			}
		})
	}
	findLeader := func(ctx context.Context, server int, candidates []int) int {
		leader := r.queryLeader(ctx, server, candidates, fault.SelectionLead)
		if early := earlyLeaders[server].Load(); leader == fault.NoNode && early != nil && slices.Contains(candidates, *early) {
			return *early
		}
		return leader
	}
	// The only error is the end of the run.
	_ = schedule.SelectTargets(r.ctx, findLeader, r.clock.WaitUntil, func(faultIndex, nodeIndex int) {
		for _, c := range r.children {
			c.sendMessage(parentMessage{Target: &targetMessage{schedule == r.externalSchedule, faultIndex, nodeIndex}})
		}
		if f := schedule.NodeFaults[faultIndex]; f.Start > notBefore {
			targets = append(targets, report.Target{
				AtS: float64(f.At), FaultIndex: faultIndex, Kind: string(f.Kind), Server: f.Server, Role: string(f.Node), Node: nodeIndex,
			})
		}
	})
	return targets
}

// queryLeader asks all candidates at once, since one may not answer. It returns fault.NoNode if none leads within timeout.
func (r *run) queryLeader(ctx context.Context, server int, candidates []int, timeout time.Duration) int {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	leaders := make(chan int, len(candidates))
	for _, index := range candidates {
		r.goroutines.Go(func() {
			for ctx.Err() == nil {
				isLeader, _ := r.federation.Servers[server].Nodes[index].IsLeader(ctx) // A node that does not answer does not lead.
				if isLeader {
					leaders <- index
					return
				}
				_ = runclock.Sleep(ctx, leaderPollInterval)
			}
		})
	}
	select {
	case leader := <-leaders:
		return leader
	case <-ctx.Done():
		return fault.NoNode
	}
}

func getProcess(federation *cluster.Federation, node fault.Node) *cluster.Server {
	return federation.Servers[node.Server].Nodes[node.Index]
}
