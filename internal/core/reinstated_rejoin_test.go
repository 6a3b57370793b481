package core

import (
	"testing"
	"time"
)

// P6: a suspension that has been lifted forbids no rejoin of a membership that had expired before it.
func TestExpiredDeviceRejoinsOnlyAfterAReinstatement(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, devices := f.startCall(abc[:1])
		devices[0].expireLease()
		a.setAccess("@u:a", true)
		devices[0].rejoinWithContext().stopKeepAlives()
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:1])
		a.setAccess("@u:a", false)
		devices[0].rejoinWithContext()
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:1], "@u:a")
	})
}
