package engine

import (
	"slices"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// publishedOrigin is what the edges know of an origin.
type publishedOrigin struct {
	isFollowing bool
	linkEpoch   uint32
	// confirmedAt matters only without isFollowing.
	confirmedAt clock.Time
}

// publishRoster queues a room's changes for the edges and the watchers, and answers the joins that wait for it.
func (e *Engine) publishRoster(r *room) {
	changes := r.roster.TakeChanges()
	e.notifyWatchers(r, changes)
	update := &pb.RoomUpdate{RoomId: r.id}
	for _, change := range changes {
		if change.IsRemoval() {
			removal := &pb.Removal{Reason: change.LeaveReason, ConfirmedAtUs: int64(change.ConfirmedAt)}
			update.Removals = append(update.Removals, &pb.RoomRemoval{MembershipId: change.Entry.ID[:], Removal: removal})
		} else {
			update.Entries = append(update.Entries, newRoomEntry(change.Entry))
		}
	}
	for _, o := range r.origins {
		if o.needsConfirmation || o.getPublication() != o.published {
			update.Origins = append(update.Origins, o.describeOrigin())
		}
		o.needsConfirmation, o.published = false, o.getPublication()
	}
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

func (o *origin) getPublication() publishedOrigin {
	publication := publishedOrigin{isFollowing: o.entries.IsFollowing(), linkEpoch: o.publishedEpoch}
	if !publication.isFollowing {
		publication.confirmedAt = o.entries.GetConfirmedAt()
	}
	return publication
}

func (o *origin) describeOrigin() *pb.RoomOrigin {
	return &pb.RoomOrigin{
		ServerName: o.peer.Name, ConfirmedAtUs: int64(o.entries.GetConfirmedAt()), IsFollowing: o.entries.IsFollowing(),
		LinkEpoch: o.publishedEpoch, IsUrgent: o.needsConfirmation,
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
		s.addOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Attachment{Attachment: &pb.Attachment{RoomId: r.id, MembershipId: entry.ID[:], RequestId: request.requestID}}})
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
		renewals = e.listRenewals(false)
	}
	for link := range e.edges {
		batch := &pb.CoreBatch{Outputs: link.outputs}
		switch {
		case link.isSynchronized:
			batch.Rooms, batch.Renewals = e.roomUpdates, renewals
		case isServing:
			batch.Rooms, batch.Renewals, batch.IsComplete = e.listRooms(), e.listRenewals(true), true
		}
		link.outputs, link.isSynchronized = nil, link.isSynchronized || isServing
		if len(batch.Rooms)+len(batch.Outputs)+len(batch.Renewals) > 0 {
			e.addEffect(func() { link.send(batch) })
		}
	}
	e.roomUpdates = nil
}

// listRenewals returns the renewals that the edges lack, or all with isComplete.
func (e *Engine) listRenewals(isComplete bool) (renewals []*pb.ServerRenewal) {
	for _, p := range e.peers {
		if isComplete || p.ConfirmedAt != p.publishedConfirmedAt {
			renewals = append(renewals, &pb.ServerRenewal{ServerName: p.Name, ConfirmedAtUs: int64(p.ConfirmedAt), IsOverloaded: p.isOverloaded})
		}
		p.publishedConfirmedAt = p.ConfirmedAt
	}
	return renewals
}

// listRooms returns all that has been published.
func (e *Engine) listRooms() (updates []*pb.RoomUpdate) {
	for _, r := range e.rooms {
		update := &pb.RoomUpdate{RoomId: r.id}
		for entry := range r.roster.ListPublished() {
			update.Entries = append(update.Entries, newRoomEntry(entry))
		}
		for _, o := range r.origins {
			update.Origins = append(update.Origins, o.describeOrigin())
		}
		updates = append(updates, update)
	}
	return updates
}
