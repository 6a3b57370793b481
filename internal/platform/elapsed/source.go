package elapsed

import (
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// Source is what one process knows of the uptimes of boots: its own exactly, and a lower bound for each boot of which it
// has observed a checkpoint. It outlives runs, and is safe for concurrent use.
type Source struct {
	boot Boot

	mutex sync.Mutex // guards uptimesAtEpoch
	// uptimesAtEpoch has the greatest known lower bound of Boot.UptimeAtEpoch for each boot ID.
	uptimesAtEpoch map[uint64]time.Duration
}

// NewSource returns the Source of a process that runs in boot.
func NewSource(boot Boot) *Source {
	return &Source{boot: boot, uptimesAtEpoch: map[uint64]time.Duration{boot.ID: boot.UptimeAtEpoch}}
}

// Observe records that checkpoint was taken before now. That bounds the age of each checkpoint of the same boot, so a
// follower that observes the leader's checkpoints counts the time of a failover.
func (s *Source) Observe(checkpoint Checkpoint, now clock.Time) {
	if checkpoint.reading == 0 || checkpoint.bootID == s.boot.ID {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	observed := checkpoint.uptime - now.Sub(clock.Epoch)
	if known, isKnown := s.uptimesAtEpoch[checkpoint.bootID]; !isKnown || observed > known {
		s.uptimesAtEpoch[checkpoint.bootID] = observed
	}
}

// getAge returns a lower bound of the time from checkpoint to now.
func (s *Source) getAge(checkpoint Checkpoint, now clock.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	uptimeAtEpoch, isKnown := s.uptimesAtEpoch[checkpoint.bootID]
	if !isKnown || checkpoint.reading == 0 {
		return 0
	}
	return max(0, uptimeAtEpoch+now.Sub(clock.Epoch)-checkpoint.uptime)
}

// StartClock returns the Clock of a run that continues from stored, the latest checkpoint of its store.
func (s *Source) StartClock(stored Checkpoint, now clock.Time) *Clock {
	firstReading := max(stored.reading, Epoch).Add(s.getAge(stored, now))
	if stored.bootID != s.boot.ID || stored.reading == 0 {
		stored.gapEnd = firstReading
	}
	return &Clock{source: s, offset: int64(firstReading) - int64(now), firstReading: firstReading, gapEnd: stored.gapEnd}
}
