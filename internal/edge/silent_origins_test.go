package edge

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P5: the core sets no is_urgent, because only its commit has delayed the renewals.
func TestConfirmationIsPushedOnlyAfterASilentOneWasWritten(t *testing.T) {
	for _, age := range []time.Duration{0, limits.SilentOriginAge + time.Second} {
		runCall(t, 0, func(c *testCall) {
			d := c.addDevice("a")
			c.addDevice("b")
			c.publish(&pb.RoomUpdate{})
			time.Sleep(age)
			d.sendKeepAlive()
			time.Sleep(time.Second)
			for _, isExpected := range []bool{age > 0, false} {
				confirmedAt := int64(c.clock.Now())
				d.server.applyBatch(&pb.CoreBatch{Renewals: []*pb.ServerRenewal{{ServerName: "b", ConfirmedAtUs: confirmedAt}}})
				if isPushed := d.waitForView(time.Second).confirmedAtByOrigin[2] == confirmedAt; isPushed != isExpected {
					c.Errorf("after a confirmation of age %v, isPushed = %t, expected %t", age, isPushed, isExpected)
				}
			}
		})
	}
}
