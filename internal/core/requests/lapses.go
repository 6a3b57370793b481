package requests

import (
	"context"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// HideLapsedEntries applies the report of a node of the server peerName, which has no leader.
func (s *Service) HideLapsedEntries(peerName string, report *pb.LapseReport) error {
	return s.host.Run(context.Background(), func() error {
		for _, lapsed := range report.Rooms {
			if s.rooms.Deferred.Has(lapsed.RoomId) {
				s.rooms.Deferred.Adopt(lapsed.RoomId)
			}
			if r := s.rooms.Loaded[lapsed.RoomId]; r != nil {
				if o := r.FindOrigin(peerName); o != nil && o.HideLapsedEntries(lapsed.MembershipPrefixes, s.rooms.Now) {
					r.MarkDirty()
				}
			}
		}
		return nil
	})
}
