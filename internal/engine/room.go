package engine

import (
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/paged"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// idleTimeout is how long a room with an empty call stays in memory after its last use.
const idleTimeout = time.Minute

// room is a loaded room. It holds live state only; history stays in the store.
type room struct {
	id      string
	hash    store.RoomHash
	control *graph.Graph
	roster  *roster.Roster
	// origins has each server that wrote to the room or asked about it. own is the first.
	origins []*origin
	own     *origin
	leaves  leaveFilter

	// awaitingSnapshot is answered at a seal.
	awaitingSnapshot []*joinRequest
	// outgoing is the events to push at the next seal.
	outgoing []*event.Event

	// entry is set while this server is entering the room.
	entry *roomEntry
	// catchUp is nil unless a load or a replay may have left a ban unapplied.
	catchUp *roomCatchUp
	fetch   historyFetch
	// compareAt and probeAt are timers of summary.go, and zero when unset.
	compareAt, probeAt clock.Time
	// holdEndsAt, unless it is zero, is when a resumed device can no longer wait for its confirmation.
	holdEndsAt clock.Time
	// hashingIndex is the index in origins at which advanceDigests stopped.
	hashingIndex int

	isDirty bool
	// mayExcludeOwn is set when the resolved state may exclude a local membership.
	mayExcludeOwn bool
	usedAt        clock.Time
}

// origin is one server's part in one room: what it wrote, and the state of the exchange with it.
type origin struct {
	room    *room
	peer    *peer
	streams stream.Set
	entries *roster.Origin
	// isParticipant is set while the server has a joined user in the resolved state.
	isParticipant bool
	// needsConfirmation has the next delta carry the origin's confirmation.
	needsConfirmation bool
	// publishedEpoch is the link epoch of the last renewal that the origin followed.
	publishedEpoch uint32
	published      publishedOrigin
	// forwarded is a second-hand renewal that waits for the events that it covers.
	forwarded *forwardedRenewal
	// isAwaitingMarks retains the link to a server that has left the room, until it sends a summary.
	isAwaitingMarks bool
	// isAwaitingRevocation is set once the hard limit has refused an event of this server, until it is revoked.
	isAwaitingRevocation bool
	exchange
}

// exchange is what this server and a peer have told each other about a room on the present link.
type exchange struct {
	// isPushing is set from our first summary to our refusal: we push every new event of ours.
	isPushing bool
	// hasStated is the same for the peer, and stated is its marks in its own streams.
	hasStated bool
	stated    []stream.Mark
	// request is the peer's summary that we have yet to answer.
	request *summaryRequest
	// guestUntil lets a server that is entering read the room before its join arrives.
	guestUntil clock.Time
	// needsSummary and needsAnswer have the next seal send a summary, which asks for an answer.
	needsSummary, needsAnswer bool
	// hasAskedForMarks is set once the request for isAwaitingMarks has gone out.
	hasAskedForMarks bool
	// isProbeDue is set when the peer sent an event with a missing parent.
	isProbeDue bool
	// offers is the events that the peer has and we lack, to be fetched from offersDueAt on.
	offers      []historyOffer
	offersDueAt clock.Time
	// refetchAt is zero unless a history request to the peer is unanswered.
	refetchAt clock.Time
	relay     graph.RelayCursor
}

func (e *Engine) addRoom(roomID string, stored store.Room, control *graph.Graph) *room {
	r := &room{id: roomID, hash: store.HashRoomID(roomID), control: control, usedAt: e.now, mayExcludeOwn: true}
	r.roster = roster.New(r.getExclusion)
	r.leaves.isComplete = len(stored.Positions) == 0
	r.own = e.ensureOrigin(r, e.self.Name)
	e.rooms[roomID] = r
	control.Open()
	for _, position := range stored.Positions {
		writer := e.ensureOrigin(r, position.Stream.Origin)
		position.Stream.Origin = writer.peer.Name // Shares the string.
		if writer.streams = append(writer.streams, position); position.IsDigestStale() {
			e.markTimed(r)
		}
	}
	e.resetParticipants(r)
	for _, entry := range stored.LiveEntries {
		e.applyEntry(e.ensureOrigin(r, entry.Stream.Origin), entry, false)
	}
	e.applyGraphUpdate(r)
	e.awaitRenewal(r.own)
	e.markDirty(r)
	return r
}

// getExclusion is the roster's ExclusionRule. A server that is not in the room shows nobody, because
// its peers no longer tell it of leaves.
func (r *room) getExclusion(entry *roster.Entry) pb.LeaveReason {
	if !r.own.isParticipant || r.getState().GetMembership(entry.UserID) != pb.RoomMembership_ROOM_MEMBERSHIP_JOIN {
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	}
	return r.control.GetExclusion(entry.UserID, entry.ID)
}

// isCreated reports whether the server has the room's create event.
func (r *room) isCreated() bool { return r.getState().GetCreator() != "" }

// isResident reports whether the server's copy of the control graph is current: peers keep it so,
// or the room has no other server that could have changed it. A graph without the creator's join
// is incomplete.
func (r *room) isResident() bool {
	return r.own.isParticipant || (r.getState().WasAdmitted(event.GetServerName(r.id)) && len(r.getState().ListServers()) == 0)
}

func (r *room) findOrigin(serverName string) *origin {
	for _, candidate := range r.origins {
		if candidate.peer.Name == serverName {
			return candidate
		}
	}
	return nil
}

// listRemoteOrigins returns every origin but own.
func (r *room) listRemoteOrigins() []*origin { return r.origins[1:] }

// getMark returns this server's mark in any stream of the room.
func (r *room) getMark(named event.Stream) stream.Mark {
	if writer := r.findOrigin(named.Origin); writer != nil {
		return writer.streams.GetMark(named)
	}
	return stream.Mark{Stream: named}
}

func (e *Engine) ensureOrigin(r *room, serverName string) *origin {
	found := r.findOrigin(serverName)
	if found == nil {
		p := e.ensurePeer(serverName)
		found = &origin{room: r, peer: p, entries: r.roster.AddOrigin(&p.Source)}
		r.origins = append(r.origins, found)
		p.origins[found] = struct{}{}
	}
	return found
}

func (e *Engine) setParticipant(o *origin, isParticipant bool) {
	if o.isParticipant == isParticipant {
		return
	}
	if o.isParticipant = isParticipant; isParticipant {
		o.guestUntil = 0
		o.peer.sharedRoomCount++
		e.retainLink(o.peer)
	} else {
		o.peer.sharedRoomCount--
		e.releaseLink(o.peer)
	}
}

func (e *Engine) markDirty(r *room) {
	if !r.isDirty {
		r.isDirty = true
		e.dirtyRooms = append(e.dirtyRooms, r)
	}
}

func (e *Engine) markAllDirty() {
	for _, r := range e.rooms {
		e.markDirty(r)
	}
}

func (e *Engine) markTimed(r *room) { e.timedRooms[r] = struct{}{} }

func (e *Engine) unloadIdleRooms() {
	for _, r := range e.rooms {
		if e.isIdle(r) {
			e.unloadRoom(r)
		}
	}
}

// isIdle reports whether nothing depends on the room being in memory. A room stays while a
// participant is unreachable, because only loaded rooms are compared when a link comes up.
func (e *Engine) isIdle(r *room) bool {
	_, isTimed := e.timedRooms[r]
	if !e.recovery.IsServing() || r.isDirty || isTimed || r.compareAt != 0 || r.roster.Len() > 0 || r.own.entries.CountEntries() > 0 || e.now.Sub(r.usedAt) < idleTimeout {
		return false
	}
	for _, remote := range r.listRemoteOrigins() {
		isAwaited, isAsked := remote.isParticipant || remote.isAwaitingMarks, remote.isPushing || remote.hasAskedForMarks
		if isAwaited && (!isAsked || e.now.Sub(remote.peer.linkedAt) < idleTimeout) && e.isActiveServer(remote.peer.Name) {
			return false
		}
	}
	return r.control.CanClose()
}

func (e *Engine) unloadRoom(r *room) {
	for _, o := range r.origins {
		e.setParticipant(o, false)
		e.setAwaitingMarks(o, false)
		delete(o.peer.origins, o)
		delete(o.peer.awaitingRenewal, o)
		delete(o.peer.detached, o)
	}
	isCreated := r.isCreated()
	hasCharges := r.control.Close()
	delete(e.rooms, r.id)
	// A room with charges is loaded at the next start, which restores them.
	if isCreated && !hasCharges {
		e.getWrites().SetRoomActive(r.id, false)
	}
	e.roomUpdates = append(e.roomUpdates, &pb.RoomUpdate{RoomId: r.id, IsUnloaded: true})
}

// recoverPageError is deferred under mu. It turns a failure of the page file into a failure of the
// store, so the next Engine rebuilds the graph from its events.
func (e *Engine) recoverPageError(result *error) {
	if err := paged.ConvertPanic(recover()); err != nil {
		e.checkStore(err)
		*result = e.err
	}
}
