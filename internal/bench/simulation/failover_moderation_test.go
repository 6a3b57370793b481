package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

func TestBanThatIsLiftedDuringAFailoverEndsNoLaterJoin(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		moderatorID, userID := f.formatUserID(serverB, "b"), f.formatUserID(serverA, "joiner")
		_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: moderatorID, Level: 50})
		f.requireNoError(err)
		time.Sleep(time.Second)
		f.nodes[0].Crash()
		rooms := f.newRoomClient(serverB, "b")
		_, banErr := rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
		_, unbanErr := rooms.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
		f.requireNoError(errors.Join(banErr, unbanErr))
		joiner := f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
		time.Sleep(10 * time.Second)
		f.requireNoError(joiner.verifyResumed())
		f.requireNoError(verifyDevices(joiner, f.devices[3])())
	})
}

func TestUnreachablePeerDelaysAJoinInAFailoverBriefly(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.Servers[serverB].CutPower()
		f.nodes[0].CutPower()
		joiner := f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
		f.waitUntil(maxFailoverDuration+limits.RecoveryTimeout, joiner.verifyResumed)
	})
}

// P8: no leader serves for the 2 s for which it awaits serverB.
func TestSeriesOfFailoversWithAnUnreachablePeerStarvesNoJoin(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.Servers[serverB].CutPower()
		time.Sleep(limits.LinkTimeout + time.Second)
		var joiner *device
		for startedAt := time.Now(); time.Since(startedAt) < 9*time.Second; time.Sleep(500 * time.Millisecond) {
			leader := f.nodes[f.findLeaderIndex()]
			leader.Terminate()
			if joiner == nil {
				joiner = f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
			}
			f.requireNoError(errors.Join(leader.Start(), leader.WaitUntilReady(5*time.Second)))
		}
		f.requireNoError(joiner.verifyResumed())
	})
}

// requireCallEnd has a device join on serverB, which is cut off from serverA until healDelay has passed. It then ends the call on node.
func (f *fixture) requireCallEnd(node *Server, healDelay time.Duration) {
	for _, cut := range f.Servers[serverA].Nodes {
		f.Network.Cut(cut.Name, f.Servers[serverB].Name)
	}
	defer time.AfterFunc(healDelay, f.Network.HealAll).Stop()
	joiner := f.join(serverB, "joiner")
	rooms := rollcallv1connect.NewRoomServiceClient(cluster.BearerClient{Client: node.httpClient, Token: f.issueToken(serverA, creatorName)}, node.URL)
	f.waitUntil(10*time.Second, func() error {
		_, err := rooms.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID})
		return err
	})
	f.waitUntil(5*time.Second, joiner.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{}))
}

func TestCallEndAfterAFailoverEndsAnEarlierRemoteJoin(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.nodes[0].Crash()
		f.requireCallEnd(f.nodes[2], 0)
	})
}

func TestCallEndAfterAShortPauseEndsAnEarlierRemoteJoin(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		paused := f.Servers[serverA]
		f.waitUntil(2*time.Second, f.verifyCall(f.join(serverA, "a"), f.join(serverB, "b")))
		f.requireNoError(paused.Pause())
		defer time.AfterFunc(1500*time.Millisecond, func() { _ = paused.Resume() }).Stop() // It cannot fail.
		f.requireCallEnd(paused, 1700*time.Millisecond)
	})
}

// No leader serves for the 2 s for which it awaits serverB. Each one gets an EndCall.
func TestSeriesOfFailoversWithAnUnreachablePeerStarvesNoCallEnd(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.Servers[serverB].CutPower()
		time.Sleep(limits.LinkTimeout + time.Second)
		const seriesDuration = 15 * time.Second
		token := f.issueToken(serverA, creatorName)
		for startedAt := time.Now(); time.Since(startedAt) < seriesDuration; {
			previous := f.nodes[f.findLeaderIndex()]
			previous.Terminate()
			f.requireNoError(errors.Join(previous.Start(), previous.WaitUntilReady(5*time.Second)))
			leader := f.nodes[f.findLeaderIndex()]
			rooms := rollcallv1connect.NewRoomServiceClient(cluster.BearerClient{Client: leader.httpClient, Token: token}, leader.URL)
			go func() { _, _ = rooms.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID}) }() // The next failover can fail it.
			time.Sleep(500 * time.Millisecond)
		}
		if f.devices[0].verifyResumed() == nil {
			f.Errorf("device a0 is still in the call after %v of EndCall requests", seriesDuration)
		}
	})
}

func TestCallEndAfterASecondPauseEndsAnEarlierRemoteJoin(t *testing.T) {
	for _, interval := range []time.Duration{5 * time.Second, 1500 * time.Millisecond} {
		t.Run(interval.String(), func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				paused := f.Servers[serverA]
				f.waitUntil(2*time.Second, f.verifyCall(f.join(serverA, "a"), f.join(serverB, "b")))
				f.pauseServer(serverA, 1500*time.Millisecond)
				time.Sleep(interval)
				f.requireNoError(paused.Pause())
				defer time.AfterFunc(1500*time.Millisecond, func() { _ = paused.Resume() }).Stop() // It cannot fail.
				f.requireCallEnd(paused, 1700*time.Millisecond)
			})
		})
	}
}
