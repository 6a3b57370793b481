package replication

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// outageThreshold is the age of a server's last renewal from which it counts as unreachable: the
	// renewal interval, a round trip of up to 1 s, and some slack.
	outageThreshold = 2500 * time.Millisecond
	// expirySpacingPerRoom keeps the scans of all peers' detached rooms, which in a failover are all, below 1% of the event loop.
	expirySpacingPerRoom = 100 * time.Microsecond
	// confirmationPushGap is the jump of a confirmation that is pushed to devices. After a smaller
	// one, the next keep-alive reply comes before the device's view is stale.
	confirmationPushGap = limits.KeyFreshness - limits.KeepAliveInterval
	extensionInterval   = 2 * time.Second
	// maxSmallCallSize is the largest call whose senders rotate as soon as a member leaves.
	maxSmallCallSize = 128
)

// RenewalKind says whether a renewal covers all live entries, or omits the absent memberships.
type RenewalKind uint8

// The kinds of renewals.
const (
	FullRenewal RenewalKind = iota
	PartialRenewal
)

// SendRenewals appends a renewal to each peer's messages of the batch, and once a second sends one to every peer.
// That periodic renewal is signed. So is a peer's first one, because the peer can forward the
// entries that it admits only with a signature.
func (m *Machine) SendRenewals(kind RenewalKind, logIndex uint64, isOverloaded bool) {
	recipients, isDue := m.busyPeers, m.now >= m.nextRenewalAt
	if isDue {
		m.nextRenewalAt, recipients = m.now.Add(limits.RenewalInterval-m.options.TickInterval), nil
		for _, p := range m.peers {
			if p.isLinked && len(p.origins) > 0 {
				recipients = append(recipients, p)
			}
		}
	}
	claim := renewalClaim{asOf: m.now, logIndex: logIndex, isOverloaded: isOverloaded}
	if kind == FullRenewal {
		m.skipped.sendPrevious(m)
		m.skipped.current = claim
	}
	if len(recipients) == 0 {
		return
	}
	renewal := claim.newRenewal(m.self)
	message := &pb.ReplicationMessage{Body: &pb.ReplicationMessage_Renewal{Renewal: renewal}}
	if kind == PartialRenewal {
		message.Body = &pb.ReplicationMessage_PartialRenewal{PartialRenewal: renewal}
	}
	isSigned := isDue || slices.ContainsFunc(recipients, func(p *Peer) bool { return m.now.Sub(p.signedRenewalSentAt) > limits.RenewalInterval })
	if isSigned || kind == PartialRenewal {
		renewal.UnreachableOrigins = m.listUnreachableOrigins()
	}
	if isSigned {
		renewal.SignedRenewal = roster.SignRenewal(m.self.Name, m.self.incarnation, m.now.Sub(m.options.StartedAt), m.options.GetSigningKey())
		for _, p := range recipients {
			p.signedRenewalSentAt = m.now
		}
	}
	frame := EncodeFrame(message)
	for _, p := range recipients {
		p.renewalSentAt = m.now
		m.sendEncodedToPeer(p, frame)
	}
}

// renewalClaim is what the renewal of one finalisation states.
type renewalClaim struct {
	asOf         clock.Time
	logIndex     uint64
	isOverloaded bool
}

func (claim renewalClaim) newRenewal(self *Peer) *pb.Renewal {
	return &pb.Renewal{AsOfUs: int64(claim.asOf), Incarnation: self.incarnation[:], LogIndex: claim.logIndex, AcceptsPartialRenewals: true, IsOverloaded: claim.isOverloaded}
}

// skippedRenewals has the full renewals of the previous and the current finalisation, or zero values. Most peers are not sent them.
type skippedRenewals struct {
	previous, current renewalClaim
	// isNeeded is set if the open batch has a leave in a large call.
	isNeeded bool
}

// sendPrevious puts the renewal of the previous finalisation ahead of all frames of this one, as if a link had delayed it.
// A leaver's keys expire limits.KeyValidity after the last renewal before its leave. A large call uses nearly all of that
// time to collect leaves, and would lose up to limits.RenewalInterval of it. See journal/decisions/keys/key-rotation.md.
func (s *skippedRenewals) sendPrevious(m *Machine) {
	claim := s.previous
	if !s.isNeeded || m.now.Sub(claim.asOf) >= limits.RenewalInterval {
		return
	}
	frame := EncodeFrame(&pb.ReplicationMessage{Body: &pb.ReplicationMessage_Renewal{Renewal: claim.newRenewal(m.self)}})
	for _, p := range m.busyPeers {
		if len(p.frames) > 0 && len(p.frames[0]) < frameSplitSize && p.renewalSentAt != 0 && p.renewalSentAt < claim.asOf {
			p.frames[0], p.renewalSentAt = slices.Concat(frame, p.frames[0]), claim.asOf
		}
	}
}

// listUnreachableOrigins returns the servers whose renewals the peers should forward. While this server is behind, those of a
// linked one are in its own queues, which the forwarded ones would only lengthen.
func (m *Machine) listUnreachableOrigins() (names []string) {
	for _, p := range m.peers {
		if p.sharedRoomCount > 0 && m.lacksRenewals(p) && (!p.isLinked || p.hasHiddenAbsentEntry || !m.options.IsBehind(p) && !p.hasLateRenewals(m.now)) {
			names = append(names, p.Name)
		}
	}
	return names
}

// hasLateRenewals reports whether the renewals of p keep arriving, and are still recent enough to admit entries. They then wait on
// a thin link. The forwarded ones cost a summary of each room on every other link, which may be as thin.
func (p *Peer) hasLateRenewals(now clock.Time) bool {
	return p.heardAt >= p.linkedAt && now.Sub(p.heardAt) <= outageThreshold && now.Sub(p.ConfirmedAt) <= limits.RosterFreshness
}

// returnRenewal sends a peer the last full renewal that this server got from it. A peer that has restarted learns
// from it how long its entries remain shown.
func (m *Machine) returnRenewal(p *Peer) {
	if p.RenewedAt != 0 {
		renewal := &pb.Renewal{AsOfUs: int64(p.RenewedAt), Incarnation: p.renewedIncarnation[:], LogIndex: p.logIndex}
		m.SendToPeer(p, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_ReturnedRenewal{ReturnedRenewal: renewal}})
	}
}

// lacksRenewals reports whether this server needs other servers to forward the last renewal of p. That is so
// if p is unreachable, or if they may show absent entries of p, which its own partial renewals never add here
// (P3).
func (m *Machine) lacksRenewals(p *Peer) bool {
	return p != m.self && (p.hasHiddenAbsentEntry || m.now.Sub(max(p.ConfirmedAt, min(m.options.StartedAt, m.options.CreatedAt))) > outageThreshold)
}

// HandleRenewal applies a renewal of p, and fails if it is malformed.
func (m *Machine) HandleRenewal(p *Peer, renewal *pb.Renewal, kind RenewalKind, dating clock.Dating) error {
	if len(renewal.Incarnation) != len(p.incarnation) {
		return fmt.Errorf("renewal: incarnation has %d bytes, expected %d", len(renewal.Incarnation), len(p.incarnation))
	}
	if count := len(renewal.UnreachableOrigins); count > limits.MaxServerCount {
		return fmt.Errorf("renewal: %d unreachable origins, limit is %d", count, limits.MaxServerCount)
	}
	if p.incarnation != (event.Incarnation{}) && p.incarnation != event.Incarnation(renewal.Incarnation) {
		p.runChangedAt = m.now
	}
	p.incarnation, p.isOverloaded = event.Incarnation(renewal.Incarnation), renewal.IsOverloaded
	if kind == FullRenewal {
		p.renewedIncarnation, p.logIndex = p.incarnation, renewal.LogIndex
	}
	confirmedAt := dating.ConvertTime(clock.Time(renewal.AsOfUs))
	p.activity.recordRenewal(confirmedAt, dating.WrittenAt, m.now)
	signed := renewal.SignedRenewal
	isSigned := signed.GetOrigin() == p.Name && proto.Size(signed) <= maxSignedRenewalSize
	if isSigned {
		p.ledger.RecordFirstHand(signed, confirmedAt)
	}
	if isSigned || kind == PartialRenewal {
		p.unreachableOrigins = nil
		for _, name := range renewal.UnreachableOrigins {
			if p.unreachableOrigins == nil {
				p.unreachableOrigins = make(map[string]bool)
			}
			p.unreachableOrigins[name] = true
		}
	}
	m.creditRenewal(p, kind, confirmedAt)
	return nil
}

// maxSignedRenewalSize keeps a peer from padding what this server forwards for it.
const maxSignedRenewalSize = 512

// RenewOwnEntries credits this server's renewal to its own rosters.
func (m *Machine) RenewOwnEntries(kind RenewalKind) { m.creditRenewal(m.self, kind, m.now) }

// creditRenewal applies a renewal to every room that the peer's renewals cover. Those rooms share the peer's
// times, so it visits only the rooms that changed or were detached since the previous renewal.
func (m *Machine) creditRenewal(p *Peer, kind RenewalKind, confirmedAt clock.Time) {
	if confirmedAt > p.ConfirmedAt {
		if m.now.Sub(p.heardAt) > outageThreshold {
			p.heardSince = m.now
		}
		p.ConfirmedAt, p.heardAt = confirmedAt, m.now
	}
	if kind == FullRenewal {
		p.RenewedAt = p.ConfirmedAt
	}
	defer m.extendEntries(p)
	if age := m.now.Sub(confirmedAt); len(p.awaitingRenewal) == 0 || age > limits.RosterFreshness || m.isPartOfBacklog(p, age) {
		return
	}
	// A new map, because ranging over one that was once large stays slow.
	awaiting := p.awaitingRenewal
	p.awaitingRenewal, p.detachedAt = make(map[*Origin]struct{}), 0
	for o := range awaiting {
		previous := o.Entries.GetConfirmedAt()
		o.Entries.KeepsExclusions = o != o.Room.Own && o.Entries.HasExcludedEntry() && o.hasControlEventsBeyond(o.stated)
		if o.Entries.KeepsExclusions {
			m.awaitRenewal(o)
		}
		isRenewed := o.isCovered() && o.Entries.Follow(m.now)
		if !isRenewed {
			m.scheduleAudit(o)
			continue
		}
		if o.Entries.GetAbsences() == nil {
			delete(p.detached, o)
		} else if o != o.Room.Own {
			p.detached[o] = struct{}{} // The loss of its link may have removed it.
		}
		isPushed := p.ConfirmedAt.Sub(previous) > confirmationPushGap || m.now.Sub(previous) > limits.SilentOriginAge || o.publishedEpoch != p.linkEpoch
		if isPushed && o.Entries.IsFollowing() {
			o.needsConfirmation, o.publishedEpoch = true, p.linkEpoch
		}
		m.MarkDirty(o.Room)
	}
	// After an old renewal, as in a backlog, the next one must be pushed too.
	m.detachSilentPeer(p)
}

// extendEntries applies the last renewal of p to the shown entries of the rooms that it could not attach, because it is too old or
// leaves are deferred (P6). That may visit every shared room, so it happens once in each RenewalInterval.
func (m *Machine) extendEntries(p *Peer) {
	if len(p.detached) == 0 || m.now.Sub(p.extendedAt) < limits.RenewalInterval {
		return
	}
	p.extendedAt = m.now
	for o := range p.detached {
		if p.ConfirmedAt.Sub(o.Entries.GetCoveredAt()) < outageThreshold || o.Entries.CountShown() == 0 || !o.hasStatedEvents() {
			continue
		}
		if len(o.deferredLeavers) > 0 {
			o.Entries.HideLapsed(slices.Collect(maps.Keys(o.deferredLeavers)), m.now)
			clear(o.deferredLeavers)
		}
		o.Entries.Extend()
		m.MarkDirty(o.Room)
	}
}

// isPartOfBacklog reports whether to skip a renewal of this age. A renewal that is almost outageThreshold old
// attaches every shared room, only for all to be detached again. Doing that for each renewal of a backlog would
// keep the backlog from ever ending, so one applies in each RenewalInterval.
func (m *Machine) isPartOfBacklog(p *Peer, age time.Duration) bool {
	return age > outageThreshold-limits.RenewalInterval && m.now.Sub(p.detachedAt) < limits.RenewalInterval
}

// isCovered reports whether the origin's renewals refer to exactly the events that this server holds.
func (o *Origin) isCovered() bool {
	return o == o.Room.Own || o.deferredLeavers == nil && o.hasStatedEvents()
}

func (o *Origin) hasStatedEvents() bool {
	return o.hasStated && o.Streams.IsCoveredBy(o.stated, o.Peer.incarnation)
}

// awaitRenewal makes the peer's next renewal check whether it covers the origin.
func (m *Machine) awaitRenewal(o *Origin) { o.Peer.awaitingRenewal[o] = struct{}{} }

// detachOrigin stops the peer's renewals from applying, which starts the TTL of its entries.
func (m *Machine) detachOrigin(o *Origin) {
	o.Entries.Detach()
	m.MarkDirty(o.Room)
	if o != o.Room.Own {
		o.Peer.detached[o] = struct{}{}
	}
}

// hasSteadyLag reports whether the renewals of p keep arriving and can still admit entries, however late they are. Its rooms
// then stay attached. That does not apply soon after an outage or a stall, when an attached room counts as caught up (P3).
func (p *Peer) hasSteadyLag(now clock.Time) bool {
	return now.Sub(p.heardAt) <= outageThreshold && now.Sub(p.heardSince) > limits.ConvergenceTimeout && now.Sub(p.ConfirmedAt) <= limits.RosterFreshness
}

func (m *Machine) detachSilentPeer(p *Peer) {
	if m.now.Sub(p.ConfirmedAt) > outageThreshold && p.detachedAt == 0 && !p.hasSteadyLag(m.now) {
		p.detachedAt = m.now
		for o := range p.origins {
			m.detachOrigin(o)
			m.awaitRenewal(o)
		}
	}
}

// ExpireOrigins detaches the rooms of servers whose renewals have stopped, and hides the entries
// whose TTL has ended. Local entries never expire: their leases end them.
func (m *Machine) ExpireOrigins() {
	detachedCount := 0
	for _, p := range m.peers {
		detachedCount += len(p.detached)
	}
	for _, p := range m.peers {
		if m.detachSilentPeer(p); m.now < p.nextExpiryAt {
			continue
		}
		p.hasHiddenAbsentEntry, p.nextExpiryAt = false, m.now.Add(min(time.Duration(max(detachedCount, len(p.detached)))*expirySpacingPerRoom, limits.RenewalInterval))
		for o := range p.detached {
			shownCount := o.Entries.CountShown()
			o.Entries.Expire(m.now)
			if shownCount > 0 && !m.options.Directory.IsActive(p.Name) {
				// A server that restarts or enters the room would not show them, since it trusts no renewal of a revoked server.
				o.Entries.ExpireEarly()
			}
			p.hasHiddenAbsentEntry = p.hasHiddenAbsentEntry || o.Entries.HasHiddenAbsentEntry()
			if o.Entries.CountShown() == 0 && (o.Entries.GetAbsences() == nil || !p.isLinked) {
				delete(p.detached, o)
			}
			if o.Entries.CountShown() != shownCount {
				m.MarkDirty(o.Room)
			}
		}
	}
}

// SetAbsences records absences, which the origin's next renewal applies, and reports whether they are new.
func (m *Machine) SetAbsences(o *Origin, absences *roster.Absences) bool {
	isNew := o.Entries.SetAbsences(absences)
	if isNew {
		m.detachOrigin(o)
		m.awaitRenewal(o)
		m.MarkDirty(o.Room)
	}
	return isNew
}
