package gateway

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func lacksMembershipUnlessPhone(_ context.Context, _, deviceID string) (bool, error) {
	return deviceID != "phone", nil
}

// failMembershipQuery is the answer of a follower, or of a server that is starting.
func failMembershipQuery(context.Context, string, string) (bool, error) {
	return false, errors.New("not ready")
}

func allowOneConnection(bounds *config.Limits) {
	bounds.MaxConnectionsPerUser, bounds.MaxDevicesPerUser = 1, 1
}

// sendBareHello dials as the user alice, and sends only Hello.
func (h *harness) sendBareHello(deviceID string) *device {
	d := h.dial(binarySubprotocol)
	d.send(newHello(h.issueToken("alice", time.Hour), deviceID))
	return d
}

// P6: the first connection is the one that the device has lost.
func TestConnectionLimitLeavesRoomForAResumeInASecondFrame(t *testing.T) {
	keepAlive := &pb.ClientMessage{Body: &pb.ClientMessage_KeepAlive{KeepAlive: &pb.KeepAlive{}}}
	for name, test := range map[string]struct {
		delay      time.Duration
		second     *pb.ClientMessage
		isAccepted bool
	}{
		"resume":          {time.Second, &pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{IsResume: true}}}, true},
		"first join":      {time.Second, &pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{}}}, false},
		"late keep-alive": {helloTimeout + time.Second, keepAlive, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := startHarness(t, func(o *Options) { allowOneConnection(&o.Config.Limits); o.LacksMembership = lacksMembershipUnlessPhone })
				h.connect(binarySubprotocol, "phone")
				h.sendBareHello("laptop").checkClosed(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED)
				synctest.Wait()
				d := h.connect(binarySubprotocol, "phone")
				h.sendBareHello("phone").checkClosed(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED)
				d.checkKeepAlive()
				time.Sleep(test.delay)
				d.send(test.second)
				if !test.isAccepted {
					d.checkClosed(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED)
					return
				}
				d.checkMark()
				time.Sleep(2 * helloTimeout)
				d.checkKeepAlive()
			})
		})
	}
}

func TestFollowerAsksTheLeaderWhetherAResumeCanFollow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		harnesses := startNodes(t, allowOneConnection)
		for _, h := range harnesses {
			h.gateway.options.LacksMembership = failMembershipQuery
		}
		harnesses["node0:1"].gateway.options.LacksMembership = lacksMembershipUnlessPhone
		harnesses["node1:1"].connect(binarySubprotocol, "phone")
		harnesses["node2:1"].sendBareHello("laptop").checkClosed(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED)
		synctest.Wait()
		harnesses["node2:1"].connect(binarySubprotocol, "phone")
	})
}

func TestConnectionLimitHoldsWhileMembershipsAreUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		harnesses := startNodes(t, allowOneConnection)
		for _, h := range harnesses {
			h.gateway.options.LacksMembership = failMembershipQuery
		}
		harnesses["node1:1"].connect(binarySubprotocol, "laptop")
		for _, h := range harnesses {
			h.sendBareHello("phone").checkClosed(pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
			synctest.Wait()
		}
	})
}

func TestConnectionLimitHoldsWhileANodeDoesNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t, func(o *Options) {
			allowOneConnection(&o.Config.Limits)
			o.IsDeviceListed = func(_, deviceID string) bool { return deviceID == "member" }
			o.LacksMembership = func(ctx context.Context, _, _ string) (bool, error) {
				<-ctx.Done()
				return false, ctx.Err()
			}
		})
		h.connect(binarySubprotocol, "laptop")
		h.sendBareHello("phone").checkClosed(pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
		synctest.Wait()
		h.connect(binarySubprotocol, "member")
	})
}
