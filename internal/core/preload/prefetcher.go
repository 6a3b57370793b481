package preload

import (
	"slices"
	"sync"

	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/store"
)

// Prefetcher loads the idle rooms that joins name, before those joins reach the event loop. It is safe for concurrent use.
type Prefetcher struct {
	store *store.Store
	pool  *graph.Pool

	// mutex guards the maps, and holderCount and graph of their values.
	mutex sync.Mutex
	// activeIDs has the rooms that need no prefetch. A wrong element only costs time.
	activeIDs map[string]struct{}
	byID      map[string]*prefetchedRoom
}

type prefetchedRoom struct {
	id          string
	guard       *store.RoomGuard
	holderCount int
	// loaded is closed when graph and stored are set. graph is nil if the load has no result, or Take has returned it.
	loaded chan struct{}
	graph  *graph.Graph
	stored store.Room
}

// NewPrefetcher takes the rooms with which a run begins.
func NewPrefetcher(source *store.Store, pool *graph.Pool, active Rooms) *Prefetcher {
	p := &Prefetcher{store: source, pool: pool, activeIDs: make(map[string]struct{}, len(active.ByID)), byID: map[string]*prefetchedRoom{}}
	for roomID := range active.ByID {
		p.activeIDs[roomID] = struct{}{}
	}
	return p
}

// SetActive reports that the event loop has begun or ceased to hold a room.
func (p *Prefetcher) SetActive(roomID string, isActive bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isActive {
		p.activeIDs[roomID] = struct{}{}
	} else {
		delete(p.activeIDs, roomID)
	}
}

// PrefetchRooms returns when the idle ones of roomIDs have been loaded. They are kept for Take until release is called, once. It
// must not run in an iteration. A failed load leaves its room to the event loop, which then reports the error.
func (p *Prefetcher) PrefetchRooms(roomIDs []string) (release func()) {
	held, added := p.holdRooms(roomIDs)
	if len(held) == 0 {
		return func() {}
	}
	if len(added) > 0 {
		_ = p.store.RunRead(func() error { p.loadRooms(added); return nil })
	}
	for _, room := range added {
		close(room.loaded)
	}
	for _, room := range held {
		<-room.loaded
	}
	return func() { p.releaseRooms(held) }
}

// holdRooms returns in added those that no other caller loads.
func (p *Prefetcher) holdRooms(roomIDs []string) (held, added []*prefetchedRoom) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, roomID := range roomIDs {
		if _, isActive := p.activeIDs[roomID]; isActive {
			continue
		}
		room := p.byID[roomID]
		if room == nil {
			room = &prefetchedRoom{id: roomID, guard: store.GuardRoom(p.store, store.HashRoomID(roomID)), loaded: make(chan struct{})}
			p.byID[roomID], added = room, append(added, room)
		}
		room.holderCount++
		held = append(held, room)
	}
	return held, added
}

func (p *Prefetcher) loadRooms(rooms []*prefetchedRoom) {
	defer func() { _ = recover() }() // The event loop repeats the load. It logs the panic, and refuses a caller that keeps causing it.
	reader := p.store.NewRoomReader()
	defer reader.Close()
	for _, room := range rooms {
		control, stored, _ := p.pool.LoadInline(reader, room.id)
		p.mutex.Lock()
		room.graph, room.stored = control, stored
		p.mutex.Unlock()
	}
}

func (p *Prefetcher) releaseRooms(rooms []*prefetchedRoom) {
	p.mutex.Lock()
	rooms = slices.DeleteFunc(rooms, func(room *prefetchedRoom) bool {
		if room.holderCount--; room.holderCount == 0 {
			delete(p.byID, room.id)
		}
		return room.holderCount > 0
	})
	p.mutex.Unlock()
	for _, room := range rooms {
		if room.guard.Close(); room.graph != nil {
			_ = p.store.RunRead(func() error { room.graph.Discard(); return nil }) // A closed store has no page file.
		}
	}
}

// Take returns what graph.Pool.LoadInline would, or else a nil graph. Every write so far must have been applied.
func (p *Prefetcher) Take(roomID string) (control *graph.Graph, stored store.Room) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if room := p.byID[roomID]; room != nil && room.graph != nil && room.guard.IsCurrent() {
		control, stored, room.graph = room.graph, room.stored, nil
	}
	return control, stored
}
