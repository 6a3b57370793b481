package core

import (
	"bytes"
	"cmp"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
)

// deleteJoinTimes deletes the device's pb.Expiry.LastJoin, if that is of the local membership id.
func (e *Engine) deleteJoinTimes(roomID, userID, deviceID string, id event.MembershipID) {
	key := admission.ComputeLastJoinKey(roomID, userID, deviceID)
	if stored := (callHost{e}).FindExpiry(key[:]); bytes.Equal(stored.GetLastJoin().GetMembershipId(), id[:]) {
		e.getWrites().DeleteExpiry(key[:])
	}
}

// deleteJoinTimesOfEvent is deleteJoinTimes for the membership of a call entry or leave.
func (e *Engine) deleteJoinTimesOfEvent(deleted *event.Event) {
	deviceID := cmp.Or(deleted.Body.GetCallLeave().GetDeviceId(), deleted.Body.GetCallEntry().GetDeviceId())
	e.deleteJoinTimes(deleted.RoomID, deleted.Body.Sender, deviceID, deleted.MembershipID)
}

// deleteJoinTimesInRange is deleteJoinTimes for each stored leave in the range deleted of the local stream named. It also
// deletes the events' arrival times.
func (e *Engine) deleteJoinTimesInRange(r *room, named event.Stream, deleted stream.Range) error {
	return e.options.Store.ScanEventRange(r.hash, named, deleted, func(stored *event.Event) {
		if !stored.Body.IsDateConfirmed {
			e.getWrites().DeleteArrival(stored.ID)
		}
		if stored.Body.GetCallLeave() != nil {
			e.deleteJoinTimesOfEvent(stored)
		}
	})
}

// deleteReplayedJoinTimes is deleteJoinTimes for those of a replayed record's events that were already deleted.
func (e *Engine) deleteReplayedJoinTimes(events []*event.Event) {
	for _, replayed := range events {
		if r := e.rooms[replayed.RoomID]; r != nil && r.Own.Streams.FindDeletion(replayed.Stream).Contains(replayed.Body.Sequence) {
			e.deleteJoinTimesOfEvent(replayed)
		}
	}
}
