package rooms

import (
	"errors"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// GetState returns the resolved state, which is valid until the end of the iteration.
func (r *Room) GetState() *roomgraph.Graph { return r.Control.GetState() }

// CheckIdle returns a *BusyError while the resolved state may lack an acknowledged event.
func (r *Room) CheckIdle() error { return r.convertGraphError(r.Control.CheckIdle()) }

func (r *Room) convertGraphError(err error) error {
	if errors.Is(err, graph.ErrBusy) {
		return NewBusyError(r.ID)
	}
	return err
}

// ObserveGraph follows a job. The requests that waited for it precede the graph's next job.
func (t *Table) ObserveGraph(control *graph.Graph) {
	r := t.Loaded[control.GetRoomID()]
	r.ApplyGraphUpdate()
	t.Replication.HandleGraphChange(r.Room)
	r.advanceSync()
	t.ResumeWaiting(r.ID)
}

// ApplyGraphUpdate follows each call that changes the graph of r.
func (r *Room) ApplyGraphUpdate() {
	if r.Control.NeedsRebuild() {
		for _, writer := range r.Origins {
			if r.Control.Usage.IsSuspended(writer.Peer.Name) {
				r.table.Logger.Warn("server exceeded its quota of control events and is suspended in the room", "peer", writer.Peer.Name, "room", r.ID)
			}
		}
		r.Control.StartRebuild()
	}
	update := r.Control.TakeUpdate()
	hasPowerEvent := r.powerEventCount != roomgraph.GetPowerEventCount(r.GetState()) && !r.Control.IsBusy()
	if hasPowerEvent {
		r.powerEventCount = roomgraph.GetPowerEventCount(r.GetState())
	}
	r.Stage.observeUpdate(update.Changes, update.IsRebuilt || hasPowerEvent, len(update.AttachedIDs) > 0)
	for _, write := range update.Writes {
		write(r.table.GetWrites())
	}
	for _, request := range update.Requests {
		r.table.Replication.SendToPeer(r.table.Replication.EnsurePeer(request.ServerName), &pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_ProofRequest{ProofRequest: request.Message}})
	}
	if update.IsRebuilt {
		r.resetParticipants()
		r.table.Listings.WriteListing(r)
		r.Call.HasPublishedState = false
	}
	r.applyStateChanges(update.Changes, hasPowerEvent)
	r.table.attachments.observeAttached(r, update.AttachedIDs)
	if len(update.Changes) > 0 || hasPowerEvent || update.IsRelayDue {
		r.MarkDirty()
	}
	if r.Control.HasWork() {
		r.markTimed()
	}
}

func (r *Room) resetParticipants() {
	for _, serverName := range r.GetState().ListServers() {
		r.EnsureOrigin(serverName)
	}
	for _, o := range r.Origins {
		r.table.Replication.SetParticipant(o, r.GetState().HasServer(o.Peer.Name))
	}
}

// applyStateChanges updates the participants and the roster from the resolved state. mayExclude is set after an event that can bind
// a membership although it has changed nothing.
func (r *Room) applyStateChanges(changes []roomgraph.Change, mayExclude bool) {
	wasParticipant, mayAdmitAny := r.Own.IsParticipant, false
	for _, change := range changes {
		if change.Type == roomgraph.TypeCallRemoval || r.GetState().GetVersion() >= event.RoomVersion4 && affectsEntries(change) {
			mayExclude, mayAdmitAny = true, true
		}
		if change.Type == roomgraph.TypePowerLevels || change.Type == roomgraph.TypeMember && r.GetState().WasModerator(change.UserID) {
			r.Admissions.hasReviewedLinks = false
		}
		if change.Type != roomgraph.TypeMember && change.Type != roomgraph.TypeCallRemoval {
			r.Call.HasPublishedState = false
		}
		isJoined, wasJoined := change.Current == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, change.Previous == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
		if isJoined == wasJoined {
			mayExclude = mayExclude || change.Type == roomgraph.TypeMember && r.sync.IsAwaited(roomsync.Backlog)
			continue
		}
		home := r.EnsureOrigin(event.GetServerName(change.UserID))
		r.table.Replication.SetParticipant(home, r.GetState().HasServer(home.Peer.Name))
		if home == r.Own && !event.IsServerUserID(change.UserID) {
			r.table.Accounts.SetRoomJoined(change.UserID, r.Hash, isJoined)
		}
		mayExclude = mayExclude || wasJoined
		r.table.admitEligible(home)
	}
	r.table.Listings.observeChanges(r, changes, wasParticipant != r.Own.IsParticipant)
	if mayExclude {
		r.applyExclusions()
	}
	if mayAdmitAny || wasParticipant != r.Own.IsParticipant {
		for _, o := range r.Origins {
			r.table.admitEligible(o)
		}
	}
}

// affectsEntries reports whether a change other than a join or its end can hide or show entries in a room of version 4.
func affectsEntries(change roomgraph.Change) bool {
	if change.Type == roomgraph.TypeMember {
		return change.Previous != pb.RoomMembership_ROOM_MEMBERSHIP_JOIN && change.Current != pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
	}
	return change.Type != roomgraph.TypeName
}

// admitEligible shows the entries that the present renewal covers and only the room's state hid.
func (t *Table) admitEligible(o *replication.Origin) {
	if o.Entries.IsCovered() {
		o.Entries.Follow(t.Now)
	}
}

func (r *Room) applyExclusions() {
	r.Roster.HideExcluded()
	r.table.Calls.RecheckRoom(r.Call)
}
