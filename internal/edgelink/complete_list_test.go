package edgelink

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P2: a follower that links again just before its leader is lost continues the leases, and starts no grace period.
func TestCompleteListIsAsCurrentAsItsSource(t *testing.T) {
	now := clock.Epoch.Add(time.Minute)
	dating := clock.Dating{WrittenAt: now, PeerSentAt: now}
	update := &pb.KeepAliveTimes{RenewedAtUs: int64(now)}
	appendTime(update, event.MembershipID{1}, now)
	var leader, follower KeepAlives
	if err := leader.applyTimes(update, dating); err != nil {
		t.Fatal(err)
	}
	for _, isCurrent := range []bool{true, false} {
		if err := follower.applyTimes(leader.listTimes(), dating); err != nil || follower.IsCurrent(now) != isCurrent {
			t.Errorf("IsCurrent is %t with the error %v, expected %t", follower.IsCurrent(now), err, isCurrent)
		}
		leader.Clear()
	}
}
