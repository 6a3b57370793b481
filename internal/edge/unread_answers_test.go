package edge

import (
	"strings"
	"testing"

	"github.com/rollcall/rollcall/internal/gateway"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestConnectionWithoutAMembershipKeepsFewUnreadAnswers(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		member, visitor := c.addDevice("a"), c.newDevice("a", false)
		visitor.openSession()
		for d, expected := range map[*testDevice]bool{member: false, visitor: true} {
			d.setBlocked(true)
			for range 128 {
				d.session.Send(gateway.NewRefusal(0, &pb.Error{Message: strings.Repeat("x", 1024)}), 0)
			}
			if cause := d.getView().closeCause; (cause != nil) != expected {
				t.Errorf("%s was closed with %v, expected a close to be %v", d.entry.UserId, cause, expected)
			}
		}
	})
}
