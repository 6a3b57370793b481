package requests

import (
	"context"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// SetRoomSetting gives the setting name a value in the form of GetRoomResponse.settings, or for "" its default.
func (s *Service) SetRoomSetting(ctx context.Context, roomID, userID, name, value string) (*pb.Receipt, error) {
	if setting := restrictingSettings[name]; setting != nil {
		ctx = s.describeTightening(roomID, userID, setting, value).attachTo(ctx)
	}
	return s.commitControl(ctx, roomID, userID, func(r *Room) (*pb.Event, error) { return r.GetSettings().BuildChange(userID, name, value) })
}

// UpgradeRoom moves a room to version 4. It commits nothing if the room has that version.
func (s *Service) UpgradeRoom(ctx context.Context, roomID, userID string) (*pb.Receipt, error) {
	return s.commitControls(ctx, roomID, userID, s.findJoinedRoom, func(r *Room, commit func(*pb.Event, error) error) error {
		if !r.isModerator(userID) {
			return commit(nil, r.newNoModeratorError(userID))
		}
		if body, err := r.BuildUpgrade(userID); body != nil || err != nil {
			return commit(body, err)
		}
		return nil
	})
}
