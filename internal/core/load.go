package core

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/store"
)

const (
	// maxStartDelay is how long a start waits for background loads.
	maxStartDelay = time.Second
	// maxLoadGroupSize is the rooms that share a task. While devices reconnect, each task costs a pass of the scheduler.
	maxLoadGroupSize = 128
)

// roomLoad is the background load of a room.
type roomLoad struct {
	// isPartOfStart is set if the room was active when the previous run ended.
	isPartOfStart bool
}

// findRoom returns a room, which it loads if needed, or nil if the store has none of its events. The
// error is a *busyError.
func (e *Engine) findRoom(roomID string) (*room, error) {
	if found := e.rooms[roomID]; found != nil {
		found.usedAt = e.now
		return found, nil
	}
	if e.loads[roomID] != nil {
		return nil, newBusyError(roomID)
	}
	e.applyWrites()
	reader := e.options.Store.NewRoomReader()
	defer reader.Close()
	control, stored, err := e.graphs.LoadInline(reader, roomID)
	if errors.Is(err, graph.ErrNeedsJob) {
		e.startLoad(roomID)
		return nil, newBusyError(roomID)
	}
	e.checkStore(err)
	if control == nil {
		return nil, nil
	}
	e.getWrites().SetRoomActive(roomID, true)
	loaded := e.addRoom(roomID, stored, control)
	if e.recovery.HasReplayed() {
		e.startIdleRoomSync(loaded)
	}
	return loaded, nil
}

// ensureRoom is findRoom, but adds an empty room for an unknown ID.
func (e *Engine) ensureRoom(roomID string) (*room, error) {
	found, err := e.findRoom(roomID)
	if found == nil && err == nil {
		found = e.addRoom(roomID, store.Room{}, e.graphs.NewGraph(roomID))
	}
	return found, err
}

func (e *Engine) startLoad(roomID string) *roomLoad {
	load := &roomLoad{}
	e.loads[roomID] = load
	e.calls.BeginLoad(roomID)
	e.graphs.StartLoad(roomID, func(control *graph.Graph, stored store.Room) { e.finishLoad(load, e.addRoom(roomID, stored, control)) })
	return load
}

// finishLoad runs the room's whole queue in one turn, so that no renewal covers only a part of a peer's messages.
func (e *Engine) finishLoad(load *roomLoad, r *room) {
	delete(e.loads, r.ID)
	if load.isPartOfStart {
		r.sync.MarkPartOfStart()
	}
	// This also keeps a replay from unloading a room that is slow to load.
	if load.isPartOfStart || !e.recovery.HasReplayed() {
		r.MarkNeedsPush()
	}
	e.getWrites().SetRoomActive(r.ID, true)
	if e.recovery.HasReplayed() {
		if load.isPartOfStart {
			e.replication.AskFormerServers(r.Room)
			e.inheritRoom(r)
			e.startSync(r, roomsync.PeerEvents)
		}
		e.startSync(r, roomsync.Replay, roomsync.Proofs)
		e.startIdleRoomSync(r)
	}
	e.calls.FinishLoad(r.call)
	e.resumeWaiting(r.ID)
	e.calls.DecideResumes()
	e.clearLoss()
}

// loadActiveRooms reads and resolves the rooms in parallel, since a restart mutes devices if it is slow.
func (e *Engine) loadActiveRooms() error {
	roomIDs, err := e.options.Store.ListActiveRooms()
	if err != nil {
		return err
	}
	defer clear(e.options.Preloaded.ByID)
	ctx, cancel := context.WithTimeout(context.Background(), maxStartDelay)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for groupIDs := range slices.Chunk(roomIDs, min(len(roomIDs)/runtime.GOMAXPROCS(0)+1, maxLoadGroupSize)) {
		group.Go(func() error { return e.loadRoomGroup(groupIDs) })
	}
	if err := cmp.Or(group.Wait(), e.awaitLoads(ctx)); err != nil {
		// Unlike e.err, the store's error wraps its cause, by which the caller recognises a full disk.
		return cmp.Or(e.options.Store.GetError(), err)
	}
	return nil
}

// loadRoomGroup resolves the small rooms outside any turn. An error stops the engine.
func (e *Engine) loadRoomGroup(roomIDs []string) error {
	controls, rooms, errs := make([]*graph.Graph, len(roomIDs)), make([]store.Room, len(roomIDs)), make([]error, len(roomIDs))
	reader := e.options.Store.NewRoomReader()
	defer reader.Close()
	for index, roomID := range roomIDs {
		preloaded := e.options.Preloaded.ByID[roomID]
		controls[index], rooms[index] = preloaded.Graph, preloaded.Stored
		if preloaded.Graph == nil {
			controls[index], rooms[index], errs[index] = e.graphs.LoadInline(reader, roomID)
		}
	}
	return e.stage(func() error {
		for index, roomID := range roomIDs {
			switch {
			case controls[index] != nil:
				e.addRoom(roomID, rooms[index], controls[index]).MarkNeedsPush()
			case errors.Is(errs[index], graph.ErrNeedsJob):
				e.startLoad(roomID).isPartOfStart = true
			default:
				e.checkStore(errs[index])
			}
		}
		return e.err
	})
}

// awaitLoads waits for the present loads until ctx ends. It fails only if the engine has stopped.
func (e *Engine) awaitLoads(ctx context.Context) error {
	var roomIDs []string
	_ = e.stage(func() error { roomIDs = slices.Collect(maps.Keys(e.loads)); return nil })
	for _, roomID := range roomIDs {
		_ = e.updateWhenIdle(ctx, readLane, func() error { _, err := e.findRoom(roomID); return err })
	}
	return e.stage(func() error { return nil })
}
