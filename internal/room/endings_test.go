package room

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func newMembershipID(prefix uint64) (id event.MembershipID) {
	binary.BigEndian.PutUint64(id[:], prefix)
	return id
}

// The deputy's server signs at parents from before its demotion, also through a user whom it promotes there.
func TestBackdatedRemovalBindsOnlyEarlierJoins(t *testing.T) {
	const deputy, accomplice, member = "@deputy:b", "@accomplice:b", "@member:c"
	f := newFixtureOfVersion(t, event.RoomVersion4)
	f.send(join(deputy))
	f.send(join(accomplice))
	changeLevel := func(sender, userID string, level int64) *pb.Event {
		body := f.BuildLevelChange(userID, level)
		body.Sender = sender
		return body
	}
	promotion := f.send(changeLevel(creator, deputy, 75))
	backdatedPromotion, earlierParents := changeLevel(deputy, accomplice, 50), f.ListHeadIDs()
	f.send(changeLevel(creator, deputy, 0))
	laterParents := f.ListHeadIDs()
	f.sendAt(removeDevices(deputy, member, 1), promotion)
	f.sendAt(removeDevices(accomplice, member, 2), f.sendAt(setIntent(backdatedPromotion, pb.Intent_INTENT_PROMOTE, accomplice), promotion))
	for prefix := range uint64(2) {
		id := newMembershipID(prefix + 1)
		if found := (Endings{Graph: f.Graph, ParentIDs: earlierParents}).FindBindingRemoval(member, id); found.Reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL || !found.IsRevoked() {
			t.Errorf("removal %d has the reason %v for the earlier join, expected a revoked REMOVED_FROM_CALL", prefix, found.Reason)
		}
		for name, found := range map[string]BindingRemoval{"the later join": (Endings{Graph: f.Graph, ParentIDs: laterParents}).FindBindingRemoval(member, id), "another user": (Endings{Graph: f.Graph, ParentIDs: earlierParents}).FindBindingRemoval(deputy, id)} {
			if found.Reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
				t.Errorf("removal %d has the reason %v for %s, expected none", prefix, found.Reason, name)
			}
		}
	}
}

// BenchmarkFindBindingRemoval checks a call of 20,000 after ten ends of such a call.
func BenchmarkFindBindingRemoval(b *testing.B) {
	f, prefixes := newFixtureOfVersion(b, event.RoomVersion4), make([]uint64, 20_000)
	parentIDs := f.ListHeadIDs()
	for range 10 {
		for index := range prefixes {
			prefixes[index] = rand.Uint64()
		}
		f.send(removeDevices(creator, "", prefixes...))
	}
	for b.Loop() {
		for _, prefix := range prefixes {
			if reason := (Endings{Graph: f.Graph, ParentIDs: parentIDs}).FindBindingRemoval("@member:c", newMembershipID(prefix)).Reason; reason != pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
				b.Fatalf("the reason is %v, expected CALL_ENDED", reason)
			}
		}
	}
}
