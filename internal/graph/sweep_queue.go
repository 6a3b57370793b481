package graph

// maxSweepPageCount bounds the pages that one tick examines, and so its time to about 1 ms.
const maxSweepPageCount = 2048

// sweepQueue visits a graph with resident pages only in the ticks in which one of them is due. After a load every graph has
// some, and a visit costs several cache misses. Its methods need an iteration.
type sweepQueue struct {
	tickCount int
	// wheel has the graphs by their due tick, modulo its length. due has those whose tick has come, in order.
	wheel [idleSweepCount][]queuedSweep
	due   []queuedSweep
}

type queuedSweep struct {
	graph *Graph
	// queuedAtTick is the sweepQueue.tickCount of addGraph.
	queuedAtTick int
}

// addGraph needs the lock of g. It ignores a graph that is queued, or has no resident page.
func (q *sweepQueue) addGraph(g *Graph) {
	if !g.isSweepQueued && !g.isClosed && !g.pages.IsEmpty() {
		index := (q.tickCount + 1 + g.pages.CountIdleSweeps()) % len(q.wheel)
		g.isSweepQueued, q.wheel[index] = true, append(q.wheel[index], queuedSweep{g, q.tickCount})
	}
}

// sweepDueGraphs is one tick. With isOverCap, every graph is due.
func (q *sweepQueue) sweepDueGraphs(isOverCap bool) {
	q.tickCount++
	for index, graphs := range q.wheel {
		if isOverCap || index == q.tickCount%len(q.wheel) {
			q.due, q.wheel[index] = append(q.due, graphs...), nil
		}
	}
	for sweepLimit := maxSweepPageCount; sweepLimit > 0 && len(q.due) > 0; {
		next, g := q.due[0], q.due[0].graph
		q.due[0], q.due = queuedSweep{}, q.due[1:]
		g.acquire()
		if g.isSweepQueued = false; !g.isClosed { // EndIteration queues the graph again.
			g.pages.SkipSweeps(q.tickCount - next.queuedAtTick - 1)
			sweepLimit -= max(g.pages.Sweep(sweepLimit), 1)
			g.pages.TrimFully()
		}
	}
}
