package engine

import (
	"slices"

	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// publishRoster queues a room's changes for the edges and the watchers, and answers the joins that wait for it.
func (e *Engine) publishRoster(r *room) {
	changes := r.Roster.TakeChanges()
	e.notifyWatchers(r, changes)
	update := &pb.RoomUpdate{RoomId: r.ID}
	for _, change := range changes {
		if change.IsRemoval() {
			removal := &pb.Removal{Reason: change.LeaveReason, ConfirmedAtUs: int64(change.ConfirmedAt)}
			update.Removals = append(update.Removals, &pb.RoomRemoval{MembershipId: change.Entry.ID[:], Removal: removal})
		} else {
			update.Entries = append(update.Entries, newRoomEntry(change.Entry))
		}
	}
	update.Origins = r.TakeOriginChanges()
	if len(changes) > 0 || len(update.Origins) > 0 {
		e.roomUpdates = append(e.roomUpdates, update)
	}
	e.attachJoiners(r)
}

func newRoomEntry(entry *roster.Entry) *pb.RoomEntry {
	return &pb.RoomEntry{
		MembershipId: entry.ID[:], UserId: entry.UserID, Content: entry.Content, ServerName: entry.Origin.Source.Name, IsUnconfirmed: entry.IsUnconfirmed(),
	}
}

// attachJoiners answers the joins whose entries are shown. The others wait for the next renewal.
func (e *Engine) attachJoiners(r *room) {
	r.awaitingSnapshot = slices.DeleteFunc(r.awaitingSnapshot, func(request *joinRequest) bool {
		if request.isVoid() {
			return true
		}
		s, entry := request.session, request.session.membership.entry
		if r.catchUp != nil || !s.membership.isAdmitted() {
			return false
		}
		s.join, s.isAttached = nil, true
		s.addOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Attachment{Attachment: &pb.Attachment{RoomId: r.ID, MembershipId: entry.ID[:], RequestId: request.requestID}}})
		s.acknowledge(request.requestID, entry.EventID)
		return true
	})
	if len(r.awaitingSnapshot) == 0 {
		r.awaitingSnapshot = nil
	}
}

// flushEdges ends a seal. Renewals go out only with isServing, when every dirty room has been published: an
// origin that an edge holds for following must be covered by them.
func (e *Engine) flushEdges(isServing bool) {
	var renewals []*pb.ServerRenewal
	if isServing {
		renewals = e.replication.ListRenewals(false)
	}
	for link := range e.edges {
		batch := &pb.CoreBatch{Outputs: link.outputs, DeviceCount: uint32(len(e.memberships)/len(e.edges) + 1)}
		switch {
		case link.isSynchronized:
			batch.Rooms, batch.Renewals = e.roomUpdates, renewals
		case isServing:
			batch.Rooms, batch.Renewals, batch.IsComplete = e.listRooms(), e.replication.ListRenewals(true), true
		}
		link.outputs, link.isSynchronized = nil, link.isSynchronized || isServing
		if len(batch.Rooms)+len(batch.Outputs)+len(batch.Renewals) > 0 || !isServing {
			e.addEffect(func() { link.send(batch) })
		}
	}
	e.roomUpdates = nil
}

// listRooms returns all that has been published.
func (e *Engine) listRooms() (updates []*pb.RoomUpdate) {
	for _, r := range e.rooms {
		update := &pb.RoomUpdate{RoomId: r.ID}
		for entry := range r.Roster.ListPublished() {
			update.Entries = append(update.Entries, newRoomEntry(entry))
		}
		update.Origins = r.DescribeOrigins()
		updates = append(updates, update)
	}
	return updates
}
