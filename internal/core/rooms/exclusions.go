package rooms

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Invariant (P3): a final reason implies a leave. The resolved state can change before an entry's home server has it, so another server
// gives a final reason only for a binding removal (room.Endings.FindBindingRemoval), for which the home server writes the leave whatever
// has followed. See journal/decisions/roster/binding-removals.md.

const notExcluded = pb.LeaveReason_LEAVE_REASON_UNSPECIFIED

// bindingRemovalProtocolVersion is the first protocol version whose servers obey binding removals, and revoke their expired floors.
const bindingRemovalProtocolVersion = 2

// GetExclusion is the roster's ExclusionRule. A server that is not in the room shows nobody, because
// its peers no longer tell it of leaves. Their members have not left, so that reason is not final.
func (r *Room) GetExclusion(entry *roster.Entry) pb.LeaveReason {
	if entry.IsReviewed() {
		return notExcluded
	}
	return exclusionRules{r}.findReason(entry)
}

// exclusionRules decides why the roster of a room hides an entry.
type exclusionRules struct{ *Room }

func (r exclusionRules) findReason(entry *roster.Entry) pb.LeaveReason {
	if event.IsServerUserID(entry.UserID) && r.GetState().GetVersion() >= event.RoomVersion4 {
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM // It stays joined after a lock, and is in no member list.
	}
	if entry.Origin == r.Own.Entries {
		return r.getOwnExclusion(entry)
	}
	reason, binding := r.getStateExclusion(entry), r.findBindingRemoval(entry).Reason
	switch {
	case binding != notExcluded:
		return cmp.Or(reason, binding)
	case reason != notExcluded && r.isStateExclusionFinal(entry, reason):
		return reason
	case reason != notExcluded && !r.undecidedExclusions.deferExclusion(r.Room, entry), !r.Own.IsParticipant:
		return pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED
	}
	return notExcluded
}

// isExcluded is GetExclusion without the wait for the leave of another server's entry.
func (r exclusionRules) isExcluded(entry *roster.Entry) bool {
	return r.getStateExclusion(entry) != notExcluded || r.findBindingRemoval(entry).Reason != notExcluded
}

// getStateExclusion returns why the resolved state, a proved exclusion or a suspension excludes entry now.
func (r exclusionRules) getStateExclusion(entry *roster.Entry) pb.LeaveReason {
	if r.Admissions.FindBan(entry.UserID) != nil || !r.Admissions.isEntryInRoom(entry) {
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	}
	return cmp.Or(r.Control.GetExclusion(entry.UserID, entry.ID), r.Stage.getExclusion(entry))
}

func (r exclusionRules) getOwnExclusion(entry *roster.Entry) pb.LeaveReason {
	reason := r.getStateExclusion(entry)
	if reason != notExcluded && reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
		return reason // The search below takes 80 ms for the 20,000 entries of an ended call.
	}
	switch binding := r.findBindingRemoval(entry); {
	case reason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM && binding.Reason == notExcluded && r.Admissions.FindBan(entry.UserID) == nil && r.Backlog.deferDroppedJoin(entry):
		return notExcluded
	case reason != notExcluded:
		return reason
	case binding.Reason != notExcluded && !r.Control.IsBusy(): // ApplyGraphUpdate repeats the check after a job.
		if binding.IsRevoked() {
			return pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED // P6: the device rejoins.
		}
		return binding.Reason
	case !r.Own.IsParticipant:
		return pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED
	case r.GetSettings().HasUnsupportedSetting(), r.Admissions.checkUnbannedGuest(entry.UserID) != nil:
		return pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED // The device rejoins, and the refusal names the setting or the release.
	}
	return notExcluded
}

func (r exclusionRules) findBindingRemoval(entry *roster.Entry) (found roomgraph.BindingRemoval) {
	if parentIDs := entry.ListJoinParents(); len(parentIDs) > 0 {
		found = roomgraph.Endings{Graph: r.GetState(), ParentIDs: parentIDs}.FindBindingRemoval(entry.UserID, entry.ID)
	}
	if found.Reason != notExcluded && runsRelease04(r.Room, entry.Origin.Source.Name) { // It was rolled back after the join.
		return roomgraph.BindingRemoval{}
	}
	return found
}

func runsRelease04(r *Room, serverName string) bool {
	remote := r.FindOrigin(serverName)
	return remote != nil && remote != r.Own && remote.Peer.ProtocolVersion != nil && *remote.Peer.ProtocolVersion < bindingRemovalProtocolVersion
}

// isStateExclusionFinal has the exclusions of another server's entry that need no binding removal. A suspension is permanent, and a
// user's own leave of the room follows the leaves of its devices. No removal binds in a room of version 2 or a server of release 0.4,
// and an SFU must still evict their removed members.
func (r exclusionRules) isStateExclusionFinal(entry *roster.Entry, reason pb.LeaveReason) bool {
	switch state := r.GetState(); {
	case r.Control.Usage.IsSuspended(entry.Origin.Source.Name):
		return true
	case state.GetVersion() < event.RoomVersion3:
		return reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM || !awaitsDecision(r.Room, entry)
	case state.GetMembership(entry.UserID) == pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE && state.GetMemberEvent(entry.UserID).Sender == entry.UserID:
		return state.HasAllEvents(entry.ControlParents) && state.HasRoomExitAfter(entry.UserID, entry.ControlParents)
	case entry.Content.AcceptsBindingRemovals:
		return false
	}
	moderation := r.Control.GetExclusion(entry.UserID, entry.ID)
	return moderation != notExcluded && (moderation != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM || r.GetState().HasAllEvents(entry.ControlParents))
}

// RemovalWriter writes the binding removals of one moderator's request.
type RemovalWriter struct {
	Room *Room
	// spared has the entries that were excluded before the request, since a missing event may admit them (P6). It is nil until ObserveEvent
	// has had an event that can exclude.
	spared map[*roster.Entry]bool
}

// ObserveEvent must precede the commit of each event of the request.
func (w *RemovalWriter) ObserveEvent(body *pb.Event) {
	r := exclusionRules{w.Room}
	isExit := body.GetMember().GetMembership() >= pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE && body.Intent != pb.Intent_INTENT_UNBAN
	if !isExit && body.GetJoinRules() == nil && body.GetPowerLevels() == nil && body.GetRoomSetting() == nil || r.GetState().GetVersion() < event.RoomVersion3 {
		return
	}
	if r.GetSettings().GetUserLevel(body.Sender) < roomgraph.ModeratorLevel {
		return
	}
	isFirst := w.spared == nil
	if isFirst {
		w.spared = make(map[*roster.Entry]bool)
	}
	for entry := range r.Roster.ListEntries() {
		switch {
		case isExit && entry.UserID == body.GetMember().UserId:
			delete(w.spared, entry)
		case isFirst && entry.Origin != r.Own.Entries && r.getStateExclusion(entry) != notExcluded:
			w.spared[entry] = true
		}
	}
}

// CommitRemovals names the other servers' memberships that the request has excluded, in one removal for each home server. If moderatorID
// cannot write one, for example after its own demotion, those memberships end by their leaves or expire.
func (w *RemovalWriter) CommitRemovals(moderatorID string) {
	if w.spared == nil {
		return
	}
	r := exclusionRules{w.Room}
	for _, remote := range r.ListRemoteOrigins() {
		removal := &pb.CallRemoval{UserId: event.FormatServerUserID(remote.Peer.Name)}
		for entry := range remote.Entries.ListEntries() {
			if entry.Content.AcceptsBindingRemovals && !w.spared[entry] && r.getStateExclusion(entry) != notExcluded && r.findBindingRemoval(entry).Reason == notExcluded {
				removal.MembershipPrefixes = append(removal.MembershipPrefixes, entry.ID.GetPrefix())
			}
		}
		if len(removal.MembershipPrefixes) == 0 {
			continue
		}
		if _, err := r.CommitEvent(&pb.Event{Sender: moderatorID, Content: &pb.Event_CallRemoval{CallRemoval: removal}}); err != nil {
			r.table.Logger.Debug("no binding removal was written", "room", r.ID, "peer", remote.Peer.Name, "error", err)
		}
	}
}
