package roster

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestCallCounterMatchesAScanOfItsRosters(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var counter CallCounter
		var origins [3]*Origin
		for index := range origins {
			_, origins[index] = newOrigin()
		}
		added, now := make(map[*Roster]bool), clock.Epoch
		for range 100 {
			origin, member := origins[rapid.IntRange(0, len(origins)-1).Draw(t, "index")], rapid.ByteRange(1, 3).Draw(t, "member")
			switch rapid.SampledFrom([]string{"join", "leave", "expire", "add", "remove"}).Draw(t, "operation") {
			case "join":
				origin.ApplyEntry(newEntryEvent(member, 0, 0), false)
				origin.Source.ConfirmedAt, origin.Source.RenewedAt = now, now
				origin.Follow(now)
			case "leave":
				origin.ApplyLeave(event.MembershipID{member}, pb.LeaveReason_LEAVE_REASON_HANG_UP)
			case "expire":
				now = now.Add(limits.EntryTTL)
				origin.Expire(now)
			case "add":
				if !added[origin.roster] {
					counter.AddRoster(origin.roster)
					added[origin.roster] = true
				}
			case "remove":
				counter.RemoveRoster(origin.roster)
				delete(added, origin.roster)
			}
			expected := 0
			for roster := range added {
				expected += min(roster.Len(), 1)
			}
			if counter.GetCount() != expected {
				t.Fatalf("the call count is %d, expected %d", counter.GetCount(), expected)
			}
		}
	})
}
