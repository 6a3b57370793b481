package graph

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/paged"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
)

const (
	// idleSweepCount is the least number of calls of RunTimers for which an unused page stays in memory.
	idleSweepCount = 20
	// maxPageCount caps the resident pages of all graphs at 256 MiB. It overrides idleSweepCount.
	maxPageCount = 256 << 20 / paged.PageSize
	// maxTimedGraphCount bounds the graphs whose timers one call of RunTimers runs.
	maxTimedGraphCount = 2048
)

// Tuning has the limits that only tests and the simulation change.
type Tuning struct {
	// Quota is that of one origin in one room. All servers must use the same value.
	Quota Quota
	// MaxPendingSize bounds the bytes of one origin's stored events that are not attached, over all rooms. Beyond it
	// only awaited events are taken. MaxCachedSize bounds those that are also in memory.
	MaxPendingSize, MaxCachedSize int
	// MaxInlineUnitCount is the size of a graph from which one event may take too long for an iteration.
	MaxInlineUnitCount int
	// MaxOrdinaryUnitCount is the size above which a graph is oversized.
	MaxOrdinaryUnitCount int
	// MaxInlineTime is how long one iteration resolves graphs, or waits for jobs that do.
	MaxInlineTime time.Duration
	// MaxInlineLoadSize is the bytes of control events and live entries up to which LoadInline succeeds.
	MaxInlineLoadSize int
	// Throttle is nil, or is called by each job at its start and between its steps. It must return once ctx has ended.
	Throttle func(ctx context.Context, roomID string, kind JobKind)
	// Pages replaces the cache on the store's page file, if it is set.
	Pages *paged.Cache
}

// NewTuning returns the values of a server.
func NewTuning() *Tuning {
	return &Tuning{
		Quota: 1 << 17, MaxPendingSize: 32 << 20, MaxCachedSize: 4 << 20,
		MaxInlineUnitCount: 1 << 13, MaxOrdinaryUnitCount: 1 << 18, MaxInlineTime: 100 * time.Millisecond, MaxInlineLoadSize: 4 << 20,
	}
}

// KeyOrder is a room.KeyOrder that is safe for concurrent use. A snapshot is valid only under the same GetKeyOrderID.
type KeyOrder interface {
	room.KeyOrder
	GetKeyOrderID() []byte
}

// Options are the dependencies of a Pool.
type Options struct {
	ServerName string
	Store      *store.Store
	Clock      clock.Clock
	KeyOrder   KeyOrder
	// Tuning is nil for NewTuning.
	Tuning *Tuning
	// RunIteration has the owner run change in an iteration. Jobs call it, and it may block.
	RunIteration func(change func())

	// The remaining functions are called only in an iteration.

	// Observe reports that a job of the graph has ended, or that its timers have caused an Update.
	Observe func(*Graph)
	// FlushWrites makes every event that was added so far readable in Store.
	FlushWrites func()
	// Fail reports a failure of the store or the page file. No result of the iteration may be used afterwards.
	Fail func(error)
	// IsLinked reports whether a message to the server would be sent.
	IsLinked func(serverName string) bool
}

// Pool has what the graphs of one server share. Its methods need an iteration, unless they state otherwise.
type Pool struct {
	// largeLoadSlots has an element for each running LoadInline of a large room.
	largeLoadSlots chan struct{}
	options        Options
	tuning         *Tuning
	pages          *paged.Cache

	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
	jobs   sync.WaitGroup
	// Each semaphore admits jobs in order.
	ordinarySlots, oversizedSlots [jobKindCount]*semaphore.Weighted

	// pendingSizes and cachedSizes count the bytes of each origin's waiting events.
	pendingSizes, cachedSizes sharedCounts[string]
	// nonMemberUnitCounts has the units of the proofs that each source gave in rooms that it had not joined.
	nonMemberUnitCounts sharedCounts[store.ProofSource]

	// Only iterations use the remaining fields.

	// held has the graphs that the present iteration has locked.
	held []*Graph
	// inlineDeadline is zero until the present iteration resolves a graph.
	inlineDeadline clock.Time
	// timed has the graphs that have timers, in the order of their next run.
	timed  []*Graph
	sweeps sweepQueue
	// closedCharges is the part of pendingSizes that each closed graph accounts for.
	closedCharges map[store.RoomHash][]waitingOrigin
	// messageCount numbers the proof requests and the relayed pages.
	messageCount uint64
}

// NewPool returns a Pool whose owner must call Close before it closes the store.
func NewPool(options Options) *Pool {
	p := &Pool{largeLoadSlots: make(chan struct{}, maxLargeLoadCount), options: options, tuning: options.Tuning, closedCharges: make(map[store.RoomHash][]waitingOrigin)}
	for kind, counts := range slotCounts {
		p.ordinarySlots[kind], p.oversizedSlots[kind] = semaphore.NewWeighted(counts.ordinary), semaphore.NewWeighted(counts.oversized)
	}
	if p.tuning == nil {
		p.tuning = NewTuning()
	}
	p.pages = p.tuning.Pages
	if p.pages == nil {
		p.pages = paged.NewCache(options.Store.GetPageFile(), idleSweepCount, maxPageCount)
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// SetOptions gives a Pool that has only loaded graphs to an owner. It keeps the Tuning and the page file.
func (p *Pool) SetOptions(options Options) { p.options = options }

// Close returns once each job has finished its present event. It must follow the last iteration.
func (p *Pool) Close() {
	p.cancel()
	p.jobs.Wait()
}

// EndIteration starts the jobs that the iteration has made necessary, and unlocks the graphs that it has used.
func (p *Pool) EndIteration() {
	defer p.unlockHeldGraphs() // After a panic, Close must not wait for a job that needs one.
	for _, g := range p.held {
		g.startDueJobs()
		if g.hasJob() {
			p.options.FlushWrites()
		}
		if !g.isTimed && g.needsTimers() {
			g.isTimed, p.timed = true, append(p.timed, g)
		}
		p.sweeps.addGraph(g)
	}
}

func (p *Pool) unlockHeldGraphs() {
	for _, g := range p.held {
		g.isHeld = false
		g.unlock()
	}
	clear(p.held)
	p.held, p.inlineDeadline = p.held[:0], 0
}

// hasInlineTime reports whether the iteration may go on resolving.
func (p *Pool) hasInlineTime() bool {
	now := p.options.Clock.Now()
	if p.inlineDeadline == 0 {
		p.inlineDeadline = now.Add(p.tuning.MaxInlineTime)
	}
	return now < p.inlineDeadline
}

// RunTimers is called every 100 ms.
func (p *Pool) RunTimers() {
	p.sweeps.sweepDueGraphs(p.pages.IsOverCap())
	count := min(len(p.timed), maxTimedGraphCount)
	timed := slices.Clone(p.timed[:count])
	p.timed = slices.Delete(p.timed, 0, count)
	for _, g := range timed {
		g.acquire()
		if g.isTimed = false; !g.isClosed { // EndIteration lists the graph again.
			g.runTimers()
		}
	}
}

// GetPendingSize returns the bytes of an origin's events that wait, in any room.
func (p *Pool) GetPendingSize(serverName string) int { return p.pendingSizes.getCount(serverName) }

func (p *Pool) chargeOrigins(origins []waitingOrigin, sign int) {
	for _, charged := range origins {
		p.pendingSizes.addCount(charged.name, sign*charged.size)
	}
}

// sharedCounts is safe for concurrent use.
type sharedCounts[Key comparable] struct {
	mutex  sync.Mutex
	counts map[Key]int
}

func (c *sharedCounts[Key]) getCount(key Key) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.counts[key]
}

func (c *sharedCounts[Key]) addCount(key Key, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = make(map[Key]int)
	}
	c.counts[key] += delta
}
