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

// A restriction is pushed in order like any event, and also on the restrictions lane, which passes the backlog of the events
// lane. See journal/decisions/failures/peer-backlog.md.

// RestrictionsLane is the part of a Machine that uses that lane.
type RestrictionsLane struct{ *Machine }

// lockoutMargin is how far a room's confirmations may be ahead of a restriction that this server has yet to apply.
// P4: limits.KeyValidity + 1 s = 15 s.
const lockoutMargin = time.Second

func (p *Peer) hasRestrictionsLane() bool {
	return p.ProtocolVersion != nil && *p.ProtocolVersion >= limits.RestrictionsLaneVersion
}

// mayRestrict reports whether checked can take a right from anyone but its sender.
func mayRestrict(checked *event.Event) bool {
	body := checked.Body
	if member := body.GetMember(); member != nil {
		return member.UserId != body.Sender && member.Membership >= pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE
	}
	return body.GetCallGrant() != nil || body.GetCallRemoval() != nil || body.GetPowerLevels() != nil || body.GetJoinRules() != nil ||
		body.GetRoomSetting() != nil || body.GetKeyRetirement() != nil
}

// encodeRestrictions returns the pushes of those of outgoing that belong on the restrictions lane.
func encodeRestrictions(r *Room, outgoing []*event.Event) [][]byte {
	var restrictions []*event.Event
	for _, pushed := range outgoing {
		if mayRestrict(pushed) {
			restrictions = append(restrictions, pushed)
		}
	}
	return encodePushes(r, restrictions)
}

// sendRestrictions queues frames for the restrictions lane.
func (m RestrictionsLane) sendRestrictions(p *Peer, frames ...[]byte) {
	if len(frames) > 0 && p.isLinked && p.hasRestrictionsLane() {
		effects := m.getEffects()
		effects.Restrictions = append(effects.Restrictions, Outgoing{p, frames})
	}
}

// controlRequest is the request for the control events that a restriction follows. They may be in any peer's backlog.
type controlRequest struct {
	isPending bool
	// eventCount is sumControlWatermarks at the request.
	eventCount uint64
}

func (r *Room) sumControlWatermarks() (sum uint64) {
	for _, writer := range r.Origins {
		sum += writer.countControlEvents()
	}
	return sum
}

// CheckRestrictions must be called after events from the restrictions lane have been applied. It asks sender for what they lack.
func (m RestrictionsLane) CheckRestrictions(sender *Origin, events []*event.Event, hasControlEvents func(ids [][]byte) bool) {
	r := sender.Room
	followsGap := func(received *event.Event) bool {
		return received.Stream.Class == event.ClassControl && r.GetWatermark(received.Stream).Complete < received.Body.Sequence
	}
	lacksGrantParents := slices.ContainsFunc(events, func(received *event.Event) bool {
		return received.Stream.Class == event.ClassCall && !hasControlEvents(received.Body.ControlParents)
	})
	if !sender.controlRequest.isPending && (lacksGrantParents || r.history.HasMissingParents() || slices.ContainsFunc(events, followsGap)) {
		m.requestControlEvents(sender)
	}
}

func (m RestrictionsLane) requestControlEvents(source *Origin) {
	r := source.Room
	if !source.IsParticipant || !m.hasReplayed {
		return
	}
	source.controlRequest = controlRequest{isPending: true, eventCount: source.Room.sumControlWatermarks()}
	request := &pb.HistoryRequest{Cursors: slices.DeleteFunc(r.encodeWatermarks(), (*pb.StreamMark).GetIsCallStream)}
	m.sendRestrictions(source.Peer, EncodeFrame(&pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_ControlRequest{ControlRequest: request}}))
}

// ServeControlRequest answers a control_request on the restrictions lane.
func (m RestrictionsLane) ServeControlRequest(reader *Origin, watermarks map[string][]stream.Watermark) {
	r, isTruncated := reader.Room, false
	if reader.IsParticipant {
		var events []*pb.SignedEvent
		if events, isTruncated = m.readControlEvents(reader, watermarks); len(events) > 0 {
			m.sendRestrictions(reader.Peer, EncodeFrame(NewEventsMessage(r.ID, &pb.EventBatch{Events: events})))
		}
	}
	m.sendRestrictions(reader.Peer, EncodeFrame(&pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_HasMoreControlEvents{HasMoreControlEvents: isTruncated}}))
}

// FinishControlRequest follows the answer of source. Without progress, another request would only bring the same answer again.
func (m RestrictionsLane) FinishControlRequest(source *Origin, hasMore bool) {
	request := source.controlRequest
	if source.controlRequest.isPending = false; request.isPending && hasMore && source.Room.sumControlWatermarks() > request.eventCount {
		m.requestControlEvents(source)
	}
}

// SetRestrictionBacklog records that this server is late with the restrictions that p wrote from writtenAt on, or with zero that
// it is not. Meanwhile it confirms no member of a room with a moderator of p beyond that time, so that P4 holds without them.
func (m RestrictionsLane) SetRestrictionBacklog(p *Peer, writtenAt clock.Time) {
	var limit clock.Time
	if writtenAt != 0 {
		limit = writtenAt.Add(lockoutMargin)
	}
	// Each change visits all shared rooms, so a small advance waits for the next.
	if limit == p.confirmationLimit || p.confirmationLimit != 0 && limit > p.confirmationLimit && limit.Sub(p.confirmationLimit) < limits.RenewalInterval {
		return
	}
	p.confirmationLimit = limit
	for shared := range p.origins {
		m.updateConfirmationLimit(shared.Room)
	}
}

func (m RestrictionsLane) updateConfirmationLimit(r *Room) {
	var limit clock.Time
	for _, remote := range r.ListRemoteOrigins() {
		if own := remote.Peer.confirmationLimit; own != 0 && (limit == 0 || own < limit) && r.history.HasModerator(remote.Peer.Name) {
			limit = own
		}
	}
	previous := r.Roster.ConfirmationLimit
	if limit == previous {
		return
	}
	r.Roster.ConfirmationLimit = limit
	m.MarkDirty(r)
	for _, o := range r.Origins {
		o.needsConfirmation = o.needsConfirmation || previous != 0 && m.now.Sub(previous) > confirmationPushGap
	}
}
