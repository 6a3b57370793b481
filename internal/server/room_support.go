package server

// hasOlderNodes reports whether another node of the server may lack event.LatestRoomVersion. A node that has not
// reported counts as one until the store has a room of that version, which all nodes then supported.
func (s *server) hasOlderNodes(r *run) bool {
	if s.nodes == nil {
		return false
	}
	local := s.nodes.current.Load()
	if local == nil {
		return true
	}
	status := local.GetStatus()
	return status.HasOlderNode || (status.HasUnheardNode && !r.store.HasLatestRooms())
}

// hasReportedOlderNode is hasOlderNodes without the nodes that have not reported, whose loss must cost no room (P8).
func (s *server) hasReportedOlderNode() bool {
	if s.nodes == nil {
		return false
	}
	local := s.nodes.current.Load()
	return local != nil && local.GetStatus().HasOlderNode
}
