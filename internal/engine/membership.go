package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/lease"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// membership is a live entry of this server's own. It exists exactly as long as the entry does, so
// no entry is ever without a lease.
type membership struct {
	room  *room
	entry *roster.Entry
	lease *lease.Lease[*membership]
	// session is nil while the device is disconnected.
	session *session
	// isNew is set if this run created the membership, so that no disk can have lost its leave.
	isNew bool
	// isUnresumed is set while the disk may have lost the membership's leave (resume.go).
	isUnresumed bool
	// isAwaitingLogStatus is set while the membership is in Engine.awaitingLogStatus.
	isAwaitingLogStatus bool
	// keepAliveAt is the latest keep-alive on any connection.
	keepAliveAt clock.Time
	// decidedAt is the latest joinRequest.decidedAt of the membership in this run.
	decidedAt clock.Time
	// countedGraceStart names the last grace period that a resume of the membership extended.
	countedGraceStart clock.Time
}

// recordKeepAlive extends the lease, unless the membership is unresumed (resume.go).
func (m *membership) recordKeepAlive(writtenAt clock.Time) {
	if m.keepAliveAt = max(m.keepAliveAt, writtenAt); !m.isUnresumed {
		m.lease.Extend(m.keepAliveAt)
	}
}

// addMembership starts with an overdue lease. A join extends it at once; an entry from the disk, a
// mirror or a peer keeps it until the device resumes, or else gets its leave.
func (e *Engine) addMembership(r *room, entry *roster.Entry) {
	added := &membership{room: r, entry: entry, decidedAt: unknownDecisionTime, isUnresumed: e.options.GetLastKeepAlive == nil}
	if !added.isUnresumed {
		added.keepAliveAt, _ = e.options.GetLastKeepAlive(entry.ID)
	}
	added.lease = e.leases.Add(added, added.keepAliveAt)
	e.memberships[entry.ID] = added
	e.membershipsOf[entry.UserID] = append(e.membershipsOf[entry.UserID], added)
	r.mayExcludeOwn = r.mayExcludeOwn || e.getOwnExclusion(added) != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	if parked := e.parkedJoins[entry.ID]; parked != nil {
		delete(e.parkedJoins, entry.ID)
		e.recordResume(added, parked)
		if !parked.isVoid() {
			e.bindSession(added, parked)
		}
	}
}

// removeMembership follows the leave of a local entry.
func (e *Engine) removeMembership(removed *membership, reason pb.LeaveReason) {
	userID := removed.entry.UserID
	e.leases.Remove(removed.lease)
	e.removeAbsence(removed)
	delete(e.memberships, removed.entry.ID)
	if e.membershipsOf[userID] = slices.DeleteFunc(e.membershipsOf[userID], func(m *membership) bool { return m == removed }); len(e.membershipsOf[userID]) == 0 {
		delete(e.membershipsOf, userID)
	}
	if s := removed.session; s != nil {
		e.cancelJoin(s)
		e.unbindSession(s)
		e.reportMembershipEnded(s, removed.room, removed.entry.Content.PublicKey, reason)
	}
}

func (e *Engine) findDeviceMembership(r *room, userID, deviceID string) *membership {
	for _, candidate := range e.membershipsOf[userID] {
		if candidate.room == r && candidate.entry.Content.DeviceId == deviceID {
			return candidate
		}
	}
	return nil
}

// findLeave returns the tombstone of a membership, or nil. The room may be nil.
func (e *Engine) findLeave(r *room, id event.MembershipID) *store.Leave {
	if r == nil || !r.leaves.mayContain(id) {
		return nil
	}
	tombstone, err := e.getStore().FindLeave(r.hash, id)
	e.checkStore(err)
	return tombstone
}

func (e *Engine) commitLeave(r *room, userID, deviceID string, publicKey []byte, reason pb.LeaveReason) (*event.Event, error) {
	leave := &pb.CallLeave{DeviceId: deviceID, PublicKey: publicKey, Reason: reason}
	return e.commitEvent(r, &pb.Event{Sender: userID, Content: &pb.Event_CallLeave{CallLeave: leave}})
}

// endMembership commits a leave that the server owes. If it cannot, it must not renew again.
func (e *Engine) endMembership(ended *membership, reason pb.LeaveReason) {
	if reason == pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
		e.commitExpiry(ended)
	}
	content := ended.entry.Content
	if _, err := e.commitLeave(ended.room, ended.entry.UserID, content.DeviceId, content.PublicKey, reason); err != nil {
		e.stop(fmt.Errorf("commit the leave of membership %s: %w", ended.entry.ID, err))
	}
}

// updateEntry commits new content for a membership, unless it has that content already.
func (e *Engine) updateEntry(m *membership, isSender bool, applicationData []byte) error {
	if m.entry.Content.IsSender == isSender && bytes.Equal(m.entry.Content.ApplicationData, applicationData) {
		return nil
	}
	content := proto.CloneOf(m.entry.Content)
	content.IsSender, content.ApplicationData = isSender, applicationData
	content.Revision++
	_, err := e.commitEvent(m.room, &pb.Event{Sender: m.entry.UserID, Content: &pb.Event_CallEntry{CallEntry: content}})
	return err
}

func (e *Engine) expireMembership(expired *membership) {
	e.options.Metrics.firedLeases.Inc()
	e.endMembership(expired, cmp.Or(e.getOwnExclusion(expired), pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED))
}

// endExcludedMemberships makes a removal final: state resolution can undo a ban, but not a leave.
func (e *Engine) endExcludedMemberships() {
	for _, listed := range e.replication.ListDirtyRooms() {
		dirty := e.rooms[listed.ID]
		if !dirty.mayExcludeOwn {
			continue
		}
		dirty.mayExcludeOwn = e.mayAttachLostJoin(dirty)
		for entry := range dirty.Own.Entries.ListEntries() {
			if m := e.memberships[entry.ID]; e.getOwnExclusion(m) != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
				e.endMembership(m, e.getOwnExclusion(m))
			}
		}
	}
}

// mayAttachLostJoin reports whether a recovered entry may be ahead of its user's join of the room. The roster
// hides such an entry, but it must not get a leave (P6).
func (e *Engine) mayAttachLostJoin(r *room) bool {
	return e.recovery.HasLostEvents() && r.control.HasWork()
}

// getOwnExclusion returns why a local membership must end, or UNSPECIFIED.
func (e *Engine) getOwnExclusion(m *membership) pb.LeaveReason {
	if e.checkAccess(m.entry.UserID, m.entry.Content.DeviceId) != nil {
		return pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED
	}
	reason := m.room.getExclusion(m.entry)
	if !m.isNew && e.mayAttachLostJoin(m.room) {
		reason = m.room.control.GetExclusion(m.entry.UserID, m.entry.ID)
	}
	if reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && !m.isNew && e.reportedDepartures[departure{m.room.ID, m.entry.ID.GetPrefix()}] {
		return pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED
	}
	return reason
}
