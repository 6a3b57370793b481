package engine

import (
	"cmp"
	"context"
	"errors"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/paged"
	"github.com/rollcall/rollcall/internal/store"
)

// Background loads take turns in a few slots, which bound their memory. A load that gives up its slot first
// evicts its pages and drops its cached events. Between two events it then holds next to nothing.

const (
	// maxMediumLoadCount and maxLargeLoadCount are the slots for graphs up to and above maxMediumUnitCount.
	maxMediumLoadCount = 2
	maxLargeLoadCount  = 1
	maxMediumUnitCount = 1 << 18
	// maxLoadPageCount caps the resident pages of each running load at 64 MiB.
	maxLoadPageCount = 64 << 20 / paged.PageSize
	// maxLoadCacheSize bounds the encoded events that a running load keeps in memory.
	maxLoadCacheSize = 32 << 20
	// scanPageSize is how many bytes of events a scan reads at once.
	scanPageSize = 64 << 10
	// maxSuspendedLoadSize bounds the resolutions and snapshots that all loads without a slot hold.
	maxSuspendedLoadSize = 128 << 20
	// resolutionSizePerUnit is the most memory that a resolution takes for each unit of its graph.
	resolutionSizePerUnit = 90
)

// graphLoader is one background load, and is used without the mutex. After an error, and once the engine has
// stopped, it returns no further event.
type graphLoader struct {
	engine *Engine
	hash   store.RoomHash
	err    error
	// skipsBacklog is false for a rebuild, during which the previous graph changes the backlog.
	skipsBacklog bool

	scheduler     *loadScheduler
	turnStartedAt clock.Time
	// pages is nil once the graph has moved to the engine's cache.
	pages *paged.Cache
	// cached is the zero value from the first suspension on.
	cached scanCache
	// snapshotSize is 0 unless a snapshot is being restored.
	snapshotSize int
}

// scanCache has the first pages of a scan, by their tokens, and their events.
type scanCache struct {
	pages  map[string]scanPage
	events map[event.ID]*event.Event
	// freeSize is the bytes that may still be added.
	freeSize int
}

type scanPage struct {
	events    []*event.Event
	nextToken []byte
}

// loadInBackground builds a room's graph and calls finish, both without the mutex. An error of either
// stops the engine.
func (e *Engine) loadInBackground(roomID string, skipsBacklog bool, finish func(*controlGraph, *graphLoader) error) {
	e.applyWrites()
	loader := &graphLoader{engine: e, hash: store.HashRoomID(roomID), skipsBacklog: skipsBacklog, scheduler: &e.mediumLoads, pages: e.graphPages.Fork(maxLoadPageCount)}
	runLoad := func() (err error) {
		loader.scheduler.acquireSlot(0)
		loader.turnStartedAt = e.options.Clock.Now()
		defer func() {
			loader.scheduler.releaseSlot()
			err = cmp.Or(convertPageError(recover()), err)
		}()
		if graph := loader.buildGraph(roomID); loader.isUsable() {
			return finish(graph, loader)
		}
		return loader.err
	}
	e.loaders.Go(func() {
		if err := runLoad(); err != nil {
			e.Fail(err)
		}
	})
}

// buildGraph returns a graph that goes on using the loader until its findStored and Yield are replaced.
func (l *graphLoader) buildGraph(roomID string) *controlGraph {
	graph := newControlGraph(roomID)
	graph.LocalServer, graph.findStored = l.engine.options.ServerName, l.findEvent
	graph.Yield = func() { l.yieldSlot(graph.usage.totalCount * resolutionSizePerUnit) }
	l.cached = scanCache{pages: make(map[string]scanPage), events: make(map[event.ID]*event.Event), freeSize: maxLoadCacheSize}
	for scanned := range l.scanEvents {
		graph.usage.chargeEvent(scanned, graph.LocalServer)
	}
	if graph.usage.totalCount > maxMediumUnitCount {
		l.runWithoutSlot(func() { l.scheduler = &l.engine.largeLoads })
	}
	graph.restoreSnapshot(l.readSnapshot(), l.pages)
	if l.snapshotSize = 0; l.skipsBacklog {
		l.loadAttachedEvents(graph)
	} else {
		graph.loadEvents(l.scanEvents)
	}
	return graph
}

// yieldSlot lets other loads run if the turn is over. The load holds resolutionSize bytes meanwhile. If
// maxSuspendedLoadSize has no space for those, it keeps its slot until a later call.
func (l *graphLoader) yieldSlot(resolutionSize int) {
	now := l.engine.options.Clock.Now()
	if usedTime := now.Sub(l.turnStartedAt); usedTime < loadTurnDuration {
		return
	} else if l.scheduler.renewTurn(usedTime) {
		l.turnStartedAt = now
		return
	}
	size := int64(resolutionSize + l.snapshotSize)
	defer l.engine.suspendedLoadSize.Add(-size)
	if l.engine.suspendedLoadSize.Add(size) <= maxSuspendedLoadSize || size == 0 {
		l.runWithoutSlot(func() {})
	}
}

// runWithoutSlot ends the turn, calls wait, and returns at the start of the next turn.
func (l *graphLoader) runWithoutSlot(wait func()) {
	l.cached = scanCache{}
	l.pages.EvictAll()
	usedTime := l.engine.options.Clock.Now().Sub(l.turnStartedAt)
	l.scheduler.releaseSlot()
	wait()
	l.scheduler.acquireSlot(usedTime)
	l.turnStartedAt = l.engine.options.Clock.Now()
}

// updateWhenIdle repeats change under the mutex while it fails with a *busyError, and waits without a slot.
func (l *graphLoader) updateWhenIdle(change func() error) error {
	err := l.engine.update(change)
	if _, isBusy := errors.AsType[*busyError](err); isBusy {
		l.runWithoutSlot(func() {
			err = l.engine.retryWhileBusy(context.Background(), func() error { return l.engine.update(change) })
		})
	}
	return err
}

func (l *graphLoader) isUsable() bool {
	select {
	case <-l.engine.stopped:
		l.err = cmp.Or(l.err, l.engine.err)
	default:
	}
	return l.err == nil
}

func (l *graphLoader) readSnapshot() (snapshot []byte) {
	if l.isUsable() {
		snapshot, l.err = l.engine.options.Store.ReadGraphSnapshot(l.hash)
	}
	l.snapshotSize = len(snapshot)
	return snapshot
}

// findEvent may suspend the load, which invalidates pointers into pages.
func (l *graphLoader) findEvent(id event.ID) (found *event.Event) {
	if l.yieldSlot(0); !l.isUsable() {
		return nil
	}
	if found = l.cached.events[id]; found == nil {
		found, l.err = l.engine.options.Store.FindControlEvent(l.hash, id)
	}
	return found
}

// scanEvents is an iter.Seq, and may suspend the load before each event.
func (l *graphLoader) scanEvents(yield func(*event.Event) bool) {
	for page := (scanPage{nextToken: []byte{}}); page.nextToken != nil && l.isUsable(); {
		page = l.readPage(page.nextToken)
		for _, scanned := range page.events {
			if l.yieldSlot(0); !l.isUsable() || !yield(scanned) {
				return
			}
		}
	}
}

func (l *graphLoader) readPage(token []byte) scanPage {
	page, isCached := l.cached.pages[string(token)]
	if isCached {
		return page
	}
	page.events, page.nextToken, l.err = l.engine.options.Store.ListControlEvents(l.hash, token, scanPageSize)
	for _, read := range page.events {
		l.cached.freeSize -= len(read.Signed.Body) + len(read.Signed.Signature)
	}
	if l.cached.freeSize > 0 {
		l.cached.pages[string(token)] = page
		for _, read := range page.events {
			l.cached.events[read.ID] = read
		}
	}
	return page
}
