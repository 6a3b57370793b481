package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxQueuedTaskCount is how many tasks one batch has in edgeLane. In a busy process its goroutine can wait for a core as long as
	// a task takes, and with a single task the event loop would be idle meanwhile.
	maxQueuedTaskCount = 3
	// prefetchedPartCount is how many parts are read ahead. They outlast the queued tasks.
	prefetchedPartCount = 10
	// slowBatchDuration is the time from which a batch that is still being applied holds the grace period (P6). No window bounds
	// its Opens, resumes wait behind them, and the edge can report that only in its next batch.
	slowBatchDuration = 2 * time.Second
)

// edgeBatchRun applies one batch of an edge. Each of its tasks continues where the previous one has stopped.
type edgeBatchRun struct {
	link        *EdgeLink
	batch       *pb.EdgeBatch
	convertTime func(clock.Time) clock.Time
	parts       []*prefetchedPart
	needsCommit bool

	// The fields below belong to the event loop. inputIndex is within a part, whose last step follows its last input.
	partIndex, inputIndex int
	// startedAt is zero before the first step.
	startedAt clock.Time
}

// edgeTask is a task of an edgeBatchRun, and what it has done.
type edgeTask struct {
	task
	inputCount, partCount int
	decided               []joinPin
}

// applyParts must not run in an iteration.
func (r *edgeBatchRun) applyParts() error {
	e, remainingInputCount := r.link.engine, 0
	for _, part := range r.parts {
		remainingInputCount += len(part.inputs)
	}
	var queued []*edgeTask
	for finishedCount, startedCount := 0, 1; finishedCount < len(r.parts); {
		for ; startedCount < min(finishedCount+prefetchedPartCount, len(r.parts)); startedCount++ {
			part := r.parts[startedCount]
			part.reads.Go(func() { part.readFacts(e) })
		}
		if next := r.parts[finishedCount]; finishedCount == 0 && !next.isRead.Load() {
			next.readFacts(e) // A single join wakes no goroutine.
		} else {
			next.reads.Wait()
		}
		for len(queued) < min(1+remainingInputCount/maxPartJoinCount, maxQueuedTaskCount) {
			queued = append(queued, r.enqueueTask())
		}
		oldest := queued[0]
		if err := oldest.await(e); err != nil {
			return err
		}
		r.link.acknowledgeRequests()
		releasePins(oldest.decided)
		for range oldest.partCount {
			r.parts[finishedCount].releaseRooms()
			finishedCount++
		}
		queued, remainingInputCount = slices.Delete(queued, 0, 1), remainingInputCount-oldest.inputCount
	}
	return nil // The tasks that are still queued do nothing.
}

func (r *edgeBatchRun) enqueueTask() *edgeTask {
	e, t := r.link.engine, &edgeTask{task: task{lane: edgeLane, needsCommit: r.needsCommit}}
	t.change = func() (err error) {
		isFirstStep := true
		for startedAt := e.loop.Now; err == nil && r.hasReadyStep() && (isFirstStep || e.options.Clock.Now().Sub(startedAt) < e.taskDuration); isFirstStep = false {
			err = e.runIteration(func() error {
				if isFirstStep && r.startedAt != 0 {
					if e.loop.Now.Sub(r.startedAt) >= slowBatchDuration {
						e.recovery.HoldGrace(e.loop.Now)
					}
					r.link.applyWaitingKeepAlives(r.batch, r.convertTime)
				}
				r.runStep(t)
				return nil
			})
		}
		return err
	}
	t.enqueue(e)
	return t
}

func (r *edgeBatchRun) hasReadyStep() bool {
	return r.partIndex < len(r.parts) && r.parts[r.partIndex].isRead.Load()
}

func (r *edgeBatchRun) runStep(t *edgeTask) {
	l, part := r.link, r.parts[r.partIndex]
	if r.startedAt = cmp.Or(r.startedAt, l.engine.loop.Now); r.inputIndex < len(part.inputs) {
		input := part.inputs[r.inputIndex]
		r.inputIndex, t.inputCount = r.inputIndex+1, t.inputCount+1
		e, startedAt := l.engine, l.engine.loop.Now
		l.handleInput(input, r.convertTime(clock.Time(input.WrittenAtUs)), part)
		switch request := input.GetRequest(); {
		case request.GetJoin().GetIsResume():
			e.executeEffects()
			e.resumeCost.addSample(e.options.Clock.Now().Sub(startedAt))
		case request.GetUpdate() != nil || request.GetJoin() != nil:
			e.executeEffects()
			e.peerPriority.chargeRequest(startedAt, e.options.Clock, e.options.Mirror.IsBehind())
		}
		return
	}
	t.decided, t.partCount = append(t.decided, l.joins.takeDecided(l.edge, part.pins)...), t.partCount+1
	if r.partIndex, r.inputIndex = r.partIndex+1, 0; r.partIndex == len(r.parts) {
		l.engine.calls.FinishBatch(l.edge, r.batch, r.convertTime)
	}
}
