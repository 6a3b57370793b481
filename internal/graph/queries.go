package graph

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// GetState returns the attached events and their resolved state, for reading until the end of the iteration. While
// IsBusy holds, each key has its previous or its next value. A rebuild replaces the result.
func (g *Graph) GetState() *room.Graph {
	g.acquire()
	return g.current.Graph
}

// GetRoomID returns the ID of the graph's room.
func (g *Graph) GetRoomID() string { return g.roomID }

// GetExclusion returns why a moderator's event or a suspension ends a membership of a joined user, or UNSPECIFIED.
func (g *Graph) GetExclusion(userID string, id event.MembershipID) pb.LeaveReason {
	if g.Usage.IsSuspended(event.GetServerName(userID)) {
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	}
	g.acquire()
	return cmp.Or(g.exclusions.getReason(userID, id), g.current.GetRemovalReason(userID, id))
}

// HasWaitingExclusion reports whether a ban or kick of userID applies that the resolved state lacks: an unattached or a retained one.
func (g *Graph) HasWaitingExclusion(userID string) bool {
	g.acquire()
	return g.exclusions.getReason(userID, event.MembershipID{}) == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM || g.current.HasRetainedExclusion(userID)
}

// HasCapacityFor reports whether a peer's event is within Tuning.MaxPendingSize, would not wait, or is awaited.
func (g *Graph) HasCapacityFor(candidate *event.Event) bool {
	g.acquire()
	return g.pool.GetPendingSize(candidate.Stream.Origin) < g.pool.tuning.MaxPendingSize ||
		(!g.current.waiting.hasReadyEvents() && g.current.hasParents(candidate)) || g.current.waiting.isAwaited(candidate)
}

// IsAwaited reports whether parent is missing, and an event of another origin waits for it, directly or not.
func (g *Graph) IsAwaited(parent *event.Event) bool {
	g.acquire()
	return g.current.waiting.isAwaited(parent)
}

// HasMissingParents reports whether an event waits for one that the store lacks.
func (g *Graph) HasMissingParents() bool {
	g.acquire()
	return g.current.waiting.hasMissingParents()
}

// HasWaitingEvents reports whether a stored event of serverName is not attached.
func (g *Graph) HasWaitingEvents(serverName string) bool {
	g.acquire()
	return g.current.waiting.getSize(serverName) > 0
}

// ListMissingParents returns up to countLimit IDs to request from serverName.
func (g *Graph) ListMissingParents(serverName string, countLimit int) [][]byte {
	if !g.HasMissingParents() {
		return nil
	}
	return g.current.waiting.listMissingParents(serverName, countLimit)
}

// ReadParents returns about sizeLimit bytes of the attached events in ids and of their ancestors of the same origin.
// The order is depth-first, in which the reader awaits each event as it arrives.
func (g *Graph) ReadParents(ids [][]byte, sizeLimit int) (events []*pb.SignedEvent) {
	state, isVisited := g.GetState(), make(map[event.ID]bool)
	var visit func(id event.ID, childOrigin string)
	visit = func(id event.ID, childOrigin string) {
		if sizeLimit <= 0 || isVisited[id] || !state.Has(id) {
			return
		}
		isVisited[id] = true
		found := g.findStored(id)
		if found == nil {
			return
		}
		sizeLimit -= len(found.Signed.Body)
		if childOrigin == "" || childOrigin == found.Stream.Origin {
			events = append(events, found.Signed)
			for _, parent := range found.Body.ControlParents {
				visit(event.ID(parent), found.Stream.Origin)
			}
		}
	}
	for _, id := range ids {
		visit(event.ID(id), "")
	}
	return events
}

// Stats counts what a graph holds besides its attached events.
type Stats struct {
	WaitingCount int
	// AppliedCount is the number of unattached exclusions that apply.
	AppliedCount int
	// ProofSetCount counts the sources of proofs, and ProofNodeCount the events that they have sent or named.
	ProofSetCount, ProofNodeCount int
}

// GetStats returns the present Stats.
func (g *Graph) GetStats() Stats {
	g.acquire()
	stats := Stats{ProofSetCount: len(g.exclusions.sets)}
	if g.current.waiting != nil {
		stats.WaitingCount = g.current.waiting.count
	}
	if g.exclusions.applied != nil {
		stats.AppliedCount = len(g.exclusions.applied.proofCounts)
	}
	for _, set := range g.exclusions.sets {
		stats.ProofNodeCount += int(set.nodes.Len()) - 1
	}
	return stats
}
