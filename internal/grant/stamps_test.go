package grant

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P9: the deputy's grant concerns neither the floor nor the resident. Event IDs are random, so the later one may be less.
func TestRevocationWinsAfterTheGreatestStamp(t *testing.T) {
	var table Table
	table.Add(newEvent(3, deputy, &pb.CallGrant{StampUs: event.MaxStampUs, RevokedKinds: []pb.GrantKind{next}}), elapsed.Epoch, true)
	table.Add(newEvent(2, chair, &pb.CallGrant{StampUs: table.Clock.NextStamp(time.Now()), UserId: resident, GrantedKinds: []pb.GrantKind{floor}}), elapsed.Epoch, true)
	table.Add(newEvent(1, chair, &pb.CallGrant{StampUs: table.Clock.NextStamp(time.Now()), RevokedKinds: []pb.GrantKind{floor}}), elapsed.Epoch, true)
	if table.FindGranted(floor, resident, elapsed.Epoch) != nil {
		t.Error("the resident has the floor after its revocation")
	}
}

// P9: the deputy's floor has the greatest stamp that counts on a server whose wall clock is a second ahead.
func TestRevocationOfAFloorAtTheLimitAppliesOnEveryServer(t *testing.T) {
	var fast, slow Table
	now := time.Unix(1_800_000_000, 0)
	fast.Clock.AdvanceLimit(now.Add(time.Second))
	slow.Clock.AdvanceLimit(now)
	stampUs := minStampLimitUs + now.Add(time.Second).UnixMicro()
	given := newEvent(2, deputy, &pb.CallGrant{StampUs: stampUs, UserId: resident, GrantedKinds: []pb.GrantKind{floor}})
	if !fast.Add(given, elapsed.Epoch, true) || slow.Add(given, elapsed.Epoch, true) || fast.FindGranted(floor, resident, elapsed.Epoch) == nil {
		t.Fatal("the floor must apply on the fast server only")
	}
	fast.Clock.ObserveHand(stampUs + maxHandStepUs)
	taken := newEvent(1, chair, &pb.CallGrant{StampUs: fast.Clock.NextStamp(now), RevokedKinds: []pb.GrantKind{floor}})
	fast.Add(taken, elapsed.Epoch, true)
	slow.Add(taken, elapsed.Epoch, true)
	slow.Clock.AdvanceLimit(now.Add(time.Second + time.Microsecond))
	if _, isDue := slow.HasEarlyGrant(); !isDue || len(slow.AuthorizeSenders(func(string) bool { return true })) != 2 {
		t.Fatal("the slow server has not authorised both grants once its limit has reached them")
	}
	if fast.FindGranted(floor, resident, elapsed.Epoch) != nil || slow.FindGranted(floor, resident, elapsed.Epoch) != nil {
		t.Error("the resident has the floor after its revocation")
	}
}
