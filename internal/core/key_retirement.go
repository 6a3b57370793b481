package core

import (
	"crypto/ed25519"
	"slices"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
)

// After a rotation, the server writes a retirement of its earlier keys to each room that it is or was in, and to each that it
// enters later. A retirement revokes every event under that key which the server lacks, so it waits while lost events return.

const (
	// maxScanLoadCount is the rooms that one tick loads for their retirements, which is 50 a second. Each stays in memory
	// for about 75 s, on its other servers too.
	maxScanLoadCount = 5
	// maxScanRowCount is the stream positions that one tick reads.
	maxScanRowCount = 256
)

// retiredKeys is this server's retired keys, and the scan of the stored rooms for them.
type retiredKeys struct {
	ids        []uint32
	isScanning bool
	// needsRepetition is set if the scan has passed rooms while those of version 2 could not be upgraded.
	needsRepetition bool
	// cursor is the hash of the next room to load, or nil for the first.
	cursor []byte
}

// refreshRetiredKeys follows the directory, once the server signs with the key that it names.
func (e *Engine) refreshRetiredKeys() {
	own, _ := e.options.Directory.Get().GetServer(e.options.ServerName)
	ids := own.ListRetiredKeyIDs()
	if slices.Equal(ids, e.retiredKeys.ids) || !own.CurrentKey.Equal(e.options.GetSigningKey().Public().(ed25519.PublicKey)) {
		return
	}
	e.retiredKeys = retiredKeys{ids: ids, isScanning: slices.ContainsFunc(ids, func(keyID uint32) bool {
		isFinished, err := e.getStore().HasFinishedRetirementScan(keyID)
		e.checkStore(err)
		return !isFinished
	})}
	e.markAllDirty()
}

// advanceRetirementScan loads the stored rooms that have an event of this server. A loaded room stays in memory, and so is
// loaded again after a restart, until retireKeys has finished with it.
func (e *Engine) advanceRetirementScan() {
	e.refreshRetiredKeys()
	scan, versions := &e.retiredKeys, e.roomVersions
	if scan.needsRepetition && versions.isSupported {
		*scan = retiredKeys{ids: scan.ids, isScanning: true}
	}
	isUseful := versions.isSupported || versions.blockingServer != "" && e.options.Store.HasLatestRooms()
	if !scan.isScanning || !isUseful || !e.recovery.IsServing() {
		return
	}
	scan.needsRepetition = !versions.isSupported
	rooms, next, err := e.getStore().ListRoomDigests(scan.cursor, maxScanRowCount)
	e.checkStore(err)
	loadCount := 0
	for _, stored := range rooms {
		if !slices.Contains(stored.Origins, e.options.ServerName) {
			continue
		}
		if loadCount == maxScanLoadCount {
			scan.cursor = stored.Room[:]
			return
		}
		roomID, err := e.getStore().FindRoomID(stored.Room)
		e.checkStore(err)
		r, err := e.findRoom(roomID)
		if err != nil {
			scan.cursor = stored.Room[:] // The scan continues after the room's background load.
			return
		}
		if loadCount++; r != nil {
			e.markDirty(r)
		}
	}
	scan.cursor, scan.isScanning = next, next != nil
	if !scan.isScanning && !scan.needsRepetition {
		for _, keyID := range scan.ids {
			e.getWrites().FinishRetirementScan(keyID)
		}
		e.options.Logger.Info("loaded every stored room to retire the earlier signing keys in it", "key_count", len(scan.ids))
	}
}

// retireKeys runs in each seal of a dirty room, and then at each tick for as long as it reports that the room waits.
func (e *Engine) retireKeys(r *room) (isWaiting bool) {
	if r.restoreSource != nil {
		e.updateRestoreSource(r)
	}
	isPending := func(keyID uint32) bool { return !r.getState().IsKeyRetired(e.options.ServerName, keyID) }
	if r.hasFailedRetirement || !slices.ContainsFunc(e.retiredKeys.ids, isPending) || !r.getState().WasAdmitted(e.options.ServerName) {
		return false
	}
	if r.getState().GetVersion() != event.LatestRoomVersion && (!e.roomVersions.isSupported || !r.Own.IsParticipant || r.hasFailedUpgrade) {
		return false
	}
	e.markTimed(r)
	if !e.recovery.IsServing() || r.catchUp != nil || r.control.IsBusy() || e.mayLackOwnEvents(r) {
		return true
	}
	if e.upgradeRoom(r); r.getState().GetVersion() != event.LatestRoomVersion {
		return true
	}
	for _, keyID := range e.retiredKeys.ids {
		if !isPending(keyID) {
			continue
		}
		body := r.getState().BuildKeyRetirement(e.options.ServerName, keyID)
		if body == nil {
			return false
		}
		if _, err := e.commitEvent(r, body); r.control.IsBusy() {
			return true
		} else if err != nil {
			r.hasFailedRetirement = true
			e.options.Logger.Warn("cannot retire an earlier signing key in the room until its next load", "room", r.ID, "error", err)
			return false
		}
		if !r.Own.IsParticipant {
			e.replication.AskFormerServers(r.Room) // Any of them may have entered the room again.
		}
	}
	return false
}

// updateRestoreSource sets restoreSource while a peer offers control events of this server, and clears it once they are attached.
// The first events of a lost room precede the summary that offers the rest.
func (e *Engine) updateRestoreSource(r *room) {
	remotes, source := r.ListRemoteOrigins(), r.restoreSource
	if source != nil && !source.HasSummary() && e.options.Directory.IsActive(source.Peer.Name) {
		return
	}
	if index := slices.IndexFunc(remotes, (*replication.Origin).MayOfferOwnControlEvents); index >= 0 {
		r.restoreSource = remotes[index]
	} else if source != nil && !r.control.HasWaitingEvents(e.options.ServerName) {
		r.restoreSource = nil
	}
}

// mayLackOwnEvents reports whether r has evidence of lost events of this server that can still return.
func (e *Engine) mayLackOwnEvents(r *room) bool {
	e.updateRestoreSource(r)
	err := e.checkResync(r)
	if r.restoreSource != nil {
		err = e.newResyncError(r.restoreSource.Peer.Name)
	}
	if err != nil && !r.hasLoggedRetirementDelay {
		r.hasLoggedRetirementDelay = true
		e.options.Logger.Warn("an earlier signing key stays valid in the room until this server's lost events have returned", "room", r.ID, "error", err)
	}
	return err != nil
}
