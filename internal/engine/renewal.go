package engine

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// outageThreshold is the age of a server's last renewal from which it counts as unreachable: the
	// renewal interval, a round trip of up to 1 s, and some slack.
	outageThreshold = 2500 * time.Millisecond
	// confirmationPushGap is the jump of a confirmation that is pushed to devices. After a smaller
	// one, the next keep-alive reply comes before the device's view is stale.
	confirmationPushGap = limits.KeyFreshness - limits.KeepAliveInterval
	// forwardingDelay is how long after its link came up a forwarder's renewals wait. The same heal
	// may bring up the origin's link one redial later, with a leave that the forwarder has not seen.
	forwardingDelay = 2 * limits.RedialInterval
)

// renewalKind says whether a renewal excepts the absent memberships (absences.go).
type renewalKind uint8

const (
	fullRenewal renewalKind = iota
	partialRenewal
)

// sendRenewals puts a renewal behind each peer's messages of the batch, and once a second sends one
// to every peer. A full one is then signed. So is a peer's first, since it shows entries that the
// peer can pass on only with a signature.
func (e *Engine) sendRenewals() {
	recipients, isDue := e.busyPeers, e.now >= e.nextRenewalAt
	if isDue {
		e.nextRenewalAt, recipients = e.now.Add(limits.RenewalInterval-tickInterval), nil
		for _, p := range e.peers {
			if p.link != nil && len(p.origins) > 0 {
				recipients = append(recipients, p)
			}
		}
	}
	if len(recipients) == 0 {
		return
	}
	renewal := &pb.Renewal{AsOfUs: int64(e.now), Incarnation: e.self.incarnation[:], LogIndex: e.mirrorIndex, AcceptsPartialRenewals: true, IsOverloaded: e.isOverloaded()}
	message := &pb.ReplicationMessage{Body: &pb.ReplicationMessage_Renewal{Renewal: renewal}}
	switch {
	case e.getRenewalKind() == partialRenewal:
		message.Body, renewal.UnreachableOrigins = &pb.ReplicationMessage_PartialRenewal{PartialRenewal: renewal}, e.listUnreachableOrigins()
	case isDue || slices.ContainsFunc(recipients, func(p *peer) bool { return e.now.Sub(p.signedRenewalSentAt) > limits.RenewalInterval }):
		renewal.SignedRenewal = roster.SignRenewal(e.self.Name, e.self.incarnation, e.now.Sub(e.options.StartedAt), e.options.GetSigningKey())
		renewal.UnreachableOrigins = e.listUnreachableOrigins()
		for _, p := range recipients {
			p.signedRenewalSentAt = e.now
		}
	}
	frame := encodeFrame(message)
	for _, p := range recipients {
		e.sendEncodedToPeer(p, frame)
	}
}

func (e *Engine) listUnreachableOrigins() (names []string) {
	for _, p := range e.peers {
		if p.sharedRoomCount > 0 && e.lacksRenewals(p) {
			names = append(names, p.Name)
		}
	}
	return names
}

// returnRenewal tells a peer of its own last full renewal.
func (e *Engine) returnRenewal(p *peer) {
	if p.RenewedAt != 0 {
		renewal := &pb.Renewal{AsOfUs: int64(p.RenewedAt), Incarnation: p.renewedIncarnation[:], LogIndex: p.logIndex}
		e.sendToPeer(p, &pb.ReplicationMessage{Body: &pb.ReplicationMessage_ReturnedRenewal{ReturnedRenewal: renewal}})
	}
}

func (e *Engine) handleReturnedRenewal(renewal *pb.Renewal, dating clock.Dating) {
	if !bytes.Equal(renewal.Incarnation, e.self.incarnation[:]) {
		e.stepRecovery(recovery.ReturnedRenewal{RenewedAt: dating.ConvertTime(clock.Time(renewal.AsOfUs))})
	}
}

// lacksRenewals reports whether this server wants the last full renewal of p from other servers. P3: they may
// show absent entries of p, which p's own partial renewals never add.
func (e *Engine) lacksRenewals(p *peer) bool {
	return p != e.self && (p.hasHiddenAbsentEntry || e.now.Sub(max(p.ConfirmedAt, e.options.StartedAt)) > outageThreshold)
}

func (e *Engine) handleRenewal(p *peer, renewal *pb.Renewal, kind renewalKind, dating clock.Dating) error {
	if len(renewal.Incarnation) != len(p.incarnation) {
		return fmt.Errorf("renewal: incarnation has %d bytes, expected %d", len(renewal.Incarnation), len(p.incarnation))
	}
	if count := len(renewal.UnreachableOrigins); count > directory.MaxServerCount {
		return fmt.Errorf("renewal: %d unreachable origins, limit is %d", count, directory.MaxServerCount)
	}
	p.incarnation, p.isOverloaded, p.ignoresPartialRenewals = event.Incarnation(renewal.Incarnation), renewal.IsOverloaded, !renewal.AcceptsPartialRenewals
	if kind == fullRenewal {
		p.renewedIncarnation, p.logIndex = p.incarnation, renewal.LogIndex
	}
	confirmedAt := dating.ConvertTime(clock.Time(renewal.AsOfUs))
	e.options.Metrics.replicationLag.WithLabelValues(p.Name).Set(e.now.Sub(confirmedAt).Seconds())
	signed := renewal.SignedRenewal
	isSigned := kind == fullRenewal && signed.GetOrigin() == p.Name && proto.Size(signed) <= maxSignedRenewalSize
	if isSigned {
		p.ledger.RecordFirstHand(signed, confirmedAt)
	}
	if isSigned || kind == partialRenewal {
		p.unreachableOrigins = nil
		for _, name := range renewal.UnreachableOrigins {
			if p.unreachableOrigins == nil {
				p.unreachableOrigins = make(map[string]bool)
			}
			p.unreachableOrigins[name] = true
		}
	}
	e.creditRenewal(p, kind, confirmedAt)
	return nil
}

// maxSignedRenewalSize keeps a peer from padding what this server forwards for it.
const maxSignedRenewalSize = 512

// creditRenewal renews, in constant time, every room that follows the peer. It visits only the rooms
// that changed or lost their cover since the previous renewal.
func (e *Engine) creditRenewal(p *peer, kind renewalKind, confirmedAt clock.Time) {
	p.ConfirmedAt = max(p.ConfirmedAt, confirmedAt)
	if kind == fullRenewal {
		p.RenewedAt = p.ConfirmedAt
	}
	if len(p.awaitingRenewal) == 0 || e.now.Sub(confirmedAt) > limits.RosterFreshness {
		return
	}
	// A new map, because ranging over one that was once large stays slow.
	awaiting := p.awaitingRenewal
	p.awaitingRenewal = make(map[*origin]struct{})
	for o := range awaiting {
		previous := o.entries.GetConfirmedAt()
		if !e.isCovered(o) || !o.entries.Follow(e.now) {
			e.scheduleAudit(o)
			continue
		}
		if o.entries.GetAbsences() == nil {
			delete(p.detached, o)
		}
		isPushed := p.ConfirmedAt.Sub(previous) > confirmationPushGap || e.now.Sub(previous) > limits.SilentOriginAge || o.publishedEpoch != p.linkEpoch
		if isPushed && o.entries.IsFollowing() {
			o.needsConfirmation, o.publishedEpoch = true, p.linkEpoch
		}
		e.markDirty(o.room)
	}
	// After an old renewal, as in a backlog, the next one must be pushed too.
	e.detachSilentPeer(p)
}

// isCovered reports whether the renewals of an origin speak for exactly the events that we hold.
func (e *Engine) isCovered(o *origin) bool {
	return o == o.room.own || (o.hasStated && o.streams.IsCoveredBy(o.stated, o.peer.incarnation))
}

// awaitRenewal has the peer's next renewal check whether it covers the origin.
func (e *Engine) awaitRenewal(o *origin) { o.peer.awaitingRenewal[o] = struct{}{} }

// detachOrigin stops the peer's renewals from applying, which starts the TTL of its entries.
func (e *Engine) detachOrigin(o *origin) {
	o.entries.Detach()
	e.markDirty(o.room)
	if o != o.room.own {
		o.peer.detached[o] = struct{}{}
	}
}

func (e *Engine) detachSilentPeer(p *peer) {
	if e.now.Sub(p.ConfirmedAt) > outageThreshold && p.detachedAsOf != p.ConfirmedAt {
		p.detachedAsOf = p.ConfirmedAt
		for o := range p.origins {
			e.detachOrigin(o)
			e.awaitRenewal(o)
		}
	}
}

// expireOrigins detaches the rooms of servers whose renewals have stopped, and hides the entries
// whose TTL has ended. Local entries never expire: their leases end them.
func (e *Engine) expireOrigins() {
	for _, p := range e.peers {
		e.detachSilentPeer(p)
		p.hasHiddenAbsentEntry = false
		for o := range p.detached {
			shownCount := o.entries.CountShown()
			o.entries.Expire(e.now)
			p.hasHiddenAbsentEntry = p.hasHiddenAbsentEntry || o.entries.HasHiddenAbsentEntry()
			if o.entries.CountShown() == 0 && (o.entries.GetAbsences() == nil || p.link == nil) {
				delete(p.detached, o)
			}
			if o.entries.CountShown() != shownCount {
				e.markDirty(o.room)
			}
		}
	}
}

// forwardedRenewal is a second-hand renewal, which holds from dueAt on, once the origin's events
// reach marks.
type forwardedRenewal struct {
	dueAt     clock.Time
	renewedAt clock.Time
	prefixes  map[uint64]bool
	marks     []stream.Mark
}

// scheduleForwarding sends a summary to each peer that lacks the renewals of a server whose entries
// this server shows. That ends by itself when the entries of a dead server expire.
func (e *Engine) scheduleForwarding() {
	for _, recipient := range e.peers {
		for name := range recipient.unreachableOrigins {
			unreachable := e.peers[name]
			if unreachable == nil || unreachable == e.self {
				continue
			}
			smaller, other := recipient, unreachable
			if len(other.origins) < len(smaller.origins) {
				smaller, other = other, smaller
			}
			for candidate := range smaller.origins {
				r := candidate.room
				if counterpart := r.findOrigin(other.Name); counterpart != nil && e.canForward(r.findOrigin(name)) {
					r.findOrigin(recipient.Name).needsSummary = true
					e.markDirty(r)
				}
			}
		}
	}
}

func (e *Engine) canForward(o *origin) bool {
	return o.peer.ledger.Latest != nil && o.entries.CountShown() > 0 && e.now.Sub(o.entries.GetRenewedAt()) < limits.EntryTTL
}

// listForwardedRenewals returns the renewals that the recipient lacks in a room.
func (e *Engine) listForwardedRenewals(recipient *origin) (renewals []*pb.ForwardedRenewal) {
	if len(recipient.peer.unreachableOrigins) == 0 {
		return nil
	}
	for _, o := range recipient.room.listRemoteOrigins() {
		if !recipient.peer.unreachableOrigins[o.peer.Name] || !e.canForward(o) {
			continue
		}
		renewal := &pb.ForwardedRenewal{SignedRenewal: o.peer.ledger.Latest, ConfirmedAtUs: int64(o.entries.GetRenewedAt())}
		for entry := range o.entries.ListEntries() {
			if entry.IsShown() {
				renewal.MembershipPrefixes = append(renewal.MembershipPrefixes, entry.ID.GetPrefix())
			}
		}
		renewals = append(renewals, renewal)
	}
	return renewals
}

// handleForwardedRenewal takes a renewal whose signature has been verified.
func (e *Engine) handleForwardedRenewal(forwarder *origin, renewal *pb.ForwardedRenewal, marks map[string][]stream.Mark, dating clock.Dating) {
	r, name := forwarder.room, renewal.SignedRenewal.Origin
	if p := e.peers[name]; p == nil || !forwarder.isParticipant || !e.lacksRenewals(p) || !e.isActiveServer(name) || len(renewal.MembershipPrefixes) > limits.MaxCallSize {
		return
	}
	o := e.ensureOrigin(r, name)
	o.forwarded = &forwardedRenewal{
		dueAt:     forwarder.peer.linkedAt.Add(forwardingDelay),
		renewedAt: o.peer.ledger.CreditForwarded(renewal.SignedRenewal, dating.ConvertTime(clock.Time(renewal.ConfirmedAtUs))),
		prefixes:  make(map[uint64]bool, len(renewal.MembershipPrefixes)),
		marks:     marks[name],
	}
	for _, prefix := range renewal.MembershipPrefixes {
		o.forwarded.prefixes[prefix] = true
	}
	e.applyForwardedRenewal(o)
	if o.forwarded != nil {
		e.markTimed(r)
	}
}

// advanceForwardedRenewals applies the renewals that are due, and reports whether any is not yet.
func (e *Engine) advanceForwardedRenewals(r *room) (isWaiting bool) {
	for _, o := range r.listRemoteOrigins() {
		e.applyForwardedRenewal(o)
		isWaiting = isWaiting || (o.forwarded != nil && e.now < o.forwarded.dueAt)
	}
	return isWaiting
}

func (e *Engine) applyForwardedRenewal(o *origin) {
	forwarded := o.forwarded
	if forwarded == nil || e.now < forwarded.dueAt || !o.streams.HasApplied(forwarded.marks) {
		return
	}
	o.forwarded = nil
	if e.lacksRenewals(o.peer) && (!o.entries.IsCovered() || o.entries.HasHiddenAbsentEntry()) {
		e.detachOrigin(o)
		e.awaitRenewal(o)
		o.entries.ApplyForwarded(forwarded.renewedAt, forwarded.prefixes, e.now)
		e.markDirty(o.room)
	}
}
