package call

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file brings the replicas that an edge has from an earlier link up to date. Each room's first update lists its whole
// roster, but without the members if they match the edge's digest.

// RoomStatus is what an edge must know of a room that the core has not published.
type RoomStatus uint8

const (
	// RoomUnchanged has had no write since the edge's last batch, so this server's renewals go on confirming it.
	RoomUnchanged RoomStatus = iota
	// RoomStale may have a leave that the edge lacks.
	RoomStale
	// RoomUnloaded is not active.
	RoomUnloaded
)

// DeferredRooms has the active rooms of which a Machine has not been told yet.
type DeferredRooms interface {
	Count() int
	Has(roomID string) bool
	// Adopt calls AddRoom or ReportRoom.
	Adopt(roomID string)
	// FindEntry returns the event of a live membership, if the room is preloaded.
	FindEntry(roomID string, id event.MembershipID) (eventID event.ID, isFound bool)
	// CountRemoteEntries returns the number of live entries of other servers, if the room is preloaded.
	CountRemoteEntries(roomID string) int
	// CountUserEntries returns the live entries of a local user in the active rooms for which AddRoom is still to come.
	CountUserEntries(userID string) int
	// Classify returns the status of any unpublished room, for an edge that has the batch at position, which may be nil.
	Classify(roomID string, position *pb.BatchPosition) RoomStatus
}

// ReportRoom tells the edges that a deferred room is stale or unloaded.
func (m *Machine) ReportRoom(roomID string, status RoomStatus) {
	m.roomUpdates = append(m.roomUpdates, newStatusUpdate(roomID, status))
	resumeDeferredJoins(m, roomID)
}

func newStatusUpdate(roomID string, status RoomStatus) *pb.RoomUpdate {
	return &pb.RoomUpdate{RoomId: roomID, IsStale: status == RoomStale, IsUnloaded: status == RoomUnloaded}
}

// listRooms returns all that has been published.
func listRooms(rooms map[string]*Room) (updates []*pb.RoomUpdate) {
	for _, r := range rooms {
		if !r.isPublished {
			continue
		}
		whole := &pb.RoomUpdate{RoomId: r.ID, Origins: r.state.DescribeOrigins(), Entries: make([]*pb.RoomEntry, 0, r.roster.Len())}
		r.describeState().copyTo(whole)
		for entry := range r.roster.ListPublished() {
			whole.Entries = append(whole.Entries, newRoomEntry(entry))
		}
		r.appendRetainedEntries(whole)
		r.describeUndecidedEntries(whole, true)
		updates = append(updates, whole)
	}
	return updates
}

// describeUndecidedEntries completes update. An edge that keeps such a member may lack the batch that hid it, so it gets no
// later confirmation of that member's server (P4).
func (r *Room) describeUndecidedEntries(update *pb.RoomUpdate, isFirst bool) {
	for _, entry := range r.UndecidedEntries {
		if isFirst {
			update.UndecidedIds = append(update.UndecidedIds, entry.ID[:])
		}
		for _, described := range update.Origins {
			if described.ServerName == entry.Origin.Source.Name {
				described.ConfirmedAtUs = 0
			}
		}
	}
}

// listStatuses follows the selectUpdates of an edge's first batch. It omits the unchanged rooms.
func (edge *Edge) listStatuses(deferred DeferredRooms) (updates []*pb.RoomUpdate) {
	for roomID := range edge.digests.GetSums() {
		status := deferred.Classify(roomID, edge.digests.Position)
		if status != RoomUnchanged {
			updates = append(updates, newStatusUpdate(roomID, status))
		}
		if status == RoomUnloaded {
			delete(edge.digests.Sums, roomID)
		}
	}
	return updates
}

// digestCache has the sums of the updates of one finalisation. The edges of a server share their salt.
type digestCache map[digestKey]uint64

type digestKey struct {
	update *pb.RoomUpdate
	salt   uint64
}

func (c digestCache) computeSum(update *pb.RoomUpdate, salt uint64) uint64 {
	sum, isKnown := c[digestKey{update, salt}]
	if !isKnown {
		for _, entry := range update.Entries {
			sum += wire.HashRosterEntry(salt, entry)
		}
		c[digestKey{update, salt}] = sum
	}
	return sum
}

// selectUpdates omits the entries of each first update that matches the edge's digest, and then its state if the edge has that too. It does not change updates.
func (edge *Edge) selectUpdates(updates []*pb.RoomUpdate, cache digestCache) []*pb.RoomUpdate {
	sums := edge.digests.GetSums()
	if len(sums) == 0 {
		return updates[:len(updates):len(updates)]
	}
	selected := make([]*pb.RoomUpdate, len(updates))
	for index, update := range updates {
		selected[index] = update
		sum, isFirst := sums[update.RoomId]
		if !isFirst || update.IsStale {
			continue
		}
		if delete(sums, update.RoomId); !update.IsUnloaded && sum == cache.computeSum(update, edge.digests.Salt) {
			selected[index] = &pb.RoomUpdate{RoomId: update.RoomId, Origins: update.Origins, HasSameEntries: true}
			if _, hasState := slices.BinarySearch(edge.digests.StateDigests, update.StateDigest); !hasState {
				selected[index].Moderators, selected[index].Description, selected[index].StateDigest = update.Moderators, update.Description, update.StateDigest
			}
		}
	}
	return selected
}
