package core

import (
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/inbound"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Any server of the directory may be invited to any room. So rooms get event.LatestRoomVersion only once all of them
// support it. Until then, this server repeats what a resolution of version 2 undoes.

// roomVersions is what the engine knows of the federation's support for event.LatestRoomVersion.
type roomVersions struct {
	// isSupported is set while rooms are upgraded to that version.
	isSupported bool
	// isUsedForNewRooms is also set while only the first answers of this run are missing, and the store has such a room.
	isUsedForNewRooms bool
	// blockingServer is one that has been found to prevent that, or "".
	blockingServer string
	// unheardServers is the active servers that this run has not reached. No room that one was in is upgraded.
	unheardServers []string
}

// readRoomVersions counts a server that cannot be reached as supporting if the store has a room of the latest version,
// because every server supported it then.
func (e *Engine) readRoomVersions() roomVersions {
	next := roomVersions{isSupported: true, isUsedForNewRooms: true}
	for _, name := range e.options.Directory.ListActive() {
		switch support := e.options.GetRoomSupport(name); {
		case support == federation.SupportUnreachable && e.options.Store.HasLatestRooms():
			next.unheardServers = append(next.unheardServers, name)
		case support == federation.SupportOutdated && e.options.Store.HasLatestRooms():
		case support == federation.SupportUnknown || support == federation.SupportOutdated:
			next.isSupported, next.isUsedForNewRooms = false, next.isUsedForNewRooms && e.options.Store.HasLatestRooms()
		case support != federation.SupportFull:
			next.isSupported, next.isUsedForNewRooms, next.blockingServer = false, false, name
		}
	}
	return next
}

// refreshRoomVersions runs at each tick and for each new link.
func (e *Engine) refreshRoomVersions() {
	previous, next := e.roomVersions, e.readRoomVersions()
	e.roomVersions = next
	if next.blockingServer != previous.blockingServer && next.blockingServer != "" {
		e.options.Logger.Warn("rooms keep version 2, whose resolution can undo moderation, until this server is upgraded and reached, or revoked", "peer", next.blockingServer)
	}
	if next.isSupported && (!previous.isSupported || !slices.Equal(next.unheardServers, previous.unheardServers)) {
		for _, r := range e.rooms {
			if r.getState().NeedsUpgrade() {
				e.markDirty(r)
			}
		}
	}
}

func (e *Engine) selectRoomVersion() uint32 {
	if e.readRoomVersions().isUsedForNewRooms {
		return event.LatestRoomVersion
	}
	return event.RoomVersion
}

// mayMaintain reports whether the server can write a control event to r that no user has requested.
func (e *Engine) mayMaintain(r *room) bool {
	return e.recovery.IsServing() && r.Own.IsParticipant && !r.control.IsBusy() && !r.hasPendingReplay()
}

// upgradeRoom runs in each seal of a dirty room, and ahead of a peer's events, so that version 3 merges them.
func (e *Engine) upgradeRoom(r *room) {
	if !e.roomVersions.isSupported || r.hasFailedUpgrade || !r.getState().NeedsUpgrade() || !e.mayMaintain(r) || r.catchUp != nil || r.control.HasWork() {
		return
	}
	// The upgrade would record the reverted events as lost.
	if e.repeatRevertedEvents(r) {
		return
	}
	// A server without a link may be stopped for a rollback, after which it could not follow the room.
	if slices.ContainsFunc(r.ListRemoteOrigins(), func(remote *replication.Origin) bool {
		return remote.IsParticipant && e.ensurePeer(remote.Peer.Name).link == nil && e.options.Directory.IsActive(remote.Peer.Name)
	}) {
		return
	}
	// The directory or a link may have changed since the last tick.
	if current := e.readRoomVersions(); !current.isSupported || slices.ContainsFunc(current.unheardServers, r.getState().WasAdmitted) {
		return
	}
	_, err := e.commitEvent(r, roomgraph.NewUpgradeBody(r.getState().FindJoinedUser(e.options.ServerName)))
	if err != nil && !r.control.IsBusy() {
		r.hasFailedUpgrade = true
		e.options.Logger.Warn("cannot upgrade the room until its next load", "room", r.ID, "error", err)
	}
}

// omitEventsForOlderNodes returns events without those that a node of an earlier release could not load as the leader. A
// bootstrap that needs one fails, and otherwise a later summary offers it again.
func (e *Engine) omitEventsForOlderNodes(r *room, events []*event.Event) []*event.Event {
	isUnreadable := func(received *event.Event) bool { return event.RequiresLatestVersion(received.Body) }
	if e.options.HasOlderNode == nil || !slices.ContainsFunc(events, isUnreadable) || !e.options.HasOlderNode() || e.options.Store.HasLatestRooms() {
		return events
	}
	err := apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "room %s has version %d, which a node of server %s lacks; its operator must upgrade every node", r.ID, event.LatestRoomVersion, e.options.ServerName)
	e.options.Logger.Warn("refused a room for a node of an earlier release", "error", err)
	e.replication.FailBootstrap(r.Room, err)
	return slices.DeleteFunc(slices.Clone(events), isUnreadable)
}

// IsWithheld reports whether the server's release cannot decode the room's events.
func (h roomHistory) IsWithheld(serverName string) bool {
	return h.room.getState().GetVersion() == event.LatestRoomVersion && h.room.engine.options.GetRoomSupport(serverName) == federation.SupportNone
}

// refuseWithheldRoom answers the summary of a server for which IsWithheld holds, and reports whether input must be
// ignored. The server's signed events and proofs still count.
func (e *Engine) refuseWithheldRoom(p *replication.Peer, r *room, input inbound.Input) (isIgnored bool) {
	if r == nil || !(roomHistory{r}).IsWithheld(p.Name) {
		return false
	}
	switch body := input.Body.(type) {
	case inbound.Events, inbound.ProofLinks:
		return false
	case inbound.Summary:
		if body.NeedsAnswer {
			err := apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "room %s has version %d, which the release of server %s lacks; its operator must upgrade it", r.ID, event.LatestRoomVersion, p.Name)
			e.options.Logger.Warn("refused a room to a server of an earlier release", "peer", p.Name, "error", err)
			e.replication.SendToPeer(p, &pb.ReplicationMessage{RoomId: r.ID, RefusedUserId: body.EnteringUserId, Body: &pb.ReplicationMessage_Refusal{Refusal: apierror.Encode(err)}})
		}
	}
	return true
}
