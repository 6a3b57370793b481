package server

import (
	dto "github.com/prometheus/client_model/go"
	"github.com/rollcall/rollcall/internal/apierror"

	"github.com/rollcall/rollcall/internal/platform/scrape"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// collectStatus exports the status of the server and of its nodes as gauges.
func (s *server) collectStatus(sink scrape.Sink) {
	s.mu.Lock()
	hasFailed := s.failure != nil && apierror.Encode(s.failure).Code == pb.ErrorCode_ERROR_CODE_STORAGE_FAILED
	s.mu.Unlock()
	status := s.getStatus()
	sink.EmitFlag("rollcall_ready", status.IsReady, "1 while the server shows rosters and accepts joins.")
	sink.EmitFlag("rollcall_storage_failed", hasFailed, "1 while the store cannot be written.")
	sink.EmitGauge("rollcall_devices", float64(status.DeviceCount), "Local devices that hold a lease.")
	sink.EmitGauge("rollcall_calls", float64(status.CallCount), "Calls that have members.")
	sink.EmitGauge("rollcall_loaded_rooms", float64(status.LoadedRoomCount), "Rooms in memory.")
	sink.EmitGauge("rollcall_directory_version", float64(status.DirectoryVersion), "Version of the installed directory.")
	for _, check := range status.Checks {
		sink.WithLabel("check", check.Name).EmitGauge("rollcall_health_check", float64(check.Level-pb.HealthLevel_HEALTH_LEVEL_OK), "Level of each check of rollcall status: 0 is ok, 1 a warning and 2 a failure.")
	}
	for _, peer := range status.Peers {
		if peer.RenewalAgeMs != nil {
			sink.WithLabel("peer", peer.ServerName).EmitGauge("rollcall_renewal_age_seconds", peer.GetRenewalAgeMs()/1000, "Age of the last renewal of each peer that shares a room.")
		}
	}

	nodes := s.getNodeStatus()
	sink.EmitFlag("rollcall_node_leader", nodes.IsLeader, "1 while this node leads its server.")
	sink.EmitGauge("rollcall_node_term", float64(nodes.Term), "The Raft term, which grows with each election.")
	for _, listed := range nodes.Nodes {
		nodeSink := sink.WithLabel("node", listed.Address)
		nodeSink.EmitFlag("rollcall_node_reachable", listed.IsReachable, "1 while the leader, or else this node, hears the node.")
		nodeSink.EmitFlag("rollcall_node_serves_only_devices", listed.ServesOnlyDevices, "1 if the node neither votes nor stores.")
		nodeSink.EmitGauge("rollcall_node_lag_entries", float64(listed.LagEntryCount), "Committed log entries that the node has not acknowledged.")
	}
}

// gatherRunMetrics returns the metrics of the present run, whose counters start at zero with it.
func (s *server) gatherRunMetrics() ([]*dto.MetricFamily, error) {
	if current, _ := s.peekRun(); current != nil {
		return current.registry.Gather()
	}
	return nil, nil
}
