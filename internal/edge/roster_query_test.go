package edge

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P3: until a new core has updated the room, its later finalisations say nothing about the members that have left.
func TestPageOfAPendingRoomHasTheDateOfItsLastUpdate(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		a, listener := c.servers["a"], c.addDevices("a", 1, false)[0]
		listener.waitForView(time.Second)
		queryDate := func() clock.Time {
			page := new(pb.RosterPage)
			if err := listener.session.withOutbox(func(own *outbox, now clock.Time) error { return own.fillPage(page, &pb.RosterQuery{Limit: 1}, now) }); err != nil {
				c.Fatalf("fillPage: %v", err)
			}
			return clock.Time(page.ListedAtUs)
		}
		updatedAt := c.clock.Now()
		a.applyBatch(&pb.CoreBatch{Leases: &pb.LeaseUpdate{AsOfUs: int64(updatedAt)}})
		time.Sleep(2 * maxReplicaAge)
		a.applyBatch(&pb.CoreBatch{Leases: &pb.LeaseUpdate{AsOfUs: int64(c.clock.Now())}, IsComplete: true, KeepsOmittedRooms: true, HasDeferredRooms: true})
		if listedAt := queryDate(); listedAt != updatedAt {
			c.Errorf("the page is dated %v after the room's last update, expected 0", listedAt.Sub(updatedAt))
		}
		a.applyUpdate(&pb.RoomUpdate{HasSameEntries: true})
		if age := c.clock.Now().Sub(queryDate()); age != 0 {
			c.Errorf("the page of the updated room is %v old, expected 0", age)
		}
	})
}
