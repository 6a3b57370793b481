package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// startJoinInTransit returns a call whose Join has just been written to an open connection with the one-way delay latency.
func (f *fixture) startJoinInTransit(home int, user string, latency time.Duration) *client.Call {
	sdk := f.newClient(home, user)
	f.Network.SetConditions(user, f.Servers[home].Name, memnet.Conditions{Latency: latency})
	lobby := sdk.Connect()
	f.Cleanup(func() { lobby.Close() })
	_, err := lobby.WaitConnected(f.Context())
	f.requireNoError(err)
	call, err := sdk.StartJoin(f.roomID, client.JoinOptions{})
	f.requireNoError(err)
	f.Cleanup(func() { call.Close() })
	return call
}

func TestCallEndOvertakesAJoinInTransit(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		call := f.startJoinInTransit(serverA, "a", 400*time.Millisecond)
		time.Sleep(100 * time.Millisecond)
		f.endCall()
		time.Sleep(5 * time.Second)
		if phase := call.GetState().Phase; phase != client.Ended {
			f.Fatalf("the join in transit has the phase %v, expected it to end", phase)
		}
	})
}

// A join that is requested before a removal ends, and one that is requested after its receipt stays, whatever the device's delay.
func TestRandomRemovalsOfJoinsInTransit(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				home, latency := random.IntN(2), time.Duration(50+random.IntN(440))*time.Millisecond
				moderator, own, userID := f.newRoomClient(serverA, creatorName), f.newRoomClient(home, "target"), f.formatUserID(home, "target")
				_, err := own.JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
				f.requireNoError(err)
				time.Sleep(time.Second)
				earlier := f.startJoinInTransit(home, "target", latency)
				delay, kind := time.Millisecond+time.Duration(random.Int64N(int64(latency))), random.IntN(4)
				time.Sleep(delay)
				switch kind {
				case 0:
					f.endCall()
				case 1:
					_, err = moderator.KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: userID})
				case 2:
					_, err = moderator.RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: userID})
				default:
					_, err = own.LeaveRoom(f.Context(), &pb.LeaveRoomRequest{RoomId: f.roomID})
				}
				f.requireNoError(err)
				later := f.startDevice(deviceOptions{server: home, user: "target", id: "later"})
				time.Sleep(10 * time.Second)
				if actual := [2]client.Phase{earlier.GetState().Phase, later.GetState().Phase}; actual != [2]client.Phase{client.Ended, client.Joined} {
					f.Errorf("home=%d, latency=%v, delay=%v, kind=%d: the earlier and the later join have the phases %v, expected only the later one to stay", home, latency, delay, kind, actual)
				}
			})
		})
	}
}

// The end of the call dates the join before a removal, as a ban's own date does for a member.
func TestBannedGuestsJoinInTransitIsForbidden(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		f.join(serverA, "a")
		guest, _ := f.addGuest(f.createChairLink(), "heckler")
		call := f.startJoinInTransit(guest.server, guest.user, 400*time.Millisecond)
		time.Sleep(100 * time.Millisecond)
		_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: guest.id})
		f.requireNoError(err)
		f.endCall()
		_, err = call.WaitJoined(f.Context())
		if refusal, isRefusal := errors.AsType[*client.ServerError](err); !isRefusal || refusal.Denial.Cause != denialBanned {
			f.Errorf("the join's error is %T: %v, expected a *client.ServerError for the ban", err, err)
		}
	})
}
