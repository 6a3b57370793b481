package tcp

import (
	"net"
	"sync"
	"time"
)

// evictionInterval is the least time between two scans of an evictionSet.
const evictionInterval = 100 * time.Millisecond

// evictionSet holds the open connections that a Listener may close at its limit. It is safe for concurrent use.
type evictionSet struct {
	mutex      sync.Mutex
	candidates map[*Conn]evictionCandidate
	nextScanAt time.Time
}

type evictionCandidate struct {
	evictableAt time.Time
	onEviction  func()
	// minSilence is zero, or the argument of AllowEvictionAfterSilence.
	minSilence time.Duration
}

// AllowEviction lets the Listener of connection close it when that is at its limit, once delay has passed. It first
// calls onEviction, which must not block. It replaces an earlier call, and does nothing after ForbidEviction or Close, or without a Listener.
func AllowEviction(connection net.Conn, delay time.Duration, onEviction func()) {
	setCandidate(connection, evictionCandidate{evictableAt: time.Now().Add(delay), onEviction: onEviction})
}

// AllowEvictionAfterSilence is AllowEviction for the time in which the kernel has received no data for minSilence. Only Linux reports that.
func AllowEvictionAfterSilence(connection net.Conn, minSilence time.Duration) {
	setCandidate(connection, evictionCandidate{evictableAt: time.Now().Add(minSilence), onEviction: func() {}, minSilence: minSilence})
}

func setCandidate(connection net.Conn, candidate evictionCandidate) {
	updateEvictionSet(connection, func(set *evictionSet, c *Conn) {
		if !c.isEvictionForbidden {
			set.candidates[c] = candidate
		}
	})
}

// ForbidEviction undoes AllowEviction permanently.
func ForbidEviction(connection net.Conn) {
	updateEvictionSet(connection, func(set *evictionSet, c *Conn) {
		c.isEvictionForbidden = true
		delete(set.candidates, c)
	})
}

func updateEvictionSet(connection net.Conn, update func(*evictionSet, *Conn)) {
	if c, isTCP := connection.(*Conn); isTCP && c.listener != nil {
		set := &c.listener.evictions
		set.mutex.Lock()
		defer set.mutex.Unlock()
		update(set, c)
	}
}

// evictConnections closes every connection whose delay has passed, so that one scan serves many accepts.
func (s *evictionSet) evictConnections() {
	for c, candidate := range s.findEvictable(time.Now()) {
		if candidate.minSilence > 0 {
			if silence, isKnown := c.GetInputSilence(); !isKnown || silence < candidate.minSilence || HasInput(c) {
				s.postponeEviction(c, candidate.minSilence-silence)
				continue
			}
		}
		candidate.onEviction()
		_ = c.Close() // It fails only if c is closed already.
	}
}

// postponeEviction saves the system calls for c until it can have been silent for long enough.
func (s *evictionSet) postponeEviction(c *Conn, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if candidate := s.candidates[c]; candidate.minSilence > 0 {
		candidate.evictableAt = time.Now().Add(delay)
		s.candidates[c] = candidate
	}
}

func (s *evictionSet) findEvictable(now time.Time) map[*Conn]evictionCandidate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Before(s.nextScanAt) {
		return nil
	}
	s.nextScanAt = now.Add(evictionInterval)
	evictable := map[*Conn]evictionCandidate{}
	for c, candidate := range s.candidates {
		if !now.Before(candidate.evictableAt) {
			evictable[c] = candidate
		}
	}
	return evictable
}
