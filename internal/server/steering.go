package server

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/edgelink"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/cpu"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// defaultLeaderDeviceCount costs a leader little. A small server therefore never moves a device.
	defaultLeaderDeviceCount = 1000
	steeringInterval         = 500 * time.Millisecond
	// recoveryMoveDelay follows a failover, and each sign that another node is not healthy. It leaves the nodes to the rooms and the
	// resumes of that fault, and spans the gaps in one that comes and goes, such as a slow fsync.
	recoveryMoveDelay = 15 * time.Second
	// maxCPUShare is where a node sheds joins, and so counts as full.
	maxCPUShare = 0.7
	fullLoad    = 100
	// spareLoad is the load up to which a node has room for the leader's devices, however idle the leader is.
	spareLoad = 75
)

// deviceSteering keeps a leader's CPU time for its core, and its devices out of its failover. A leader with many devices asks
// each further one to move after its join, while every other node is healthy and has room. It never closes a connection, since a
// device that cannot dial would lose its lease (P6). It is safe for concurrent use.
type deviceSteering struct {
	// connectionLimit is that of the device listener, or zero. It is set before run.
	connectionLimit int
	// load is the percentage of this node's scarcest resource that is in use.
	load atomic.Uint32
	// hub is set while this node leads.
	hub               atomic.Pointer[edgelink.Hub]
	shouldMoveDevices atomic.Bool
	// hasRedirectTarget is set while another node is healthy and has spare capacity.
	hasRedirectTarget atomic.Bool
}

// run keeps the decision current until ctx ends.
func (d *deviceSteering) run(ctx context.Context, s *server) {
	var previous cpu.Usage
	var cpuLoad float64
	var movesResumeAt clock.Time
	for measuredAt := s.Clock.Now(); s.Clock.Sleep(ctx, steeringInterval) == nil; {
		if now := s.Clock.Now(); s.ReadCPUUsage != nil {
			usage := s.ReadCPUUsage()
			// The mean of about 2 s.
			cpuLoad += ((usage.Time-previous.Time).Seconds()/now.Sub(measuredAt).Seconds()/usage.Capacity/maxCPUShare - cpuLoad) / 4
			previous, measuredAt = usage, now
		}
		sessionCount, isBehind := s.edge.GetLoad()
		load := uint32(fullLoad * cpuLoad)
		if d.connectionLimit > 0 {
			load = max(load, uint32(fullLoad*sessionCount/d.connectionLimit))
		}
		if isBehind || s.nodes.isDraining.Load() {
			load = fullLoad
		}
		d.load.Store(min(load, fullLoad))
		nodes := s.getNodeStatus().Nodes
		d.hasRedirectTarget.Store(slices.ContainsFunc(nodes, func(listed *pb.NodeStatus) bool {
			return listed.Address != s.Config.Nodes.Address && isHealthy(listed) && listed.Capacity != nil && listed.Capacity.LoadPercent < spareLoad
		}))
		// The first leader of a new server has had no device before.
		hasUnhealthyNode := slices.ContainsFunc(nodes, func(listed *pb.NodeStatus) bool { return !isHealthy(listed) })
		if (d.hub.Load() == nil || hasUnhealthyNode) && sessionCount > 0 {
			movesResumeAt = s.Clock.Now().Add(recoveryMoveDelay)
		}
		canAffordResumes := !isBehind && s.Clock.Now() >= movesResumeAt
		d.shouldMoveDevices.Store(canAffordResumes && sessionCount >= cmp.Or(s.LeaderDeviceCount, defaultLeaderDeviceCount) && d.haveOthersRoom(len(nodes)-1))
	}
}

func isHealthy(listed *pb.NodeStatus) bool { return listed.IsReachable && listed.Problem == "" }

// haveOthersRoom reports whether this node leads, and all otherCount nodes are linked to it and have spare capacity.
func (d *deviceSteering) haveOthersRoom(otherCount int) bool {
	hub := d.hub.Load()
	if hub == nil {
		return false
	}
	linkedCount, highestLoad := hub.GetFollowerLoad()
	return linkedCount > 0 && linkedCount == otherCount && highestLoad < max(spareLoad, d.load.Load())
}
