//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
)

// D3: a and b lose their read limits with their disks.
func TestRestoredFormerServerFetchesEarlierStaysFromRestoredPeers(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.shareRoomWithClockOffset(-time.Hour)
		f.servers["b"].visitCall("u", roomID)
		f.servers["a"].applyMemberAction("owner", roomID, "@u:c", requests.ActionLeave)
		for _, name := range abc {
			time.Sleep(10 * time.Second)
			f.servers[name].restartWithEmptyDisk()
		}
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@u:b", map[string]int{"b": 2, "c": 2})
	})
}
