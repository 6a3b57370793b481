package core

import (
	"slices"

	"github.com/rollcall/rollcall/internal/roster"
)

// isSuspect is Roster.IsSuspect. The revocation of a server ends the suspicions that it has caused.
func (r *room) isSuspect(entry *roster.Entry) (isSuspect bool) {
	e := r.engine
	// A server of release 0.3 lists the target of a retained ban, and rosters must agree.
	if isSuspect = r.getState().HasRetainedBan(entry.UserID); isSuspect && !entry.IsUnconfirmed() {
		e.options.Logger.Warn("a banned user is in the call, and gets no keys from this server; repeat the ban, or upgrade that user's server", "room", r.ID, "user", entry.UserID)
	}
	for _, serverName := range r.control.ListSuspectingServers(entry.UserID, entry.ID) {
		if !e.options.Directory.IsActive(serverName) {
			continue
		}
		if isSuspect = true; !slices.Contains(r.suspectingServers, serverName) {
			e.options.Logger.Warn("a ban, kick or removal cannot be proved, so its targets get no keys until it is attached or its server is revoked", "peer", serverName, "room", r.ID)
			r.suspectingServers = append(r.suspectingServers, serverName)
			e.markTimed(r)
		}
	}
	return isSuspect
}

// advanceSuspects reports whether the room still has suspects.
func (e *Engine) advanceSuspects(r *room) bool {
	previousCount := len(r.suspectingServers)
	r.suspectingServers = slices.DeleteFunc(r.suspectingServers, func(serverName string) bool {
		return !e.options.Directory.IsActive(serverName) || !r.control.HasSuspects(serverName)
	})
	if len(r.suspectingServers) < previousCount {
		r.Roster.HideExcluded()
		e.markDirty(r)
	}
	return len(r.suspectingServers) > 0
}
