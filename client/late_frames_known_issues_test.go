//go:build knownissues

package client

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P3: a member in a frame of the age 6.2 s may have left over 5 s ago.
func TestOneStallOnASlowLinkAddsNoMember(t *testing.T) {
	delta := &pb.RosterDelta{Members: []*pb.Member{{Handle: 2, UserId: "@peer:b"}}}
	addition := &pb.ServerFrame{Messages: []*pb.ServerMessage{{Body: &pb.ServerMessage_Delta{Delta: delta}}}}
	for _, linkDelay := range []time.Duration{3800 * time.Millisecond, 4200 * time.Millisecond} {
		var buffer lateFrameBuffer
		writtenAt := clock.Time(0).Add(time.Minute)
		for range 10 {
			buffer.mustBuffer(&pb.ServerFrame{}, clock.Dating{WrittenAt: writtenAt}, writtenAt.Add(linkDelay))
			writtenAt = writtenAt.Add(time.Second)
		}
		if !buffer.mustBuffer(addition, clock.Dating{WrittenAt: writtenAt}, writtenAt.Add(6200*time.Millisecond)) {
			t.Fatalf("with linkDelay=%v, an addition of the age 6.2 s is applied at once", linkDelay)
		}
	}
}
