package core

import (
	"context"
	"testing"
	"time"
)

func TestEndOfACallCountsNoExpiredMemberOfARevokedServer(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, _ := f.startCall(abc)
		f.servers["b"].isolate()
		f.servers["c"].isolate()
		f.revokeServer("c")
		time.Sleep(time.Minute)
		// The member of b has expired too, but would return with its server.
		if result := must(f.servers["a"].engine.RemoveFromCall(context.Background(), roomID, "@owner:a", "", "")).Moderation; result.GetEndedMembershipCount() != 2 {
			t.Errorf("the end of the call returned %v, expected the memberships of a and b", result)
		}
	})
}
