package tcp

import (
	"testing"
	"time"
)

// With HTTP/2, a user's request can share a connection with the admin's backup.
func TestAllowEvictionDoesNotUndoForbidEviction(t *testing.T) {
	listener := NewListener(nil)
	forbidden, allowed := &Conn{listener: listener}, &Conn{listener: listener}
	ForbidEviction(forbidden)
	AllowEviction(forbidden, 0, func() {})
	AllowEviction(allowed, 0, func() {})
	if evictable := listener.evictions.findEvictable(time.Now()); len(evictable) != 1 || evictable[allowed].onEviction == nil {
		t.Errorf("the evictable connections are %v, expected only %p", evictable, allowed)
	}
}
