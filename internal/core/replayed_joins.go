package core

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// replayedJoins finds, without the graph, the users whose bans and kicks one late replay lifts in a room. This server
// authorised each join that it signed, so such a join has superseded every exclusion among its ancestors.
type replayedJoins struct {
	// eventIDs has the replayed control events, parentIDs their parents, and headIDs those that are no parent.
	eventIDs, parentIDs, headIDs map[event.ID]bool
	// isJoined is set for a user whose last member event is a join of this server that descends from all earlier eventIDs.
	isJoined map[string]bool
}

func (j *replayedJoins) addEvent(replayed *event.Event, isOwn bool) {
	if j.eventIDs[replayed.ID] {
		return
	}
	j.eventIDs[replayed.ID] = true
	for _, parent := range replayed.Body.ControlParents {
		j.parentIDs[event.ID(parent)] = true
		delete(j.headIDs, event.ID(parent))
	}
	if member := replayed.Body.GetMember(); member != nil {
		j.isJoined[member.UserId] = isOwn && member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN && len(j.headIDs) == 0
	}
	if !j.parentIDs[replayed.ID] {
		j.headIDs[replayed.ID] = true
	}
}

// readReplayedJoins returns the replayedJoins of the committed decisions, by room ID.
func (e *Engine) readReplayedJoins() (map[string]*replayedJoins, error) {
	joins := map[string]*replayedJoins{}
	for index := uint64(0); ; index++ {
		payload, readError := e.options.Store.ReadCommittedDecisions(index)
		record, err := decodeRecord(payload)
		if err = cmp.Or(readError, err); err != nil || payload == nil {
			return joins, err
		}
		for _, replayed := range record.events {
			if joins[replayed.RoomID] == nil {
				joins[replayed.RoomID] = &replayedJoins{eventIDs: map[event.ID]bool{}, parentIDs: map[event.ID]bool{}, headIDs: map[event.ID]bool{}, isJoined: map[string]bool{}}
			}
			joins[replayed.RoomID].addEvent(replayed, replayed.Stream.Origin == e.options.ServerName)
		}
	}
}

// hasReplayedJoin reports whether a join of a pending replay has superseded every event that excludes userID.
func (r *room) hasReplayedJoin(userID string) bool {
	if r.replay == nil {
		return false
	}
	for joins := range r.replay.joins {
		if !joins.isJoined[userID] {
			continue
		}
		member := r.getState().GetMemberEvent(userID)
		if (member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN || joins.eventIDs[member.ID]) && !r.control.MayHaveOtherExclusion(userID, joins.eventIDs) {
			return true
		}
	}
	return false
}
