package client

import (
	"sync"
	"time"
)

// silenceTimer measures a server's silence in two consecutive halves. A pause of this process consumes only the half in
// which it starts, which leaves the second for reading what the server has sent meanwhile.
type silenceTimer struct {
	handleTimeout func()

	mutex sync.Mutex
	// current is the timer of the running half, or nil.
	current *time.Timer
}

func startSilenceTimer(timeout time.Duration, handleTimeout func()) *silenceTimer {
	t := &silenceTimer{handleTimeout: handleTimeout}
	t.Reset(timeout)
	return t
}

func (t *silenceTimer) Reset(timeout time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current != nil {
		t.current.Stop()
	}
	var firstHalf *time.Timer
	firstHalf = time.AfterFunc(timeout/2, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.current == firstHalf {
			t.current = time.AfterFunc(timeout/2, t.handleTimeout)
		}
	})
	t.current = firstHalf
}

func (t *silenceTimer) Stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current != nil {
		t.current.Stop()
		t.current = nil
	}
}
