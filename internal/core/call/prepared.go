package call

import (
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// PreparedMemberships has the stored memberships of one room, in one allocation, before any Machine has them.
type PreparedMemberships struct{ memberships []membership }

// PrepareMemberships takes the JoinRecord of each of entries, or nil, at the same index. It needs no Machine.
func PrepareMemberships(entries []roster.Entry, records []*pb.JoinRecord) PreparedMemberships {
	memberships := make([]membership, len(entries))
	for index := range memberships {
		memberships[index].entry = &entries[index]
		memberships[index].loadRecord(records[index])
	}
	return PreparedMemberships{memberships}
}

// Register replaces Machine.AddMembership for the entries of prepared. It may be called once.
func (prepared PreparedMemberships) Register(m *Machine, r *Room) {
	for index := range prepared.memberships {
		registerMembership(m, r, &prepared.memberships[index])
	}
}
