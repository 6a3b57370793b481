package admission

import (
	"encoding/binary"

	"github.com/rollcall/rollcall/internal/event"
)

// Keys names the stored rows of one device in one room. They are hashes, so that the rows reveal no user.
type Keys struct {
	// Device is the key of its Expiry, and LastJoin that of pb.Expiry.LastJoin.
	Device, LastJoin event.MembershipID
	// Operator is ComputeOperatorKey of the room.
	Operator event.MembershipID
	// Removals has the keys of the last removal of its user, end of the call, and removal of the device.
	Removals [3]event.MembershipID
}

// ComputeKeys returns the Keys of a device.
func ComputeKeys(roomID, userID, deviceID string) *Keys {
	device := ComputeDeviceKey(roomID, userID, deviceID)
	return &Keys{
		Device: device, LastJoin: ComputeLastJoinKey(roomID, userID, deviceID), Operator: ComputeOperatorKey(roomID),
		Removals: [...]event.MembershipID{Target{UserID: userID}.ComputeKey(roomID), Target{}.ComputeKey(roomID), Target{userID, device.GetPrefix()}.ComputeKey(roomID)},
	}
}

// ComputeDeviceKey returns Keys.Device. It equals no membership ID, because its public key is empty.
func ComputeDeviceKey(roomID, userID, deviceID string) event.MembershipID {
	return event.ComputeMembershipID(roomID, userID, deviceID, nil)
}

// ComputeLastJoinKey returns Keys.LastJoin.
func ComputeLastJoinKey(roomID, userID, deviceID string) event.MembershipID {
	return event.ComputeMembershipID(roomID, userID, deviceID, []byte("last join"))
}

// Target is whom a removal ends: everyone if UserID is empty, and otherwise all devices of that user if DeviceMarker is zero.
type Target struct {
	UserID string
	// DeviceMarker is the prefix of a device key.
	DeviceMarker uint64
}

// ComputeKey returns the key of the last removal of t.
func (t Target) ComputeKey(roomID string) event.MembershipID {
	if t.DeviceMarker == 0 {
		return ComputeDeviceKey(roomID, t.UserID, "")
	}
	return event.ComputeMembershipID(roomID, t.UserID, "", binary.BigEndian.AppendUint64(nil, t.DeviceMarker))
}

// ComputeRemovalMarker returns a pseudo membership ID that stands for removal number index of all devices of userID. No real
// membership has this ID, because its device ID is empty.
func ComputeRemovalMarker(roomID, userID string, index uint32) event.MembershipID {
	return event.ComputeMembershipID(roomID, userID, "", binary.BigEndian.AppendUint32(nil, index))
}
