//go:build knownissues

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
