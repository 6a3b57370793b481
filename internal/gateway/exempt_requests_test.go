package gateway

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestConnectionLimitOfResumesCountsEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionLimit, deviceLimit = 6, 3
		harnesses := startNodes(t, func(bounds *config.Limits) {
			bounds.MaxConnectionsPerUser, bounds.MaxDevicesPerUser = connectionLimit, deviceLimit
		})
		for index := range 15 {
			isAccepted := harnesses[fmt.Sprintf("node%d:1", index%3)].isConnectionAccepted(&pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{IsResume: true}}})
			if isAccepted != (index < connectionLimit+deviceLimit) {
				t.Errorf("resume %d has accepted %v", index, isAccepted)
			}
		}
	})
}

func TestOnlyOneLeaveForEachJoinIsExemptFromTheRequestRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const burst = 5
		h := startHarness(t, func(o *Options) { o.Config.Limits.RequestsPerSecond, o.Config.Limits.RequestBurst = 1, burst })
		d := h.connect(binarySubprotocol, "phone")
		d.discardInput()
		expectPassed := func(expected int, message *pb.ClientMessage, sentCount int) {
			t.Helper()
			previousCount, _, _ := h.getSession("phone").getState()
			for range sentCount {
				d.send(message)
			}
			synctest.Wait()
			if messageCount, _, _ := h.getSession("phone").getState(); messageCount-previousCount != expected {
				t.Errorf("%d of %d messages %v reached the session, expected %d", messageCount-previousCount, sentCount, message, expected)
			}
		}
		leave, resume := &pb.ClientMessage{Body: &pb.ClientMessage_Leave{Leave: &pb.Leave{}}}, &pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{IsResume: true}}}
		expectPassed(1+burst, leave, 100)
		expectPassed(1, resume, 1)
		expectPassed(1, leave, 100)
		expectPassed(0, resume, 1)
		expectPassed(0, leave, 1)
	})
}
