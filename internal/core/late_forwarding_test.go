package core

import (
	"fmt"
	"testing"
	"time"
)

// P3. Server c reads all its links late, as one that is short of CPU time does. It takes server a for unreachable, and server b
// then forwards a renewal that covers a member whose leave is waiting on c's own link.
func TestServerWithABacklogAddsNoLeaverByAForwardedRenewal(t *testing.T) {
	for _, backlog := range []time.Duration{8 * time.Second, 12 * time.Second} {
		t.Run(fmt.Sprint(backlog), func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				roomID, devices := f.startCall(abc)
				for _, name := range abc[:2] {
					link := f.getLink(name, "c")
					link.configure(func() { link.extraDelay = backlog })
				}
				time.Sleep(backlog)
				leaver := f.servers["a"].join("leaver", roomID)
				time.Sleep(2500 * time.Millisecond)
				leaver.leave()
				time.Sleep(5 * time.Second)
				countAdditions := func() int {
					devices[2].mu.Lock()
					defer devices[2].mu.Unlock()
					return devices[2].additions[leaver.userID]
				}
				earlierCount := countAdditions()
				time.Sleep(2 * backlog)
				if count := countAdditions(); count != earlierCount {
					t.Errorf("server c added the member %d times more than 5 s after its leave", count-earlierCount)
				}
			})
		})
	}
}
