package simulation

import (
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// filterMembers returns a deviceOptions.filterFrame that changes each member of a snapshot or a delta.
func filterMembers(change func(*pb.Member)) func(*pb.ServerFrame) bool {
	return func(frame *pb.ServerFrame) bool {
		for _, message := range frame.Messages {
			for _, member := range slices.Concat(message.GetSnapshot().GetMembers(), message.GetDelta().GetMembers()) {
				change(member)
			}
		}
		return true
	}
}

// newIntruderOptions describes a modified client, which distributes keys and encrypts whatever its role.
func newIntruderOptions(server int, id string) deviceOptions {
	return deviceOptions{server: server, id: id, filterFrame: filterMembers(func(member *pb.Member) {
		if member.DeviceId == id {
			member.StageRole, member.IsSender = pb.StageRole_STAGE_ROLE_UNSPECIFIED, true
		}
	})}
}

func (f *fixture) setSetting(name, value string) {
	f.Helper()
	_, err := f.newRoomClient(serverA, creatorName).SetRoomSetting(f.Context(), &pb.SetRoomSettingRequest{RoomId: f.roomID, Name: name, Value: value})
	f.requireNoError(err)
}
