package replication

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// A server cannot tell its own disk from a snapshot of it, so it may have lost any leave that it showed before its start.
// A forwarded renewal from before that start could return such a member (P3), and is refused. The connected servers must
// still agree, so the forwarder then hides those members too. See journal/lost-leave-of-a-peer.md.

// refusalDelay is how long after its start a server tells no forwarder of a refusal, since the origin may be starting too.
// P3: 6 s + limits.RenewalInterval + a round trip < limits.ConvergenceTimeout.
const refusalDelay = 6 * time.Second

// isStale reports whether forwarded, and each renewal of o that has been applied, precedes the server's start or a peer's refusal.
func (m *Machine) isStale(o *Origin, forwarded *forwardedRenewal) bool {
	latestAt := max(forwarded.latestAt, o.Entries.GetLatestRenewalTime())
	return latestAt < max(o.refusedAt, m.options.ServerStartedAt)
}

// refuseForwardedRenewal tells forwarder that this server shows no entry of o. A forwarder repeats its renewal each second.
func (m *Machine) refuseForwardedRenewal(o, forwarder *Origin) {
	if m.now.Sub(m.options.ServerStartedAt) >= refusalDelay && !slices.Contains(forwarder.refusedOrigins, o.Peer.Name) {
		forwarder.refusedOrigins, forwarder.needsSummary = append(forwarder.refusedOrigins, o.Peer.Name), true
		m.MarkDirty(o.Room)
	}
}

// handleRefusedOrigins hides the entries of each named origin that this server does not hear either.
func (m *Machine) handleRefusedOrigins(sender *Origin, names []string) {
	r := sender.Room
	if !sender.IsParticipant {
		return
	}
	for _, name := range names[:min(len(names), limits.MaxServerCount)] {
		o := r.FindOrigin(name)
		if o != nil && o != r.Own && o.Entries.CountShown() > 0 && m.now.Sub(max(o.Peer.ConfirmedAt, o.Entries.GetLatestRenewalTime())) > limits.RosterFreshness {
			o.refusedAt = m.now
			m.expireEarly(o)
		}
	}
}
