package simulation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// simulateSlowAdoption runs test on a server whose next leader adopts no room in the background for 8 s.
func simulateSlowAdoption(t *testing.T, test func(*nodeFixture)) {
	simulateNodesWith(t, Options{AdoptionDelay: 8 * time.Second}, func(f *nodeFixture) {
		time.Sleep(limits.GracePeriod + limits.LossCredit - limits.ResumeGrace) // A leader defers no room if it inherits a grace period.
		test(f)
	})
}

func TestConfirmationsResumeWithinOneSecondWhileRoomsAreDeferred(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		countResumptions := func() int { return strings.Count(f.log.format(), "confirmations have resumed") }
		expectedCount := countResumptions() + 2
		f.nodes[0].CutPower()
		f.waitUntil(time.Second, func() error {
			if countResumptions() < expectedCount {
				return errors.New("an edge has no confirmation of the new leader")
			}
			return nil
		})
		f.waitUntil(3*time.Second, f.devices[0].verifyResumed)
		f.requireThroughout(2*limits.LeaseDelay, verifyDevices(f.devices[1:]...))
		f.requireNoError(verifyDevices(f.devices...)())
		f.requireSameMembership(f.devices...)
	})
}

func TestJoinDoesNotWaitForTheBackgroundAdoption(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		f.nodes[0].CutPower()
		joiner := f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
		f.waitUntil(1500*time.Millisecond, joiner.verifyResumed)
		f.waitUntil(time.Second, verifyDevices(joiner, f.devices[1], f.devices[2], f.devices[3]))
	})
}

func TestDormantSessionIsToldOfItsRemoval(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		f.nodes[0].CutPower()
		time.Sleep(time.Second)
		request := &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "a1")}
		_, err := f.newNodeServices(2, f.issueToken(serverA, creatorName)).Rooms.RemoveFromCall(f.Context(), request)
		f.requireNoError(err)
		f.waitUntil(time.Second, f.devices[1].verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL, client.Denial{}))
	})
}

func TestLeaveOnAPeerDuringTheElectionReachesADeferredRoom(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		f.nodes[0].CutPower()
		f.devices[3].hangUp()
		f.waitUntil(2*time.Second, func() error {
			if len(f.devices[1].listRoster()) != 3 {
				return errors.New("the roster of a1 still lists b")
			}
			return nil
		})
	})
}

// P1, P3: the request itself adopts the room, whose own entries are shown only by the next finalisation.
func TestGetRosterOfADeferredRoomListsEveryMember(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		// No device is on the leader, so no resume adopts the room.
		f.devices[0].hangUp()
		time.Sleep(5 * time.Second)
		f.nodes[0].CutPower()
		time.Sleep(1500 * time.Millisecond) // The read then waits for no peer.
		roster, err := f.newNodeServices(2, f.issueToken(serverA, creatorName)).Rooms.GetRoster(f.Context(), &pb.GetRosterRequest{RoomId: f.roomID})
		f.requireNoError(err)
		if expectedCount := len(f.devices) - 1; len(roster.Entries) != expectedCount {
			t.Errorf("GetRoster has %d entries after the failover, expected %d", len(roster.Entries), expectedCount)
		}
	})
}

// The join needs the peer's summary of the room, which the peer's next leader has deferred too.
func TestJoinDoesNotWaitForTheBackgroundAdoptionOfAPeer(t *testing.T) {
	simulate(t, Options{ServerCount: 3, NodeCounts: []int{3, 3}, RoundTrip: defaultRoundTrip, AdoptionDelay: 8 * time.Second}, func(f *fixture) {
		f.createRoom()
		members := []*device{f.startDevice(deviceOptions{nodeIndex: 1, id: "a"}).waitJoined(), f.startDevice(deviceOptions{server: serverB, nodeIndex: 1, id: "b"}).waitJoined()}
		f.waitUntil(2*time.Second, f.verifyCall(members...))
		time.Sleep(limits.GracePeriod + 5*time.Second) // A leader defers no room if it inherits a grace period.
		f.Servers[serverA].Nodes[0].CutPower()
		f.Servers[serverB].Nodes[0].CutPower()
		joiner := f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
		f.waitUntil(2*time.Second, joiner.verifyResumed)
		f.waitUntil(time.Second, verifyDevices(append(members, joiner)...))
	})
}

// The edge's replica of the room is older than any from which it writes a snapshot, until the early answer confirms it.
func TestLateResumeGetsItsRosterInADeferredRoom(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		resuming := f.devices[0]
		for _, node := range f.nodes {
			f.Network.Cut(resuming.hostName, node.Name)
		}
		f.nodes[0].CutPower()
		time.Sleep(limits.RosterFreshness)
		f.Network.HealAll()
		f.waitUntil(2500*time.Millisecond, resuming.verifyResumed)
		f.waitUntil(3*time.Second, verifyDevices(f.devices...))
		f.requireSameMembership(f.devices...)
	})
}

// P2: an entry expires only in an adopted room.
func TestEntryOfALostServerExpiresInTimeInADeferredRoom(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		f.devices[0].hangUp() // No device is on the leader, so no resume needs the room.
		f.Servers[serverB].CutPower()
		time.Sleep(limits.EntryTTL - 3*time.Second)
		f.nodes[0].CutPower()
		f.waitUntil(4*time.Second, func() error {
			if slices.Contains(f.devices[1].listRoster(), "b") {
				return errors.New("the roster of a1 still lists b")
			}
			return nil
		})
	})
}
