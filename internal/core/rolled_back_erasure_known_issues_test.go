//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/call"
)

func TestErasureDeletesAJoinTimeThatRelease02HasLeft(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		f.setRetention(nil)
		a := f.servers["a"]
		visitor := a.joinWithDecisionTime("zoe", a.createRoom())
		visitor.leave()
		time.Sleep(time.Second)
		visitor.expectJoinTimeCount("before the erasure", 1)
		key := call.ComputeLastJoinKey(visitor.roomID, visitor.userID, "phone")
		lastJoin := must(a.engine.options.Store.FindExpiry(key[:]))
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		// An erasure by release 0.2 deletes the events and keeps this row.
		must(0, a.engine.update(func() error { a.engine.getWrites().PutExpiry(lastJoin); return nil }))
		time.Sleep(time.Second)
		a.restart()
		time.Sleep(3 * time.Second)
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		visitor.expectJoinTimeCount("after the second erasure", 0)
	})
}
