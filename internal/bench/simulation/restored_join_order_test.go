package simulation

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P3, P6: the exclusion precedes the join, but the server that restores the entry lacks both.
func TestEarlierExclusionThatReturnsLateHidesNoRestoredJoin(t *testing.T) {
	t.Parallel()
	for _, roomVersion := range []uint32{event.RoomVersion3, event.RoomVersion4} {
		for _, moderatorServer := range []int{serverA, serverB} {
			for _, variant := range []string{"kick", "lifted ban", "kick and update"} {
				t.Run(fmt.Sprintf("version=%d/moderator_server=%d/%s", roomVersion, moderatorServer, variant), func(t *testing.T) {
					simulate(t, Options{ServerCount: 3, RoundTrip: defaultRoundTrip, MinimumRoomVersion: roomVersion}, func(f *fixture) {
						f.createRoom()
						verifyLateExclusion(f, moderatorServer, variant)
					})
				})
			}
		}
	}
}

func verifyLateExclusion(f *fixture, moderatorServer int, variant string) {
	members := []*device{f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")}
	_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "b"), Level: 50})
	f.requireNoError(err)
	moderator, userID := f.newRoomClient(serverA, creatorName), f.formatUserID(serverA, "joiner")
	if moderatorServer == serverB {
		moderator = f.newRoomClient(serverB, "b")
	}
	time.Sleep(time.Second)
	var joiner *device
	f.leaveOnlyCopyOnServerB(func() {
		f.join(serverA, "joiner")
		time.Sleep(time.Second)
		if variant == "lifted ban" {
			_, err = moderator.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
			f.requireNoError(err)
			_, err = moderator.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
		} else {
			_, err = moderator.KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: userID})
		}
		f.requireNoError(err)
		time.Sleep(time.Second)
		joiner = f.startDevice(deviceOptions{id: "joiner", hostName: "second-tab"}).waitJoined()
		time.Sleep(time.Second)
	})
	time.Sleep(limits.LostJoinTimeout + 3*time.Second)
	if variant == "kick and update" {
		_, err = joiner.Update(f.Context(), true, []byte("updated"))
		f.requireNoError(err)
	}
	f.requireNoError(f.Servers[serverB].Start())
	time.Sleep(2 * limits.ConvergenceTimeout)
	f.requireThroughout(5*time.Second, f.verifyCall(append(members, joiner)...))
	f.requireSameMembership(joiner)
	for _, change := range members[serverC].getObservations().changes {
		if change.Kind == client.MemberRemoved && change.Member.ID == joiner.GetMembershipID() {
			f.Errorf("a device of the third server removed the restored member with the reason %v", change.Reason)
		}
	}
}

// P4: the parents of the restored entry never return, and its home server does not get the ban.
func TestLostParentsDelayABanByTwoSecondsButNotItsLockout(t *testing.T) {
	simulateMemberRoom(t, 3, func(f *fixture) {
		var mutex sync.Mutex
		var removalAges []time.Duration
		f.join(serverA, "a")
		f.join(serverB, "b")
		observer := f.startDevice(deviceOptions{server: serverC, id: "c", filterFrame: func(frame *pb.ServerFrame) bool {
			for _, message := range frame.Messages {
				for _, removal := range message.GetDelta().GetRemovals() {
					if removal.Reason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
						appendLocked(&mutex, &removalAges, time.Duration(frame.GetStamp().GetSentAtUs()-removal.ArrivedAtUs)*time.Microsecond)
					}
				}
			}
			return true
		}}).waitJoined()
		_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.formatUserID(serverC, "c"), Level: 50})
		f.requireNoError(err)
		time.Sleep(time.Second)
		f.leaveOnlyCopyOnServerB(func() { f.join(serverA, "joiner") })
		time.Sleep(limits.LostJoinTimeout + 3*time.Second)
		if !slices.Contains(observer.listRoster(), "joiner") {
			f.Fatalf("the roster is %v, expected the restored member in it", observer.listRoster())
		}
		f.cutServer(serverA)
		_, err = f.newRoomClient(serverC, "c").BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "joiner")})
		f.requireNoError(err)
		time.Sleep(roomsync.AnswerTimeout + 200*time.Millisecond)
		mutex.Lock()
		defer mutex.Unlock()
		if len(removalAges) != 1 || removalAges[0] < roomsync.AnswerTimeout {
			f.Errorf("the removals are %v older than their frames, expected one that is dated from the ban", removalAges)
		}
	})
}
