package elapsed

import (
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// maxStatedAge bounds the time that a peer can add to the clock in one start, and so by which a hostile one can shorten retention.
const maxStatedAge = 2 * time.Hour

// Source is what one process knows of the uptimes of boots: its own exactly, and a lower bound for each boot of which it
// has observed a checkpoint or a peer's measurement. It outlives runs, and is safe for concurrent use.
type Source struct {
	boot Boot

	mutex sync.Mutex // guards the fields below
	// uptimesAtEpoch has the greatest known lower bound of Boot.UptimeAtEpoch for each boot ID.
	uptimesAtEpoch map[uint64]time.Duration
	// measured has the last ObservePeer of each peer, with each uptime as of clock.Epoch.
	measured map[string][]Measurement
}

// NewSource returns the Source of a process that runs in boot.
func NewSource(boot Boot) *Source {
	return &Source{boot: boot, uptimesAtEpoch: map[uint64]time.Duration{boot.ID: boot.UptimeAtEpoch}, measured: map[string][]Measurement{}}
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

// ObservePeer records what the server peerName has measured, as of now, of the boots of this one. It takes ownership of measurements.
func (s *Source) ObservePeer(peerName string, measurements []Measurement, now clock.Time) {
	for index := range measurements {
		measurements[index].Uptime -= now.Sub(clock.Epoch)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(measurements) > 0 {
		s.measured[peerName] = measurements
	}
}

// GetBoot returns the boot of the process.
func (s *Source) GetBoot() Boot { return s.boot }

// getAge returns a lower bound of the time from checkpoint to now. isExact means that it lacks at most a network delay.
func (s *Source) getAge(checkpoint Checkpoint, now clock.Time) (age time.Duration, isExact bool) {
	if checkpoint.reading == 0 {
		return 0, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	computeAge := func(uptimeAtEpoch time.Duration) time.Duration {
		return max(0, uptimeAtEpoch+now.Sub(clock.Epoch)-checkpoint.uptime)
	}
	if uptimeAtEpoch, isKnown := s.uptimesAtEpoch[checkpoint.bootID]; isKnown {
		age = computeAge(uptimeAtEpoch)
	}
	if checkpoint.bootID == s.boot.ID {
		return age, true
	}
	for _, measurements := range s.measured {
		for _, measured := range measurements {
			if measured.BootID == checkpoint.bootID {
				stated := computeAge(measured.Uptime)
				age, isExact = max(age, min(stated, maxStatedAge)), isExact || stated <= maxStatedAge && !measured.IsPartial
			}
		}
	}
	return age, isExact
}

// StartClock returns the Clock of a run that continues from stored, the latest checkpoint of its store.
func (s *Source) StartClock(stored Checkpoint, now clock.Time) *Clock {
	return &Clock{source: s, stored: stored, startedAt: now, returned: NewSource(s.boot)}
}
