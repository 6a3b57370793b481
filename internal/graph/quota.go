package graph

import (
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An origin whose control events in a room exceed its quota is suspended there. The graph then has
// only those of its events that other origins built on, its call entries are excluded, and its further
// control events are refused. More events never undo a suspension, and the stored ones prove it to
// every peer, so honest servers agree whichever events each of them received.

// Quota counts one unit for each started KiB of an event.
type Quota int

// UnitSize is the bytes of one unit.
const UnitSize = 1 << 10

// An honest server stops well below its quota, since a restored disk may not know all that it wrote.
// Moderation has a reserve. Its last three parts are for the owner's settings, for the owner's bans and
// removals, and for leaves. One user gets a small share of each other part.
func (q Quota) getLeaveLimit() int      { return int(q) / 16 * 15 }
func (q Quota) getReserveLimit() int    { return int(q) / 8 * 7 }
func (q Quota) getSettingsLimit() int   { return int(q) / 16 * 13 }
func (q Quota) getModerationLimit() int { return int(q) / 4 * 3 }
func (q Quota) getModeratorLimit() int  { return int(q) / 8 }
func (q Quota) getOrdinaryLimit() int   { return int(q) / 2 }
func (q Quota) getUserLimit() int       { return int(q) / 64 }

// getUserCountingStart is the usage from which users are counted, which spares ordinary rooms the memory.
func (q Quota) getUserCountingStart() int { return int(q) / 8 }

// CountUnits returns what an event adds to a Usage.
func CountUnits(counted *event.Event) int {
	return (len(counted.Signed.Body) + UnitSize - 1) / UnitSize
}

// Usage is the units that the stored control events of one room use.
type Usage struct {
	quota Quota
	// origins is a slice because a map would add 200 bytes to each small room.
	origins []originUsage
	// userUnitCounts has local users only, and is nil until this server reaches getUserCountingStart.
	userUnitCounts map[string]int
	suspendedCount int
	totalCount     int
}

type originUsage struct {
	name      string
	unitCount int
}

func (u *Usage) findOrigin(serverName string) int {
	return slices.IndexFunc(u.origins, func(candidate originUsage) bool { return candidate.name == serverName })
}

// GetUnitCount returns the usage of one origin.
func (u *Usage) GetUnitCount(serverName string) int {
	if index := u.findOrigin(serverName); index >= 0 {
		return u.origins[index].unitCount
	}
	return 0
}

func (u *Usage) chargeEvent(charged *event.Event, localServer string) {
	origin, unitCount := charged.Stream.Origin, CountUnits(charged)
	wasSuspended := u.IsSuspended(origin)
	index := u.findOrigin(origin)
	if index < 0 {
		index, u.origins = len(u.origins), append(u.origins, originUsage{name: origin})
	}
	u.origins[index].unitCount += unitCount
	u.totalCount += unitCount
	switch total := u.GetUnitCount(origin); {
	case wasSuspended:
	case total > int(u.quota):
		u.suspendedCount++
	case origin == localServer && total > u.quota.getUserCountingStart() && total <= u.quota.getModerationLimit():
		if u.userUnitCounts == nil {
			u.userUnitCounts = make(map[string]int)
		}
		u.userUnitCounts[charged.Body.Sender] += unitCount
	}
}

// HasSuspension reports whether any origin is suspended.
func (u *Usage) HasSuspension() bool { return u.suspendedCount > 0 }

// IsSuspended reports whether an origin has exceeded its quota.
func (u *Usage) IsSuspended(serverName string) bool {
	return u.suspendedCount > 0 && u.GetUnitCount(serverName) > int(u.quota)
}

// getUnawaitedLimit is the most that a server takes of one origin unless another origin built on it.
func (q Quota) getUnawaitedLimit() int { return int(q) + limits.MaxEventSize/UnitSize }

// GetHardLimit bounds the units that all origins together have beyond getUnawaitedLimit. One misbehaving
// origin cannot exceed it, even if each other writer builds on different events.
func (u *Usage) GetHardLimit() int {
	return (len(u.origins) - 1) * u.quota.getUnawaitedLimit()
}

// IsWithinHardLimit reports whether awaited leaves the room within GetHardLimit.
func (u *Usage) IsWithinHardLimit(awaited *event.Event) bool {
	return !u.IsSuspended(awaited.Stream.Origin) || u.countExcess(awaited.Stream.Origin, CountUnits(awaited)) <= u.GetHardLimit()
}

// IsAtHardLimit reports whether IsWithinHardLimit is false for some event.
func (u *Usage) IsAtHardLimit() bool {
	return u.HasSuspension() && u.countExcess("", 0)+limits.MaxEventSize/UnitSize > u.GetHardLimit()
}

// countExcess returns the units beyond getUnawaitedLimit if serverName had addedCount more.
func (u *Usage) countExcess(serverName string, addedCount int) (excessCount int) {
	for _, writer := range u.origins {
		if writer.name == serverName {
			writer.unitCount += addedCount
		}
		excessCount += max(writer.unitCount-u.quota.getUnawaitedLimit(), 0)
	}
	return excessCount
}

// IsRefused reports whether a stream is no longer replicated.
func (u *Usage) IsRefused(checked event.Stream) bool {
	return checked.Class == event.ClassControl && u.IsSuspended(checked.Origin)
}

// CheckLocalEvent refuses a control event of this server that would exceed one of its own limits.
func (u *Usage) CheckLocalEvent(checked *event.Event, owner string) error {
	body, unitCount := checked.Body, CountUnits(checked)
	writer, usedCount := body.Origin, u.GetUnitCount(body.Origin)
	limit, userLimit := u.quota.selectLimits(body, owner)
	if userCount := u.userUnitCounts[body.Sender]; userCount+unitCount > userLimit {
		writer, usedCount, limit = body.Sender, userCount, userLimit
	}
	if usedCount+unitCount <= limit {
		return nil
	}
	return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED,
		"%s has written %d KiB of control events to room %s, and the limit for this event is %d KiB; use a new room", writer, usedCount, checked.RoomID, limit)
}

// selectLimits returns the usage of the server and of the sender up to which body may be written.
func (q Quota) selectLimits(body *pb.Event, owner string) (serverLimit, userLimit int) {
	member, removal := body.GetMember(), body.GetCallRemoval()
	isLeaveOrBan := member.GetMembership() >= pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE
	isSetting := body.GetPowerLevels() != nil || body.GetJoinRules() != nil || body.GetRoomSetting() != nil
	isModeration := isLeaveOrBan || isSetting || (removal != nil && removal.UserId != body.Sender)
	switch {
	case body.GetKeyRetirement() != nil: // The thief of the key may have used up the rest.
		return int(q), int(q)
	case !isModeration && body.GetRoomUpgrade() == nil:
		return q.getOrdinaryLimit(), q.getUserLimit()
	case member.GetUserId() == body.Sender: // A user cannot repeat a leave without a join or an invite.
		return q.getLeaveLimit(), q.getLeaveLimit()
	case body.Sender == owner && isSetting:
		return q.getSettingsLimit(), q.getSettingsLimit()
	case body.Sender == owner: // Nobody outranks the owner.
		return q.getReserveLimit(), q.getReserveLimit()
	}
	return q.getModerationLimit(), q.getModeratorLimit()
}
