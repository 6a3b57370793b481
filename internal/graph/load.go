package graph

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/paged"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
)

const (
	// maxInlineLoadStepCount is about 0.1 s of resolutions. The size of a room does not bound their number, because
	// no snapshot covers the events that were still waiting.
	maxInlineLoadStepCount = 1 << 22
	// maxReplayStepsPerUnit is about 25 µs.
	maxReplayStepsPerUnit = 1 << 10
)

// ErrNeedsJob means that the room is for StartLoad.
var ErrNeedsJob = errors.New("the room is too large for an inline load")

// At most maxLargeLoadCount calls of LoadInline at a time read more than maxSmallLoadSize bytes.
const maxSmallLoadSize, maxLargeLoadCount = 128 << 10, 4

// LoadInline returns a room's graph and its other rows, or a nil graph if the store has none of its events. It needs no
// iteration, and the caller must call Open. A room with a backlog or stored proofs fails with ErrNeedsJob too, because their
// size does not bound the time of their replay.
// The Room has no ControlEvents and no GraphSnapshot, and concurrent calls hold a bounded size of them.
func (p *Pool) LoadInline(reader store.RoomReader, roomID string) (*Graph, store.Room, error) {
	return p.loadUpTo(reader, roomID, p.tuning.MaxInlineLoadSize)
}

// preloadSizeFactor admits a room of about 100,000 past members.
const preloadSizeFactor = 8

// Preload is LoadInline for a follower, on which no iteration waits for a larger room.
func (p *Pool) Preload(reader store.RoomReader, roomID string) (*Graph, store.Room, error) {
	return p.loadUpTo(reader, roomID, preloadSizeFactor*p.tuning.MaxInlineLoadSize)
}

func (p *Pool) loadUpTo(reader store.RoomReader, roomID string, sizeLimit int) (*Graph, store.Room, error) {
	hash := store.HashRoomID(roomID)
	stored, err := reader.ReadRoom(hash, min(sizeLimit, maxSmallLoadSize))
	if errors.Is(err, store.ErrRoomTooLarge) && sizeLimit > maxSmallLoadSize {
		p.largeLoadSlots <- struct{}{}
		defer func() { <-p.largeLoadSlots }()
		stored, err = reader.ReadRoom(hash, sizeLimit)
	}
	if errors.Is(err, store.ErrRoomTooLarge) || stored.HasProofLinks || stored.HasBacklog {
		return nil, store.Room{}, ErrNeedsJob
	}
	if err != nil || len(stored.Positions) == 0 {
		return nil, store.Room{}, err
	}
	g, err := p.buildGraph(roomID, func(g *Graph) { g.loadStoredRoom(stored) })
	stored.ControlEvents, stored.GraphSnapshot = nil, nil
	return g, stored, err
}

// Extend adds control events that were stored after the LoadInline of g, which must not be open. It ignores known ones. Unless
// the result equals that of a new load, it discards g and reports false.
func Extend(g *Graph, events []*event.Event) bool {
	d := g.current
	_, err := g.runLoad(func(g *Graph) {
		if d.waiting == nil {
			g.loadStoredEvents(slices.DeleteFunc(events, func(added *event.Event) bool { return d.isKnown(added.ID) }), nil)
		}
		if d.waiting != nil || g.Usage.HasSuspension() {
			g.recordFailure(ErrNeedsJob)
		}
	})
	return err == nil
}

// Inspect lets read call the methods of g that change nothing. g must not be open. If its pages cannot be read, Inspect discards g and reports false.
func Inspect(g *Graph, read func()) bool {
	_, err := g.runLoad(func(g *Graph) {
		g.isHeld = true
		defer func() { g.isHeld = false }()
		read()
	})
	return err == nil
}

func (g *Graph) loadStoredRoom(stored store.Room) {
	g.loadStoredEvents(stored.ControlEvents, func() { g.current.restoreSnapshot(stored.GraphSnapshot) })
}

// loadStoredEvents calls prepare, unless it is nil, once the events are charged.
func (g *Graph) loadStoredEvents(events []*event.Event, prepare func()) {
	d, byID := g.current, make(map[event.ID]*event.Event, len(events))
	for _, loaded := range events {
		byID[loaded.ID] = loaded
		g.Usage.chargeEvent(loaded, d.LocalServer)
	}
	stepLimit := d.GetStepCount() + maxInlineLoadStepCount
	d.findStored = func(id event.ID) *event.Event { return byID[id] }
	d.hasTime = func() bool { return d.GetStepCount() < stepLimit }
	if prepare != nil {
		prepare()
	}
	d.loadEvents(slices.Values(events))
	if d.hasTime() {
		g.exclusions.restoreWaitingEvents()
	} else {
		g.recordFailure(ErrNeedsJob)
	}
	d.findStored = g.findStored // It frees the events while the graph waits for Open.
}

// StartLoad builds a room's graph in a job, and calls finish in an iteration. The room's rows must not change until then.
// The Room has no ControlEvents, and finish must call Open.
func (p *Pool) StartLoad(roomID string, finish func(*Graph, store.Room)) {
	p.options.FlushWrites()
	p.jobs.Go(func() {
		var stored store.Room
		g, err := p.buildGraph(roomID, (*Graph).loadInSlots)
		if err == nil {
			stored, err = p.options.Store.ReadRoomWithoutGraph(g.hash)
		}
		p.options.RunIteration(func() {
			if err == nil {
				finish(g, stored)
			} else {
				p.options.Fail(err)
			}
		})
	})
}

// buildGraph calls load with a graph that no other goroutine has, and that therefore needs no lock.
func (p *Pool) buildGraph(roomID string, load func(*Graph)) (*Graph, error) {
	return p.newGraph(roomID).runLoad(load)
}

// runLoad discards g if load fails.
func (g *Graph) runLoad(load func(*Graph)) (built *Graph, err error) {
	defer func() {
		if err = cmp.Or(paged.ConvertPanic(recover()), g.err, g.pool.ctx.Err()); err != nil {
			g.Discard()
			built = nil
		}
	}()
	load(g)
	g.current.ReviewMigration()
	g.pages.TrimAfterLoad()
	return g, nil
}

// loadInSlots counts the events in an ordinary slot. An oversized graph then waits for its own, without the scanner's cache.
func (g *Graph) loadInSlots() {
	throttle, isOversized := func() { g.throttle(JobLoad) }, false
	g.runInLoadSlot(func() {
		events := newScanner(g, throttle)
		for scanned := range events.scanEvents {
			g.Usage.chargeEvent(scanned, g.current.LocalServer)
		}
		isOversized = g.isOversized()
		if !isOversized {
			g.loadByScan(events)
		}
	})
	if isOversized {
		g.runInLoadSlot(func() { g.loadByScan(newScanner(g, throttle)) })
	}
}

// runInLoadSlot skips work if the Pool is closed.
func (g *Graph) runInLoadSlot(work func()) {
	slots := g.selectSlots(JobLoad)
	if slots.Acquire(g.pool.ctx, 1) == nil {
		defer slots.Release(1)
		work()
	}
}

func (g *Graph) loadByScan(events *scanner) {
	d, source := g.current, g.pool.options.Store
	hasBacklog, backlogErr := source.HasBacklog(g.hash)
	snapshot, snapshotErr := source.ReadGraphSnapshot(g.hash)
	g.recordFailure(cmp.Or(backlogErr, snapshotErr))
	d.findStored = events.findEvent
	d.restoreSnapshot(snapshot)
	if hasBacklog {
		d.loadAroundBacklog(events.scanEvents)
		g.resetBacklog()
	} else {
		d.loadEvents(events.scanEvents)
	}
	g.exclusions.restoreStoredProofs()
	g.exclusions.restoreWaitingEvents()
}

// isWithinReplayBudget keeps the replay of the mirrors linear in the graph. Jobs attach what exceeds it.
func (d *dag) isWithinReplayBudget() bool {
	return d.GetStepCount() < maxInlineLoadStepCount+maxReplayStepsPerUnit*d.owner.Usage.totalCount
}

// restoreSnapshot starts the load of a graph whose Usage counts every stored event. Most rooms have no
// snapshot, which only saves time.
func (d *dag) restoreSnapshot(stored []byte) {
	d.suspendedCount = d.owner.Usage.suspendedCount
	if snapshot, isCurrent := bytes.CutPrefix(stored, d.encodeSnapshotPrefix()); isCurrent {
		if restored, err := room.RestoreGraph(d.GetRoomID(), snapshot, d.findStored, d.owner.pages, d.KeyOrder); err == nil {
			restored.LocalServer, d.Graph = d.LocalServer, restored
		}
	}
	d.EnablePaging(d.owner.pages)
}

// loadEvents adds stored events, in any order, and resolves the heads once. It stops early unless hasTime holds.
func (d *dag) loadEvents(events iter.Seq[*event.Event]) {
	d.Load(func() {
		for loaded := range events {
			switch {
			case !d.hasTime():
				return
			case !d.needsEvent(loaded):
				d.owner.pages.Trim()
			case d.hasParents(loaded) && !d.IsFull():
				d.attach(loaded, 0)
			default:
				// Its parent may follow, and must not take an element of waitingSet.missing until then.
				d.enqueueEvent(loaded)
			}
		}
		for d.canAdvance() && d.hasTime() {
			d.attachNext()
		}
	})
	d.releaseEmptyWaitingSet()
}

// needsEvent is false for a known event, and for one of a suspended origin that no other event waits for. A retirement
// stays, since the thief of the retired key can cause the suspension.
func (d *dag) needsEvent(stored *event.Event) bool {
	isOmitted := d.owner.Usage.IsRefused(stored.Stream) && stored.Body.GetCreate() == nil && stored.Body.GetKeyRetirement() == nil && !d.waiting.isMissing(stored.ID)
	return !isOmitted && !d.isKnown(stored.ID)
}
