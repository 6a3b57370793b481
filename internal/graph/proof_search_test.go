package graph

import (
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A server names no auth events for a ban that it has rejected.
func TestSearchTakesOnlyTheBansThatTheOtherServerAccepted(t *testing.T) {
	o := newTestOwner(t, nil)
	h, _ := newControlHistory()
	for _, target := range []string{"@accepted:a", "@rejected:a"} {
		h.AppendMember("@u:c", target, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, event.ID{})
	}
	g, bans := o.openGraph(h.RoomID), h.Events[len(h.Events)-2:]
	o.addEvents(g, h.Events...)
	links := []*pb.ProofLink{{AuthEventIds: make([][]byte, room.AuthRoleCount)}, {AuthEventIds: make([][]byte, room.AuthRoleCount)}}
	links[0].AuthEventIds[room.RoleSenderMembership] = make([]byte, len(event.ID{}))
	o.runIteration(func() {
		source := store.ProofSource{ServerName: "b", IsRelayed: true}
		g.SearchProofs()
		g.AddProofLinks(source, links, bans)
		if set := g.exclusions.findSet(source); set.findNode(bans[0].ID, true) == 0 || set.findNode(bans[1].ID, true) != 0 {
			t.Error("expected the proofs of server b to have the ban that it accepted, and not the other")
		}
	})
}
