package replication

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// forwardingDelay is how long after its link came up a forwarder's renewals wait. The same reconnection
// may bring up the origin's link one redial later, with a leave that the forwarder has not seen.
const forwardingDelay = 2 * limits.RedialInterval

// MaxForwardingAge is the greatest age of a summary whose forwarded renewals apply. P3: the forwarder has a leave within 1 s. A server
// that reads its links later than this lacks renewals through its own backlog, in which that leave may be waiting.
const MaxForwardingAge = limits.RosterFreshness - time.Second

// maxHistoryWait is how long forwarded renewals wait for their origin's events before this server refuses them.
// P3: forwardingDelay or the bootstrap + 4 s + the refusal's transit < limits.ConvergenceTimeout.
const maxHistoryWait = 4 * time.Second

// maxOmission is how long a server's renewals may omit a room before it counts as silent there. A new leader adopts a shared room within 4 s (P8).
const maxOmission = 6 * time.Second

// forwardedRenewal is an origin's renewal that a third server has passed on. It applies between dueAt and expiresAt, once this
// server has the origin's events up to watermarks.
type forwardedRenewal struct {
	forwarder        *Origin
	dueAt, expiresAt clock.Time
	// waitingSince is the arrival of the first of a series of renewals that have replaced each other without applying.
	waitingSince clock.Time
	// latestAt is the greatest of the times below.
	latestAt clock.Time
	// renewedAt and entryRenewedAt are the arguments of roster.Origin.ApplyForwarded.
	renewedAt      clock.Time
	entryRenewedAt map[uint64]clock.Time
	watermarks     []stream.Watermark
}

// scheduleForwarding sends a summary to each peer that lacks the renewals of a server whose entries
// this server shows. That ends by itself when the entries of a dead server expire.
func (m *Machine) scheduleForwarding() {
	for _, recipient := range m.peers {
		for o := range recipient.detached {
			if o.isOmitted() && m.canForward(o) {
				m.compareRoom(o.Room) // Its other servers may hear o, and so ask for nothing.
			}
		}
		for name := range recipient.unreachableOrigins {
			unreachable := m.peers[name]
			if unreachable == nil || unreachable == m.self {
				continue
			}
			smaller, other := recipient, unreachable
			if len(other.origins) < len(smaller.origins) {
				smaller, other = other, smaller
			}
			for candidate := range smaller.origins {
				r := candidate.Room
				if r.FindOrigin(other.Name) == nil || !m.canForward(r.FindOrigin(name)) {
					continue
				}
				if o := r.FindOrigin(name); m.hasUnservableEntries(o) {
					m.expireEarly(o)
				} else {
					r.FindOrigin(recipient.Name).needsSummary = true
				}
				m.MarkDirty(r)
			}
		}
	}
}

// expireEarly hides the entries of o until its next renewal.
func (m *Machine) expireEarly(o *Origin) {
	m.detachOrigin(o)
	m.awaitRenewal(o)
	o.Entries.ExpireEarly()
}

// isSilent reports whether the entries of o, whose last renewal is renewedAt, may expire early. Those of a server whose
// renewals are only late may not (P6).
func (o *Origin) isSilent(renewedAt, now clock.Time) bool {
	return o.Peer.isCutOff && now.Sub(max(o.Peer.ConfirmedAt, renewedAt)) > limits.RosterFreshness || o.isOmitted()
}

// isOmitted reports whether the server of o renews other rooms, but has not summarised this one, as during a long load.
func (o *Origin) isOmitted() bool {
	return !o.hasStated && o.Peer.ConfirmedAt.Sub(o.Entries.GetLatestRenewalTime()) > maxOmission
}

// hasUnservableEntries reports whether this server shows entries of o that it got by a checkpoint, and can get the
// history below it neither from o nor from another server. No peer can fetch those entries from here, so the rosters
// agree only if this server hides them too, and refuses the older ones that a peer forwards.
func (m *Machine) hasUnservableEntries(o *Origin) bool {
	return o.isSilent(o.Entries.GetRenewedAt(), m.now) && !o.Streams.IsComplete() && !slices.ContainsFunc(o.Room.ListRemoteOrigins(), func(source *Origin) bool {
		return source != o && slices.ContainsFunc(source.offers, func(offer historyOffer) bool { return offer.stream.Origin == o.Peer.Name })
	})
}

func (m *Machine) canForward(o *Origin) bool {
	return o.Peer.ledger.Latest != nil && o.Entries.CountShown() > 0
}

// forwardedRenewalCache has the results of newForwardedRenewal for the summaries of one room in one finalisation.
type forwardedRenewalCache map[*Origin]*pb.ForwardedRenewal

// listForwardedRenewals returns the renewals that the recipient lacks in a room. A starting server names none until it
// renews, which can take 9 s, so it gets those of the servers that this one does not hear either (P3). One that has renewed
// on its present link is not starting: a server with a backlog hears none of them, and would send all entries to each.
func (m *Machine) listForwardedRenewals(recipient *Origin, cache forwardedRenewalCache) (renewals []*pb.ForwardedRenewal) {
	p := recipient.Peer
	mayBeStarting := recipient.IsParticipant && m.lacksRenewals(p) && (p.ConfirmedAt < p.linkedAt || p.hasHiddenAbsentEntry)
	for _, o := range recipient.Room.ListRemoteOrigins() {
		isLacking := p.unreachableOrigins[o.Peer.Name] || o != recipient && (mayBeStarting && m.lacksRenewals(o.Peer) || recipient.IsParticipant && o.isOmitted())
		if isLacking && m.canForward(o) {
			if cache[o] == nil {
				cache[o] = o.newForwardedRenewal()
			}
			renewals = append(renewals, cache[o])
		}
	}
	return renewals
}

func (o *Origin) newForwardedRenewal() *pb.ForwardedRenewal {
	renewal := &pb.ForwardedRenewal{SignedRenewal: o.Peer.ledger.Latest, ConfirmedAtUs: int64(o.Entries.GetRenewedAt())}
	for entry := range o.Entries.ListEntries() {
		if entry.IsShown() {
			renewal.MembershipPrefixes = append(renewal.MembershipPrefixes, entry.ID.GetPrefix())
			renewal.RenewedAtUs = append(renewal.RenewedAtUs, int64(o.Entries.GetEntryRenewedAt(entry)))
		}
	}
	if slices.Max(renewal.RenewedAtUs) == renewal.ConfirmedAtUs {
		renewal.RenewedAtUs = nil
	}
	return renewal
}

// handleForwardedRenewal handles a forwarded renewal whose signature has been verified.
func (m *Machine) handleForwardedRenewal(forwarder *Origin, renewal *pb.ForwardedRenewal, watermarks map[string][]stream.Watermark, dating clock.Dating) {
	r, name := forwarder.Room, renewal.SignedRenewal.Origin
	isOmitted := r.FindOrigin(name) != nil && r.FindOrigin(name) != r.Own && r.FindOrigin(name).isOmitted()
	if p := m.peers[name]; p == nil || !forwarder.IsParticipant || !m.lacksRenewals(p) && !isOmitted || !m.options.Directory.IsActive(name) || len(renewal.MembershipPrefixes) > limits.MaxCallSize {
		return
	}
	o := m.EnsureOrigin(r, name)
	latestUs := slices.Max(append(slices.Clip(renewal.RenewedAtUs), renewal.ConfirmedAtUs))
	creditedAt := o.Peer.ledger.CreditForwarded(renewal.SignedRenewal, dating.ConvertTime(clock.Time(latestUs)), m.now)
	waitingSince := m.now
	if o.forwarded != nil {
		waitingSince = o.forwarded.waitingSince
	}
	o.forwarded = &forwardedRenewal{
		waitingSince:   waitingSince,
		forwarder:      forwarder,
		latestAt:       creditedAt,
		dueAt:          forwarder.Peer.linkedAt.Add(forwardingDelay),
		expiresAt:      dating.WrittenAt.Add(MaxForwardingAge),
		renewedAt:      min(dating.ConvertTime(clock.Time(renewal.ConfirmedAtUs)), creditedAt),
		entryRenewedAt: make(map[uint64]clock.Time, len(renewal.MembershipPrefixes)),
		watermarks:     watermarks[name],
	}
	for index, prefix := range renewal.MembershipPrefixes {
		renewedAt := o.forwarded.renewedAt
		if index < len(renewal.RenewedAtUs) {
			renewedAt = min(dating.ConvertTime(clock.Time(renewal.RenewedAtUs[index])), creditedAt)
		}
		o.forwarded.entryRenewedAt[prefix] = renewedAt
	}
	m.applyForwardedRenewal(o)
	if o.forwarded != nil {
		m.scheduleTick(r)
	}
}

// advanceForwardedRenewals applies the renewals that are due, and reports whether any still waits.
func (m *Machine) advanceForwardedRenewals(r *Room) (isWaiting bool) {
	for _, o := range r.ListRemoteOrigins() {
		m.applyForwardedRenewal(o)
		isWaiting = isWaiting || o.forwarded != nil
	}
	return isWaiting
}

func (m *Machine) applyForwardedRenewal(o *Origin) {
	if o.forwarded != nil && m.now > o.forwarded.expiresAt {
		o.forwarded = nil // The forwarder repeats it every comparisonInterval.
	}
	forwarded := o.forwarded
	if forwarded == nil || m.now < forwarded.dueAt {
		return
	}
	hasEvents := o.Streams.HasApplied(forwarded.watermarks)
	if !hasEvents && m.now.Sub(forwarded.waitingSince) < maxHistoryWait {
		return
	}
	o.forwarded = nil
	if !hasEvents || m.isStale(o, forwarded) || m.hasUnservableEntries(o) {
		m.refuseForwardedRenewal(o, forwarded.forwarder)
	} else if m.lacksRenewals(o.Peer) && (!o.Entries.IsCovered() || o.Entries.HasHiddenAbsentEntry()) {
		m.detachOrigin(o)
		m.awaitRenewal(o)
		o.omitExcludedEntries(forwarded)
		o.refuseStaleEntries(m, forwarded)
		o.Entries.ApplyForwarded(forwarded.renewedAt, forwarded.entryRenewedAt, m.now)
		m.MarkDirty(o.Room)
	}
}

// omitExcludedEntries keeps forwarded from returning an entry that the room's state has excluded, if the forwarder may lack
// its leave (P3). Control events arrive before call events, so the entry's user can be joined again before that leave is here.
func (o *Origin) omitExcludedEntries(forwarded *forwardedRenewal) {
	if !o.Entries.HasExcludedEntry() || !o.hasControlEventsBeyond(forwarded.watermarks) && !o.Room.newBacklogFilter()(o) {
		return
	}
	for entry := range o.Entries.ListEntries() {
		if entry.WasExcluded() {
			delete(forwarded.entryRenewedAt, entry.ID.GetPrefix())
		}
	}
}

// hasControlEventsBeyond reports whether this server has a control event of o that watermarks lack.
func (o *Origin) hasControlEventsBeyond(watermarks []stream.Watermark) bool {
	return slices.ContainsFunc(o.Streams, func(position *stream.Position) bool {
		return position.Stream.Class == event.ClassControl && position.Applied > stream.FindWatermark(watermarks, position.Stream).Applied
	})
}
