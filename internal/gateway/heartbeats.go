package gateway

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// Each frame of a node of several states when the next one follows at the latest, so that a device notices the node's
// loss without sending anything. A heartbeat is the frame that is written if no other was. It has no stamp, so it dates and
// confirms nothing. See journal/decisions/failures/node-loss-detection.md.

const (
	// heartbeatTick is how late a heartbeat may be. A longer one makes bursts that overflow a limit on packets.
	heartbeatTick = 25 * time.Millisecond
	// maxHeartbeatDuration ends the heartbeats of a connection whose keep-alive, or the answer to it, is overdue.
	// P6: a device takes any byte for that answer, so they would hide a failure of its own direction.
	maxHeartbeatDuration = limits.KeepAliveInterval + 1500*time.Millisecond
)

// heartbeatWheel is a timing wheel that visits each connection when its heartbeat is due, and at least once in
// limits.MinHeartbeatInterval, since a write can shorten its interval. It is safe for concurrent use.
type heartbeatWheel struct {
	// interval is the time.Duration that frames now state.
	interval atomic.Int64

	mutex sync.Mutex // guards the fields below
	slots [2 * limits.MinHeartbeatInterval / heartbeatTick][]*connection
	// nextTick is the first that is not taken yet, counted from the zero clock.Time.
	nextTick        int
	connectionCount int
}

// enableHeartbeats reports false on a server of one node, whose devices have no other to fail over to.
func (r *reader) enableHeartbeats() bool {
	c := r.connection
	if c.gateway.options.Nodes == nil {
		return false
	}
	now := c.gateway.options.Clock.Now()
	c.outputMutex.Lock()
	c.heartbeatDueAt, c.account = now.Add(limits.MinHeartbeatInterval), r.userID
	c.outputMutex.Unlock()
	c.gateway.heartbeats.addConnection(c, now)
	return true
}

func (w *heartbeatWheel) addConnection(c *connection, visitAt clock.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	slot := &w.slots[max(int(visitAt.Sub(0)/heartbeatTick)+1, w.nextTick)%len(w.slots)]
	*slot = append(*slot, c)
	w.connectionCount++
}

// takeDue removes the connections whose visit is due, and returns the number of all.
func (w *heartbeatWheel) takeDue(now clock.Time) (due []*connection, connectionCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lastTick := int(now.Sub(0) / heartbeatTick)
	for w.nextTick = max(w.nextTick, lastTick+1-len(w.slots)); w.nextTick <= lastTick; w.nextTick++ {
		slot := &w.slots[w.nextTick%len(w.slots)]
		due, *slot = append(due, *slot...), nil
	}
	connectionCount = w.connectionCount
	w.connectionCount -= len(due)
	return due, connectionCount
}

// runHeartbeats writes them until ctx ends. They never wait for the budget, which instead sets the interval of later ones.
func (g *Gateway) runHeartbeats(ctx context.Context) {
	options, wheel := &g.options, &g.heartbeats
	for clock.WaitForTick(ctx, options.Clock, heartbeatTick) == nil {
		due, connectionCount := wheel.takeDue(options.Clock.Now())
		wheel.interval.Store(int64(options.Budget.GetHeartbeatInterval(connectionCount)))
		writeCount := 0
		for _, c := range due {
			visitAt, isWritten := c.writeDueHeartbeat()
			if visitAt != 0 {
				wheel.addConnection(c, visitAt)
			}
			if isWritten {
				writeCount++
			}
		}
		options.Budget.Spend(writeCount)
		g.metrics.heartbeats.Add(float64(writeCount))
	}
}

// writeDueHeartbeat returns when to call it again, or zero if the connection has closed.
func (c *connection) writeDueHeartbeat() (visitAt clock.Time, isWritten bool) {
	c.writeOutput(func(output *bytes.Buffer) (err error) {
		now := c.gateway.options.Clock.Now()
		visitAt = now.Add(limits.MinHeartbeatInterval)
		if now < c.heartbeatDueAt {
			visitAt = min(visitAt, c.heartbeatDueAt)
			return nil
		}
		c.timingMutex.Lock()
		isAnswered := now.Sub(min(c.lastFrameAt, c.lastCreatedAt)) < maxHeartbeatDuration
		c.timingMutex.Unlock()
		// The bytes of a full socket serve as heartbeats.
		if isWritten = isAnswered && !c.isDraining; isWritten {
			c.gateway.options.Budget.ObserveWrite(c.account, c, now)
			_, err = c.codec.writeFrame(output, outboundFrame{heartbeatInterval: c.renewHeartbeat(now)})
		}
		return err
	})
	return visitAt, isWritten
}

// renewHeartbeat returns the interval for a frame that is written now, or zero without heartbeats. It needs outputMutex.
func (c *connection) renewHeartbeat(now clock.Time) time.Duration {
	if c.heartbeatDueAt == 0 {
		return 0
	}
	interval := max(time.Duration(c.gateway.heartbeats.interval.Load()), limits.MinHeartbeatInterval)
	c.heartbeatDueAt = now.Add(interval)
	return interval
}
