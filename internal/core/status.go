package core

import (
	"cmp"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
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
	// HasRenewalAge is false for a peer that has no reason to renew, and does not. It unloads a shared room without call entries
	// when that is idle there, whatever happens here.
	HasRenewalAge bool
}

// GetStatus returns the present Status. Each scrape of the metrics calls it first, so it also removes the lag of a peer
// that has stopped renewing for no fault.
func (e *Engine) GetStatus() Status {
	status := Status{Peers: make(map[string]PeerStatus)}
	status.Unready = e.stage(func() error {
		status.DeviceCount, status.LoadedRoomCount = e.calls.CountMemberships(), len(e.rooms.Loaded)
		status.CallCount = e.calls.CallCounter.GetCount()
		for p := range e.replication.ListPeers() {
			age := e.loop.Now.Sub(cmp.Or(p.ConfirmedAt, e.options.StartedAt))
			isRenewing := age < limits.LinkTimeout || p.HasEntries()
			status.Peers[p.Name] = PeerStatus{SharedRoomCount: p.GetSharedRoomCount(), RenewalAge: age, HasRenewalAge: isRenewing && p.GetSharedRoomCount() > 0}
			if !isRenewing {
				e.options.Metrics.replicationLag.DeleteLabelValues(p.Name)
			}
		}
		return e.rooms.CheckReady()
	})
	return status
}
