package core

import (
	"slices"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file moves the rooms of version 2, which release 0.3 still creates, to version 3; see room/migration.go.

func (e *Engine) selectRoomVersion() uint32 {
	if e.options.KeepsVersion2 {
		return event.RoomVersion
	}
	return event.LatestRoomVersion
}

// isMigrating reports whether migrateRoom may have an event to write.
func (r *room) isMigrating() bool {
	return r.Own.IsParticipant && r.getState().IsMigrating() && !r.hasFailedMigration && !r.engine.options.KeepsVersion2
}

// migrateRoom precedes each seal of a dirty room, and each retry of its waiting requests. An upgrade at stale heads leaves more
// events to version 3, so one that changes no value waits for every participant.
func (e *Engine) migrateRoom(r *room) {
	defer r.applyMigrationReview()
	if !r.isMigrating() {
		return
	}
	if !e.recovery.IsServing() || r.isBlocked(roomsync.UseState) || r.sync.IsPending(roomsync.Backlog) || r.control.HasWork() || r.checkIdle() != nil {
		e.markTimed(r)
		return
	}
	isUnheard := func(remote *replication.Origin) bool {
		return remote.IsParticipant && (!remote.HasSummary() || remote.HasUnfetchedControlEvents()) && e.options.Directory.IsActive(remote.Peer.Name)
	}
	state := r.getState()
	if state.GetVersion() == event.LatestRoomVersion || state.HasLostValues() || state.BuildEnforcement() != nil || !slices.ContainsFunc(r.ListRemoteOrigins(), isUnheard) {
		_ = e.commitMigration(r) // The end of the graph's job calls migrateRoom again.
	}
}

// applyMigrationReview updates the suspects, which include the targets of retained bans.
func (r *room) applyMigrationReview() {
	if r.getState().TakeMigrationReview() {
		r.Roster.HideExcluded()
		r.engine.markDirty(r)
	}
}

// migrateBeforeEvent precedes the commit of body, so that version 2 cannot lose it. It waits for no other server.
func (e *Engine) migrateBeforeEvent(r *room, body *pb.Event) error {
	if event.GetClass(body) != event.ClassControl || !r.isMigrating() {
		return nil
	}
	if err := e.commitMigration(r); err != nil {
		return err
	}
	targetID := body.GetMember().GetUserId()
	if body.Intent != pb.Intent_INTENT_UNBAN || !r.getState().HasRetainedBan(targetID) {
		return nil
	}
	// The auth rules accept no unban unless the resolved state has a ban.
	_, err := e.signAndApplyEvent(r, event.NewMemberBody(body.Sender, targetID, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, ""))
	return err
}

// commitMigration writes the upgrade, and then the events that apply the retained restrictions. It returns only a busy error.
func (e *Engine) commitMigration(r *room) error {
	for r.isMigrating() {
		if err := r.checkIdle(); err != nil {
			return err
		}
		body := r.getState().BuildEnforcement()
		switch {
		case r.getState().GetVersion() == event.RoomVersion:
			e.options.Logger.Info("upgrading a room to version 3", "room", r.ID, "restores_lost_values", r.getState().HasLostValues())
			body = r.getState().BuildUpgrade()
		case body != nil:
			e.options.Logger.Warn("applying a ban, kick or demotion that room version 2 has lost", "room", r.ID, "user", body.Sender)
		default:
			return nil
		}
		if _, err := e.signAndApplyEvent(r, body); err != nil && !r.control.IsBusy() {
			r.hasFailedMigration = true
			e.options.Logger.Warn("cannot migrate the room to version 3 until its next load", "room", r.ID, "error", err)
		}
	}
	return nil
}
