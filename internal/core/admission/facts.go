package admission

import (
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Facts is all that DecideJoin knows besides the request.
type Facts struct {
	Now    elapsed.Time
	Stored Stored
	// Live is the device's present membership in the room, or zero.
	Live Membership
	// Room is nil if the server has no event of the room.
	Room *Room
	Sync Sync
	// AccessError is nil unless the user is suspended or the device revoked.
	AccessError error
	// Usage is nil until the server has a current copy of the room. Admit then only means that it should get one.
	Usage *Usage
	// FindLeave returns the reason of a membership's leave event, or UNSPECIFIED.
	FindLeave func(id event.MembershipID) pb.LeaveReason
	// FindReportedRemoval returns the reason of a lost leave of a membership of a series that a device has proven, or UNSPECIFIED.
	FindReportedRemoval func(series *pb.Expiry) pb.LeaveReason
}

// Stored is the rows of a request. Each is zero if it is absent.
type Stored struct {
	// Own and Previous are about Request.ID and Request.PreviousID.
	Own, Previous Tombstones
	// DeviceExpiry is under Keys.Device, and RestoredExpiry under the ID of the membership that is resumed or continued.
	DeviceExpiry, RestoredExpiry *pb.Expiry
	// OperatorRow is under Keys.Operator.
	OperatorRow *pb.Expiry
	LastJoin    *pb.JoinRecord
	Removals    [len(Keys{}.Removals)]*pb.LastRemoval
}

// Tombstones has the reasons of a membership's leave event and of its pb.LocalTombstone.
type Tombstones struct{ Leave, Local pb.LeaveReason }

// Membership is a live membership.
type Membership struct {
	IsLive, IsConnected bool
	Time                RequestTime
	// Series is its Expiry if it ended now. It may be nil if the request is a first join without a leave.
	Series *pb.Expiry
}

// Sync is what the server may still lack of a room.
type Sync struct {
	// IsIncomplete is set while the resolved state may lack an acknowledged event.
	IsIncomplete bool
	// MayLackRoomJoin is set while it may lack a user's last join of the room, and so may apply an earlier kick.
	MayLackRoomJoin bool
	// Refusal is the verdict for roomsync.RefuseJoin. It is not Proceed while the state is an intermediate one of a backlog.
	Refusal roomsync.Verdict
	// IsResolving is set while stored events are being attached.
	IsResolving bool
	// MayRecoverLostEvents is set while a mirror or a peer may return what the server's disk has lost.
	MayRecoverLostEvents bool
}

// Limits are the operator's bounds on use.
type Limits struct {
	MaxCallSize       int
	MaxDeviceCount    int
	MaxDevicesPerUser int
	MaxRoomsPerUser   int
}

// Usage is what Limits bound, without the request.
type Usage struct {
	Limits Limits
	// CallSize counts the members that this server knows of.
	CallSize, DeviceCount, UserDeviceCount int
	// SponsorID is empty unless the user is a guest. SponsoredCount is then the devices of the guests of that account's links.
	SponsorID      string
	SponsoredCount int
	// KeepAliveAt is a lower bound of when the device last wrote on the request's connection.
	KeepAliveAt elapsed.Time
	// ArrivedAt is when the server read the request.
	ArrivedAt elapsed.Time
}

// Room reads the control state of a room.
type Room struct {
	ID      string
	Graph   Graph
	Members Members
}

// Graph is the queries of room.Graph that order removals against a baseline.
type Graph interface {
	HasAllEvents(eventIDs [][]byte) bool
	HasCallRemoval() bool
	HasCallEndAfter(parentIDs [][]byte) bool
	HasUserRemovalAfter(userID string, targets, countMarkers []uint64, parentIDs [][]byte) bool
	HasRoomExitAfter(userID string, parentIDs [][]byte) bool
	HasReplacedExitAfter(userID string, parentIDs [][]byte) bool
	GetRemovalReason(userID string, id event.MembershipID) pb.LeaveReason
}

// Members is the resolved state, together with the removals that apply by a proof.
type Members interface {
	// GetMember returns the user's membership of the room, and the event that gave it.
	GetMember(userID string) (pb.RoomMembership, event.ID)
	// GetModeration returns why a moderator's event ends a membership of a joined user, or UNSPECIFIED.
	GetModeration(userID string, id event.MembershipID) pb.LeaveReason
	// IsBanned includes the ban of a guest by a grant.
	IsBanned(userID string) bool
	// MayJoin is false only if a current copy of the room refuses the user.
	MayJoin(userID string) bool
}
