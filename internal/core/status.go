package core

import (
	"cmp"
	"time"
)

// Status is the engine's part of the server's status.
type Status struct {
	// Unready is nil when the server is ready.
	Unready                                 error
	DeviceCount, CallCount, LoadedRoomCount int
	Peers                                   map[string]PeerStatus
}

// PeerStatus is the engine's view of one peer.
type PeerStatus struct {
	SharedRoomCount int
	// RenewalAge counts from the start of this server until the peer's first renewal.
	RenewalAge time.Duration
}

// GetStatus returns the present Status.
func (e *Engine) GetStatus() Status {
	status := Status{Peers: make(map[string]PeerStatus)}
	status.Unready = e.stage(func() error {
		status.DeviceCount, status.LoadedRoomCount = e.calls.CountMemberships(), len(e.rooms)
		for _, r := range e.rooms {
			status.CallCount += min(r.Roster.Len(), 1)
		}
		for p := range e.replication.ListPeers() {
			age := e.now.Sub(cmp.Or(p.ConfirmedAt, e.options.StartedAt))
			status.Peers[p.Name] = PeerStatus{SharedRoomCount: p.GetSharedRoomCount(), RenewalAge: age}
		}
		return e.requireReady()
	})
	return status
}
