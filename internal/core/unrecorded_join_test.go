package core

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// disableOwnBaseline makes s neither write nor find its own baseline until its restart, as if release 0.2 wrote its events.
func (s *testServer) disableOwnBaseline(roomID string) {
	inspectRoom(s, roomID, func(r *room) bool { r.getState().LocalServer = ""; return true })
}

// createRoomWithoutBaseline is createPromotionRoom with disableOwnBaseline on b.
func (f *testFederation) createRoomWithoutBaseline() string {
	roomID := f.createPromotionRoom()
	f.servers["b"].disableOwnBaseline(roomID)
	return roomID
}

// commitUnrecordedJoin gives the device of ended a new entry, without the join of the room that release 0.2 omits.
func (s *testServer) commitUnrecordedJoin(roomID string, ended *roster.Entry, publicKey []byte) {
	content := proto.CloneOf(ended.Content)
	content.PublicKey = publicKey
	must(0, inspectRoom(s, roomID, func(r *room) error {
		_, err := s.engine.commitEvent(r, &pb.Event{Sender: ended.UserID, Content: &pb.Event_CallEntry{CallEntry: content}})
		return err
	}))
}

// startUnrecordedJoin returns a device of b whose entry follows the reverted actions, which b has loaded from its store.
func (f *testFederation) startUnrecordedJoin(actions ...requests.MemberAction) *testDevice {
	b, roomID := f.servers["b"], f.createRoomWithoutBaseline()
	first := b.join("guest", roomID)
	entry := inspectRoom(b, roomID, func(r *room) *roster.Entry { return slices.Collect(r.Own.Entries.ListEntries())[0] })
	first.leave()
	f.forkPromotion(roomID, moderateGuest(roomID, actions...))
	f.mergeWithoutOrigin(roomID)
	b.restart() // Its grace period lets the device resume the new entry.
	time.Sleep(100 * time.Millisecond)
	b.disableOwnBaseline(roomID)
	device := &testDevice{server: b, userID: first.userID, roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
	b.commitUnrecordedJoin(roomID, entry, device.publicKey)
	time.Sleep(100 * time.Millisecond)
	device.connect(true)
	time.Sleep(10 * time.Second)
	return device
}

func TestRevertedKickSparesAJoinThatRelease02DidNotRecord(t *testing.T) {
	for name, actions := range map[string][]requests.MemberAction{
		"kick":            {requests.ActionLeave},
		"ban and unban":   {requests.ActionBan, requests.ActionUnban},
		"kick and invite": {requests.ActionLeave, requests.ActionInvite},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				device := f.startUnrecordedJoin(actions...)
				if reason := device.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
					t.Errorf("the membership ended with %v, expected no end", reason)
				}
				f.expectRoster(device.roomID, abc[1:2], device.userID)
				if _, err := device.server.engine.GetRoom(f.t.Context(), device.roomID, device.userID); err != nil {
					t.Errorf("GetRoom returned %v, expected no error", err)
				}
			})
		})
	}
}

func TestRevertedBanEndsAJoinThatRelease02DidNotRecord(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		device := f.startUnrecordedJoin(requests.ActionBan)
		f.expectRoomRemoval(device)
		f.expectRevertedRefusal(device.server.engine.GetRoom(f.t.Context(), device.roomID, device.userID))
	})
}

func TestStoredRevertedKickEndsAnEarlierMembership(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.createRoomWithoutBaseline()
		device := b.join("guest", roomID)
		f.forkPromotion(roomID, moderateGuest(roomID, requests.ActionLeave))
		f.servers["a"].crash()
		f.connect("b", "c")
		// The kick counts as stored while b still defers its decisions for the heal.
		for attempt := 0; attempt < 10_000 && len(b.listHeads(roomID)) == 1; attempt++ {
			time.Sleep(time.Millisecond)
		}
		inspectRoom(b, roomID, func(r *room) bool { r.getState().MarkStoredEvents(); return true })
		time.Sleep(10 * time.Second)
		must(b.engine.GetRoom(f.t.Context(), roomID, device.userID))
		f.expectRoomRemoval(device)
	})
}

// P6: the kick precedes the device's first join.
func TestRevertedKickForbidsNoRejoinAfterAnUnrecordedJoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		device := f.startUnrecordedJoin(requests.ActionLeave)
		for range 2 {
			device.expireLease()
			device = device.rejoinAfterEnd()
			time.Sleep(5 * time.Second)
			f.expectRoster(device.roomID, abc[1:2], device.userID)
		}
	})
}

func TestStoredRevertedKickForbidsTheRejoinOfAnEarlierMembership(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		b, roomID := f.servers["b"], f.createRoomWithoutBaseline()
		device := b.join("guest", roomID)
		device.expireLease()
		f.forkPromotion(roomID, moderateGuest(roomID, requests.ActionLeave))
		f.mergeWithoutOrigin(roomID)
		b.restart()
		time.Sleep(100 * time.Millisecond)
		b.disableOwnBaseline(roomID)
		time.Sleep(10 * time.Second)
		must(b.engine.GetRoom(f.t.Context(), roomID, device.userID))
		if refusal := device.rejoinAfterEnd().getView().lastReply.GetError(); refusal.GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
			t.Errorf("the rejoin returned %v, expected FORBIDDEN", refusal)
		}
	})
}
