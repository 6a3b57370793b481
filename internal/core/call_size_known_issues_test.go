//go:build knownissues

package core

import (
	"testing"
	"time"
)

func TestConcurrentJoinsOnTwoServersKeepMaxCallSize(t *testing.T) {
	const maxCallSize = 3
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		for _, server := range []*testServer{a, b} {
			server.limits.MaxCallSize = maxCallSize
			server.restart()
			time.Sleep(5 * time.Second)
		}
		roomID, _ := f.startCall(abc[:2])
		a.join("last", roomID)
		b.join("last", roomID)
		time.Sleep(time.Second)
		if userIDs := a.listUsers(roomID); len(userIDs) != maxCallSize {
			t.Errorf("the call has %d members, expected max_call_size %d: %v", len(userIDs), maxCallSize, userIDs)
		}
	})
}
