package rooms

import (
	"slices"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file moves the stored rooms of version 2 to version 3; see room/migration.go.

// isMigrating reports whether Migrate may have an event to write.
func (r *Room) isMigrating() bool {
	return r.Own.IsParticipant && r.GetState().IsMigrating() && !r.hasFailedMigration && !r.table.KeepsVersion2
}

// Migrate precedes each finalisation of a dirty room, and each retry of its waiting requests. An upgrade at stale heads leaves more
// events to version 3, so one that changes no value waits for every participant.
func (r *Room) Migrate() {
	defer r.applyMigrationReview()
	if !r.isMigrating() {
		return
	}
	if !r.table.Recovery.IsServing() || r.IsBlocked(roomsync.UseState) || r.sync.IsPending(roomsync.Backlog) || r.Control.HasWork() || r.CheckIdle() != nil {
		r.markTimed()
		return
	}
	isUnheard := func(remote *replication.Origin) bool {
		return remote.IsParticipant && (!remote.HasSummary() || remote.HasUnfetchedControlEvents()) && r.table.Directory.IsActive(remote.Peer.Name)
	}
	state := r.GetState()
	if state.GetVersion() >= event.RoomVersion3 || state.HasLostValues() || state.BuildEnforcement() != nil || !slices.ContainsFunc(r.ListRemoteOrigins(), isUnheard) {
		_ = r.commitMigration() // The end of the graph's job calls Migrate again.
	}
}

// applyMigrationReview updates the suspects, which include the targets of retained bans.
func (r *Room) applyMigrationReview() {
	if r.GetState().TakeMigrationReview() {
		r.Roster.HideExcluded()
		r.MarkDirty()
	}
}

// migrateBeforeEvent precedes the commit of body, so that version 2 cannot lose it. It waits for no other server.
func (r *Room) migrateBeforeEvent(body *pb.Event) error {
	if event.GetClass(body) != event.ClassControl || !r.isMigrating() {
		return nil
	}
	if err := r.commitMigration(); err != nil {
		return err
	}
	targetID := body.GetMember().GetUserId()
	if body.Intent != pb.Intent_INTENT_UNBAN || !r.GetState().HasRetainedBan(targetID) {
		return nil
	}
	// The auth rules accept no unban unless the resolved state has a ban.
	_, err := r.signAndApplyEvent(event.NewMemberBody(body.Sender, targetID, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, ""))
	return err
}

// commitMigration writes the upgrade, and then the events that apply the retained restrictions. It returns only a busy error.
func (r *Room) commitMigration() error {
	for r.isMigrating() {
		if err := r.CheckIdle(); err != nil {
			return err
		}
		body := r.GetState().BuildEnforcement()
		switch {
		case r.GetState().GetVersion() == event.RoomVersion:
			r.table.Logger.Info("upgrading a room to version 3", "room", r.ID, "restores_lost_values", r.GetState().HasLostValues())
			body = r.GetState().BuildUpgrade()
		case body != nil:
			r.table.Logger.Warn("applying a ban, kick or demotion that room version 2 has lost", "room", r.ID, "user", body.Sender)
		default:
			return nil
		}
		if _, err := r.signAndApplyEvent(body); err != nil && !r.Control.IsBusy() {
			r.hasFailedMigration = true
			r.table.Logger.Warn("cannot migrate the room to version 3 until its next load", "room", r.ID, "error", err)
		}
	}
	return nil
}
