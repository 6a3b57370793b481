//go:build knownissues

package simulation

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// connectOnSlowPath returns a function that requests a join on an open connection with a one-way delay of 400 ms.
func (f *fixture) connectOnSlowPath(user string) (startJoin func() *client.Call) {
	sdk := f.newClient(serverA, user)
	f.Network.SetConditions(user, f.Servers[serverA].Name, memnet.Conditions{Latency: 400 * time.Millisecond})
	lobby := sdk.Connect()
	f.Cleanup(func() { lobby.Close() })
	f.requireNoError(getError(lobby.WaitConnected(f.Context())))
	return func() *client.Call {
		call, err := sdk.StartJoin(f.roomID, client.JoinOptions{})
		f.requireNoError(err)
		f.Cleanup(func() { call.Close() })
		return call
	}
}

// The program joins when it sees the end of its call, which is before the moderator has the receipt.
func TestJoinAfterASeenCallEndIsAdmitted(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		ended, chair := f.join(serverA, "a"), f.newRoomClient(serverA, creatorName)
		startJoin, receipts := f.connectOnSlowPath("next"), make(chan error, 1)
		go func() { receipts <- getError(chair.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID})) }()
		if <-ended.Done(); *omitsTrigger {
			time.Sleep(limits.MaxDatingError)
		}
		_, err := startJoin().WaitJoined(f.Context())
		if f.requireNoError(<-receipts); err != nil {
			f.Errorf("the join that followed the end of the call was refused: %v", err)
		}
	})
}

// The user is banned at the request, and not at its arrival. Either state would explain the answer.
func TestJoinBetweenABanAndItsLiftingIsForbiddenOrAdmitted(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		userID := f.formatUserID(serverA, "target")
		f.join(serverA, "a")
		startJoin := f.connectOnSlowPath("target")
		if f.requireNoError(f.banUser(f.chair, userID)); *omitsTrigger {
			time.Sleep(limits.MaxDatingError)
		}
		target := startJoin()
		f.requireNoError(f.unbanUser(f.chair, userID))
		_, err := target.WaitJoined(f.Context())
		if _, isRemoval := errors.AsType[*client.RemovedError](err); isRemoval {
			f.Errorf("the join that followed the ban has ended as removed by it: %v", err)
		}
	})
}

func TestKickOfAMisspeltUserIsRefused(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		if f.join(serverA, "heckler"); *omitsTrigger {
			f.changeJoinRule(pb.JoinRule_JOIN_RULE_INVITE)
		}
		err := getError(f.chair.Rooms.KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "hekler")}))
		if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
			f.Errorf("the kick of a misspelt ID returned %v, expected NOT_FOUND", err)
		}
	})
}

// The page hangs up when it is reloaded.
func TestChairReturnsToAFullCallAfterAReload(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		f.restartServer(serverA, func(s *Server) error { s.identity.Config.Limits.MaxCallSize = 2; return nil })
		f.requireNoError(f.Servers[serverA].WaitUntilReady(startupTimeout))
		f.join(serverA, "resident")
		if f.join(serverA, creatorName).hangUp(); !*omitsTrigger {
			_, _ = f.startDevice(deviceOptions{server: serverA, id: "other"}).WaitJoined(f.Context()) // A fix may refuse it.
		}
		if _, err := f.startDevice(deviceOptions{server: serverA, id: creatorName, hostName: "reloaded"}).WaitJoined(f.Context()); err != nil {
			f.Errorf("the chair cannot return to the call: %v", err)
		}
	})
}

// TestLaterRightOverridesARestrictionAcrossACut with a wall clock that is behind.
func TestLaterFloorFromASlowClockOverridesASilence(t *testing.T) {
	conflict, offset := stageConflicts["floor and silence"], -time.Hour
	if *omitsTrigger {
		offset = 0
	}
	simulateStageConflict(t, conflict, offset, newLaterRightRequest(conflict))
}

// TestErasureCoversAnUndeliveredInvitationThatWasRestored with a downtime that no peer can measure.
func TestErasureCoversAnUndeliveredInvitationAcrossAnUnmeasuredReboot(t *testing.T) {
	simulateNotices(t, 0, func(f noticeFixture) {
		f.cutServer(serverC)
		f.chair.inviteUser(f.roomID, "Budget", f.ann)
		time.Sleep(time.Minute)
		f.eraseUser(f.ann)
		if time.Sleep(time.Minute); !*omitsTrigger {
			for _, server := range f.Servers {
				server.CutPower()
			}
			for _, server := range f.Servers {
				f.requireNoError(server.Start())
			}
		}
		time.Sleep(limits.ConvergenceTimeout)
		f.healNetwork()
		f.requireExportCount(serverC, f.ann, 0)
	})
}

// The padding and the thin links stand for a million stays of other users.
func TestErasureOfOneStayDoesNotWaitForOtherStays(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		operator, userID := f.newOperatorClient(serverA), f.formatUserID(serverA, "erased")
		f.join(serverA, "erased").hangUp()
		if other := f.join(serverA, "other"); !*omitsTrigger {
			other.padHistory(2 * paddingCount)
		}
		time.Sleep(limits.ConvergenceTimeout)
		f.degradeLinks(serverA, thinLink)
		f.requireNoError(getError(operator.EraseUser(f.Context(), &pb.EraseUserRequest{UserId: userID})))
		f.waitUntil(limits.ConvergenceTimeout, func() error {
			status, err := operator.GetErasure(f.Context(), &pb.GetErasureRequest{UserId: userID})
			if len(status.GetUnconfirmedServers()) > 0 {
				return fmt.Errorf("the erasure of one stay is unconfirmed on %v", status.UnconfirmedServers)
			}
			return err
		})
	})
}

// P5 dates a frame by its sending, and lets it take 5 s. In the control the speaker keeps the floor.
func TestFrameInTransitAtTheEndOfAFloorDecrypts(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		speaker, listener := f.join(serverA, "speaker"), f.joinListener(serverB, "listener")
		f.giveFloor(speaker, 0)
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(verifyMedia([]*device{speaker}, []*device{listener}))
		frame, err := speaker.Encrypt([]byte(speaker.id))
		if f.requireNoError(err); !*omitsTrigger {
			f.takeFloor()
		}
		time.Sleep(time.Second)
		if _, err := listener.Decrypt(frame); err != nil {
			f.Errorf("the frame that was sent with the floor does not decrypt: %v", err)
		}
	})
}

// P8: TestKnockerOnAPausedNodeLearnsOfItsAdmissionInTime with one URL, whose load balancer gives new connections to a healthy node.
func TestKnockerBehindALoadBalancerLearnsOfItsAdmissionInTime(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		guests := newGuestFixture(f.fixture)
		guest := guests.redeem(guests.createChairLink(), "guest")
		var backend atomic.Pointer[Server]
		backend.Store(f.nodes[1])
		dialBackend := func(ctx context.Context, network, _ string) (net.Conn, error) {
			return f.Network.GetHost(apiHostName).Dial(ctx, network, backend.Load().identity.DeviceAddress)
		}
		services, err := client.NewServices(client.Options{ServerURL: f.nodes[1].URL, Token: client.NewStaticToken(f.issueToken(serverA, guest.user)), Dial: dialBackend})
		f.requireNoError(err)
		f.Cleanup(services.Close)
		guest.services = services
		guest.knock()
		f.waitUntil(time.Second, guests.verifyKnocks(guests.chair, "guest"))
		if backend.Store(f.nodes[2]); !*omitsTrigger {
			f.requireNoError(f.nodes[1].Pause())
			defer f.nodes[1].host.Resume()
		}
		guests.admit(guests.chair, guest)
		admittedAt := time.Now()
		f.requireNoError(guest.waitForAnswer(time.Minute))
		if delay := time.Since(admittedAt); delay > limits.ConvergenceTimeout {
			f.Errorf("the knocker behind a load balancer learnt of its admission after %v", delay)
		}
	})
}
