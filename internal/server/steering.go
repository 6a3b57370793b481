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
	// takeoverMoveDelay leaves a new leader's core to the rooms and the resumes of its failover.
	takeoverMoveDelay = 15 * time.Second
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
}

// run keeps the decision current until ctx ends.
func (d *deviceSteering) run(ctx context.Context, s *server) {
	var meter cpu.Meter
	var previous cpu.Usage
	var cpuLoad float64
	var takeoverEndsAt clock.Time
	for measuredAt := s.Clock.Now(); s.Clock.Sleep(ctx, steeringInterval) == nil; {
		if now := s.Clock.Now(); s.ReadCPUUsage != nil {
			usage := meter.ReadUsage()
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
		// The first leader of a new server has had no device before.
		if d.hub.Load() == nil && sessionCount > 0 {
			takeoverEndsAt = s.Clock.Now().Add(takeoverMoveDelay)
		}
		canAffordResumes := !isBehind && s.Clock.Now() >= takeoverEndsAt
		d.shouldMoveDevices.Store(canAffordResumes && sessionCount >= cmp.Or(s.LeaderDeviceCount, defaultLeaderDeviceCount) && d.haveOthersRoom(s.getNodeStatus().Nodes))
	}
}

// haveOthersRoom is false during the loss of a node, whose devices must not lose time.
func (d *deviceSteering) haveOthersRoom(nodes []*pb.NodeStatus) bool {
	hub := d.hub.Load()
	if hub == nil || slices.ContainsFunc(nodes, func(listed *pb.NodeStatus) bool { return listed.Problem != "" }) {
		return false
	}
	linkedCount, highestLoad := hub.GetFollowerLoad()
	return linkedCount > 0 && linkedCount == len(nodes)-1 && highestLoad < max(spareLoad, d.load.Load())
}
