package core

import (
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// entryMarker is the durable part of a bootstrap. It lasts from the batch of the server's first join until a participant
// has that join, so that a later run goes on searching for the servers that entered meanwhile.
type entryMarker struct {
	userID string
	// isRestored is set until this run has resumed the bootstrap.
	isRestored bool
}

// setEntryMarker deletes the marker if userID is empty.
func (e *Engine) setEntryMarker(r *room, userID string) {
	r.entry = entryMarker{userID: userID}
	e.markTimed(r)
	e.writeFetchMarker(&pb.FetchMarker{RoomId: r.ID, Subject: r.Own.Peer.Name, IsServer: true, EnteringUserId: userID, IsDeleted: userID == ""})
}

// advanceEntryMarker reports whether the entry is still unconfirmed.
func (e *Engine) advanceEntryMarker(r *room) bool {
	switch {
	case r.entry.userID == "" || r.HasBootstrap() || !e.recovery.HasReplayed() || r.hasPendingReplay() || r.control.IsBusy():
	case r.entry.isRestored:
		r.entry.isRestored = false
		e.replication.ResumeBootstrap(r.Room, r.entry.userID)
	default:
		e.setEntryMarker(r, "")
	}
	return r.entry.userID != ""
}
