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
}

// AllowEviction lets the Listener of connection close it when that is at its limit, once delay has passed. It first
// calls onEviction, which must not block. It replaces an earlier call, and does nothing after ForbidEviction or Close, or without a Listener.
func AllowEviction(connection net.Conn, delay time.Duration, onEviction func()) {
	updateEvictionSet(connection, func(set *evictionSet, c *Conn) {
		if !c.isEvictionForbidden {
			set.candidates[c] = evictionCandidate{time.Now().Add(delay), onEviction}
		}
	})
}

// SuspendEviction undoes AllowEviction until its next call.
func SuspendEviction(connection net.Conn) {
	updateEvictionSet(connection, func(set *evictionSet, c *Conn) { delete(set.candidates, c) })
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
	for c, onEviction := range s.findEvictable(time.Now()) {
		onEviction()
		_ = c.Close() // It fails only if c is closed already.
	}
}

func (s *evictionSet) findEvictable(now time.Time) map[*Conn]func() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Before(s.nextScanAt) {
		return nil
	}
	s.nextScanAt = now.Add(evictionInterval)
	evictable := map[*Conn]func(){}
	for c, candidate := range s.candidates {
		if !now.Before(candidate.evictableAt) {
			evictable[c] = candidate.onEviction
		}
	}
	return evictable
}
