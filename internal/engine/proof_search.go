package engine

import (
	"slices"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P3: a server that has attached an exclusion does not relay it. So while a graph is behind, the proofs that
// an origin owes are also requested from the room's other servers, and count as relayed by those. The origin may be
// unreachable, or may have left the room before this server entered it.

const (
	proofSearchInterval = fetchDelay
	// maxSearchedProofCount bounds the exclusions of one request.
	maxSearchedProofCount = 64
)

// proofSearch is the progress through a set. Each pass asks another server.
type proofSearch struct {
	// dueAt is zero until the first request.
	dueAt     clock.Time
	next      proofIndex
	passCount int
}

// searchProofs asks one server for each origin. The servers take turns, so that none can withhold a proof.
func (e *Engine) searchProofs(r *room) {
	for _, set := range r.control.exclusions.sets {
		if set.source.IsRelayed || set.peer == e.self || e.now < set.search.dueAt {
			continue
		}
		set.search.dueAt = e.now.Add(proofSearchInterval)
		linked := slices.DeleteFunc(slices.Clone(r.listRemoteOrigins()), func(remote *origin) bool {
			return !remote.isParticipant || remote.peer.link == nil || remote.peer == set.peer
		})
		passCount := set.search.passCount
		if ids := set.listUnprovenExclusions(); len(ids) > 0 && len(linked) > 0 {
			request := &pb.ReplicationMessage_ProofRequest{ProofRequest: &pb.ProofRequest{IsRelayed: true, EventIds: ids}}
			e.sendToPeer(linked[passCount%len(linked)].peer, &pb.ReplicationMessage{RoomId: r.id, Body: request})
		}
	}
}

// listUnprovenExclusions returns the next exclusions that neither apply nor are attached, and starts again after the last.
func (s *proofSet) listUnprovenExclusions() (ids [][]byte) {
	next := s.search.next
	for end := min(s.nodes.Len(), next+maxRequestedProofCount); next < end && len(ids) < maxSearchedProofCount; next++ {
		if node := s.nodes.At(next); node.isExclusion && s.table.getProofCount(node.id) == 0 && !s.table.isAttached(node.id) {
			ids = append(ids, slices.Clone(node.id[:]))
		}
	}
	if s.search.next = next % s.nodes.Len(); next == s.nodes.Len() {
		s.search.passCount++
	}
	return ids
}

// isSearchResult reports whether link is an exclusion whose origin owes a proof, and that its sender has not rejected.
func (t *exclusionTable) isSearchResult(link *pb.ProofLink, linked *event.Event) bool {
	owed := t.findSet(store.ProofSource{ServerName: linked.Stream.Origin})
	return owed != nil && owed.search.dueAt != 0 && owed.findNode(linked.ID, true) != 0 &&
		len(link.AuthEventIds) > 0 && len(link.AuthEventIds[roomgraph.RoleSenderMembership]) > 0
}
