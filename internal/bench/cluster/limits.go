package cluster

import (
	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/limits"
)

// RaiseLimits raises each limit in s.Config that the calls of played would exceed.
func (s *Server) RaiseLimits(played *scenario.Scenario) {
	c := &s.Config
	// Vanished devices count until their leases fire, hence the factor.
	const headroomFactor = 2
	c.Limits.MaxDeviceCount = max(c.Limits.MaxDeviceCount, headroomFactor*played.Servers.GetCapacity(s.Index))
	for _, group := range played.CallGroups {
		c.Limits.MaxCallSize = max(c.Limits.MaxCallSize, min(group.Devices.Max+group.Devices.Max/5, limits.MaxCallSize))
		c.Limits.MaxDevicesPerUser = max(c.Limits.MaxDevicesPerUser, headroomFactor*group.DevicesPerUser)
		c.Limits.MaxConnectionsPerUser = max(c.Limits.MaxConnectionsPerUser, 2*c.Limits.MaxDevicesPerUser)
	}
}
