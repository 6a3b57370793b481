package engine

import (
	"bytes"
	"cmp"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Invariant: a delayed or automatic request never overrides a later decision of the user or of a moderator.
//
//   - Each Join states when its user decided to join. Of two by one device, the later decision stays.
//   - A fired lease leaves an Expiry, which is the device's permission to rejoin. A decision that would have ended
//     the membership, had it been live, ends that permission.
//   - A decision about a membership that can have no further event is a LocalTombstone.
//
// Both records are in the mirrored log. See journal/stale-requests.md.

// unknownDecisionTime precedes every other time.
const unknownDecisionTime = clock.Time(math.MinInt64)

// computeDecisionTime returns a lower bound of when the user asked for the Join that was written at writtenAt.
func computeDecisionTime(join *pb.Join, writtenAt clock.Time) clock.Time {
	if join.AgeMs == 0 && (join.IsResume || join.IsRejoin) {
		return unknownDecisionTime
	}
	return writtenAt.Add(-time.Duration(cmp.Or(join.AgeMs, join.UnconfirmedMs)) * time.Millisecond)
}

// computeDeviceKey names one device in one room. No membership has this ID, because its public key is empty.
func computeDeviceKey(roomID, userID, deviceID string) event.MembershipID {
	return event.ComputeMembershipID(roomID, userID, deviceID, nil)
}

// commitDecisions stores the tombstones and expiries of record, and adds them to the mirrored log.
func (e *Engine) commitDecisions(record *pb.LogRecord) {
	e.applyDecisions(record)
	proto.Merge(e.getLogRecord(proto.Size(record)), record)
}

// applyDecisions stores the tombstones and expiries of record.
func (e *Engine) applyDecisions(record *pb.LogRecord) {
	for _, tombstone := range record.Tombstones {
		e.getWrites().PutLocalTombstone(tombstone)
	}
	for _, expiry := range record.Expiries {
		e.getWrites().PutExpiry(expiry)
	}
}

func (e *Engine) commitLocalTombstone(id []byte, reason pb.LeaveReason) {
	e.commitDecisions(&pb.LogRecord{Tombstones: []*pb.LocalTombstone{{MembershipId: id, Reason: reason}}})
}

// findLocalTombstone returns the reason of the membership's LocalTombstone, or UNSPECIFIED.
func (e *Engine) findLocalTombstone(id event.MembershipID) pb.LeaveReason {
	tombstone, err := e.getStore().FindLocalTombstone(id)
	e.checkStore(err)
	return tombstone.GetReason()
}

func (e *Engine) commitExpiry(expired *membership) {
	r, entry := expired.room, expired.entry
	deviceKey := computeDeviceKey(r.ID, entry.UserID, entry.Content.DeviceId)
	expiry := &pb.Expiry{DeviceKey: deviceKey[:], MembershipId: bytes.Clone(entry.ID[:]), CallEndDigest: r.getState().GetCallEndDigest()}
	if member := r.getState().GetMemberEvent(entry.UserID); member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN {
		expiry.RoomJoinEventId = member.ID[:]
	}
	e.commitDecisions(&pb.LogRecord{Expiries: []*pb.Expiry{expiry}})
}

// findExpiry returns the last Expiry of the request's device in its room, or nil.
func (e *Engine) findExpiry(request *joinRequest) *pb.Expiry {
	deviceKey := computeDeviceKey(request.message.RoomId, request.session.userID, request.session.deviceID)
	expiry, err := e.getStore().FindExpiry(deviceKey[:])
	e.checkStore(err)
	return expiry
}

// replaceExpiredMembership ends the permission to rejoin that the device of a new membership may still have.
func (e *Engine) replaceExpiredMembership(request *joinRequest) {
	expiry := e.findExpiry(request)
	if expiry == nil || bytes.Equal(expiry.MembershipId, request.previousID[:]) {
		return
	}
	e.commitLocalTombstone(expiry.MembershipId, pb.LeaveReason_LEAVE_REASON_REPLACED)
	e.commitDecisions(&pb.LogRecord{Expiries: []*pb.Expiry{{DeviceKey: expiry.DeviceKey}}})
}

// findEndReason returns why the membership of request is over or must not start, or UNSPECIFIED. The room may be nil.
func (e *Engine) findEndReason(r *room, request *joinRequest) pb.LeaveReason {
	switch leave := e.findLeave(r, request.id); {
	case leave != nil && leave.Reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED:
		return leave.Reason
	case leave != nil || request.message.IsResume:
		// A resume of an unknown membership means that its join was lost with a disk.
		return cmp.Or(e.findLaterDecision(r, request, request.id), pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)
	}
	reason := e.findLocalTombstone(request.id)
	if len(request.message.PreviousPublicKey) > 0 {
		reason = cmp.Or(reason, e.findLaterDecision(r, request, request.previousID))
	}
	if live := e.findDeviceMembership(r, request.session.userID, request.session.deviceID); live != nil && request.decidedAt < live.decidedAt {
		reason = cmp.Or(reason, pb.LeaveReason_LEAVE_REASON_REPLACED)
	}
	return reason
}

// findLaterDecision returns what would have ended the expired membership id of the request's device, or UNSPECIFIED.
func (e *Engine) findLaterDecision(r *room, request *joinRequest, id event.MembershipID) pb.LeaveReason {
	reason := e.findLocalTombstone(id)
	if reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || r == nil {
		return reason
	}
	userID, expiry := request.session.userID, e.findExpiry(request)
	member := r.getState().GetMemberEvent(userID)
	switch {
	case !bytes.Equal(expiry.GetMembershipId(), id[:]):
	case r.checkIdle() != nil: // The state is incomplete. A rejoin waits for it, and is checked again.
	case len(expiry.RoomJoinEventId) > 0 && member.Sender != "" && !bytes.Equal(expiry.RoomJoinEventId, member.ID[:]):
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	case expiry.CallEndDigest != r.getState().GetCallEndDigest():
		return pb.LeaveReason_LEAVE_REASON_CALL_ENDED
	}
	return r.control.GetExclusion(userID, id)
}
