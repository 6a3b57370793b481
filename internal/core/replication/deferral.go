package replication

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A peer that is behind is pushed only as many call events as it can apply in about a second, so that its renewals stay fresh
// and nothing queues without a bound. The others stay in the store, and their rooms catch up in turn, by a checkpoint if that is
// shorter. See journal/decisions/failures/peer-backlog.md.

const (
	// maxUnfragmentedSize bounds a room's turn that no renewal can pass: 8 s at 256 kbit/s. A shorter turn stays in one message,
	// since the renewal that follows it admits its entries before a further leave can be deferred.
	maxUnfragmentedSize = 256 << 10
	fragmentSize        = 32 << 10
)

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
	// fragmented is nil, or the encoded batch that precedes cursors. sentSize bytes of it have been sent.
	fragmented []byte
	sentSize   int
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
		m.queueTurn(recipient, class)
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

func (m DeferredPushes) queueTurn(recipient *Origin, class deferralClass) {
	if p, d := recipient.Peer, &recipient.deferral; !d.isQueued[class] {
		d.isQueued[class], p.deferred[class] = true, append(p.deferred[class], recipient)
		m.pacer.deferringPeers[p] = struct{}{}
	}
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
			m.advanceTurn(p)
		}
		if !p.hasDeferredRoom() {
			delete(m.pacer.deferringPeers, p)
		}
	}
}

// advanceTurn sends one message of the room whose turn it is. The turn lasts until its last fragment.
func (m DeferredPushes) advanceTurn(p *Peer) {
	class := p.nextDeferralClass
	if len(p.deferred[class]) > 0 {
		recipient := p.deferred[class][0]
		d := &recipient.deferral
		_, isLoaded := p.origins[recipient]
		switch {
		case !isLoaded:
		case d.fragmented != nil:
			m.sendFragment(recipient)
		default:
			m.sendDeferredEvents(recipient)
		}
		if isLoaded && d.fragmented != nil {
			return
		}
		p.deferred[class][0], p.deferred[class], d.isQueued[class] = nil, p.deferred[class][1:], false
		if isLoaded && d.cursors != nil {
			m.queueTurn(recipient, class) // For the events since the fragmented batch, and the end of the deferral.
		}
	}
	p.nextDeferralClass = (class + 1) % deferralClassCount
}

func (m DeferredPushes) sendFragment(recipient *Origin) {
	d := &recipient.deferral
	end := min(d.sentSize+fragmentSize, len(d.fragmented))
	fragment := &pb.EventFragment{Offset: uint32(d.sentSize), Data: d.fragmented[d.sentSize:end], IsLast: end == len(d.fragmented)}
	m.SendToPeer(recipient.Peer, &pb.ReplicationMessage{RoomId: recipient.Room.ID, Body: &pb.ReplicationMessage_EventFragment{EventFragment: fragment}})
	if d.sentSize = end; fragment.IsLast {
		d.fragmented, d.sentSize = nil, 0
	}
}

// sendDeferredEvents ends the deferral, or leaves a large batch to sendFragment.
func (m DeferredPushes) sendDeferredEvents(recipient *Origin) {
	r, d := recipient.Room, &recipient.deferral
	if d.cursors == nil {
		return
	}
	isWhole := false
	if recipient.isPushing && m.MayRead(recipient) {
		var watermarks []stream.Watermark
		for _, position := range r.Own.Streams {
			watermarks = append(watermarks, position.GetWatermark())
		}
		var batch *pb.EventBatch
		batch, isWhole = m.readOwnEntries(recipient, slices.Concat(d.cursors, watermarks), nil) // stream.FindWatermark takes the first of a stream.
		if recipient.Peer.hasRestrictionsLane() && proto.Size(batch) > maxUnfragmentedSize {
			d.fragmented, d.cursors, d.needsSummary = wire.Encode(batch), watermarks, d.needsSummary || !isWhole
			return
		}
		if batch != nil {
			m.SendToPeer(recipient.Peer, NewEventsMessage(r.ID, batch))
		}
	}
	if recipient.isPushing && (!isWhole || d.needsSummary) {
		m.sendSummary(recipient, &pb.RoomSummary{Marks: r.encodeWatermarks()}, forwardedRenewalCache{})
	}
	m.endDeferral(recipient)
}

// endDeferral must follow the messages that have or name the deferred events. It abandons a fragmented batch.
func (m DeferredPushes) endDeferral(recipient *Origin) {
	if recipient.deferral.hasLeave {
		m.sendDeferredLeaves(recipient, nil)
	}
	recipient.deferral = deferral{isQueued: recipient.deferral.isQueued}
}
