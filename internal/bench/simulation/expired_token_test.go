package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

func TestLiftedDenialForbidsARejoinWithAnExpiredToken(t *testing.T) {
	for name, test := range map[string]struct {
		user, deviceID string
		expected       pb.ErrorCode
	}{
		"user":         {"a", "", pb.ErrorCode_ERROR_CODE_UNAVAILABLE},
		"device":       {"a", "a", pb.ErrorCode_ERROR_CODE_UNAVAILABLE},
		"other device": {user: "a", deviceID: "b"},
		"other user":   {user: "b"},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 1, func(f *fixture) {
				d := f.connectRawDevice(serverA, "a")
				if refusal := d.request(f.newJoin(1)); refusal != nil {
					f.Fatalf("the join got %v", refusal)
				}
				f.requireNoError(f.Servers[serverA].SetClockOffset(366 * 24 * time.Hour)) // The token lasts 365 days.
				time.Sleep(limits.MaxLeaseDelay + time.Second)
				for _, isDenied := range []bool{true, false} {
					request := &pb.SetAccessRequest{UserId: f.formatUserID(serverA, test.user), DeviceId: test.deviceID, IsDenied: isDenied}
					_, err := f.newOperatorClient(serverA).SetAccess(f.Context(), request)
					f.requireNoError(err)
				}
				time.Sleep(time.Second)
				rejoin := f.newJoin(2)
				rejoin.GetJoin().IsRejoin, rejoin.GetJoin().PreviousPublicKey = true, newPublicKey(1)
				_ = d.send(rejoin) // If the server has closed the connection, readReply returns its reason.
				if reply := d.readReply(); reply.GetError().GetCode() != test.expected {
					f.Errorf("the rejoin got %v, expected the code %v", reply, test.expected)
				}
			})
		})
	}
}

func TestDenialThatANodeMissedForbidsARejoinWithAnExpiredToken(t *testing.T) {
	for name, rejoinDelay := range map[string]time.Duration{"before the link ends": 0, "after the next link": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			simulate(t, Options{ServerCount: 1, NodeCounts: []int{3}}, func(base *fixture) {
				f := &nodeFixture{fixture: base, nodes: base.Servers[serverA].Nodes}
				f.createRoom()
				time.Sleep(limits.ResumeGrace)
				home := f.nodes[0] // It has the raw device.
				if f.findLeaderNode() == home {
					f.restartLeader()
					time.Sleep(10 * time.Second)
				}
				leader := f.findLeaderNode()
				d := f.connectRawDevice(serverA, "a")
				if refusal := d.request(f.newJoin(1)); refusal != nil || leader == home {
					f.Fatalf("the join got %v, and %s leads", refusal, leader.Name)
				}
				f.requireNoError(home.SetClockOffset(366 * 24 * time.Hour)) // The token lasts 365 days.
				time.Sleep(limits.MaxLeaseDelay + time.Second)
				f.Network.Cut(home.Name, leader.Name)
				admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: leader.httpClient, Token: leader.identity.Secrets.AdminToken}, leader.URL)
				for _, isDenied := range []bool{true, false} {
					_, err := admin.SetAccess(f.Context(), &pb.SetAccessRequest{UserId: f.formatUserID(serverA, "a"), IsDenied: isDenied})
					f.requireNoError(err)
				}
				leader.CutPower()
				time.Sleep(rejoinDelay)
				rejoin := f.newJoin(2)
				rejoin.GetJoin().IsRejoin, rejoin.GetJoin().PreviousPublicKey = true, newPublicKey(1)
				if refusal := d.request(rejoin); refusal.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
					f.Errorf("the rejoin got %v, expected UNAVAILABLE", refusal)
				}
			})
		})
	}
}
