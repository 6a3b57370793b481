package store

import (
	"sync"
	"time"
)

// A round that has waited for an fsync of at least minSlowSyncDuration starts syncDelay after it.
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
}

type syncRound struct {
	// done is closed when err and duration are valid.
	done     chan struct{}
	err      error
	duration time.Duration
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
		if <-previous.done; previous.duration >= minSlowSyncDuration {
			time.Sleep(syncDelay)
		}
	}
	g.mutex.Lock()
	g.running, g.next = round, nil
	g.mutex.Unlock()

	startedAt := time.Now()
	round.err = runSync()
	round.duration = time.Since(startedAt)
	g.mutex.Lock()
	g.running = nil
	g.mutex.Unlock()
	close(round.done)
	return round.err
}
