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
	return f.startUnrecordedJoinInRoom(f.createRoomWithoutBaseline(), actions...)
}

func (f *testFederation) startUnrecordedJoinInRoom(roomID string, actions ...requests.MemberAction) *testDevice {
	b := f.servers["b"]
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

// upgradeAfterUnrecordedJoin is startUnrecordedJoin for a kick, but no event of b is a baseline, so that b can end disableOwnBaseline.
func (f *testFederation) upgradeAfterUnrecordedJoin() *testDevice {
	f.keepRoomVersion2()
	b, roomID, results := f.servers["b"], f.shareRoom("a", "c"), make(chan error, 1)
	must(f.servers["a"].engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@u:c", 100))
	must(0, b.engine.update(func() error {
		b.engine.withResidentRoom(roomID, "@u:b", func(r *room, err error) {
			if err == nil {
				r.getState().LocalServer = ""
				_, err = b.engine.joinRoom(r, "@u:b", false)
			}
			results <- err
		})
		return nil
	}))
	must(0, <-results)
	time.Sleep(5 * time.Second)
	device := f.startUnrecordedJoinInRoom(f.addPromotionUsers(roomID), requests.ActionLeave)
	inspectRoom(b, roomID, func(r *room) bool { r.getState().LocalServer = "b"; return true })
	return device
}

func (s *testServer) lockRoom(roomID string) {
	must(s.engine.SetJoinRule(s.federation.t.Context(), roomID, s.getUserID("u"), pb.JoinRule_JOIN_RULE_INVITE))
	time.Sleep(5 * time.Second)
}

// P6: the user joined the public room after the kick, and a lock removes no member.
func TestOwnLockEnforcesNoKickThatPrecedesAnUnrecordedJoin(t *testing.T) {
	for name, afterLock := range map[string]func(*testDevice){
		"no change": func(*testDevice) {},
		"update": func(device *testDevice) {
			device.send(&pb.ClientMessage{RequestId: 2, Body: &pb.ClientMessage_Update{Update: &pb.Update{ApplicationData: []byte("muted")}}})
		},
		"restart": func(device *testDevice) {
			device.server.restart()
			time.Sleep(100 * time.Millisecond)
			device.connect(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				device := f.upgradeAfterUnrecordedJoin()
				b := device.server
				b.lockRoom(device.roomID)
				afterLock(device)
				time.Sleep(15 * time.Second)
				if reason := device.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
					t.Errorf("the membership ended with %v after the lock, expected no end", reason)
				}
				f.expectRoster(device.roomID, abc[1:2], device.userID)
				f.expectRevertedRefusal(nil, b.joinRoom("guest", device.roomID))
				b.applyMemberAction("u", device.roomID, device.userID, requests.ActionLeave)
				time.Sleep(time.Second)
				f.expectRoomRemoval(device)
			})
		})
	}
}

func TestRevertedKickEndsAnUnrecordedJoinOfALockedRoom(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		device := f.upgradeAfterUnrecordedJoin()
		b := device.server
		entry := inspectRoom(b, device.roomID, func(r *room) *roster.Entry { return slices.Collect(r.Own.Entries.ListEntries())[0] })
		device.leave()
		b.lockRoom(device.roomID)
		later := &testDevice{server: b, userID: device.userID, roomID: device.roomID, publicKey: slices.Repeat([]byte{1}, 32), additions: make(map[string]int)}
		b.restart() // Its grace period keeps the new entry.
		time.Sleep(100 * time.Millisecond)
		b.commitUnrecordedJoin(device.roomID, entry, later.publicKey)
		time.Sleep(time.Second)
		b.restart()
		time.Sleep(100 * time.Millisecond)
		later.connect(true)
		time.Sleep(15 * time.Second)
		f.expectRoomRemoval(later)
	})
}
