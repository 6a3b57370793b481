package graph

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P3: a server that has attached an exclusion does not relay it. So while a graph is behind, the proofs that
// an origin must send are also requested from the room's other servers, and count as relayed by those. The origin may be
// unreachable, or may have left the room before this server entered it.

// maxSearchedProofCount bounds the exclusions of one request.
const maxSearchedProofCount = 64

// proofSearch is the progress through a set. Each pass asks another server.
type proofSearch struct {
	// dueAt is zero until the first request.
	dueAt     clock.Time
	next      proofIndex
	passCount int
}

// SearchProofs asks one server for each origin. The servers are asked round-robin, so that none can withhold a proof.
func (g *Graph) SearchProofs() {
	g.acquire()
	options := &g.pool.options
	for _, set := range g.exclusions.sets {
		now, origin := options.Clock.Now(), set.source.ServerName
		if set.source.IsRelayed || origin == options.ServerName || now < set.search.dueAt {
			continue
		}
		set.search.dueAt = now.Add(proofRetryDelay)
		linked := slices.DeleteFunc(g.current.ListServers(), func(name string) bool { return name == origin || !options.IsLinked(name) })
		passCount := set.search.passCount
		if ids := set.listUnprovenExclusions(); len(ids) > 0 && len(linked) > 0 {
			g.update.Requests = append(g.update.Requests, Request{linked[passCount%len(linked)], &pb.ProofRequest{IsRelayed: true, EventIds: ids}})
		}
	}
}

// listUnprovenExclusions returns the next exclusions that neither apply nor are attached, and starts again after the last.
func (s *proofSet) listUnprovenExclusions() (ids [][]byte) {
	next := s.search.next
	for end := min(s.nodes.Len(), next+MaxRequestedProofCount); next < end && len(ids) < maxSearchedProofCount; next++ {
		if node := s.nodes.At(next); node.isExclusion && s.table.getProofCount(node.id) == 0 && !s.table.isAttached(node.id) {
			ids = append(ids, slices.Clone(node.id[:]))
		}
	}
	s.search.next = next % s.nodes.Len()
	if next == s.nodes.Len() {
		s.search.passCount++
	}
	return ids
}

// isSearchResult reports whether link is an exclusion whose origin must send a proof, and that its sender has not rejected.
func (t *exclusionTable) isSearchResult(link *pb.ProofLink, linked *event.Event) bool {
	originSet := t.findSet(store.ProofSource{ServerName: linked.Stream.Origin})
	return originSet != nil && originSet.search.dueAt != 0 && originSet.findNode(linked.ID, true) != 0 &&
		len(link.AuthEventIds) > 0 && len(link.AuthEventIds[room.RoleSenderMembership]) > 0
}
