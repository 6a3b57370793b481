package core

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRevokedEndOfACallForbidsNoLaterRejoin(t *testing.T) {
	for _, hasEarlierEnd := range []bool{false, true} {
		for _, hasLaterEnd := range []bool{false, true} {
			t.Run(fmt.Sprintf("earlier end %t, later end %t", hasEarlierEnd, hasLaterEnd), func(t *testing.T) {
				runFederation(t, abc, func(f *testFederation) {
					a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
					roomID := f.startModeratedRoom(federation.SupportFull)
					if hasEarlierEnd {
						must(b.engine.RemoveFromCall(ctx, roomID, "@bob:b", "", ""))
						time.Sleep(time.Second)
					}
					b.isolate()
					must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@bob:b", 0))
					must(b.engine.RemoveFromCall(ctx, roomID, "@bob:b", "", ""))
					time.Sleep(time.Second)
					expired, rejoined := b.join("expired", roomID), b.join("rejoined", roomID)
					expired.stopKeepAlives()
					rejoined.stopKeepAlives()
					time.Sleep(limits.LeaseDelay + 2*limits.ResumeGrace)
					rejoined = rejoined.rejoinAfterEnd()
					f.connect("a", "b")
					time.Sleep(5 * time.Second)
					f.expectRoster(roomID, abc[:2], "@rejoined:b")
					expected := pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
					if hasLaterEnd {
						expected = pb.LeaveReason_LEAVE_REASON_CALL_ENDED
						must(a.engine.RemoveFromCall(ctx, roomID, "@owner:a", "", ""))
						time.Sleep(time.Second)
					}
					for _, device := range []*testDevice{rejoined, expired.rejoinAfterEnd()} {
						if actual := device.getView().endReason; actual != expected {
							t.Errorf("%s has the end reason %v, expected %v", device.userID, actual, expected)
						}
					}
				})
			})
		}
	}
}
