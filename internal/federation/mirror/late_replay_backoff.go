package mirror

import (
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	initialLateReplayDelay = time.Minute
	maxLateReplayDelay     = 24 * time.Hour
)

// LateReplayBackoff spaces the runs that one peer ends with ErrLateRecords. A peer ends a run only once it has served all that it
// lists, so an honest one seldom has more. A malicious one could withhold the rest anyway, so the wait gives it no further power.
//
// It must outlive the runs. It is safe for concurrent use, and its zero value delays nobody.
type LateReplayBackoff struct {
	mutex  sync.Mutex
	byPeer map[string]lateReplay
}

type lateReplay struct {
	replayedAt clock.Time
	delay      time.Duration
}

// recordReplay doubles the delay of each of sources.
func (b *LateReplayBackoff) recordReplay(sources []string, now clock.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.byPeer == nil {
		b.byPeer = make(map[string]lateReplay)
	}
	for _, name := range sources {
		b.byPeer[name] = lateReplay{now, min(max(2*b.byPeer[name].delay, initialLateReplayDelay), maxLateReplayDelay)}
	}
}

// isDeferred reports whether the records of peer may neither end a run nor prolong a recovery that needs none of them.
func (b *LateReplayBackoff) isDeferred(peer string, now clock.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	last, hasReplayed := b.byPeer[peer]
	return hasReplayed && now.Sub(last.replayedAt) < last.delay
}
