package engine

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// One event can cost time in proportion to its graph. A large graph therefore does that work in a task: a
// coroutine that runs only under the mutex, and that is suspended until the next tick once the hold has no
// time left. Meanwhile the call goes on, peers' control events wait, and local ones get a *busyError,
// except those of local_exclusions.go.

// maxSuspendedUnitCount is the size of the graphs of one class, together, from which no further task
// starts for a peer. A suspended task holds memory in proportion to its graph.
const maxSuspendedUnitCount = 1 << 18

// taskClasses has an engine's tasks by size class, so that no graph delays a much smaller one.
type taskClasses [32]struct {
	count int
	// queue has the graphs whose peers' events wait for a task, in their order of turns.
	queue []*controlGraph
}

// getSizeClass is equal for graphs within a factor of 4.
func (g *controlGraph) getSizeClass() int { return bits.Len(uint(g.usage.totalCount)) / 2 }

// countFreeTasks returns how many more tasks of the graph's class may start for peers. Each graph counts with
// the geometric mean size of its class, or peers could take the task of a local request through smaller graphs.
func (g *controlGraph) countFreeTasks() int {
	return max(maxSuspendedUnitCount>>(2*g.getSizeClass()), 1) - g.taskClasses[g.getSizeClass()].count
}

// canStartLocalTask lets a local request exceed maxSuspendedUnitCount by one task.
func (g *controlGraph) canStartLocalTask() bool { return !g.usage.isLarge() || g.countFreeTasks() >= 0 }

// requestPeerTask reports whether a task may start for peers' events. If not, the graph keeps its position in
// the queue for as long as it could start one.
func (g *controlGraph) requestPeerTask() bool {
	if !g.usage.isLarge() {
		return true
	}
	class := &g.taskClasses[g.getSizeClass()]
	class.queue = slices.DeleteFunc(class.queue, func(queued *controlGraph) bool {
		return !queued.canAdvance() || queued.getSizeClass() != g.getSizeClass()
	})
	if !slices.Contains(class.queue, g) {
		class.queue = append(class.queue, g)
	}
	index := slices.Index(class.queue, g)
	if index >= g.countFreeTasks() {
		return false
	}
	class.queue = slices.Delete(class.queue, index, index+1)
	return true
}

// isTaskContended reports whether the graph has a task for which another graph may be waiting.
func (g *controlGraph) isTaskContended() bool {
	return g.isBusy() && len(g.taskClasses[g.tasks.sizeClass].queue) > 0
}

type graphTasks struct {
	sizeClass int
	// resume and stop are nil unless a task has started and not ended.
	resume func() (struct{}, bool)
	stop   func()
	// reservation is set from a local request's busyError until the tick after the task's end. No further
	// event of a peer starts meanwhile, so that peers cannot delay a request by more than one event.
	reservation *busyError
	// localBody is the local event for which the task started, until it is attached.
	localBody *pb.Event
	// localExclusions is the unattached part of a chain of local events. chainParent is the parent of that part.
	localExclusions []*event.Event
	chainParent     event.ID
}

// taskCancellation is the panic value that unwinds a cancelled task.
type taskCancellation struct{}

func (g *controlGraph) isBusy() bool     { return g.tasks != nil && g.tasks.resume != nil }
func (g *controlGraph) isReserved() bool { return g.tasks != nil && g.tasks.reservation != nil }

func (g *controlGraph) endReservation() {
	if g.tasks != nil {
		g.tasks.reservation = nil
	}
}

// checkIdle returns a *busyError while a task is suspended.
func (g *controlGraph) checkIdle(roomID string) error {
	if !g.isBusy() {
		return nil
	}
	if !g.isReserved() {
		g.tasks.reservation = newBusyError(roomID)
	}
	return g.tasks.reservation
}

// runTask starts work, which has ended afterwards unless isBusy holds. The graph must not be busy.
func (g *controlGraph) runTask(hasTime func() bool, work func()) {
	if g.hasTime = hasTime; !g.usage.isLarge() {
		work()
		return
	}
	g.tasks = &graphTasks{sizeClass: g.getSizeClass()}
	g.taskClasses[g.tasks.sizeClass].count++
	g.tasks.resume, g.tasks.stop = iter.Pull(func(suspend func(struct{}) bool) {
		defer func() {
			g.Yield = nil
			if recovered := recover(); recovered != nil && recovered != (taskCancellation{}) {
				panic(recovered)
			}
		}()
		g.Yield = func() {
			if g.hasTime() {
				return
			}
			yield := g.Yield
			if g.Yield = nil; !suspend(struct{}{}) {
				panic(taskCancellation{})
			}
			g.Yield = yield
		}
		work()
		g.attachLocalExclusions()
	})
	g.resumeTask(hasTime)
}

// yieldTask calls Yield, if it is set.
func (g *controlGraph) yieldTask() {
	if g.Yield != nil {
		g.Yield()
	}
}

func (g *controlGraph) resumeTask(hasTime func() bool) {
	g.hasTime = hasTime
	if _, isSuspended := g.tasks.resume(); !isSuspended {
		g.endTask()
	}
}

// endTask ends the task, if there is one. If that was suspended, the graph is unusable afterwards.
func (g *controlGraph) endTask() {
	if !g.isBusy() {
		return
	}
	g.tasks.stop()
	g.taskClasses[g.tasks.sizeClass].count--
	if g.tasks.resume, g.tasks.stop = nil, nil; g.isReserved() {
		close(g.tasks.reservation.done)
	}
}

// prepare is Prepare within hasTime. After a *busyError, the caller must not use body again.
func (g *controlGraph) prepare(body *pb.Event, hasTime func() bool) error {
	if !isExcludingKind(body) {
		return g.prepareInTask(body, hasTime)
	}
	prepared := proto.CloneOf(body) // A suspended task writes to it later.
	err := g.prepareInTask(prepared, hasTime)
	if err == nil {
		body.ControlParents, body.CreatedAtMs = prepared.ControlParents, prepared.CreatedAtMs
	} else if g.isBusy() && g.prepareExclusion(body) {
		return nil
	}
	return err
}

func (g *controlGraph) prepareInTask(body *pb.Event, hasTime func() bool) error {
	err := g.checkIdle(body.RoomId)
	if err != nil {
		return err
	}
	if !g.canStartLocalTask() {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, retryDelay, "the server is computing the state of other rooms as large as %s", body.RoomId)
	}
	g.runTask(hasTime, func() { err = g.Prepare(body) })
	return cmp.Or(g.checkIdle(body.RoomId), err)
}
