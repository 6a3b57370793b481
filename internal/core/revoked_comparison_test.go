package core

import (
	"context"
	"testing"
	"time"
)

func TestRosterComparisonOmitsARevokedServer(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, _ := f.startCall(abc)
		f.servers["c"].isolate()
		f.revokeServer("c")
		time.Sleep(time.Minute)
		digests := must(f.servers["a"].engine.CompareRosters(context.Background(), roomID, "@owner:a"))
		if len(digests) != 2 || !digests[0].HasAnswered || !digests[1].HasAnswered {
			t.Errorf("CompareRosters returned %v, expected answers of a and b only", digests)
		}
	})
}
