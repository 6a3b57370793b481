package edge

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/gateway"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The gateway reads up to 2,000 frames a second from one connection.
func TestFloodOfOneConnectionLeavesTheBudgetToOthers(t *testing.T) {
	for name, handleFrame := range map[string]func(flooder *session){
		"empty frames":     func(*session) {},
		"refused messages": func(flooder *session) { flooder.Send(gateway.NewRefusal(0, &pb.Error{}), 0) },
	} {
		t.Run(name, func(t *testing.T) {
			runCall(t, 1500, func(c *testCall) {
				flooder := c.newDevice("a", true)
				flooder.openSession()
				c.addDevices("a", 40, true)
				for step := range 4000 {
					handleFrame(flooder.session)
					flooder.session.FinishFrame()
					time.Sleep(500 * time.Microsecond)
					if step == 3000 {
						c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{c.newDevice("b", false).entry}})
					}
					if pace := c.servers["a"].edge.options.Budget.GetStatus().Pace; pace > 50*time.Millisecond {
						c.Fatalf("after %d frames, writes to other devices have waited %v, expected at most 50 ms", step, pace)
					}
				}
			})
		})
	}
}

// While keys use up the budget, updates get a small share. Their queue must not grow meanwhile.
func TestSessionWaitsOnceInEachQueueOfTheBudget(t *testing.T) {
	runCall(t, 100, func(c *testCall) {
		devices := c.addDevices("a", 100, true)
		for range 600 {
			for _, d := range devices {
				d.session.requestWrite(budget.Update, c.clock.Now())
				d.session.Send(&pb.ServerMessage{}, 0)
			}
			time.Sleep(100 * time.Millisecond)
		}
		previousCount := c.writeAttemptCount.Load()
		time.Sleep(time.Minute)
		if count, maxCount := int(c.writeAttemptCount.Load()-previousCount), 3*len(devices); count > maxCount {
			c.Errorf("%d writes were waiting for the budget, expected at most %d", count, maxCount)
		}
	})
}
