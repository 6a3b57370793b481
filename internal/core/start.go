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

	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/store"
)

const (
	// maxStartDelay is how long a start waits for background loads.
	maxStartDelay = time.Second
	// maxLoadGroupSize is the rooms that share a task. While devices reconnect, each task costs a pass of the scheduler.
	maxLoadGroupSize = 128
)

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
		// Unlike e.loop.Err, the store's error wraps its cause, by which the caller recognises a full disk.
		return cmp.Or(e.options.Store.GetError(), err)
	}
	return nil
}

// loadRoomGroup resolves the small rooms outside any iteration. An error stops the engine.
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
				e.rooms.AddRoom(roomID, rooms[index], controls[index]).MarkNeedsPush()
			case errors.Is(errs[index], graph.ErrNeedsJob):
				e.rooms.StartLoad(roomID, true)
			default:
				e.loop.CheckStore(errs[index])
			}
		}
		return e.loop.Err
	})
}

// awaitLoads waits for the present loads until ctx ends. It fails only if the engine has stopped.
func (e *Engine) awaitLoads(ctx context.Context) error {
	var roomIDs []string
	_ = e.stage(func() error { roomIDs = slices.Collect(maps.Keys(e.rooms.Loads)); return nil })
	for _, roomID := range roomIDs {
		_ = e.updateWhenIdle(ctx, readLane, func() error { _, err := e.rooms.FindRoom(roomID); return err })
	}
	return e.stage(func() error { return nil })
}
