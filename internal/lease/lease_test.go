package lease

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

func TestTableAgreesWithAListOfDeadlines(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table Table[int]
		now := clock.Epoch
		leases, deadlines := []*Lease[int]{}, map[int]clock.Time{}
		popped := map[int]clock.Time{}
		drawAge := func(t *rapid.T) time.Duration {
			return time.Duration(rapid.IntRange(0, 25).Draw(t, "seconds")) * time.Second
		}
		drawHolder := func(t *rapid.T) int {
			if len(leases) == 0 {
				t.Skip("no lease")
			}
			return rapid.IntRange(0, len(leases)-1).Draw(t, "holder")
		}
		listOverdue := func() []int {
			return slices.DeleteFunc(slices.Sorted(maps.Keys(deadlines)), func(holder int) bool { return deadlines[holder] > now })
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				writtenAt := now.Add(-drawAge(t))
				deadlines[len(leases)] = writtenAt.Add(limits.LeaseDelay)
				added := &Lease[int]{}
				table.Add(added, len(leases), writtenAt)
				leases = append(leases, added)
			},
			"extend": func(t *rapid.T) {
				holder, writtenAt := drawHolder(t), now.Add(-drawAge(t))
				leases[holder].Extend(writtenAt)
				if deadline, isRunning := deadlines[holder]; isRunning {
					deadlines[holder] = max(deadline, writtenAt.Add(limits.LeaseDelay))
				} else if deadline, isPopped := popped[holder]; isPopped {
					popped[holder] = max(deadline, writtenAt.Add(limits.LeaseDelay))
				}
			},
			"remove": func(t *rapid.T) {
				holder := drawHolder(t)
				table.Remove(leases[holder])
				delete(deadlines, holder)
			},
			"restore": func(t *rapid.T) {
				holder := drawHolder(t)
				deadline, isPopped := popped[holder]
				if !isPopped {
					t.Skip("the lease was not popped")
				}
				if isRestored := table.Restore(leases[holder], now); isRestored != (deadline > now) {
					t.Fatalf("Restore returned %t at %d for the deadline %d", isRestored, now, deadline)
				}
				if deadline > now {
					deadlines[holder] = deadline
					delete(popped, holder)
				}
			},
			"advance": func(t *rapid.T) { now = now.Add(drawAge(t)) },
			"fire": func(t *rapid.T) {
				var fired []int
				for holder, ok := table.PopDue(now); ok; holder, ok = table.PopDue(now) {
					fired = append(fired, holder)
				}
				expected := listOverdue()
				if slices.Sort(fired); !slices.Equal(fired, expected) {
					t.Fatalf("fired %v, expected %v", fired, expected)
				}
				for _, holder := range fired {
					popped[holder] = deadlines[holder]
					delete(deadlines, holder)
				}
			},
			"": func(t *rapid.T) {
				if table.hasOverdue(now) != (len(listOverdue()) > 0) || table.Len() != len(deadlines) {
					t.Fatalf("hasOverdue is %t with %d leases, expected overdue %v of %d", table.hasOverdue(now), table.Len(), listOverdue(), len(deadlines))
				}
			},
		})
	})
}
