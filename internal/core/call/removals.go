package call

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file records the times of removals. One that falls between a first Join's request and its admission ends the
// membership, whichever arrives first.

const (
	// maxPendingRemovalCount bounds a room's Machine.pendingRemovals, which another server can fill with events that are never attached.
	maxPendingRemovalCount = 1024
	// maxRevokedMarkerCount bounds the markers that a demoted moderator's events can add to a new CallRemoval.
	maxRevokedMarkerCount = 64
)

// SetRemovalEpoch records the epoch, which may be nil, of the API write that has just committed an event.
func (m *Machine) SetRemovalEpoch(committed *event.Event, writeEpoch *pb.WriteValue) {
	for _, pending := range m.pendingRemovals[committed.RoomID] {
		if bytes.Equal(pending.EventId, committed.ID[:]) {
			pending.Removal.WriteEpoch = writeEpoch
		}
	}
}

// ObserveControlEvent must be called before a new control event is added to the graph of r. removedAt is zero unless the
// event is a removal that may be recent.
func (m *Machine) ObserveControlEvent(r *Room, observed *event.Event, removedAt elapsed.Time) {
	m.markLoadedHeadsOutdated(r)
	if removedAt == 0 {
		return
	}
	target, reason := r.getControl().ClassifyRemoval(observed.Body)
	if reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || target.UserID != "" && event.GetServerName(target.UserID) != m.options.ServerName {
		return
	}
	added := &pb.PendingRemoval{
		RoomId: r.ID, EventId: observed.ID[:], UserId: target.UserID, DeviceMarker: target.DeviceMarker, Removal: &pb.LastRemoval{Reason: reason, RemovalElapsedUs: int64(removedAt)},
		IsRemote: observed.Stream.Origin != m.options.ServerName,
	}
	pending := m.pendingRemovals[r.ID]
	if m.addEffect(SetRemovalPending{added, true}); len(pending) >= maxPendingRemovalCount {
		m.addEffect(SetRemovalPending{pending[0], false})
		pending = pending[1:]
	}
	m.pendingRemovals[r.ID] = append(pending, added)
}

// settleRemovals stores the pending removals that have taken effect, even if an invite or an unban has followed, and
// forgets the rejected ones. It reports whether it has stored any. r may be nil.
func (m *Machine) settleRemovals(r *Room) (hasStored bool) {
	if r == nil || len(m.pendingRemovals[r.ID]) == 0 || r.state.CheckIdle() != nil {
		return false
	}
	graph := r.state.GetGraph()
	m.pendingRemovals[r.ID] = slices.DeleteFunc(m.pendingRemovals[r.ID], func(pending *pb.PendingRemoval) bool {
		eventID := event.ID(pending.EventId)
		if !graph.Has(eventID) {
			return false
		}
		if m.addEffect(SetRemovalPending{pending, false}); graph.HasTakenEffect(eventID) {
			m.markDelayedMemberships(r, pending)
			m.addEffect(StoreRemoval{admission.Target{UserID: pending.UserId, DeviceMarker: pending.DeviceMarker}.ComputeKey(r.ID), pending.Removal})
			hasStored = true
		}
		return true
	})
	if len(m.pendingRemovals[r.ID]) == 0 {
		delete(m.pendingRemovals, r.ID)
	}
	return hasStored
}

// markDelayedMemberships sets lateRemovalReason for the memberships that were pending at the time of settled, and were admitted without it.
func (m *Machine) markDelayedMemberships(r *Room, settled *pb.PendingRemoval) {
	markMembership := func(member *membership) {
		delay := member.joinDelay
		if settled.IsRemote {
			delay = delay.ExtendForRemoteRemoval()
		}
		reason, entry, marker := delay.FindRemoval(settled.Removal), member.entry, settled.DeviceMarker
		if reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && member.room == r &&
			(marker == 0 || marker == admission.ComputeDeviceKey(r.ID, entry.UserID, entry.Content.DeviceId).GetPrefix()) &&
			!r.state.GetGraph().PrecedesEntry(event.ID(settled.EventId), member.firstJoin.GetPrecedingEventIds()) {
			member.lateRemovalReason = cmp.Or(member.lateRemovalReason, reason)
		}
	}
	if settled.UserId == "" {
		for entry := range r.own.ListEntries() {
			markMembership(m.memberships[entry.ID])
		}
	}
	for _, member := range m.membershipsOf[settled.UserId] {
		markMembership(member)
	}
}

// ListRemovalMarkers returns the prefixes that end a new CallRemoval of deviceID, or for "" of all devices of userID. A device whose
// lease has expired is in no roster, so the last one names the target. The others count the removals of all devices, so that a
// proof alone shows a new one.
func (r *Room) ListRemovalMarkers(userID, deviceID string) []uint64 {
	control := r.getControl()
	markerCount := control.CountUserRemovals(userID)
	if deviceID == "" {
		// An Expiry may have counted removals that were revoked later, so their markers are not new.
		revoked, limit := r.state.GetGraph().ListRevokedPrefixes(userID), markerCount+maxRevokedMarkerCount
		for markerCount < limit && slices.Contains(revoked, admission.ComputeRemovalMarker(r.ID, userID, markerCount).GetPrefix()) {
			markerCount++
		}
		markerCount++
	}
	return append(control.ListCountMarkers(userID, markerCount), admission.ComputeDeviceKey(r.ID, userID, deviceID).GetPrefix())
}

// HangUpDevice ends the live or expired membership of a local device and its pending joins, at its user's request. It needs no
// control event, and so no power level. It returns the body of the leave that the caller must commit at once, or nil.
// writeEpoch may be nil.
func (m *Machine) HangUpDevice(r *Room, userID, deviceID string, writeEpoch *pb.WriteValue) (leave *pb.Event) {
	const reason = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	deviceKey := admission.ComputeDeviceKey(r.ID, userID, deviceID)
	target := admission.Target{UserID: userID, DeviceMarker: deviceKey.GetPrefix()}
	m.addEffect(StoreRemoval{target.ComputeKey(r.ID), &pb.LastRemoval{Reason: reason, RemovalElapsedUs: int64(m.getElapsedTime()), WriteEpoch: writeEpoch}})
	series := proto.CloneOf(m.host.FindExpiry(deviceKey[:]))
	if live := m.findDeviceMembership(r, userID, deviceID); live != nil {
		series, leave = m.buildExpiry(live), newServerLeave(m, live, reason)
	}
	if len(series.GetMembershipId()) > 0 {
		series.IsHungUp = true
		m.addEffect(Record{&pb.LogRecord{Expiries: []*pb.Expiry{series}}})
	}
	return leave
}
