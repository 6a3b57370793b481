package core

import (
	"runtime/debug"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/core/panics"
	"github.com/rollcall/rollcall/internal/platform/paged"
)

// lane is one queue of the event loop. The loop takes commitLane first and otherwise any lane that has a task, with
// equal chances; see peerTimeSlice for the exception. So a keep-alive or a ban waits for a few peers and reads, and not for all of them.
type lane uint8

const (
	commitLane lane = iota
	// controlLane has ticks, the results of jobs, and changes of links.
	controlLane
	edgeLane
	peerLane
	writeLane
	readLane
	// adoptionLane has the deferred rooms that nothing has asked for. It gets the idle time, and a task whenever isAdoptionDue.
	adoptionLane
	laneCount
)

var laneNames = [laneCount]string{"commit", "control", "edge", "peer", "write", "read", "adoption"}

const (
	// laneCapacity only saves wake-ups: further submitters wait in order too.
	laneCapacity = 64
	// maxTaskDuration is the time after which a task of several iterations starts no further one, unless a peer is late.
	maxTaskDuration = 2 * time.Millisecond
	// While a peer is late, that time is up to tasksPerFinalization finalisations, and at most maxLateTaskDuration.
	tasksPerFinalization  = 8
	maxLateTaskDuration   = 250 * time.Millisecond
	maxLoggedSuspectCount = 10
)

// task is one input of the event loop.
type task struct {
	lane   lane
	change func() error
	// needsCommit has the open batch committed after change.
	needsCommit bool

	// done is closed when err is valid.
	done chan struct{}
	err  error
}

func (e *Engine) startLoop() {
	for index := range e.lanes {
		e.lanes[index] = make(chan *task, laneCapacity)
	}
	e.taskDuration = maxTaskDuration
	e.loop.ReportProgress = func() { e.options.Metrics.progressCount.Add(1) }
	go e.runLoop()
}

// runLoop is the only goroutine that runs iterations. It ends when the engine has stopped.
func (e *Engine) runLoop() {
	defer close(e.stopped)
	var timeSlice peerTimeSlice
	for e.loop.Err == nil {
		var next *task
		if timeSlice.isRunning {
			next = <-e.lanes[peerLane]
		} else {
			next = e.takeTask()
		}
		startedAt := time.Now()
		e.runTask(next)
		duration := time.Since(startedAt)
		e.options.Metrics.laneDurations[next.lane].Add(int64(duration))
		if next.lane == commitLane {
			e.taskDuration = computeTaskDuration(e.taskDuration, duration, len(e.peerPriority.lateAt) > 0)
		}
		timeSlice.recordTask(next.lane, duration, e.taskDuration, len(e.lanes[peerLane]) > 0)
	}
}

// computeTaskDuration returns Engine.taskDuration after a finalisation. One follows each task, so with short tasks a slow loop would
// spend most of its time on them and on ticks, however long its queues are. The result at most doubles, since one large batch proves no slow loop.
func computeTaskDuration(previous, finalizationDuration time.Duration, isPeerLate bool) time.Duration {
	if !isPeerLate {
		return maxTaskDuration
	}
	return max(min(tasksPerFinalization*finalizationDuration, 2*previous, maxLateTaskDuration), maxTaskDuration)
}

// peerTimeSlice lets peerLane keep the loop for as long as the other lanes have just made it wait, up to maxCredit. A hundred
// peers have one short task each, and each would otherwise wait for a finalisation and a long task of an edge.
type peerTimeSlice struct {
	credit    time.Duration
	isRunning bool
}

func (t *peerTimeSlice) recordTask(finished lane, duration, maxCredit time.Duration, isPeerWaiting bool) {
	switch {
	case !isPeerWaiting:
		t.credit = 0
	case finished == peerLane:
		t.credit = max(t.credit-duration, 0)
	default:
		t.credit = min(t.credit+duration, maxCredit)
	}
	t.isRunning = finished == peerLane && t.credit > 0
}

func (e *Engine) takeTask() (next *task) {
	if len(e.lanes[commitLane]) > 0 {
		return <-e.lanes[commitLane]
	}
	adoptions := e.lanes[adoptionLane]
	if len(adoptions) > 0 {
		isIdle := !slices.ContainsFunc(e.lanes[:adoptionLane], func(queue chan *task) bool { return len(queue) > 0 })
		if e.isAdoptionDue(isIdle) {
			return <-adoptions
		}
		adoptions = nil // Another lane has a task, or the next finalisation will be one.
	}
	select {
	case next = <-e.lanes[commitLane]:
	case next = <-e.lanes[controlLane]:
	case next = <-e.lanes[edgeLane]:
	case next = <-e.lanes[peerLane]:
	case next = <-e.lanes[writeLane]:
	case next = <-e.lanes[readLane]:
	case next = <-adoptions:
	}
	return next
}

func (e *Engine) runTask(t *task) {
	defer func() {
		close(t.done)
		// The goroutine that is woken last runs first.
		if t.needsCommit || e.loop.Err != nil {
			e.loop.Pipeline.Wake()
		}
	}()
	defer e.recoverPanic(&t.err) // It covers the end of the iteration.
	t.err = e.runIteration(t.change)
}

// runIteration reads the clock, runs change and executes its effects, unless the engine has stopped.
func (e *Engine) runIteration(change func() error) (err error) {
	if e.loop.Err != nil {
		return e.loop.Err
	}
	defer e.graphs.EndIteration()
	defer e.recoverPanic(&err)
	e.options.Panics.StartIteration()
	gap, pause := e.loop.StartIteration()
	e.replication.SetTime(e.loop.Now)
	e.calls.SetTime(e.loop.Now)
	e.detectStall(gap, pause)
	if e.options.BeforeIteration != nil {
		e.options.BeforeIteration()
	}
	err = change()
	e.executeEffects()
	return err
}

// executeEffects runs until no state machine has an effect left.
func (e *Engine) executeEffects() {
	for e.loop.Err == nil {
		if effects := e.calls.Ready(); len(effects) > 0 {
			for _, effect := range effects {
				e.executeCallEffect(effect)
				e.loop.RecordStep()
			}
		} else if ready := e.replication.Ready(); ready != nil {
			e.executeReplication(ready)
		} else if !e.rooms.ConfirmBootstraps() {
			return
		}
	}
}

// submit returns the error of the task's change, or the error that has stopped the engine.
func (e *Engine) submit(t *task) error {
	t.enqueue(e)
	return t.await(e)
}

func (t *task) enqueue(e *Engine) {
	t.done = make(chan struct{})
	select {
	case e.lanes[t.lane] <- t:
	case <-e.stopped:
	}
}

// await follows enqueue, and returns the result of submit.
func (t *task) await(e *Engine) error {
	select {
	case <-t.done:
	case <-e.stopped:
		select {
		case <-t.done:
		default:
			return e.loop.Err
		}
	}
	return t.err
}

// submitGroup calls change with the first indexes below count in one task, each in an iteration of its own, since in a busy
// process each task costs its submitter a pass of the scheduler; see journal/decisions/failures/lock-convoys.md. It stops at the first error.
func (e *Engine) submitGroup(group task, count int, change func(index int) error) (runCount int, duration time.Duration, err error) {
	group.change = func() (err error) {
		for startedAt := e.loop.Now; runCount < count && err == nil && duration < e.taskDuration; runCount++ {
			err = e.runIteration(func() error { return change(runCount) })
			duration = e.options.Clock.Now().Sub(startedAt)
		}
		return err
	}
	err = e.submit(&group)
	return runCount, duration, err
}

// update runs change in an iteration, and has the batch committed.
func (e *Engine) update(change func() error) error {
	return e.submit(&task{lane: controlLane, change: change, needsCommit: true})
}

// stage is update for a change whose writes and effects can wait for the next tick.
func (e *Engine) stage(change func() error) error {
	return e.submit(&task{lane: controlLane, change: change})
}

// GetProgressCount returns a number that grows while the event loop makes progress.
func (e *Engine) GetProgressCount() uint64 { return e.options.Metrics.progressCount.Load() }

// WaitForQueues returns when the peers' messages that are waiting for the event loop have been applied.
func (e *Engine) WaitForQueues() {
	_ = e.submit(&task{lane: peerLane, change: func() error { return nil }}) // A stopped engine has no backlog.
}

// recoverPanic is deferred in each iteration. A panic stops the engine as a failed write does, so the open batch is discarded and
// the next Engine starts as after a crash. One of the page file is a failure of the store.
func (e *Engine) recoverPanic(result *error) {
	switch cause := recover().(type) {
	case nil:
		return
	case *paged.FileError:
		e.loop.CheckStore(cause)
	default:
		stack := debug.Stack()
		suspects, err := e.options.Panics.RecordPanic(cause, stack, e.loop.Now)
		e.options.Logger.Error("the event loop has panicked; report this defect", "cause", cause, "suspects", suspects[:min(len(suspects), maxLoggedSuspectCount)], "stack", string(stack))
		e.loop.Stop(err)
	}
	*result = e.loop.Err
}

// admitInput precedes each input that a caller can repeat.
func (e *Engine) admitInput(caller, kind string) error {
	return e.options.Panics.AdmitInput(panics.Source{Caller: caller, Kind: kind}, e.loop.Now)
}
