//go:build knownissues

package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P6: the first connection is the one that the device has lost.
func TestConnectionLimitLeavesRoomForAResumeInASecondFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t, func(o *Options) { o.Config.Limits.MaxConnectionsPerUser, o.Config.Limits.MaxDevicesPerUser = 1, 1 })
		if !h.isConnectionAccepted() {
			t.Fatal("the first connection is refused")
		}
		d := h.dial(binarySubprotocol)
		d.send(newHello(h.issueToken("alice", time.Hour), "phone"))
		if answer := d.receiveMessage(); answer.GetWelcome() == nil {
			t.Fatalf("the Hello before a resume got %v", answer.GetError().GetCode())
		}
		d.send(&pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{IsResume: true}}})
	})
}
