package rooms

import (
	"slices"

	"github.com/rollcall/rollcall/internal/roster"
)

// isSuspect is Roster.IsSuspect. The revocation of a server ends the suspicions that it has caused.
func (r *Room) isSuspect(entry *roster.Entry) (isSuspect bool) {
	if entry.IsReviewed() {
		return false
	}
	// The target of a retained ban is listed until its own server has applied the ban, since rosters must agree.
	if isSuspect = r.GetState().HasRetainedBan(entry.UserID); isSuspect && !entry.IsUnconfirmed() {
		r.table.Logger.Warn("a banned user is in the call, and gets no keys from this server; repeat the ban", "room", r.ID, "user", entry.UserID)
	}
	serverNames := r.Control.ListSuspectingServers(entry.UserID, entry.ID)
	if representative := r.Attendees.getRepresentative(entry.UserID); representative != entry.UserID {
		serverNames = append(serverNames, r.Control.ListSuspectingServers(representative, entry.ID)...)
	}
	for _, serverName := range serverNames {
		if !r.table.Directory.IsActive(serverName) {
			continue
		}
		if isSuspect = true; !slices.Contains(r.suspectingServers, serverName) {
			r.table.Logger.Warn("a ban, kick or removal cannot be proved, so its targets get no keys until it is attached, the owner demotes each present and former moderator of its server, or that server is revoked", "peer", serverName, "room", r.ID)
			r.suspectingServers = append(r.suspectingServers, serverName)
			r.markTimed()
		}
	}
	return isSuspect || entry.ExcludedAt != 0
}

// advanceSuspects reports whether the room still has suspects, or another exclusion with a timeout.
func (r *Room) advanceSuspects() bool {
	previousCount := len(r.suspectingServers)
	r.suspectingServers = slices.DeleteFunc(r.suspectingServers, func(serverName string) bool {
		return !r.table.Directory.IsActive(serverName) || !r.Control.HasSuspects(serverName)
	})
	if len(r.suspectingServers) < previousCount {
		r.Roster.HideExcluded()
		r.MarkDirty()
	}
	return r.undecidedExclusions.advance(r) || len(r.suspectingServers) > 0
}
