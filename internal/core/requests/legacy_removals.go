package requests

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
)

const (
	// maxLeaveScanCount bounds the events of one stream that listEndedPrefixes reads in a turn.
	maxLeaveScanCount = 16384
	// maxEndedPrefixCount bounds the result of listEndedPrefixes. A rejoin names an older membership if its device missed the last ones.
	maxEndedPrefixCount = 16
)

// listEndedPrefixes returns the ID prefixes of the last ended memberships of deviceID, if the server of userID may run version 0.2.
// That version ignores the device marker of a removal, and refuses a rejoin only if the removal names its previous membership.
func (s *Service) listEndedPrefixes(r *Room, userID, deviceID string) (prefixes []uint64) {
	home := r.FindOrigin(event.GetServerName(userID))
	if deviceID == "" || home == nil || home == r.Own || r.getState().GetVersion() != event.RoomVersion {
		return nil
	}
	var leaves []*event.Event
	for _, position := range home.Streams {
		if position.Stream.Class == event.ClassCall {
			after := max(position.Highest, maxLeaveScanCount) - maxLeaveScanCount
			found, err := s.host.GetStore().ListDeviceLeaves(store.HashRoomID(r.ID), position.Stream, after, userID, deviceID)
			s.host.CheckStore(err)
			leaves = append(leaves, found...)
		}
	}
	slices.SortStableFunc(leaves, func(a, b *event.Event) int { return cmp.Compare(a.Body.CreatedAtMs, b.Body.CreatedAtMs) })
	for _, leave := range leaves[max(len(leaves)-maxEndedPrefixCount, 0):] {
		prefixes = append(prefixes, leave.MembershipID.GetPrefix())
	}
	return prefixes
}
