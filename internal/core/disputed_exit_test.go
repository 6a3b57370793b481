package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// dropRequestsToFormerServer makes the server from ask the server to for no watermarks.
func (f *testFederation) dropRequestsToFormerServer(from, to string) {
	link := f.getLink(from, to)
	link.configure(func() {
		link.isDropped = func(message *pb.ReplicationMessage) bool {
			return message.GetSummary().GetNeedsAnswer() && !message.GetSummary().GetIsAnswer()
		}
	})
}

// joinDuringBan joins user from server b, whose join reaches c only after a ban that a has sent to c alone.
func (f *testFederation) joinDuringBan(roomID, user string) *testDevice {
	b, link := f.servers["b"], f.getLink("b", "c")
	entrant := b.join(user, roomID)
	time.Sleep(linkDelay + time.Millisecond)
	link.configure(func() { link.extraDelay = time.Second })
	f.servers["a"].applyMemberAction("owner", roomID, b.getUserID(user), requests.ActionBan)
	time.Sleep(time.Second / 2)
	b.expectMembership(roomID, b.getUserID(user), pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	link.configure(func() { link.extraDelay = 0 })
	return entrant
}

func TestReturningServerLearnsOfEachConcurrentBan(t *testing.T) {
	for _, askingServer := range []string{"both", "former", "participant"} {
		t.Run(askingServer, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				roomID := f.shareRoom(abc...)
				f.servers["b"].leaveRoom("u", roomID)
				time.Sleep(5 * time.Second)
				f.cut("a", "b")
				if askingServer == "former" {
					f.dropRequestsToFormerServer("c", "b")
				}
				link := f.getLink("b", "c")
				for _, user := range []string{"first", "second"} {
					entrant := f.joinDuringBan(roomID, user)
					link.configure(func() {
						link.isDropped = func(message *pb.ReplicationMessage) bool {
							summary := message.GetSummary()
							return askingServer == "participant" && summary.GetNeedsAnswer() && !summary.IsAnswer && summary.EnteringUserId == ""
						}
					})
					time.Sleep(5 * time.Second)
					f.expectRoomRemoval(entrant)
				}
				f.waitForUnloading("c")
			})
		})
	}
}

func TestLaterEntrantSendsABanToTheBannedUsersServer(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		f.cut("a", "b")
		f.cut("b", "c")
		f.servers["a"].applyMemberAction("owner", roomID, "@u:b", requests.ActionBan)
		must(0, f.servers["c"].joinRoom("u", roomID))
		f.servers["a"].crash()
		time.Sleep(3 * rooms.IdleTimeout)
		f.connect("b", "c")
		time.Sleep(5 * time.Second)
		f.expectRoomRemoval(devices[1])
	})
}

func TestLoadOfAnIdleRoomAsksNoFormerServer(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID := f.shareRoom("a", "b")
		f.servers["b"].leaveRoom("u", roomID)
		f.waitForUnloading("a", "b")
		f.servers["b"].crash()
		must(0, f.servers["a"].joinRoom("u", roomID))
		f.waitForUnloading("a")
	})
}

func TestRestartedServerLearnsThatAnEmptiedRoomRevokedItsFirstJoin(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		time.AfterFunc(linkDelay/2, func() { f.dropMessages("b", "a") })
		must(0, b.joinRoom("u", roomID))
		b.crash()
		must(a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		a.leaveRoom("owner", roomID)
		b.start()
		time.Sleep(7 * time.Second)
		expectErrorCode(f.t, b.joinRoom("uninvited", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
		f.waitForUnloading("a", "b")
	})
}
