package edge

import (
	"sync"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A lease has lapsed if no node has had a keep-alive for limits.LapseDelay, and no leader has committed its leave. The edge omits
// such a member from its rosters (P2), until a core states a running lease. See journal/decisions/failures/lapsed-leases.md.

var errLeaseLapsed = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the device has sent no keep-alive for longer than its lease")

// lapsedRooms has the rooms with an element in room.lapsedEntries. It is safe for concurrent use.
type lapsedRooms struct {
	mutex sync.Mutex // precedes each room's
	rooms map[*room]struct{}
}

// ListLapsedLeases returns the memberships whose leases have lapsed by the keep-alives that this edge knows of.
func (e *Edge) ListLapsedLeases() map[event.MembershipID]bool {
	isLapsed, now := map[event.MembershipID]bool{}, e.options.Clock.Now()
	_, leases := e.leases.copyLeases()
	for _, listed := range leases {
		if keepAliveAt := clock.Time(listed.lease.getKeepAliveTime(true)); keepAliveAt != 0 && now.Sub(keepAliveAt) >= limits.LapseDelay {
			isLapsed[listed.id] = true
		}
	}
	return isLapsed
}

// HideLapsedMembers removes a result of ListLapsedLeases from the rosters, and returns the report for each other server that shows one.
func (e *Edge) HideLapsedMembers(isLapsed map[event.MembershipID]bool) map[string]*pb.LapseReport {
	e.lapsed.mutex.Lock()
	defer e.lapsed.mutex.Unlock()
	reports := map[string]*pb.LapseReport{}
	for _, r := range e.listRooms() {
		lapsed, serverNames, sessions := r.hideLapsedMembers(isLapsed)
		for _, attached := range sessions {
			attached.closeConnection(errLeaseLapsed)
		}
		if len(lapsed.MembershipPrefixes) == 0 {
			continue
		}
		if e.lapsed.rooms == nil {
			e.lapsed.rooms = map[*room]struct{}{}
		}
		e.lapsed.rooms[r] = struct{}{}
		for _, name := range serverNames {
			if reports[name] == nil {
				reports[name] = &pb.LapseReport{}
			}
			reports[name].Rooms = append(reports[name].Rooms, lapsed)
		}
	}
	return reports
}

// hideLapsedMembers returns all that are hidden, the room's other servers, and the sessions of those that it has hidden.
func (r *room) hideLapsedMembers(isLapsed map[event.MembershipID]bool) (lapsed *pb.LapsedMemberships, serverNames []string, sessions []*session) {
	now := r.edge.options.Clock.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var summary changeSummary
	for id, listed := range r.byID {
		if !isLapsed[id] || listed.origin != r.origins[0] {
			continue
		}
		if own := r.outboxesByPrefix[listed.prefix]; own != nil && own.session != nil {
			sessions = append(sessions, own.session)
		}
		if !summary.hasRemoval {
			r.version++
		}
		removal := &pb.Removal{Reason: pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED}
		if !listed.isUnconfirmed {
			removal.ConfirmedAtUs = int64(listed.origin.getConfirmedAt())
		}
		entry := &pb.RoomEntry{MembershipId: id[:], UserId: listed.userID, Content: listed.content, ServerName: listed.origin.server.name, IsUnconfirmed: listed.isUnconfirmed, IsUnproven: listed.isUnproven}
		r.removeMember(id, removal, now, &summary)
		if r.lapsedEntries == nil {
			r.lapsedEntries = map[event.MembershipID]*pb.RoomEntry{}
		}
		r.lapsedEntries[id] = entry
	}
	if summary.hasRemoval {
		r.scheduleNews(summary, now)
	}
	lapsed = &pb.LapsedMemberships{RoomId: r.id}
	for id := range r.lapsedEntries {
		lapsed.MembershipPrefixes = append(lapsed.MembershipPrefixes, id.GetPrefix())
	}
	for _, o := range r.origins[1:] {
		serverNames = append(serverNames, o.server.name)
	}
	return lapsed, serverNames, sessions
}

// restoreMembers follows each update of the leases. It shows the hidden members whose leases are running again.
func (l *lapsedRooms) restoreMembers(leases *leaseReplica, now clock.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for r := range l.rooms {
		update := &pb.RoomUpdate{}
		r.mutex.Lock()
		for id, entry := range r.lapsedEntries {
			if keepAliveAt := clock.Time(leases.findLease(id).keepAliveAt.Load()); keepAliveAt != 0 && now.Sub(keepAliveAt) < limits.LeaseDelay {
				delete(r.lapsedEntries, id)
				update.Entries = append(update.Entries, entry)
			}
		}
		if len(r.lapsedEntries) == 0 || r.edge.findRoom(r.id) != r {
			delete(l.rooms, r)
		}
		r.mutex.Unlock()
		if len(update.Entries) > 0 {
			r.applyUpdate(update, false, nil)
		}
	}
}
