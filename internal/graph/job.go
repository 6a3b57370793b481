package graph

import (
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rollcall/rollcall/internal/platform/paged"
)

// JobKind is the work of a job. A graph has at most one job of each kind.
type JobKind int

// The kinds of jobs.
const (
	// JobLoad builds a graph from the store, for a load or a rebuild.
	JobLoad JobKind = iota
	JobResolution
	JobReview
	jobKindCount
)

// slotCounts bounds the running jobs of each kind, and so their memory: a resolution takes up to 90 bytes for each unit.
// One event of an oversized graph can take minutes, so those graphs have slots of their own.
var slotCounts = [jobKindCount]struct{ ordinary, oversized int64 }{JobLoad: {2, 1}, JobResolution: {3, 2}, JobReview: {2, 1}}

// maxJobDuration is the time after which a job starts no further round, and gives its slot to the next.
const maxJobDuration = 20 * time.Millisecond

// job is one goroutine's work on a graph.
type job struct {
	graph *Graph
	kind  JobKind
	slots *semaphore.Weighted
	work  func(yield func())
	// inlineResult is set while the job runs under the lock of an iteration that waits for it. It takes whether the job has ended.
	inlineResult chan<- bool
}

func (g *Graph) newJob(kind JobKind, work func(yield func())) *job {
	g.isRunning[kind] = true
	return &job{graph: g, kind: kind, slots: g.selectSlots(kind), work: work}
}

func (g *Graph) isOversized() bool { return g.Usage.totalCount > g.pool.tuning.MaxOrdinaryUnitCount }

func (g *Graph) selectSlots(kind JobKind) *semaphore.Weighted {
	if g.isOversized() {
		return g.pool.oversizedSlots[kind]
	}
	return g.pool.ordinarySlots[kind]
}

// start runs the job once it has a slot and the iteration has ended.
func (j *job) start() {
	pool := j.graph.pool
	pool.jobs.Go(func() {
		if j.slots.Acquire(pool.ctx, 1) == nil {
			j.resume()
			j.run()
		}
	})
}

// startInline is start, but the iteration waits for the job while hasTime holds. Nearly all resolutions end by then, and
// their results need no second iteration.
func (j *job) startInline(hasTime func() bool) {
	g := j.graph
	if !hasTime() || !j.slots.TryAcquire(1) {
		j.start()
		return
	}
	hasEnded := make(chan bool)
	j.inlineResult, g.current.hasTime = hasEnded, hasTime
	g.pool.jobs.Go(j.run)
	g.isRunning[j.kind] = !<-hasEnded
	g.checkFailure()
}

// run needs the slot and the lock.
func (j *job) run() {
	g := j.graph
	j.runWork()
	j.slots.Release(1)
	if j.inlineResult != nil {
		j.inlineResult <- true
		return
	}
	g.unlock()
	g.pool.options.RunIteration(func() { g.finishJob(j.kind) })
}

func (j *job) runWork() {
	defer func() { j.graph.recordFailure(paged.ConvertPanic(recover())) }()
	if j.graph.isUsable() {
		j.work(j.yield)
	}
}

// yield lets an iteration or another job use the graph. It invalidates pointers into pages.
func (j *job) yield() {
	g := j.graph
	switch {
	case j.inlineResult == nil:
		g.unlock()
	case g.current.hasTime():
		return
	default:
		g.current.hasTime = hasNoTime
		j.inlineResult <- false
		j.inlineResult = nil
	}
	j.resume()
	if g.pageError != nil {
		panic(g.pageError) // The other user has left the pages inconsistent.
	}
}

func (j *job) resume() {
	j.graph.throttle(j.kind)
	j.graph.lock()
}

func (g *Graph) throttle(kind JobKind) {
	if throttle := g.pool.tuning.Throttle; throttle != nil {
		throttle(g.pool.ctx, g.roomID, kind)
	}
}

// A channel passes the lock on in order. With a sync.Mutex, a job that yields would take it again at once.
func (g *Graph) lock()   { g.token <- struct{}{} }
func (g *Graph) unlock() { <-g.token }

func (g *Graph) hasJob() bool { return g.isRunning != [jobKindCount]bool{} }

// resolve runs work, which may resolve the graph. It has ended afterwards unless IsBusy holds.
func (g *Graph) resolve(hasTime func() bool, work func()) {
	if g.isLarge() {
		g.newResolution(work).startInline(hasTime)
		return
	}
	g.current.hasTime = hasTime
	work()
}

func (g *Graph) newResolution(work func()) *job {
	resolved := g.current
	resolved.hasTime = hasNoTime
	return g.newJob(JobResolution, func(yield func()) { resolved.runWithYield(yield, work) })
}

func (g *Graph) isLarge() bool { return g.Usage.totalCount > g.pool.tuning.MaxInlineUnitCount }

// startDueJobs starts a job for each kind of work that has none.
func (g *Graph) startDueJobs() {
	if !g.isUsable() {
		return
	}
	if !g.IsBusy() && g.current.canAdvance() {
		g.newResolution(func() {
			g.current.hasTime = g.limitDuration(maxJobDuration)
			g.current.attachReady()
		}).start()
	}
	if !g.isRunning[JobReview] && g.exclusions.isReviewDue {
		g.newJob(JobReview, g.exclusions.runReviews).start()
	}
	if !g.isRunning[JobLoad] && g.rebuild != nil && g.rebuild.hasWork() {
		g.newJob(JobLoad, g.rebuild.advance).start()
	}
}

// finishJob runs in an iteration, so that the requests that waited for the job precede the next one.
func (g *Graph) finishJob(kind JobKind) {
	g.acquire()
	g.isRunning[kind] = false
	if kind == JobResolution {
		g.isAwaited = false
	}
	if g.isUsable() {
		g.finishRebuild()
		g.pool.options.Observe(g)
	}
}

// limitDuration returns a function that reports whether less than limit has passed.
func (g *Graph) limitDuration(limit time.Duration) func() bool {
	clock := g.pool.options.Clock
	deadline := clock.Now().Add(limit)
	return func() bool { return clock.Now() < deadline }
}

func hasUnlimitedTime() bool { return true }
func hasNoTime() bool        { return false }
