package replication

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A peer that is behind is pushed only as many call events as it can apply in about a second, so that its renewals stay fresh
// and nothing queues without a bound. The others stay in the store, and their rooms catch up in turn, by a checkpoint if that is
// shorter. See journal/decisions/failures/peer-backlog.md.

// DeferredPushes is the part of a Machine that defers pushes.
type DeferredPushes struct{ *Machine }

// deferralClass says what the deferred events of a room change. The classes take turns, so updates delay a join by a factor of two at most.
type deferralClass uint8

const (
	deferredMemberships deferralClass = iota
	deferredUpdates
	deferralClassCount
)

// deferral is the call events of one room that a peer has not been pushed.
type deferral struct {
	// cursors has, for each stream with such an event, the watermark before the first. It is nil if there is none.
	cursors []stream.Watermark
	// hasLeave is set once the peer has been named a deferred leave. needsSummary is set if a summary waits for the events that it states.
	hasLeave, needsSummary bool
	// isQueued says which queues of Peer.deferred have the origin.
	isQueued [deferralClassCount]bool
}

func (c *pacer) hasAllowance(p *Peer) bool { return c.getEventAllowance(p) > p.getFrameSize() }

func (p *Peer) hasDeferredRoom() bool {
	return len(p.deferred[deferredMemberships])+len(p.deferred[deferredUpdates]) > 0
}

// deferPushes reports whether recipient is behind. It has then pushed only those of outgoing that cannot wait.
func (m DeferredPushes) deferPushes(recipient *Origin, outgoing []*event.Event) bool {
	p, d := recipient.Peer, &recipient.deferral
	if !p.hasDeferredRoom() && m.pacer.hasAllowance(p) {
		return false
	}
	var controlEvents []*event.Event
	var leaverIDs [][]byte
	hasGrant := false
	for _, pushed := range outgoing {
		if pushed.Stream.Class == event.ClassControl {
			controlEvents = append(controlEvents, pushed)
			continue
		}
		if !slices.ContainsFunc(d.cursors, func(cursor stream.Watermark) bool { return cursor.Stream == pushed.Stream }) {
			d.cursors = append(d.cursors, stream.Watermark{Stream: pushed.Stream, Applied: pushed.Body.Sequence - 1})
		}
		class := deferredMemberships
		if pushed.Body.GetCallEntry().GetRevision() > 0 {
			class = deferredUpdates
		}
		if !d.isQueued[class] {
			d.isQueued[class], p.deferred[class] = true, append(p.deferred[class], recipient)
			m.pacer.deferringPeers[p] = struct{}{}
		}
		if hasGrant = hasGrant || pushed.Body.GetCallGrant() != nil; pushed.Body.GetCallLeave() != nil {
			leaverIDs = append(leaverIDs, pushed.MembershipID[:])
		}
	}
	for _, push := range encodePushes(recipient.Room, controlEvents) {
		m.sendEncodedToPeer(p, push)
	}
	switch {
	case (len(leaverIDs) > 0 || hasGrant) && !p.hasRestrictionsLane():
		m.sendDeferredEvents(recipient) // The peer can learn of them in no other way.
	case len(leaverIDs) > 0:
		d.hasLeave = true
		m.sendDeferredLeaves(recipient, leaverIDs) // P2, P4: no renewal may cover them.
	}
	return true
}

func (m DeferredPushes) sendDeferredLeaves(recipient *Origin, membershipIDs [][]byte) {
	leaves := &pb.DeferredLeaves{MembershipIds: membershipIDs}
	m.SendToPeer(recipient.Peer, &pb.ReplicationMessage{RoomId: recipient.Room.ID, Body: &pb.ReplicationMessage_DeferredLeaves{DeferredLeaves: leaves}})
}

// HandleDeferredLeaves takes the membership_ids of a DeferredLeaves. The entries stay shown until extendEntries must hide them,
// since their leaves usually arrive before that, and have their reasons.
func (m DeferredPushes) HandleDeferredLeaves(sender *Origin, ids []event.MembershipID) {
	m.detachOrigin(sender)
	if len(ids) == 0 {
		sender.deferredLeavers = nil
		m.awaitRenewal(sender)
	} else if sender.deferredLeavers == nil {
		sender.deferredLeavers = make(map[uint64]struct{})
	}
	for _, id := range ids {
		if sender.Entries.Find(id) != nil {
			sender.deferredLeavers[id.GetPrefix()] = struct{}{}
		}
	}
}

// SendDeferredEvents lets rooms catch up while their peers have an allowance. It must follow the calls of ReplicateRoom.
func (m DeferredPushes) SendDeferredEvents() {
	for p := range m.pacer.deferringPeers {
		for p.hasDeferredRoom() && m.pacer.hasAllowance(p) {
			class := p.nextDeferralClass
			if p.nextDeferralClass = (class + 1) % deferralClassCount; len(p.deferred[class]) == 0 {
				continue
			}
			recipient := p.deferred[class][0]
			p.deferred[class][0], p.deferred[class], recipient.deferral.isQueued[class] = nil, p.deferred[class][1:], false
			if _, isLoaded := p.origins[recipient]; isLoaded {
				m.sendDeferredEvents(recipient)
			}
		}
		if !p.hasDeferredRoom() {
			delete(m.pacer.deferringPeers, p)
		}
	}
}

func (m DeferredPushes) sendDeferredEvents(recipient *Origin) {
	r, cursors := recipient.Room, recipient.deferral.cursors
	if cursors == nil {
		return
	}
	isWhole := false
	if recipient.isPushing && m.MayRead(recipient) {
		for _, position := range r.Own.Streams {
			cursors = append(cursors, position.GetWatermark()) // stream.FindWatermark takes the first of a stream.
		}
		isWhole = m.sendOwnEntries(recipient, cursors, nil)
	}
	if recipient.isPushing && (!isWhole || recipient.deferral.needsSummary) {
		m.sendSummary(recipient, &pb.RoomSummary{Marks: r.encodeWatermarks()}, forwardedRenewalCache{})
	}
	m.endDeferral(recipient)
}

// endDeferral must follow the messages that have or name the deferred events.
func (m DeferredPushes) endDeferral(recipient *Origin) {
	if recipient.deferral.hasLeave {
		m.sendDeferredLeaves(recipient, nil)
	}
	recipient.deferral = deferral{isQueued: recipient.deferral.isQueued}
}
