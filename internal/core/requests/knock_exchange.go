package requests

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file exchanges pb.KnockMessage. A server sends its users' knocks to the servers of the room that have a moderator. One that is
// outside the room sends them to the servers that it has asked for the room, until an answer names those.

func (q *GuestRequests) sendMessage(serverName, roomID string, message *pb.KnockMessage) {
	machine := q.service.rooms.Replication
	machine.SendToPeer(machine.EnsurePeer(serverName), &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_Knocks{Knocks: message}})
}

// Tick runs the timers of the waiting rooms, and sends their changes. It keeps their rooms loaded.
func (q *GuestRequests) Tick() {
	table := q.service.rooms
	for roomID, waiting := range q.waitingRooms {
		waiting.Expire(table.Now)
		q.storeKnockChange(roomID, waiting)
		r, err := table.FindRoom(roomID)
		if err != nil {
			continue
		}
		waiting.observeGate(r)
		if waiting.TakeOwnChange() || waiting.HasOwnKnocks() { // An empty update reports a knock that has already ended.
			q.setRecipients(waiting, q.listRecipients(roomID, r, waiting))
		}
		for serverName := range waiting.ListRecipients() {
			if p := table.Replication.EnsurePeer(serverName); p.IsLinked() {
				if update := waiting.TakeUpdate(serverName, p.GetLinkEpoch(), table.Now); update != nil {
					q.sendMessage(serverName, roomID, &pb.KnockMessage{Body: &pb.KnockMessage_Update{Update: update}})
				}
			}
		}
		if !waiting.HasOwnKnocks() {
			q.setRecipients(waiting, nil)
		}
		if waiting.IsEmpty() && (waiting.listedAt == 0 || table.Now.Sub(waiting.listedAt) > 2*limits.KnockPollTimeout) {
			delete(q.waitingRooms, roomID)
		}
	}
}

// listRecipients accepts a nil room.
func (q *GuestRequests) listRecipients(roomID string, r *rooms.Room, waiting *waitingRoom) []string {
	serverNames := slices.Clone(waiting.moderatorServers)
	switch {
	case r != nil && r.Own.IsParticipant:
		serverNames = listModeratorServers(r)
	case len(serverNames) > 0:
		serverNames = append(serverNames, event.GetServerName(roomID))
	default:
		if serverNames = []string{event.GetServerName(roomID)}; r != nil {
			for _, remote := range r.ListRemoteOrigins() {
				serverNames = append(serverNames, remote.Peer.Name)
			}
		}
	}
	table := q.service.rooms
	return slices.DeleteFunc(serverNames, func(name string) bool { return name == table.ServerName || !table.Directory.IsActive(name) })
}

func listModeratorServers(r *rooms.Room) (serverNames []string) {
	for _, origin := range r.Origins {
		if origin.IsParticipant && r.HasModerator(origin.Peer.Name) {
			serverNames = append(serverNames, origin.Peer.Name)
		}
	}
	return serverNames
}

func (q *GuestRequests) setRecipients(waiting *waitingRoom, serverNames []string) {
	machine := q.service.rooms.Replication
	added, removed := waiting.SetRecipients(serverNames)
	for _, name := range added {
		machine.RetainLink(machine.EnsurePeer(name))
	}
	for _, name := range removed {
		machine.ReleaseLink(machine.EnsurePeer(name))
	}
}

// HandleMessage applies a message of serverName that package inbound has validated. r is nil for an unknown room.
func (q *GuestRequests) HandleMessage(serverName, roomID string, r *rooms.Room, message *pb.KnockMessage) {
	waiting := q.waitingRooms[roomID]
	switch body := message.Body.(type) {
	case *pb.KnockMessage_Update:
		if r != nil && r.Own.IsParticipant && r.GetState().GetVersion() >= event.RoomVersion4 {
			q.handleUpdate(serverName, r, body.Update)
		}
	case *pb.KnockMessage_UpdateAnswer:
		if waiting != nil && waiting.HasRecipient(serverName) {
			if waiting.moderatorServers = body.UpdateAnswer.ModeratorServers; body.UpdateAnswer.NeedsAll {
				waiting.RestartUpdates(serverName)
			}
		}
	case *pb.KnockMessage_Decisions:
		answer := &pb.KnockDecisionsAnswer{RequestId: body.Decisions.RequestId}
		if err := q.authorizeDecisions(serverName, r, waiting, body.Decisions); err != nil {
			answer.Error = apierror.Encode(err)
		} else {
			q.applyDecisions(roomID, body.Decisions)
			answer.StoredCount = uint32(len(body.Decisions.Decisions))
		}
		q.sendMessage(serverName, roomID, &pb.KnockMessage{Body: &pb.KnockMessage_DecisionsAnswer{DecisionsAnswer: answer}})
	case *pb.KnockMessage_DecisionsAnswer:
		if pending := q.pendingDecisions[body.DecisionsAnswer.RequestId]; pending != nil && pending.serverName == serverName {
			delete(q.pendingDecisions, body.DecisionsAnswer.RequestId)
			if refusal := body.DecisionsAnswer.Error; refusal != nil {
				pending.err = apierror.Decode(refusal)
			}
			pending.storedCount = body.DecisionsAnswer.StoredCount
			close(pending.answered)
		}
	}
}

func (q *GuestRequests) handleUpdate(serverName string, r *rooms.Room, update *pb.KnockUpdate) {
	table, sender := q.service.rooms, r.FindOrigin(serverName)
	isOutside := sender == nil || !sender.IsParticipant
	if isOutside && !r.Admissions.GetGate().KnockWhenLocked {
		return
	}
	needsAll := r.HasModerator(table.ServerName) && !q.ensureWaitingRoom(r.ID).ApplyUpdate(serverName, update, table.Now)
	if needsAll || isOutside {
		answer := &pb.KnockUpdateAnswer{NeedsAll: needsAll, ModeratorServers: listModeratorServers(r)}
		q.sendMessage(serverName, r.ID, &pb.KnockMessage{Body: &pb.KnockMessage_UpdateAnswer{UpdateAnswer: answer}})
	}
}

// authorizeDecisions accepts a nil room and a nil waiting room. It applies dropUnrequested.
//
// Outside the room, the moderator's authority is checked by the join.
func (q *GuestRequests) authorizeDecisions(serverName string, r *rooms.Room, waiting *waitingRoom, message *pb.KnockDecisions) error {
	table := q.service.rooms
	waiting.dropUnrequested(message)
	var refusal error
	switch {
	case len(message.Decisions) == 0:
	case !waiting.HasRecipient(serverName):
		refusal = apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "server %s has not sent these knocks to server %s", table.ServerName, serverName)
	case r != nil && r.Own.IsParticipant && !r.Admissions.HasAuthority(message.ModeratorId):
		refusal = apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s is no moderator of room %s on server %s", message.ModeratorId, r.ID, table.ServerName)
	}
	return cmp.Or(table.CheckReady(), refusal)
}
