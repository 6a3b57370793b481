//go:build knownissues

package gateway

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
)

// The abandoned write waits on the path to a node that becomes the leader after the later write.
func TestAbandonedWriteUndoesNoLaterOneAfterAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rooms := &nameRecorder{}
		setRooms := func(o *Options) { o.Rooms = rooms }
		leader, successor := startHarness(t, setRooms), startHarness(t, setRooms)
		socket, err := successor.listener.dial(t.Context(), "", "")
		checkNoError(t, err)
		cut := &cutConnection{Conn: socket, isTrigger: func([]byte) bool { return true }}
		if successor.setRoomName("stale", func(context.Context, string, string) (net.Conn, error) { return cut, nil }) == nil {
			t.Fatal("a write succeeded across the cut")
		}
		checkNoError(t, leader.setRoomName("later", leader.listener.dial))
		leader.stop()
		cut.healAndClose()
		rooms.checkNames(t, "later")
	})
}
