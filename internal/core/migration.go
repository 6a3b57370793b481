package core

import (
	"slices"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file moves the rooms of version 2, which release 0.3 still creates, to version 3.

func (e *Engine) selectRoomVersion() uint32 {
	if e.options.KeepsVersion2 {
		return event.RoomVersion
	}
	return event.LatestRoomVersion
}

func (r *room) needsUpgrade() bool {
	return r.Own.IsParticipant && r.getState().GetVersion() == event.RoomVersion && !r.engine.options.KeepsVersion2
}

// migrateRoom runs in each seal of a dirty room.
func (e *Engine) migrateRoom(r *room) {
	if !r.needsUpgrade() || r.hasFailedUpgrade || !e.recovery.IsServing() || r.catchUp != nil || r.heal != nil || r.hasPendingReplay() || r.control.HasWork() {
		return
	}
	if slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *replication.Origin) bool {
		return remote.IsParticipant && !remote.HasSummary() && e.options.Directory.IsActive(remote.Peer.Name)
	}) {
		return
	}
	if err := e.commitUpgrade(r); err != nil && !r.control.IsBusy() {
		r.hasFailedUpgrade = true
		e.options.Logger.Warn("cannot upgrade the room to version 3", "room", r.ID, "error", err)
	}
}

// upgradeBeforeEvent precedes the commit of body, so that version 2 cannot lose it.
func (e *Engine) upgradeBeforeEvent(r *room, body *pb.Event) error {
	if event.GetClass(body) != event.ClassControl || body.GetRoomUpgrade() != nil || !r.needsUpgrade() {
		return nil
	}
	return e.commitUpgrade(r)
}

func (e *Engine) commitUpgrade(r *room) error {
	_, err := e.commitEvent(r, roomgraph.NewUpgradeBody(r.getState().FindJoinedUser(e.options.ServerName)))
	return err
}
