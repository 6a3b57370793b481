package replication

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A server cannot tell its own disk from a snapshot of it, so it may have lost any leave that it showed before its start.
// A forwarded renewal from before that start could return such a member (P3), and is refused. The connected servers must
// still agree, so the forwarder then hides those members too. See journal/bugs/memberships/lost-leave-of-a-peer.md.

// refusalDelay is how long after its start a server tells no forwarder of a refusal, since the origin may be starting too.
// P3: an early election + 6 s + two round trips < limits.ConvergenceTimeout.
const refusalDelay = 6 * time.Second

// refusalTimer is the end of refusalDelay, and the one request that follows it.
type refusalTimer struct {
	dueAt                clock.Time
	hasRequestedRenewals bool
}

// newRefusalTimer counts from an early election, because that leader has links from then on.
func newRefusalTimer(options Options) refusalTimer {
	return refusalTimer{dueAt: min(options.ServerStartedAt, options.CreatedAt).Add(refusalDelay)}
}

// requestForwardedRenewals asks once, at the end of refusalDelay, for the summaries of each room with a silent origin. The
// forwarders repeat their renewals only every comparisonInterval, and only once this server is ready.
func (t *refusalTimer) requestForwardedRenewals(m *Machine) {
	if t.hasRequestedRenewals || m.now < t.dueAt {
		return
	}
	t.hasRequestedRenewals = true
	for _, name := range m.listUnreachableOrigins() {
		for silent := range m.peers[name].origins {
			for _, forwarder := range silent.Room.ListRemoteOrigins() {
				if forwarder.IsParticipant && !m.lacksRenewals(forwarder.Peer) {
					forwarder.needsAnswer = true
					m.MarkDirty(silent.Room)
				}
			}
		}
	}
}

// isStale reports whether forwarded, and each renewal of o that has been applied, precedes the server's start or a peer's refusal.
func (m *Machine) isStale(o *Origin, forwarded *forwardedRenewal) bool {
	latestAt := max(forwarded.latestAt, o.Entries.GetLatestRenewalTime())
	return latestAt < max(o.refusedAt, m.options.ServerStartedAt)
}

// refuseStaleEntries is isStale for each unresumed entry, since a renewal that excepts it says nothing of its leave. The
// start counts only after a known loss: otherwise any two restarts would hide the members that have yet to resume (P6).
func (o *Origin) refuseStaleEntries(m *Machine, forwarded *forwardedRenewal) {
	staleBefore := o.refusedAt
	if m.options.HasKnownLoss() {
		staleBefore = max(staleBefore, m.options.ServerStartedAt)
	}
	if staleBefore == 0 {
		return
	}
	for entry := range o.Entries.ListEntries() {
		renewedAt, isForwarded := forwarded.entryRenewedAt[entry.ID.GetPrefix()]
		if isForwarded && !entry.IsShown() && o.Entries.IsUnresumed(entry) && max(renewedAt, o.Entries.GetEntryRenewedAt(entry)) < staleBefore {
			delete(forwarded.entryRenewedAt, entry.ID.GetPrefix())
			m.refuseForwardedRenewal(o, forwarded.forwarder)
		}
	}
}

// refuseForwardedRenewal tells forwarder that this server does not show the entries of o that have no recent renewal.
func (m *Machine) refuseForwardedRenewal(o, forwarder *Origin) {
	if m.now >= m.refusalTimer.dueAt && !slices.Contains(forwarder.refusedOrigins, o.Peer.Name) {
		forwarder.refusedOrigins, forwarder.needsSummary = append(forwarder.refusedOrigins, o.Peer.Name), true
		m.MarkDirty(o.Room)
	}
}

// handleRefusedOrigins hides the entries of each named origin that this server does not hear either, and the unresumed entries of the others.
func (m *Machine) handleRefusedOrigins(sender *Origin, names []string) {
	r := sender.Room
	if !sender.IsParticipant {
		return
	}
	for _, name := range names[:min(len(names), limits.MaxServerCount)] {
		o := r.FindOrigin(name)
		switch {
		case o == nil || o == r.Own || o.Entries.CountShown() == 0:
		case o.isSilent(o.Entries.GetLatestRenewalTime(), m.now):
			o.refusedAt = m.now
			m.expireEarly(o)
		case o.Entries.ExpireUnresumed(m.now.Add(-limits.RosterFreshness)):
			o.refusedAt = m.now
			m.MarkDirty(r)
		}
	}
}
