package rooms

import (
	"errors"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/store"
)

// FindRoom returns a room, which it loads if needed, or nil if the store has none of its events. The
// error is a *BusyError.
func (t *Table) FindRoom(roomID string) (*Room, error) {
	t.Deferred.Adopt(roomID)
	if found := t.Loaded[roomID]; found != nil {
		found.usedAt = t.Now
		return found, nil
	}
	if t.Loads[roomID] {
		return nil, NewBusyError(roomID)
	}
	control, stored, err := loadInline(t, roomID)
	if errors.Is(err, graph.ErrNeedsJob) {
		t.StartLoad(roomID, false)
		return nil, NewBusyError(roomID)
	}
	t.CheckStore(err)
	if control == nil {
		return nil, nil
	}
	t.GetWrites().SetRoomActive(roomID, true)
	loaded := t.AddRoom(roomID, stored, control)
	if t.Recovery.HasReplayed() {
		loaded.startIdleRoomSync()
	}
	return loaded, nil
}

// loadInline is graph.Pool.LoadInline, with every write so far.
func loadInline(t *Table, roomID string) (*graph.Graph, store.Room, error) {
	t.ApplyWrites()
	if control, stored := t.Prefetcher.Take(roomID); control != nil {
		return control, stored, nil
	}
	reader := t.Store.NewRoomReader()
	defer reader.Close()
	return t.Graphs.LoadInline(reader, roomID)
}

// EnsureRoom is FindRoom, but adds an empty room for an unknown ID.
func (t *Table) EnsureRoom(roomID string) (*Room, error) {
	found, err := t.FindRoom(roomID)
	if found == nil && err == nil {
		found = t.AddRoom(roomID, store.Room{}, t.Graphs.NewGraph(roomID))
	}
	return found, err
}

// StartLoad loads a room in the background. isPartOfStart is set if the room was active when the previous run ended.
func (t *Table) StartLoad(roomID string, isPartOfStart bool) {
	t.Loads[roomID] = true
	t.Prefetcher.SetActive(roomID, true)
	t.Calls.BeginLoad(roomID)
	t.Graphs.StartLoad(roomID, func(control *graph.Graph, stored store.Room) {
		t.finishLoad(t.AddRoom(roomID, stored, control), isPartOfStart)
	})
}

// finishLoad runs the room's whole queue in one iteration, so that no renewal covers only a part of a peer's messages.
func (t *Table) finishLoad(r *Room, isPartOfStart bool) {
	delete(t.Loads, r.ID)
	if isPartOfStart {
		t.Deferred.markRegistered(r.Hash)
		r.sync.MarkPartOfStart()
	}
	// This also keeps a replay from unloading a room that is slow to load.
	if isPartOfStart || !t.Recovery.HasReplayed() {
		r.MarkNeedsPush()
	}
	t.GetWrites().SetRoomActive(r.ID, true)
	if t.Recovery.HasReplayed() {
		if isPartOfStart {
			r.FinishRecovery()
			r.StartSync(roomsync.PeerEvents)
		}
		r.StartSync(roomsync.Replay, roomsync.Proofs)
		r.startIdleRoomSync()
	}
	t.Calls.FinishLoad(r.Call)
	t.ResumeWaiting(r.ID)
	t.Calls.DecideResumes()
}
