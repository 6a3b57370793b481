package event

import (
	"fmt"
	"strings"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The room versions.
const (
	// RoomVersion is the oldest supported room version, which stored rooms can have. The events of an earlier version
	// decode, so that a store with such a room opens, but the room rejects them.
	RoomVersion = 2
	// RoomVersion3 has the same auth rules, and a state resolution in which no event loses to its ancestor.
	RoomVersion3 = 3
	// RoomVersion4 adds settings and attendees.
	RoomVersion4      = 4
	LatestRoomVersion = RoomVersion4
)

const (
	maxSettingNameSize = 64
	maxSettingTextSize = 512
)

// GetRequiredVersion returns the room version that a server must support to decode body. An older server closes the link on
// which it gets body, or drops the fields that it does not know.
func GetRequiredVersion(body *pb.Event) uint32 {
	if body.GetRoomSetting() != nil || body.GetCallGrant() != nil || body.GetKeyRetirement() != nil || ListsAttendees(body) {
		return RoomVersion4
	}
	return max(body.GetCreate().GetRoomVersion(), body.GetRoomUpgrade().GetRoomVersion(), RoomVersion)
}

func validateSetting(setting *pb.RoomSetting) error {
	isForbidden := func(r rune) bool { return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '_' }
	if name := setting.Name; name == "" || len(name) > maxSettingNameSize || strings.ContainsFunc(name, isForbidden) {
		return fmt.Errorf(`setting name %.80q must be 1 to %d characters of a-z, 0-9 and "_"`, name, maxSettingNameSize)
	}
	return checkLimit("the value of "+setting.Name, len(setting.GetText()), maxSettingTextSize)
}
