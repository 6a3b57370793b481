package store

import (
	"sync"
	"time"
)

// No round starts within syncDelay after an fsync of at least minSlowSyncDuration.
const (
	minSlowSyncDuration = 500 * time.Millisecond
	syncDelay           = 25 * time.Millisecond
)

// syncGroup makes callers share fsyncs. Pebble starts the next fsync as soon as one ends, so a caller that was waiting for
// that one just misses it. Two such callers would alternate, and each would wait for two fsyncs every time.
type syncGroup struct {
	mutex sync.Mutex
	// running is the round whose fsync runs, and next the one that callers still join. Either may be nil.
	running, next *syncRound
	// delayedUntil is the end of the last syncDelay.
	delayedUntil time.Time
}

type syncRound struct {
	// done is closed when err is valid.
	done chan struct{}
	err  error
}

// runShared returns the result of a call of runSync that began after this call.
func (g *syncGroup) runShared(runSync func() error) error {
	g.mutex.Lock()
	if joined := g.next; joined != nil {
		g.mutex.Unlock()
		<-joined.done
		return joined.err
	}
	previous, round := g.running, &syncRound{done: make(chan struct{})}
	g.next = round
	g.mutex.Unlock()

	if previous != nil {
		<-previous.done
	}
	g.mutex.Lock()
	if delay := time.Until(g.delayedUntil); delay > 0 {
		g.mutex.Unlock()
		time.Sleep(delay)
		g.mutex.Lock()
	}
	g.running, g.next = round, nil
	g.mutex.Unlock()

	startedAt := time.Now()
	round.err = runSync()
	g.mutex.Lock()
	if time.Since(startedAt) >= minSlowSyncDuration {
		g.delayedUntil = time.Now().Add(syncDelay)
	}
	g.running = nil
	g.mutex.Unlock()
	close(round.done)
	return round.err
}
