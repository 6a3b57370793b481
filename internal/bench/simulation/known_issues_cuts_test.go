//go:build knownissues

package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestExpiredSenderIsNotRefusedForItsFormerRole(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		clerk := newGuestFixture(f.fixture).addModerator(serverB, "clerk")
		receiver, speaker := f.joinListener(serverA, "receiver"), f.join(serverB, "speaker")
		time.Sleep(time.Second)
		f.cutServer(serverA)
		f.waitUntil(time.Minute, func() error {
			if _, isListed := receiver.GetMember(speaker.GetMembershipID()); isListed {
				return errors.New("the receiver still lists the speaker")
			}
			return nil
		})
		f.setSetting("send_level", "0")
		stageFixture{f.fixture, clerk}.giveFloor(speaker, 0)
		time.Sleep(limits.ConvergenceTimeout)
		frame, err := speaker.Encrypt(nil)
		f.requireNoError(err)
		if _, err := receiver.Decrypt(frame); errors.Is(err, client.ErrNoRightToSend) {
			f.Errorf("an unlisted sender with the right to send is refused with %v", err)
		}
	})
}

// serverB gets the ban, and nothing that it sends afterwards reaches serverA before the repetition.
func TestRepetitionOverridesAnUnbanBehindAOneWayCut(t *testing.T) {
	simulateRoom(t, 2, func(base *fixture) {
		f := newRestrictionFixture(base)
		clerk := f.addModerator(serverB, "clerk").Rooms
		time.Sleep(time.Second)
		f.Network.CutOneWay(f.Servers[serverB].Name, f.Servers[serverA].Name)
		time.Sleep(defaultRoundTrip)
		f.requireNoError(f.verifyUnsaved(restrictions["ban"](f.Context(), f), serverB))
		f.requireNoError(getError(clerk.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: f.targetID})))
		f.requireNoError(f.verifyUnsaved(restrictions["ban"](f.Context(), f), serverB))
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		if _, err := f.newRoomClient(serverA, "target").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID}); err == nil {
			f.Error("the user has joined after the repeated ban")
		}
	})
}

// P3: the two servers are connected from the heal on, which is just before the end of the stream's wait for a link.
func TestStreamThatIsAnsweredJustAfterAHealListsNoLeaver(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		leaver := f.join(serverB, "leaver")
		f.waitUntil(5*time.Second, f.verifyCall(f.join(serverA, "a"), leaver))
		f.cutServer(serverB)
		leaver.hangUp()
		time.Sleep(6 * time.Second)
		defer time.AfterFunc(limits.RecoveryTimeout-time.Millisecond, f.Network.HealAll).Stop()
		if slices.Contains(f.listWatchedDevices(serverA), "leaver") {
			f.Error("the new stream lists the leaver")
		}
	})
}

// P3: server A applies the events of server B ever later, but keeps its members.
func TestJoinerAgreesWithAServerThatIsBehind(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.waitUntil(5*time.Second, f.verifyCall(a, b))
		f.Servers[serverA].SetReplicationRate(20, federation.LaneEvents)
		time.Sleep(limits.ConvergenceTimeout)
		joiner := f.join(serverA, "joiner")
		time.Sleep(limits.ConvergenceTimeout)
		if slices.Contains(a.listRoster(), b.id) && !slices.Contains(joiner.listRoster(), b.id) {
			f.Error("the joiner lacks a member that an earlier device of its server has")
		}
	})
}
