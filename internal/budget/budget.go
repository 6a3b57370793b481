// Package budget shares the packets that a host can send among the work for its devices: writes, handshakes and
// new joins.
//
// All work is charged to one token bucket. Its rate falls when the host loses packets or lacks CPU time, and rises
// otherwise (feedback.go), and a sudden load starts below it (burst.go). While tokens last, nothing waits. When they run out, work queues by Class, and the time
// that writes wait is called the pace. A queued write sends whatever its device lacks when it finally runs, so a
// longer queue means fewer writes and not a growing backlog. New work also needs spare CPU time (reserve.go). See
// journal/decisions/failures/packet-budget.md.
package budget

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/cpu"
)

// Class is the priority of work, highest first.
type Class int

const (
	// Confirmation is a write that a key's validity or a ban waits for.
	Confirmation Class = iota
	// Key is a write that a deadline waits for: rotated keys, and all that a joining or resuming device gets.
	Key
	// Resume is the handshake of a device that holds a lease.
	Resume
	// Update is any other write. At worst it goes with the answer to the device's next keep-alive.
	Update
	// Request is the handshake of a connection that is no device's, such as a moderator's or a health check.
	Request
	// Handshake is that of any other connection.
	Handshake
	// Join is a new membership. It spends no tokens, but is admitted only if the writes that it causes fit the
	// queue.
	Join
	// Redial is the signal that ends the backoff of a joiner whose handshake was refused. It has no minimum share.
	Redial
	classCount
)

func (c Class) isUnmarkedHandshake() bool { return c == Request || c == Handshake || c == Redial }

// minShares keep each class from starving: up to that fraction of the rate, its tasks run even without tokens. No
// task has a deadline after which it runs anyway, because packets beyond the rate would be lost, and TCP's
// retransmission timeouts are longer than any queue here.
var minShares = [classCount]float64{Confirmation: 0.1, Key: 0.2, Resume: 0.2, Update: 0.02, Request: 0.03, Handshake: 0.05, Join: 0.05}

const (
	// MaxPace is the longest wait of writes that a Status states.
	MaxPace = time.Second
	// maxJoinPace is the longest wait of writes that admitting a join may cause. The rest of MaxPace is left to
	// key rotations and resumes.
	maxJoinPace = MaxPace / 2
	// maxJoinWait is the wait of writes at which joins lose their minimum share too. A join needs three
	// consecutive writes, and must complete within the 10 s of P5.
	maxJoinWait = 2 * MaxPace
	// maxPromptHandshakeWait is the wait after which a Handshake yields to later ones. P5: a joiner needs up to five round
	// trips and two writes more for its roster or its retry hint, whereas a refused handshake is a hint itself.
	maxPromptHandshakeWait = 3 * time.Second
	// maxHandshakeWait is the wait after which a Handshake is refused when it is scheduled. It is P5's 10 s less four round trips of 1 s,
	// the join's own wait of 1 s, and MaxPace.
	maxHandshakeWait = 4 * time.Second
	// burstDuration is the size of the bucket, and maxDebtDuration how far it can be overdrawn. Both are
	// multiplied by the rate.
	burstDuration   = 20 * time.Millisecond
	maxDebtDuration = 200 * time.Millisecond
	// maxRequestLateness is the delay of a dispatcher that costs Request none of its minimum share. That burst fits the bucket.
	maxRequestLateness = 500 * time.Millisecond
	// dispatchInterval is how often queued tasks are reconsidered.
	dispatchInterval = 2 * time.Millisecond
	// A dispatcher starts another after each dispatchGroupSize tasks, since one thread makes only 25,000 writes a second.
	dispatchGroupSize = 32
)

// Task is work that waits to be scheduled. Run must not block.
type Task interface{ Run() }

type queuedTask struct {
	task     Task
	cost     float64
	queuedAt clock.Time
}

type queue struct {
	tasks []queuedTask
	// guaranteedAt is when minShares next lets a task run.
	guaranteedAt clock.Time
}

// Options configure a Budget.
type Options struct {
	// MaxRate is the operator's ceiling in packets a second, or zero.
	MaxRate int
	// WaitForBacklog returns when the process has read the input that preceded the call, and WaitForCore when the core has
	// handled its own. Either may be nil.
	WaitForBacklog, WaitForCore func()
	// ReadCPUUsage is called by Run. It may be nil.
	ReadCPUUsage func() cpu.Usage
	Clock        clock.Clock
}

// Budget is safe for concurrent use. It needs Run for its feedback.
type Budget struct {
	options                                     Options
	losses                                      lossSampler
	resumeHandshakeCount, unansweredResumeCount atomic.Int64

	// mutex guards the fields below.
	mutex                    sync.Mutex
	controller               controller
	burst                    burstLimit
	cpu                      cpuAccount
	deviceCount, absentCount int
	tokens                   float64
	// admittedCost is the estimated packets of recently admitted joins, whose writes may not be queued yet. It
	// decreases at the bucket's rate.
	admittedCost float64
	refilledAt   clock.Time
	// spentCount is the packets since the last measurement.
	spentCount float64
	// busyAt is the time from which the process counts as short of CPU time. Each timely measurement postpones it.
	busyAt clock.Time
	queues [classCount]queue
	// dispatcherCount is the calls of dispatchTasks that are running or scheduled.
	dispatcherCount int
}

// New returns a Budget.
func New(options Options) *Budget {
	b := &Budget{options: options, controller: newController(float64(options.MaxRate)), burst: burstLimit{peakRate: minBurstRate}, refilledAt: options.Clock.Now(), busyAt: never}
	b.tokens = b.controller.rate * burstDuration.Seconds()
	return b
}

const never = clock.Time(1<<63 - 1)

// Spend charges for packets that could not wait. A negative packetCount is a refund.
func (b *Budget) Spend(packetCount int) {
	if packetCount != 0 {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.spend(float64(packetCount))
	}
}

func (b *Budget) spend(cost float64) {
	b.tokens = max(b.tokens-cost, -b.getRate()*maxDebtDuration.Seconds())
	b.spentCount += cost
}

// Submit charges cost packets and runs task. If the budget allows, task runs at once on the caller's goroutine,
// and otherwise later on one of the budget's.
func (b *Budget) Submit(class Class, cost int, task Task, now clock.Time) {
	queued := queuedTask{task: task, cost: float64(cost), queuedAt: now}
	b.mutex.Lock()
	b.refill(now)
	b.controller.hasReturningDevices = b.controller.hasReturningDevices || class == Resume
	isAdmitted := len(b.queues[class].tasks) == 0 && b.admitTask(class, queued, now)
	if !isAdmitted {
		b.queues[class].tasks = append(b.queues[class].tasks, queued)
		if b.dispatcherCount == 0 {
			b.dispatcherCount = 1
			clock.AfterFunc(b.options.Clock, b.getDispatchInterval(), b.dispatchTasks)
		}
	}
	b.mutex.Unlock()
	if isAdmitted {
		task.Run()
	}
}

// waiter is a Task that wakes a goroutine. One whose context has ended is dropped from its queue at no cost.
type waiter struct {
	ctx      context.Context
	admitted chan struct{}
}

func (w waiter) Run() { close(w.admitted) }

var errLateHandshake = fmt.Errorf("the handshake has waited for over %v: %w", maxHandshakeWait, context.DeadlineExceeded)

// Wait returns when the caller is scheduled, or with the error of ctx. For a Handshake that is scheduled too late, it returns
// an error that wraps context.DeadlineExceeded.
func (b *Budget) Wait(ctx context.Context, class Class, cost int) error {
	waiting, queuedAt := waiter{ctx: ctx, admitted: make(chan struct{})}, b.options.Clock.Now()
	b.Submit(class, cost, waiting, queuedAt)
	select {
	case <-waiting.admitted:
		// P6: the handshake may be an absent device's, whose grace period could end before its redial.
		if class == Handshake && b.options.Clock.Now().Sub(queuedAt) > maxHandshakeWait && !b.hasAbsentDevices() {
			return errLateHandshake
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *Budget) hasAbsentDevices() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.absentCount > 0
}

// getRate returns the rate of the token bucket.
func (b *Budget) getRate() float64 { return min(b.controller.rate, b.burst.getRate()) }

func (b *Budget) getBucketSize() float64 {
	return min(b.controller.rate*burstDuration.Seconds(), max(b.burst.getRate()*burstDuration.Seconds(), minBurstSize))
}

func (b *Budget) refill(now clock.Time) {
	if now > b.refilledAt {
		earned := b.getRate() * now.Sub(b.refilledAt).Seconds()
		b.tokens = min(b.tokens+earned, b.getBucketSize())
		b.admittedCost, b.refilledAt = max(b.admittedCost-earned, 0), now
	}
}

// admitTask reports whether first, the first task of class, may run now, and if so charges its cost.
func (b *Budget) admitTask(class Class, first queuedTask, now clock.Time) (isAdmitted bool) {
	if class == Join {
		isAdmitted = now < b.busyAt && b.hasSpareCPU(0) && b.estimateResumeBacklog() < maxJoinPace && b.getLongestWait(now) < maxJoinWait &&
			(b.hasCapacityForJoin(first.cost, now) || b.takeGuaranteedShare(class, first, now))
		if isAdmitted {
			b.admittedCost += first.cost
			b.burst.observeJoin()
			b.cpu.chargeAdmission()
		}
		return isAdmitted
	}
	isAdmitted = (b.tokens > 0 && !b.isOutranked(class, now)) || (class != Redial && b.takeGuaranteedShare(class, first, now))
	if isAdmitted {
		b.spend(first.cost)
	}
	if isAdmitted && class.isUnmarkedHandshake() {
		b.cpu.chargeAdmission()
	}
	return isAdmitted
}

// takeGuaranteedShare reports whether first may run within the minimum share of class, and if so uses that share.
// It spaces tasks evenly, because a host that is short of packets would lose a burst.
func (b *Budget) takeGuaranteedShare(class Class, first queuedTask, now clock.Time) (isAdmitted bool) {
	own := &b.queues[class]
	rate, isCPUShort := b.getRate(), b.isCPUExhausted()
	// A shortage of CPU time lowers the rate in order to merge writes, which must not delay a moderator's connection.
	if class == Request && b.controller.shortage == CPUShortage && b.cpu.usage.Capacity > 0 {
		rate, isCPUShort = max(rate, cmp.Or(b.controller.knownRate, b.controller.ceiling)), true
	}
	spacing := time.Duration(first.cost / (minShares[class] * rate) * float64(time.Second))
	if class.isUnmarkedHandshake() && isCPUShort {
		spacing = max(spacing, b.cpu.getAdmissionSpacing(minShares[class]))
	}
	// A task that has only just arrived waits for its spacing, so a short queue cannot bypass the budget.
	dueAt := max(own.guaranteedAt, first.queuedAt).Add(spacing)
	if now < dueAt {
		return false
	}
	maxLateness := burstDuration
	if class == Request {
		maxLateness = maxRequestLateness
	}
	own.guaranteedAt = max(dueAt, now.Add(-maxLateness))
	return true
}

func (b *Budget) isOutranked(class Class, now clock.Time) bool {
	if (class == Key || class == Resume) && b.areResumesAhead(now) {
		return class == Key || len(b.queues[Confirmation].tasks) > 0
	}
	for higher := range class {
		if len(b.queues[higher].tasks) > 0 {
			return true
		}
	}
	return class.isUnmarkedHandshake() && (now >= b.busyAt || b.isCPUExhausted())
}

// hasCapacityForJoin reports whether writes would wait less than maxJoinPace after a join of this cost. A join
// that alone exceeds that passes once the cost of earlier joins has drained, so that it cannot starve.
func (b *Budget) hasCapacityForJoin(cost float64, now clock.Time) bool {
	allowance := b.controller.rate * (maxJoinPace - b.getPace(now) - b.estimateResumeBacklog()).Seconds()
	return allowance > 0 && (b.admittedCost == 0 || b.admittedCost+cost <= allowance)
}

func (b *Budget) getPace(now clock.Time) time.Duration { return min(b.getLongestWait(now), MaxPace) }

// getLongestWait returns how long the oldest resume, key or update has waited.
func (b *Budget) getLongestWait(now clock.Time) (wait time.Duration) {
	for _, class := range [...]Class{Resume, Key, Update} {
		wait = max(wait, b.getWait(class, now))
	}
	return wait
}

// getDispatchInterval returns the time until queued tasks are reconsidered. It is longer while CPU time is short,
// because 500 wake-ups a second cost 5% of a core.
func (b *Budget) getDispatchInterval() time.Duration {
	if b.isCPUExhausted() {
		return burstDuration
	}
	return dispatchInterval
}

// dispatchTasks runs the tasks that admitTask admits.
func (b *Budget) dispatchTasks() {
	runCount := 0
	for task := b.takeTask(); task != nil; task = b.takeTask() {
		task.Run()
		runCount++
		if runCount%dispatchGroupSize == 0 {
			b.addDispatcher()
		}
	}
}

// addDispatcher starts another dispatcher, up to half of GOMAXPROCS. The other threads are left to the core, the
// links and the devices' input.
func (b *Budget) addDispatcher() {
	maxCount := (runtime.GOMAXPROCS(0) + 1) / 2
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.dispatcherCount < maxCount {
		b.dispatcherCount++
		go b.dispatchTasks()
	}
}

// takeTask returns the next task that may run. If it returns nil, the calling dispatcher must exit. The last
// dispatcher then schedules the next dispatch, if tasks remain.
func (b *Budget) takeTask() Task {
	now := b.options.Clock.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refill(now)
	isEmpty := true
	for class := range classCount {
		waiting := &b.queues[class]
		for len(waiting.tasks) > 0 && isAbandoned(waiting.tasks[0].task) {
			waiting.removeFirst()
		}
		isAdmitted := len(waiting.tasks) > 0 && b.admitTask(class, waiting.tasks[0], now)
		if isAdmitted && class == Handshake {
			return waiting.removeFirstSince(now.Add(-maxPromptHandshakeWait))
		}
		if isAdmitted {
			return waiting.removeFirst()
		}
		isEmpty = isEmpty && len(waiting.tasks) == 0
	}
	if isEmpty || b.dispatcherCount > 1 {
		b.dispatcherCount--
	} else {
		clock.AfterFunc(b.options.Clock, b.getDispatchInterval(), b.dispatchTasks)
	}
	return nil
}

func isAbandoned(task Task) bool {
	waiting, isWaiter := task.(waiter)
	return isWaiter && waiting.ctx.Err() != nil
}

func (q *queue) removeFirst() Task {
	first := q.tasks[0].task
	q.tasks[0].task, q.tasks = nil, q.tasks[1:]
	if len(q.tasks) == 0 {
		q.tasks = nil
	}
	return first
}

// removeFirstSince removes the first task that was queued at since or later, or else the last task.
func (q *queue) removeFirstSince(since clock.Time) Task {
	index := sort.Search(len(q.tasks)-1, func(index int) bool { return q.tasks[index].queuedAt >= since })
	selected := q.tasks[index]
	copy(q.tasks[1:], q.tasks[:index])
	q.tasks[0] = selected
	return q.removeFirst()
}

// Status describes a Budget.
type Status struct {
	// Rate is in packets a second. A sudden load starts at a lower one.
	Rate float64
	// Pace is how long writes wait.
	Pace time.Duration
	// WaitingJoinCount may include joins that have just given up.
	WaitingJoinCount int
	// HasLateHandshakes is set while a connection that may be a device's has waited for over lateResumeWait.
	HasLateHandshakes bool
	// RestartDuration is how long all devices would take to resume.
	RestartDuration time.Duration
	// Shortage is CPUShortage if IsCPUExhausted, CoreShortage if that applies, and otherwise what last lowered the rate.
	Shortage Shortage
	// IsCPUExhausted is the result of Budget.IsCPUExhausted.
	IsCPUExhausted bool
}

// GetStatus returns the present Status.
func (b *Budget) GetStatus() Status {
	now := b.options.Clock.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	status := Status{
		Rate: b.controller.rate, Pace: b.getPace(now), WaitingJoinCount: len(b.queues[Join].tasks),
		RestartDuration: b.estimateResumeDuration(b.deviceCount), Shortage: b.controller.shortage, IsCPUExhausted: b.isCPUExhausted(),
		HasLateHandshakes: max(b.getWait(Resume, now), b.getWait(Handshake, now)) > lateResumeWait,
	}
	if status.IsCPUExhausted {
		status.Shortage = CPUShortage
	} else if hasSpareRate := status.Pace < burstDuration && b.controller.countSinceShortage >= shortagePauseCount; hasSpareRate && (now >= b.busyAt || b.unansweredResumeCount.Load() > 0) {
		status.Shortage = CoreShortage
	}
	return status
}
