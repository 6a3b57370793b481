package tcp

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAcceptReportsOnlyAFullQueue(t *testing.T) {
	const backlog = 2
	listener, overflowCount := listen(t), 0
	listener.SetOverflowHandler(func() { overflowCount++ })
	controlSocket(listener.Listener, func(descriptor uintptr) {
		if err := unix.Listen(int(descriptor), backlog); err != nil {
			t.Error(err)
		}
	})
	// Linux queues one connection more than the backlog.
	for range backlog + 1 {
		dial(t, listener)
	}
	for start := time.Now(); !isAcceptQueueFull(listener.Listener) && time.Since(start) < 5*time.Second; {
		time.Sleep(time.Millisecond)
	}
	for range backlog + 1 {
		accepted, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		accepted.Close()
	}
	if overflowCount != 1 {
		t.Errorf("Accept reported %d overflows, expected 1", overflowCount)
	}
}
