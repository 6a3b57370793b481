package replication

import (
	"slices"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A restarted server may have lost the leave of a membership that has not resumed. Its API lists such a
// membership if another server shows it, because P3 then requires the two to agree.

// recordShownPrefixes records which of this server's memberships sender shows. It ignores prefixes once the
// entries of earlier runs have expired, and beyond the number of entries that an origin can have.
func (m *Machine) recordShownPrefixes(sender *Origin, prefixes []uint64) {
	if len(prefixes) == 0 || m.now.Sub(m.options.StartedAt) >= limits.EntryTTL {
		return
	}
	if sender.shownPrefixes == nil {
		sender.shownPrefixes = make(map[uint64]bool)
	}
	for _, prefix := range prefixes[:min(len(prefixes), 2*limits.MaxCallSize-len(sender.shownPrefixes))] {
		sender.shownPrefixes[prefix] = true
	}
}

// IsOmittedByPeers reports whether a server of r has outlived the outage, but none shows this server's membership
// with this ID prefix.
func (m *Machine) IsOmittedByPeers(r *Room, prefix uint64) bool {
	return m.HasPeerReplica(r) &&
		!slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool { return remote.shownPrefixes[prefix] && remote.isShowingEarlierRun(m.now) })
}

// WasShownByPeer reports whether another server of r has shown that membership since this run's start.
func (r *Room) WasShownByPeer(prefix uint64) bool {
	return slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool { return remote.shownPrefixes[prefix] })
}

// HasPeerReplica reports whether another server of r still has this server's entries from before the outage.
func (m *Machine) HasPeerReplica(r *Room) bool {
	return slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *Origin) bool { return remote.isShowingEarlierRun(m.now) })
}

// LacksOwnEvents reports whether a peer has an event of this server, such as a leave, that has yet to be fetched.
func (r *Room) LacksOwnEvents() bool {
	return slices.ContainsFunc(r.ListRemoteOrigins(), (*Origin).IsOfferingOwnEvents)
}

func (o *Origin) isShowingEarlierRun(now clock.Time) bool {
	return o.IsParticipant && o.Entries.GetConfirmedAt() != 0 && now < o.Peer.ReturnedAt.Add(limits.EntryTTL)
}
