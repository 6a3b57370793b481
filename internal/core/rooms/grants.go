package rooms

import (
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/grant"
	"github.com/rollcall/rollcall/internal/graph"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file gives a room's current grants the durability of its control events. They go to the mirrors and to every peer, and apply
// whatever is missing of their streams.

// applyGrantAfterGap stores a grant of another server without advancing its stream, and reports whether it was new. This server's own
// events stay in order, because a replay of its log would otherwise stop at the grant's sequence number.
func (r *Room) applyGrantAfterGap(writer *replication.Origin, applied *event.Event, source graph.Source) bool {
	if !r.isWithinQuota(writer, applied) || !(replication.GrantExchange{Machine: r.table.Replication}).BeginGrantAfterGap(writer, applied) {
		return false
	}
	r.Stage.applyGrant(applied)
	r.storeEvent(applied, source)
	r.storePosition(r.table.Replication.RecordOutOfOrder(writer, applied))
	return true
}

// observeAuthorizedGrant is called once for a grant whose sender is or was a moderator: on its arrival, or with that promotion.
func (s *Stage) observeAuthorizedGrant(authorized *event.Event) {
	r, t := s.room, s.room.table
	if grant.ChangesRestriction(authorized.Body.GetCallGrant()) {
		t.EventIndex.AddCallEvent(r.Hash, authorized)
	}
	// storeEvent logs this server's own grants. Until the replay has ended, any other grant comes from the log.
	current := s.grants.FindByPrefix(authorized.ID.GetPrefix())
	if authorized.Stream.Origin != t.ServerName && t.Recovery.HasReplayed() && current != nil && !current.IsOld(s.getTime()) {
		t.logEvent(authorized)
		replication.GrantExchange{Machine: t.Replication}.RelayGrant(r.Room, authorized.ID)
	}
}

func (s *Stage) hasEarlyGrant() bool {
	if s.grants == nil {
		return false
	}
	isWaiting, _ := s.grants.HasEarlyGrant()
	return isWaiting
}

// authorizeEarlyGrants applies the grants whose stamps the limit of grant.Clock has reached.
func (s *Stage) authorizeEarlyGrants() {
	if !s.hasEarlyGrant() {
		return
	}
	s.grants.Clock.AdvanceLimit(s.room.table.Clock.WallTime())
	if _, isDue := s.grants.HasEarlyGrant(); isDue {
		s.observeUpdate(nil, false, true)
	}
}

// FindFinalLiftingStamp returns the stamp of the owner's last end of the call, or zero. A demotion can void that of any other moderator.
func (s *Stage) FindFinalLiftingStamp() int64 {
	return s.loadGrants().FindCallEndStamp(roomgraph.Ownership{Graph: s.room.GetState()}.GetOwner())
}

// roomGrants implements replication.Grants.
type roomGrants struct{ *Room }

// noGrants stands for the table of a room whose version has none.
var noGrants = &grant.Table{}

func (r roomGrants) getTable() *grant.Table {
	if r.GetState().GetVersion() < event.RoomVersion4 {
		return noGrants
	}
	return r.Stage.loadGrants()
}

func (r roomGrants) ListOwnGrants() (grants []*pb.SignedEvent) {
	for current := range r.getTable().List() {
		if current.Stream.Origin == r.table.ServerName {
			grants = append(grants, current.Signed)
		}
	}
	return grants
}

func (r roomGrants) ListGrantPrefixes() []uint64 { return r.getTable().ListPrefixes() }

func (r roomGrants) FindGrantByPrefix(prefix uint64) *pb.SignedEvent {
	if current := r.getTable().FindByPrefix(prefix); current != nil {
		return current.Signed
	}
	return nil
}

func (r roomGrants) HasStage() bool { return r.Stage.Exists() }
