package core

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// replayedJoins finds, without the graph, the users whose bans and kicks one late replay lifts in a room. This server
// authorised each event that it signed, so its join, invite or unban has superseded every exclusion among its ancestors.
type replayedJoins struct {
	// eventIDs has the replayed control events, and senders their senders.
	eventIDs map[event.ID]bool
	senders  map[string]bool
	// removedUserIDs has the targets of the replayed call removals, and "" for an end of the call.
	removedUserIDs map[string]bool
	// hasJoinRules is set if one of eventIDs sets the join rule.
	hasJoinRules bool
	// isUnrelated has the events of addEvent. It is set for one that can revoke none of eventIDs, and whose replayed ancestors cannot.
	isUnrelated map[event.ID]bool
	// parentIDs has the parents of the other events, and headIDs those of them that are no parent.
	parentIDs, headIDs map[event.ID]bool
	// ownMemberships has the value of a user's last member event, if this server signed it and it descends from all of headIDs.
	ownMemberships map[string]pb.RoomMembership
	// joinedAfter has each user whose last member event is a join that descends from all of headIDs. The value is that of
	// ownMemberships for this join, or else before it. UNSPECIFIED means that the join may be invalid.
	joinedAfter map[string]pb.RoomMembership
}

func newReplayedJoins() *replayedJoins {
	return &replayedJoins{
		eventIDs: map[event.ID]bool{}, senders: map[string]bool{}, isUnrelated: map[event.ID]bool{}, parentIDs: map[event.ID]bool{}, headIDs: map[event.ID]bool{},
		removedUserIDs: map[string]bool{}, ownMemberships: map[string]pb.RoomMembership{}, joinedAfter: map[string]pb.RoomMembership{},
	}
}

// indexEvent must be called for every event before the first addEvent.
func (j *replayedJoins) indexEvent(replayed *event.Event) {
	j.eventIDs[replayed.ID], j.senders[replayed.Body.Sender] = true, true
	j.hasJoinRules = j.hasJoinRules || replayed.Body.GetJoinRules() != nil
	if removal := replayed.Body.GetCallRemoval(); removal != nil {
		j.removedUserIDs[removal.UserId] = true
	}
}

func (j *replayedJoins) addEvent(replayed *event.Event, isOwn bool) {
	if _, isAdded := j.isUnrelated[replayed.ID]; isAdded {
		return
	}
	member := replayed.Body.GetMember()
	isJoin := member.GetMembership() == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
	isUnrelated := replayed.Body.GetName() != nil || member != nil && (isJoin || !j.senders[member.UserId])
	for _, parent := range replayed.Body.ControlParents {
		isUnrelated = isUnrelated && (!j.eventIDs[event.ID(parent)] || j.isUnrelated[event.ID(parent)])
		j.parentIDs[event.ID(parent)] = true
		delete(j.headIDs, event.ID(parent))
	}
	if member != nil {
		j.setMembership(member, isOwn, isJoin && replayed.Body.Sender == member.UserId)
	}
	if j.isUnrelated[replayed.ID] = isUnrelated; !isUnrelated && !j.parentIDs[replayed.ID] {
		j.headIDs[replayed.ID] = true
	}
}

func (j *replayedJoins) setMembership(member *pb.RoomMember, isOwn, isJoin bool) {
	previous := j.ownMemberships[member.UserId]
	delete(j.ownMemberships, member.UserId)
	delete(j.joinedAfter, member.UserId)
	if len(j.headIDs) > 0 {
		return
	}
	if isOwn {
		j.ownMemberships[member.UserId], previous = member.Membership, member.Membership
	}
	if isJoin {
		j.joinedAfter[member.UserId] = previous
	}
}

// isJoined reports whether the last replayed member event of userID is a valid join, in a room that has joinRule now.
func (j *replayedJoins) isJoined(userID string, joinRule pb.JoinRule) bool {
	switch j.joinedAfter[userID] {
	case pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, pb.RoomMembership_ROOM_MEMBERSHIP_INVITE:
		return true
	case pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE:
		return joinRule == pb.JoinRule_JOIN_RULE_PUBLIC && !j.hasJoinRules
	default:
		return false
	}
}

// readReplayedJoins returns the replayedJoins of the committed decisions, by room ID.
func (e *Engine) readReplayedJoins() (map[string]*replayedJoins, error) {
	joins := map[string]*replayedJoins{}
	err := e.scanCommittedEvents(func(replayed *event.Event) {
		if joins[replayed.RoomID] == nil {
			joins[replayed.RoomID] = newReplayedJoins()
		}
		joins[replayed.RoomID].indexEvent(replayed)
	})
	if err != nil {
		return nil, err
	}
	return joins, e.scanCommittedEvents(func(replayed *event.Event) {
		joins[replayed.RoomID].addEvent(replayed, replayed.Stream.Origin == e.options.ServerName)
	})
}

func (e *Engine) scanCommittedEvents(visit func(*event.Event)) error {
	for index := uint64(0); ; index++ {
		payload, readError := e.options.Store.ReadCommittedDecisions(index)
		record, err := decodeRecord(payload)
		if err = cmp.Or(readError, err); err != nil || payload == nil {
			return err
		}
		for _, replayed := range record.events {
			visit(replayed)
		}
	}
}

// hasReplayedJoin reports whether a join of a pending replay has superseded every event that excludes userID.
func (r *room) hasReplayedJoin(userID string) bool {
	if r.replay == nil {
		return false
	}
	// A spared entry is exempt from every other exclusion too, so none may concern another server's user.
	serverName := event.GetServerName(userID)
	isRemote := serverName != r.Own.Peer.Name
	if isRemote && (!r.Own.IsParticipant || r.control.Usage.IsSuspended(serverName)) {
		return false
	}
	for joins := range r.replay.joins {
		if !joins.isJoined(userID, r.getState().GetJoinRule()) || isRemote && (joins.removedUserIDs[userID] || joins.removedUserIDs[""]) {
			continue
		}
		member := r.getState().GetMemberEvent(userID)
		if (member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN || joins.eventIDs[member.ID]) && !r.control.MayHaveOtherExclusion(userID, joins.eventIDs) {
			return true
		}
	}
	return false
}
