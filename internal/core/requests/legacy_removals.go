package requests

import (
	"context"
	"errors"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// incompleteIndexError is the error of an attempt that needs the rest of the leave index of serverName.
type incompleteIndexError struct{ serverName string }

func (e incompleteIndexError) Error() string {
	return "the leave index of server " + e.serverName + " is incomplete"
}

// listEndedPrefixes returns the ID prefixes of the last ended memberships of deviceID, if the server of userID may run version 0.2.
// That version ignores the device marker of a removal, and refuses a rejoin only if the removal names its previous membership.
func (r *Room) listEndedPrefixes(userID, deviceID string) ([]uint64, error) {
	home := r.FindOrigin(event.GetServerName(userID))
	if deviceID == "" || home == nil || home == r.Own || r.getState().GetVersion() != event.RoomVersion {
		return nil, nil
	}
	prefixes, isComplete := r.ListEndedPrefixes(userID, deviceID)
	if !isComplete {
		return nil, incompleteIndexError{event.GetServerName(userID)}
	}
	return prefixes, nil
}

// commitWithLeaveIndex calls commit until it does not fail with an incompleteIndexError. After each such failure it completes that
// index, one step in each turn, so that other inputs run in between.
func (s *Service) commitWithLeaveIndex(ctx context.Context, roomID string, commit func() (*pb.Receipt, error)) (*pb.Receipt, error) {
	for {
		receipt, err := commit()
		incomplete, isIncomplete := errors.AsType[incompleteIndexError](err)
		if !isIncomplete {
			return receipt, err
		}
		for isPending := true; isPending; {
			err := s.host.Run(ctx, func() error {
				r, err := s.host.FindRoom(roomID)
				isPending = r != nil && r.AdvanceLeaveIndex(incomplete.serverName)
				return err
			})
			if err != nil {
				return nil, err
			}
		}
	}
}
