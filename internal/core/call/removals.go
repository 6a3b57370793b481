package call

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A first Join can be delayed by the network, an overload or a restart. The end of the call, the removal of its
// user from the call, and that user's exit from the room cannot name its membership, so this file dates those
// events. One that falls between a Join's decision and its admission ends the membership, whichever arrives first.
// A wrong date can thus affect only a Join that was pending at that date.

// maxPendingRemovalCount bounds Room.pendingRemovals, which another server can fill with events that are never attached.
const maxPendingRemovalCount = 1024

// removal is a control event that ends the pending joins of one user, or of all if userID is empty.
type removal struct {
	eventID event.ID
	userID  string
	// deviceMarker is the prefix of the device key if only one device of userID is removed, and otherwise 0.
	deviceMarker uint64
	reason       pb.LeaveReason
	decidedAt    clock.Time
	// writeEpoch and previous are those of pb.LastRemoval, and may be nil.
	writeEpoch *pb.WriteValue
	previous   *removal
}

// SetRemovalEpoch records the epoch, which may be nil, of the API write that has just committed eventID. r may be nil.
func (r *Room) SetRemovalEpoch(eventID event.ID, writeEpoch *pb.WriteValue) {
	if r == nil {
		return
	}
	if index := slices.IndexFunc(r.pendingRemovals, func(pending removal) bool { return pending.eventID == eventID }); index >= 0 {
		r.pendingRemovals[index].writeEpoch = writeEpoch
	}
}

// ObserveControlEvent must be called before a new control event is added to the graph of r. notBefore is a lower
// bound of when it was signed, or zero. createdAtMs, its date on this server's wall clock, counts only if it lies between that bound and now.
func (m *Machine) ObserveControlEvent(r *Room, observed *event.Event, createdAtMs int64, notBefore clock.Time) {
	m.markLoadedHeadsOutdated(r)
	userID, deviceMarker, reason := r.classifyRemoval(observed.Body)
	if reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || (userID != "" && event.GetServerName(userID) != m.options.ServerName) {
		return
	}
	decidedAt := notBefore
	if createdAt, isPast := m.convertFromWallTime(min(max(createdAtMs, 0), math.MaxInt64/1000) * 1000); isPast && (notBefore == 0 || createdAt > notBefore) {
		decidedAt = createdAt
	} else if notBefore == 0 {
		return
	}
	r.pendingRemovals = r.pendingRemovals[max(len(r.pendingRemovals)+1-maxPendingRemovalCount, 0):]
	r.pendingRemovals = append(r.pendingRemovals, removal{eventID: observed.ID, userID: userID, deviceMarker: deviceMarker, reason: reason, decidedAt: decidedAt})
}

// classifyRemoval returns the userID, the deviceMarker and the reason of a removal, or UNSPECIFIED for any other event.
func (r *Room) classifyRemoval(body *pb.Event) (userID string, deviceMarker uint64, reason pb.LeaveReason) {
	member, callRemoval := body.GetMember(), body.GetCallRemoval()
	switch prefixes := callRemoval.GetMembershipPrefixes(); {
	case member.GetMembership() >= pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE && body.Intent != pb.Intent_INTENT_UNBAN:
		return member.UserId, 0, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	case callRemoval == nil:
	case callRemoval.UserId == "":
		return "", 0, pb.LeaveReason_LEAVE_REASON_CALL_ENDED
	case len(prefixes) > 0 && prefixes[len(prefixes)-1] == ComputeDeviceKey(r.ID, callRemoval.UserId, "").GetPrefix(),
		slices.Contains(prefixes, computeRemovalMarker(r.ID, callRemoval.UserId, r.countUserRemovals(callRemoval.UserId)).GetPrefix()):
		return callRemoval.UserId, 0, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	case len(prefixes) > 0:
		return callRemoval.UserId, prefixes[len(prefixes)-1], pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	}
	return "", 0, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
}

// settleRemovals records the pending removals that have taken effect, even if an invite or an unban has followed, and
// forgets the rejected ones.
func (m *Machine) settleRemovals(r *Room) {
	if len(r.pendingRemovals) == 0 || r.state.CheckIdle() != nil {
		return
	}
	r.pendingRemovals = slices.DeleteFunc(r.pendingRemovals, func(pending removal) bool {
		isAttached, hasTakenEffect := r.state.FindControlEvent(pending.eventID)
		if !hasTakenEffect {
			return isAttached
		}
		m.markDelayedMemberships(r, pending)
		key := r.computeRemovalKey(pending.userID, pending.deviceMarker)
		if last := m.findRemoval(r, key); pending.decidedAt > last.decidedAt {
			pending.previous = pending.selectPrevious(last)
			if r.removals == nil {
				r.removals = make(map[event.MembershipID]removal)
			}
			r.removals[key] = pending
			m.addEffect(StoreRemoval{key, m.encodeRemoval(&pending)})
		}
		return isAttached
	})
}

// selectPrevious returns the previous of next, which replaces last.
func (next removal) selectPrevious(last removal) *removal {
	switch {
	case next.writeEpoch == nil || last.reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED:
		return nil
	case slices.Equal(next.writeEpoch.Digest, last.writeEpoch.GetDigest()):
		return last.previous // A Join that supersedes next also supersedes last.
	default:
		return &removal{reason: last.reason, decidedAt: last.decidedAt}
	}
}

// computeRemovalKey returns the key of the last removal with userID and deviceMarker.
func (r *Room) computeRemovalKey(userID string, deviceMarker uint64) event.MembershipID {
	if deviceMarker == 0 {
		return ComputeDeviceKey(r.ID, userID, "")
	}
	return event.ComputeMembershipID(r.ID, userID, "", binary.BigEndian.AppendUint64(nil, deviceMarker))
}

// findRemoval returns the last removal with key. Its time precedes every other if there is none.
func (m *Machine) findRemoval(r *Room, key event.MembershipID) removal {
	if found, isKnown := r.removals[key]; isKnown {
		return found
	}
	if stored := m.decodeRemoval(m.host.FindLastRemoval(key)); stored != nil {
		return *stored
	}
	return removal{decidedAt: math.MinInt64}
}

// encodeRemoval returns nil for nil.
func (m *Machine) encodeRemoval(last *removal) *pb.LastRemoval {
	if last == nil {
		return nil
	}
	return &pb.LastRemoval{Reason: last.reason, DecidedAtUnixUs: m.convertToWallTime(last.decidedAt), WriteEpoch: last.writeEpoch, Previous: m.encodeRemoval(last.previous)}
}

// decodeRemoval returns nil for nil, and for a date in the future.
func (m *Machine) decodeRemoval(stored *pb.LastRemoval) *removal {
	if stored != nil {
		if decidedAt, isPast := m.convertFromWallTime(stored.DecidedAtUnixUs); isPast {
			return &removal{reason: stored.Reason, decidedAt: decidedAt, writeEpoch: stored.WriteEpoch, previous: m.decodeRemoval(stored.Previous)}
		}
	}
	return nil
}

// joinDelay is a time throughout which a first Join was pending. The zero value is empty.
type joinDelay struct {
	start, end clock.Time
	// userID and writeEpoch are those of the Join.
	userID     string
	writeEpoch *pb.WriteEpoch
}

func (j *Join) newDelay(now clock.Time) joinDelay {
	return joinDelay{j.decidedBy, now, j.session.userID, j.message.WriteEpoch}
}

// getReason returns the reason of candidate if it was decided during d, and otherwise UNSPECIFIED.
func (d joinDelay) getReason(candidate removal) pb.LeaveReason {
	if writeepoch.IsSupersededByJoin(candidate.writeEpoch, d.userID, d.writeEpoch) {
		// The joining program had given that request up before it asked to join.
		candidate = *cmp.Or(candidate.previous, &removal{})
	}
	if d.start < candidate.decidedAt && candidate.decidedAt <= d.end {
		return candidate.reason
	}
	return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
}

// getDelay returns the delay of j if it is admitted at now. That of a rejoin is empty, since its predecessor decides.
func (j *Join) getDelay(now clock.Time) joinDelay {
	if j.message.IsRejoin || j.message.IsResume {
		return joinDelay{}
	}
	return j.newDelay(now)
}

// findRemovalDuring returns why a removal during delay ends a join of s before its admission, or UNSPECIFIED.
func (m *Machine) findRemovalDuring(r *Room, s *session, delay joinDelay) (reason pb.LeaveReason) {
	m.settleRemovals(r)
	deviceMarker := ComputeDeviceKey(r.ID, s.userID, s.deviceID).GetPrefix()
	for _, key := range []event.MembershipID{r.computeRemovalKey(s.userID, 0), r.computeRemovalKey("", 0), r.computeRemovalKey(s.userID, deviceMarker)} {
		reason = cmp.Or(reason, delay.getReason(m.findRemoval(r, key)))
	}
	return reason
}

// markDelayedMemberships sets lateRemovalReason for the memberships that were pending at the date of settled, and were admitted without it.
func (m *Machine) markDelayedMemberships(r *Room, settled removal) {
	markMembership := func(member *membership) {
		reason, entry := member.joinDelay.getReason(settled), member.entry
		if reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && member.room == r &&
			(settled.deviceMarker == 0 || settled.deviceMarker == ComputeDeviceKey(r.ID, entry.UserID, entry.Content.DeviceId).GetPrefix()) &&
			!r.state.PrecedesEntry(settled.eventID, member.firstJoin.GetPrecedingEventIds()) {
			member.lateRemovalReason = cmp.Or(member.lateRemovalReason, reason)
		}
	}
	if settled.userID == "" {
		for entry := range r.own.ListEntries() {
			markMembership(m.memberships[entry.ID])
		}
	}
	for _, member := range m.membershipsOf[settled.userID] {
		markMembership(member)
	}
}

// restoreFirstJoin sets member.firstJoin to firstJoin, which may be nil, and restores the delay of a membership of an earlier run.
func (m *Machine) restoreFirstJoin(member *membership, firstJoin *pb.FirstJoin) {
	member.firstJoin = firstJoin
	if member.isNew || firstJoin.GetDelayUs() <= 0 {
		return
	}
	if admittedAt, isPast := m.convertFromWallTime(firstJoin.AdmittedAtUnixUs); isPast {
		member.joinDelay = joinDelay{start: admittedAt.Add(-time.Duration(firstJoin.DelayUs) * time.Microsecond), end: admittedAt}
	}
}
