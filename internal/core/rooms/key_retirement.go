package rooms

import (
	"crypto/ed25519"
	"slices"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
)

const (
	// maxScanLoadCount is the rooms that one tick loads for their retirements, which is 50 a second. Each stays in memory
	// for about 75 s, on its other servers too.
	maxScanLoadCount = 5
	// maxScanRowCount is the stream positions that one tick reads.
	maxScanRowCount = 256
)

// KeyRetirer writes a retirement to each room that this server is or was in, and to each that it enters later, once the
// directory names a stolen key of it. See room/retirement.go.
type KeyRetirer struct {
	table *Table
	// directory is the one that stolenKey is from. stolenKey is nil if it names none.
	directory *directory.Directory
	stolenKey ed25519.PublicKey
	// cursor is the hash of the next room to load while isScanning, or nil for the first.
	cursor     []byte
	isScanning bool
}

// followDirectory takes the stolen key of a new directory, once the server signs with the key that is current in it.
func (k *KeyRetirer) followDirectory() {
	t, current := k.table, k.table.Directory.Get()
	if current == k.directory {
		return
	}
	own, _ := current.GetServer(t.ServerName)
	if own.LastStolenKey != nil && !own.CurrentKey.Equal(t.GetSigningKey().Public()) {
		return
	}
	k.directory = current
	if own.LastStolenKey == nil || own.LastStolenKey.Equal(k.stolenKey) {
		return
	}
	isFinished, err := store.HasFinishedRetirementScan(t.GetStore(), event.ComputeKeyID(own.LastStolenKey))
	t.CheckStore(err)
	k.stolenKey, k.cursor, k.isScanning = own.LastStolenKey, nil, !isFinished
	t.MarkAllDirty()
}

// Tick loads the stored rooms that have an event of this server. A room stays in memory, and so is loaded again after a
// restart, until RetireKeys has finished with it.
func (k *KeyRetirer) Tick() {
	t := k.table
	if k.followDirectory(); !k.isScanning || !t.Recovery.IsServing() {
		return
	}
	stored, next, err := t.GetStore().ListRoomDigests(k.cursor, maxScanRowCount)
	t.CheckStore(err)
	stored = slices.DeleteFunc(stored, func(listed store.RoomDigest) bool { return !slices.Contains(listed.Origins, t.ServerName) })
	for index, listed := range stored {
		if k.cursor = listed.Room[:]; index == maxScanLoadCount {
			return
		}
		roomID, err := t.GetStore().FindRoomID(listed.Room)
		t.CheckStore(err)
		r, err := t.FindRoom(roomID)
		if err != nil {
			return // The scan continues after the room's background load.
		}
		if r != nil {
			r.MarkDirty()
			k.RetireKeys(r)
		}
	}
	if k.cursor, k.isScanning = next, next != nil; !k.isScanning {
		t.GetWrites().FinishRetirementScan(event.ComputeKeyID(k.stolenKey))
		t.Logger.Info("loaded every stored room to retire the stolen signing key in it", "key", directory.FormatPublicKey(k.stolenKey))
	}
}

// RetireKeys runs in each finalisation of a dirty room, and then at each tick for as long as it waits. It does not wait for the
// peers' events, which may be the thief's, unless this server may have lost events of its own.
func (k *KeyRetirer) RetireKeys(r *Room) {
	t := k.table
	if k.stolenKey == nil || r.hasFailedRetirement {
		return
	}
	retirements, hasWaitingEvents := roomgraph.Retirements{Graph: r.GetState()}, r.Control.HasWaitingEvents(t.ServerName)
	if retirements.IsRetired(t.ServerName, event.ComputeKeyID(k.stolenKey)) || !r.GetState().WasAdmitted(t.ServerName) && !hasWaitingEvents {
		return
	}
	if !t.Recovery.IsServing() || r.Control.HasWork() || r.CheckIdle() != nil || r.IsJoining() || k.awaitsLostEvents(r, hasWaitingEvents) {
		r.markTimed()
		return
	}
	body := retirements.BuildRetirement(t.ServerName, event.ComputeKeyID(k.stolenKey))
	if body == nil {
		return
	}
	if _, err := r.CommitEvent(body); r.Control.IsBusy() && err != nil {
		r.markTimed()
	} else if err != nil {
		r.hasFailedRetirement = true
		t.Logger.Warn("cannot retire the stolen signing key in the room until its next load", "room", r.ID, "error", err)
	} else if !r.Own.IsParticipant {
		t.Replication.AskFormerServers(r.Room) // Any of them may have entered the room again.
	}
}

// awaitsLostEvents reports whether a peer may yet return events of this server, or the parents of those that wait. A peer that
// never does is ignored once it is revoked.
func (k *KeyRetirer) awaitsLostEvents(r *Room, hasWaitingEvents bool) bool {
	t, remotes := k.table, r.ListRemoteOrigins()
	isUnheard := t.CheckResync(r.Room) != nil || hasWaitingEvents && len(remotes) == 0
	if !r.mayLackOwnEvents && (isUnheard || hasWaitingEvents) {
		r.mayLackOwnEvents = true
		t.Logger.Warn("the stolen signing key stays valid in the room until its servers have returned this server's lost events", "room", r.ID)
	}
	return isUnheard || r.mayLackOwnEvents && slices.ContainsFunc(remotes, func(remote *replication.Origin) bool {
		return (remote.HasUnfetchedControlEvents() || hasWaitingEvents && !remote.HasSummary()) && t.Directory.IsActive(remote.Peer.Name)
	})
}
