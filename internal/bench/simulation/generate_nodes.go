package simulation

import (
	"slices"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// nodeRecoveryDuration is how long after the end of its fault a node may lack its vote.
const nodeRecoveryDuration scenario.Seconds = 10

// addNodeFault takes the times of added. One in five times, it takes another node until the same time.
func (g *generator) addNodeFault(added scenario.Fault) {
	added.Servers, added.Node = []int{g.IntN(len(g.Servers.NodeCounts))}, selectOne(g, scenario.NodeLeader, scenario.NodeLeader, scenario.NodeFollower)
	added.Kind = selectOne(g, scenario.FaultKill, scenario.FaultKill, scenario.FaultPause, scenario.FaultPartition, scenario.FaultIsolate, scenario.FaultWipe, scenario.FaultRollback)
	switch {
	case added.Kind == scenario.FaultPartition:
		added.IsOneWay = g.IntN(3) == 0
	case losesDisk(added) && g.hasLostNodeDisk(added.Servers[0]):
		added.Kind = scenario.FaultKill
	case added.Kind == scenario.FaultRollback:
		added.Age = g.drawLength()
	}
	g.Faults = append(g.Faults, added)
	if added.Kind != scenario.FaultWipe && g.IntN(5) == 0 {
		delay := g.drawSeconds(0, added.For/2)
		g.Faults = append(g.Faults, scenario.Fault{
			At: added.At + delay, For: added.For - delay, Kind: selectOne(g, scenario.FaultKill, scenario.FaultPause), Servers: added.Servers, Node: scenario.NodeFollower,
		})
	}
}

func losesDisk(f scenario.Fault) bool {
	return f.Kind == scenario.FaultWipe || f.Kind == scenario.FaultRollback
}

// hasLostNodeDisk reports whether a server of several nodes has a disk fault. A second one could leave a majority without
// its data, which only an operator may resolve.
func (g *generator) hasLostNodeDisk(server int) bool {
	return server < len(g.Servers.NodeCounts) && slices.ContainsFunc(g.Faults, func(f scenario.Fault) bool { return losesDisk(f) && f.Servers[0] == server })
}

// mayLoseMajority reports whether one of added stops nodes of a server while one of earlier does, and either hits a single node.
func mayLoseMajority(earlier, added []scenario.Fault) bool {
	stopsNodes := func(f scenario.Fault) bool {
		return f.Node != "" || f.Kind == scenario.FaultKill || f.Kind == scenario.FaultPause || losesDisk(f)
	}
	for _, a := range added {
		for _, b := range earlier {
			hasCommonServer := slices.ContainsFunc(a.Servers, func(server int) bool { return slices.Contains(b.Servers, server) })
			isOverlapping := a.At < b.At+b.For+nodeRecoveryDuration && b.At < a.At+a.For+nodeRecoveryDuration
			if hasCommonServer && isOverlapping && stopsNodes(a) && stopsNodes(b) && (a.Node != "" || b.Node != "") {
				return true
			}
		}
	}
	return false
}
