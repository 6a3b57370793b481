package edge

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// readLobbyRoster has the core grant request, and returns the answer, or nil.
func (d *testDevice) readLobbyRoster(request *pb.LobbyRequest, hasNames bool, whilePending func()) (roster *pb.LobbyRoster) {
	request.RoomId = testRoomID
	d.configure(func() { d.frames = nil })
	grant := &pb.LobbyGrant{RequestId: 7, Request: request, IsKnown: true, HasNames: hasNames}
	d.server.applyBatch(&pb.CoreBatch{Outputs: []*pb.SessionOutput{{Session: d.session.number, Body: &pb.SessionOutput_LobbyGrant{LobbyGrant: grant}}}})
	whilePending()
	synctest.Wait()
	for _, frame := range d.getView().frames {
		for _, message := range frame.Messages {
			if message.GetLobbyRoster() != nil {
				roster = message.GetLobbyRoster()
			}
		}
	}
	return roster
}

func TestLobbyDifferencesAddUpToTheRoster(t *testing.T) {
	for seed := range uint64(8) {
		runCall(t, 0, func(c *testCall) {
			random, visitor := rand.New(rand.NewPCG(seed, 0)), c.newDevice("a", true)
			visitor.openSession()
			request, members, copied, differenceCount := &pb.LobbyRequest{OmitsListeners: seed%2 == 0}, []*testDevice{}, map[uint32]string{}, 0
			for range 60 {
				switch index := random.IntN(len(members) + 1); {
				case index == len(members) || random.IntN(3) == 0:
					members = append(members, c.newDevice("b", random.IntN(2) == 0))
					c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{members[len(members)-1].entry}})
				case random.IntN(2) == 0:
					c.publish(&pb.RoomUpdate{Removals: []*pb.RoomRemoval{{MembershipId: members[index].id[:], Removal: &pb.Removal{}}}})
					members = slices.Delete(members, index, index+1)
				default:
					entry := members[index].entry
					entry.Content = &pb.CallEntry{DeviceId: "phone", PublicKey: entry.Content.PublicKey, IsSender: !entry.Content.IsSender}
					c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{entry}})
				}
				time.Sleep(time.Duration(random.Int64N(int64(2 * limits.LobbyInterval))))
				if random.IntN(2) == 0 {
					continue
				}
				roster := visitor.readLobbyRoster(request, random.IntN(8) > 0, func() {})
				if request.Version, request.HasNames = roster.Version, roster.HasNames; roster.IsComplete {
					clear(copied)
				} else {
					differenceCount++
				}
				maps.DeleteFunc(copied, func(handle uint32, _ string) bool { return slices.Contains(roster.RemovedHandles, handle) })
				for _, listed := range roster.Members {
					copied[listed.Handle] = listed.UserId + string(listed.PublicKey)
				}
				var expected []string
				for _, listed := range members {
					if listed.entry.Content.IsSender || !request.OmitsListeners {
						expected = append(expected, map[bool]string{true: listed.entry.UserId}[roster.HasNames]+string(listed.entry.Content.PublicKey))
					}
				}
				if slices.Sort(expected); !slices.Equal(slices.Sorted(maps.Values(copied)), expected) || int(roster.MemberCount) != len(members) {
					c.Fatalf("seed %d: the lobby has %d of %d members after %v, expected %d of %d", seed, len(copied), roster.MemberCount, roster, len(expected), len(members))
				}
			}
			if differenceCount == 0 {
				c.Errorf("seed %d: every answer was complete, expected differences on a server without members", seed)
			}
		})
	}
}

func TestBlockedLobbyGetsNoRosterUnderAnOldGrant(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		c.addDevice("a")
		visitor := c.newDevice("a", true)
		visitor.openSession()
		visitor.setBlocked(true)
		roster := visitor.readLobbyRoster(&pb.LobbyRequest{}, true, func() {
			time.Sleep(maxGrantAge + time.Millisecond)
			visitor.setBlocked(false)
		})
		if roster != nil || len(visitor.getView().frames) != 1 {
			c.Errorf("the lobby got %v, expected one refusal", visitor.getView().frames)
		}
	})
}

func TestLobbiesAreShedBeforeJoins(t *testing.T) {
	runCall(t, 200, func(c *testCall) {
		members, visitor := c.addDevices("a", 45, true), c.newDevice("a", false)
		visitor.openSession()
		request := &pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_LobbyRequest{LobbyRequest: &pb.LobbyRequest{RoomId: testRoomID}}}
		time.Sleep(10 * time.Second)
		visitor.send(request)
		c.removeDevice(members[0], pb.LeaveReason_LEAVE_REASON_HANG_UP) // Its writes take 220 ms.
		time.Sleep(150 * time.Millisecond)
		if err := visitor.trySend(request); err == nil {
			c.Error("a lobby was served while writes waited for 150 ms")
		}
		admittedAt := time.Now()
		if err := visitor.session.AdmitJoin(c.Context(), visitor.newJoin(false)); err != nil || time.Since(admittedAt) > 0 {
			c.Errorf("the join got %v after %v, expected its admission at once", err, time.Since(admittedAt))
		}
	})
}

func TestLobbyBundleIsRoutedOnlyWithItsOwnJoinAndReplica(t *testing.T) {
	for name, expectedCount := range map[string]int{"before the attachment": 1, "after the attachment": 1, "other replica": 0, "refused join": 0, "no join": 0} {
		runCall(t, 0, func(c *testCall) {
			member, joiner := c.addDevice("a"), c.newDevice("a", true)
			bundle := &pb.LobbyBundle{ReplicaId: member.getView().version.ReplicaId, Bundle: member.newBundle(1<<16, 0, member).GetKeyBundle()}
			if name == "other replica" {
				bundle.ReplicaId++
			}
			sendBundle := func() { joiner.send(&pb.ClientMessage{Body: &pb.ClientMessage_LobbyBundle{LobbyBundle: bundle}}) }
			sendJoin := func() {
				joiner.send(&pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Join{Join: joiner.newJoin(false)}})
			}
			joiner.openSession()
			if name != "no join" {
				sendJoin()
			}
			if name != "after the attachment" {
				sendBundle()
			}
			if name == "refused join" {
				joiner.session.applyReply(&pb.Reply{RequestId: 1, Result: &pb.Reply_Error{Error: &pb.Error{}}})
			}
			if name == "refused join" || name == "no join" {
				sendJoin()
			}
			c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{joiner.entry}})
			joiner.server.applyBatch(&pb.CoreBatch{Outputs: []*pb.SessionOutput{joiner.newAttachment(1)}})
			if name == "after the attachment" {
				sendBundle()
			}
			if keys := member.waitForView(time.Second).keys; len(keys) != expectedCount {
				c.Errorf("%s: the member got the keys %v, expected %d", name, keys, expectedCount)
			}
		})
	}
}
