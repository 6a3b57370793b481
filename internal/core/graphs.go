package core

import (
	"errors"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (e *Engine) newGraphPool() *graph.Pool {
	options := graph.Options{
		ServerName: e.options.ServerName, Store: e.options.Store, Clock: e.options.Clock, Tuning: e.options.GraphTuning,
		Observe: e.observeGraph, FlushWrites: e.applyWrites, Fail: e.checkStore,
		RunTurn: func(change func()) {
			_ = e.update(func() error { change(); return nil }) // A stopped engine needs no result.
		},
		IsLinked: func(serverName string) bool { return e.peers[serverName] != nil && e.peers[serverName].link != nil },
	}
	if pool := e.options.Preloaded.Pool; pool != nil {
		pool.SetOptions(options)
		return pool
	}
	return graph.NewPool(options)
}

// getState returns the resolved state, which is valid until the end of the turn.
func (r *room) getState() *roomgraph.Graph { return r.control.GetState() }

// checkIdle returns a *busyError while the resolved state may lack an acknowledged event.
func (r *room) checkIdle() error { return r.convertGraphError(r.control.CheckIdle()) }

func (r *room) convertGraphError(err error) error {
	if errors.Is(err, graph.ErrBusy) {
		return newBusyError(r.ID)
	}
	return err
}

// observeGraph follows a job. The requests that waited for it precede the graph's next job.
func (e *Engine) observeGraph(control *graph.Graph) {
	r := e.rooms[control.GetRoomID()]
	e.applyGraphUpdate(r)
	e.replication.HandleGraphChange(r.Room)
	e.advanceSync(r)
	e.resumeWaiting(r.ID)
}

// applyGraphUpdate follows each call that changes the graph of r.
func (e *Engine) applyGraphUpdate(r *room) {
	if r.control.NeedsRebuild() {
		for _, writer := range r.Origins {
			if r.control.Usage.IsSuspended(writer.Peer.Name) {
				e.options.Logger.Warn("server exceeded its quota of control events and is suspended in the room", "peer", writer.Peer.Name, "room", r.ID)
			}
		}
		r.control.StartRebuild()
	}
	update := r.control.TakeUpdate()
	for _, write := range update.Writes {
		write(e.getWrites())
	}
	for _, request := range update.Requests {
		e.replication.SendToPeer(e.replication.EnsurePeer(request.ServerName), &pb.ReplicationMessage{RoomId: r.ID, Body: &pb.ReplicationMessage_ProofRequest{ProofRequest: request.Message}})
	}
	if update.IsRebuilt {
		e.resetParticipants(r)
	}
	e.applyStateChanges(r, update.Changes)
	if len(update.Changes) > 0 || update.IsRelayDue {
		e.markDirty(r)
	}
	if r.control.HasWork() {
		e.markTimed(r)
	}
}

func (e *Engine) resetParticipants(r *room) {
	for _, serverName := range r.getState().ListServers() {
		e.ensureOrigin(r, serverName)
	}
	for _, o := range r.Origins {
		e.replication.SetParticipant(o, r.getState().HasServer(o.Peer.Name))
	}
}

// applyStateChanges updates the participants and the roster from the resolved state.
func (e *Engine) applyStateChanges(r *room, changes []roomgraph.Change) {
	wasParticipant, mayExclude, mayAdmitAny := r.Own.IsParticipant, false, false
	for _, change := range changes {
		if change.Type == roomgraph.TypeCallRemoval {
			mayExclude, mayAdmitAny = true, true
		}
		isJoined, wasJoined := change.Current == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, change.Previous == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
		if isJoined == wasJoined {
			mayExclude = mayExclude || change.Type == roomgraph.TypeMember && r.sync.IsAwaited(roomsync.Backlog)
			continue
		}
		home := e.ensureOrigin(r, event.GetServerName(change.UserID))
		e.replication.SetParticipant(home, r.getState().HasServer(home.Peer.Name))
		if home == r.Own {
			e.accounts.SetRoomJoined(change.UserID, r.hash, isJoined)
		}
		mayExclude = mayExclude || wasJoined
		e.admitEligible(home)
	}
	if mayExclude {
		e.applyExclusions(r)
	}
	if mayAdmitAny || wasParticipant != r.Own.IsParticipant {
		for _, o := range r.Origins {
			e.admitEligible(o)
		}
	}
}

// admitEligible shows the entries that the present renewal covers and only the room's state hid.
func (e *Engine) admitEligible(o *replication.Origin) {
	if o.Entries.IsCovered() {
		o.Entries.Follow(e.now)
	}
}
