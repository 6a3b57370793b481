package graph

import (
	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Invariant: a server's usage in a room, plus one unit for each of its joined users, stays within getLeaveLimit. So each of them
// can leave. The limits of quota.go have that space for a few users, and each further one lowers them by a unit.

// getMemberLimit is the most joined users that a server admits. An earlier release admitted more, and a reserve for all of those
// would leave nothing for moderation.
func (q Quota) getMemberLimit() int { return q.getModerationLimit() / 2 }

// CheckLocalEvent refuses a control event of this server that would exceed one of its own limits, or use the unit that a
// joined user needs to leave.
func (g *Graph) CheckLocalEvent(checked *event.Event) error {
	q, state, body := g.Usage.quota, g.GetState(), checked.Body
	owner := room.Ownership{Graph: state}.GetOwner()
	if err := g.Usage.CheckLocalEvent(checked, owner); err != nil {
		return err
	}
	limit, _ := q.selectLimits(body, owner)
	switch {
	case limit == q.getOrdinaryLimit():
		limit = q.getModerationLimit()
	case limit < q.getLeaveLimit():
		limit += q.getLeaveLimit() - q.getReserveLimit()
	case limit > q.getLeaveLimit() || state.GetMembership(body.Sender) == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN:
		return nil // Of the leaves, only that of an invited user has no unit of its own.
	}
	usedCount, reservedCount := g.Usage.GetUnitCount(body.Origin), min(state.CountJoinedUsers(body.Origin), q.getMemberLimit())
	if usedCount+reservedCount+CountUnits(checked) <= limit {
		return nil
	}
	return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED,
		"%s has written %d KiB of control events to room %s and reserves %d KiB for the leaves of its users, and the limit for this event is %d KiB; use a new room",
		body.Origin, usedCount, checked.RoomID, reservedCount, limit)
}
