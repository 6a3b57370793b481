package engine

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/governor"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxSmallRoomSize is the bytes of control events and live entries up to which a room is loaded by the
	// caller that needs it. A larger one is loaded in the background.
	maxSmallRoomSize = 4 << 20
	// maxStartDelay is how long a start waits for background loads.
	maxStartDelay = time.Second
)

// busyError is the error of a request for a room that is being loaded, or whose graph has a suspended task.
type busyError struct {
	error
	// done is closed when the request can be repeated.
	done chan struct{}
}

func newBusyError(roomID string) *busyError {
	return &busyError{apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, retryDelay, "the server is computing the state of room %s", roomID), make(chan struct{})}
}

func (b *busyError) Unwrap() error { return b.error }

// roomLoad is the background load of a room.
type roomLoad struct {
	busy *busyError
	// ignoredPeers has the peers whose messages for the room were dropped.
	ignoredPeers map[*peer]bool
	// exclusions takes what the load must not drop.
	exclusions *exclusionTable
	// departureReports is nil unless the load began while reports count.
	departureReports map[departureReport]bool
}

// readSmallRoom fails with store.ErrRoomTooLarge if the room needs a background load. That includes any room with
// a backlog, or with stored proofs, whose size does not bound the time of their replay.
func readSmallRoom(source *store.Store, roomID string) (store.Room, error) {
	stored, err := source.ReadRoom(store.HashRoomID(roomID), maxSmallRoomSize)
	if stored.HasProofLinks || stored.HasBacklog {
		return store.Room{}, store.ErrRoomTooLarge
	}
	return stored, err
}

// findRoom returns a room, which it loads if needed, or nil if the store has none of its events. The
// error is a *busyError.
func (e *Engine) findRoom(roomID string) (*room, error) {
	if found := e.rooms[roomID]; found != nil {
		found.usedAt = e.now
		return found, nil
	}
	if load := e.loads[roomID]; load != nil {
		return nil, load.busy
	}
	stored, err := readSmallRoom(e.getStore(), roomID)
	if errors.Is(err, store.ErrRoomTooLarge) {
		return nil, e.startLoad(roomID).busy
	}
	if e.checkStore(err); len(stored.Positions) == 0 {
		return nil, nil
	}
	graph := loadSmallGraph(roomID, e.self.Name, stored, e.graphPages)
	if graph == nil {
		return nil, e.startLoad(roomID).busy
	}
	e.getWrites().SetRoomActive(roomID, true)
	return e.addRoom(roomID, stored, graph), nil
}

// ensureRoom is findRoom, but adds an empty room for an unknown ID.
func (e *Engine) ensureRoom(roomID string) (*room, error) {
	found, err := e.findRoom(roomID)
	if found == nil && err == nil {
		found = e.addRoom(roomID, store.Room{}, loadSmallGraph(roomID, e.self.Name, store.Room{}, nil))
	}
	return found, err
}

// findRoomForPeer is findRoom for a message of p. Waiting would delay the peer's other rooms, so the caller
// drops the message during a load, and the room is compared with p afterwards.
func (e *Engine) findRoomForPeer(p *peer, roomID string) (found *room, isLoading bool) {
	found, err := e.findRoom(roomID)
	if err != nil {
		e.loads[roomID].ignoredPeers[p] = true
	}
	return found, err != nil
}

// retryWhileBusy repeats request, which takes the mutex, for as long as it fails with a *busyError.
func (e *Engine) retryWhileBusy(ctx context.Context, request func() error) error {
	for {
		err := request()
		busy, isBusy := errors.AsType[*busyError](err)
		if !isBusy {
			return err
		}
		if _, err := receive(ctx, e, busy.done); err != nil {
			return err
		}
	}
}

func (e *Engine) startLoad(roomID string) *roomLoad {
	load := &roomLoad{busy: newBusyError(roomID), ignoredPeers: make(map[*peer]bool), exclusions: e.newExclusionTable(roomID)}
	if e.loads[roomID] = load; e.reportedDepartures != nil {
		load.departureReports = make(map[departureReport]bool)
	}
	hasBacklog, err := e.getStore().HasBacklog(store.HashRoomID(roomID))
	e.checkStore(err)
	e.loadInBackground(roomID, hasBacklog, func(graph *controlGraph, loader *graphLoader) error {
		if err := e.restoreExclusions(load, graph, loader); err != nil {
			return err
		}
		// The live entries are read last, so that no suspended load holds them.
		stored, err := e.options.Store.ReadRoomWithoutGraph(loader.hash)
		if err != nil {
			return err
		}
		return e.update(func() error {
			r := e.addRoom(roomID, stored, graph)
			if hasBacklog {
				e.resetBacklog(r)
			}
			e.finishLoad(load, r)
			return nil
		})
	})
	return load
}

// restoreExclusions runs an exclusionRestore in short holds of the mutex.
func (e *Engine) restoreExclusions(load *roomLoad, graph *controlGraph, loader *graphLoader) error {
	var restore *exclusionRestore
	err := e.stage(func() error {
		e.detachLoader(loader.hash, graph)
		restore, loader.pages = newExclusionRestore(load.exclusions, store.Room{HasProofLinks: true}, graph), nil
		return nil
	})
	for isRestoring := true; isRestoring && err == nil; {
		loader.yieldSlot(0)
		err = e.update(func() error { isRestoring = restore.advanceRestore(e.limitHoldTime(tickReviewTime)); return nil })
	}
	return err
}

func (e *Engine) finishLoad(load *roomLoad, r *room) {
	delete(e.loads, r.id)
	e.getWrites().SetRoomActive(r.id, true)
	for ignored := range load.ignoredPeers {
		e.setAwaitingMarks(e.ensureOrigin(r, ignored.Name), true)
	}
	if e.recovery.HasReplayed() {
		e.askFormerServers(r)
		e.startRoomCatchUp(r)
	}
	e.applyDepartureReports(r, load)
	e.resumeParkedJoins()
	e.decideResumes()
	e.clearLoss()
	close(load.busy.done)
}

// loadActiveRooms reads and resolves the rooms in parallel, since a restart mutes devices if it is slow.
func (e *Engine) loadActiveRooms() error {
	roomIDs, err := e.options.Store.ListActiveRooms()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxStartDelay)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(governor.GetMaxThreadCount())
	for _, roomID := range roomIDs {
		group.Go(func() error { return e.loadActiveRoom(roomID) })
	}
	if err := cmp.Or(group.Wait(), e.awaitLoads(ctx)); err != nil {
		e.loaders.Wait()
		// Unlike e.err, the store's error wraps its cause, by which the caller recognises a full disk.
		return cmp.Or(e.options.Store.GetError(), err)
	}
	return nil
}

// loadActiveRoom resolves a small room outside the mutex. An error stops the engine.
func (e *Engine) loadActiveRoom(roomID string) error {
	var graph *controlGraph
	stored, err := readSmallRoom(e.options.Store, roomID)
	if err == nil {
		graph = loadSmallGraph(roomID, e.options.ServerName, stored, nil)
	}
	return e.stage(func() error {
		switch {
		case graph != nil:
			e.addRoom(roomID, stored, graph)
		case err == nil || errors.Is(err, store.ErrRoomTooLarge):
			e.startLoad(roomID)
		default:
			e.checkStore(err)
		}
		return e.err
	})
}

// awaitLoads waits for the present loads until ctx ends. It fails only if the engine has stopped.
func (e *Engine) awaitLoads(ctx context.Context) error {
	var loads []*roomLoad
	_ = e.stage(func() error { loads = slices.Collect(maps.Values(e.loads)); return nil })
	for _, load := range loads {
		_, _ = receive(ctx, e, load.busy.done)
	}
	return e.stage(func() error { return nil })
}
