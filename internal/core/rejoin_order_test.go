package core

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/rooms"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Both removals have the same count marker. The second follows the join and its expiry, but its server lacks them.
func TestLaterOfTwoConcurrentRemovalsForbidsARejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, c, roomID := f.servers["a"], f.servers["b"], f.servers["c"], f.shareRoom(abc...)
		must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@u:c", 50))
		laptop := &testDevice{server: b, userID: "@u:b", deviceID: "laptop", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
		rand.Read(laptop.publicKey)
		laptop.connect(false)
		time.Sleep(time.Second)
		a.isolate()
		must(c.engine.RemoveFromCall(f.t.Context(), roomID, "@u:c", "@u:b", ""))
		time.Sleep(time.Second)
		device := b.join("u", roomID)
		device.expireLease()
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", ""))
		f.connect("a", "b")
		f.connect("a", "c")
		time.Sleep(10 * time.Second)
		if actual := device.rejoinAfterEnd().getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL {
			f.t.Errorf("the rejoin has the end reason %v, expected REMOVED_FROM_CALL", actual)
		}
	})
}

// P6: the removal of all devices precedes the phone's join, and the later removal names only the laptop.
func TestRemovalOfAnotherDeviceForbidsNoRejoinAfterALostExpiry(t *testing.T) {
	for _, hasDiskLoss := range []bool{false, true} {
		runFederation(t, abc[:2], func(f *testFederation) {
			a, b := f.servers["a"], f.servers["b"]
			roomID, _ := f.startCall(abc[:2])
			must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", ""))
			time.Sleep(2 * time.Second)
			phone := b.join("u", roomID)
			time.Sleep(time.Second)
			phone.expireLease()
			laptop := &testDevice{server: b, userID: "@u:b", deviceID: "laptop", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
			laptop.connect(false)
			time.Sleep(time.Second)
			must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", "laptop"))
			time.Sleep(2 * time.Second)
			if hasDiskLoss {
				b.restartWithEmptyDisk()
			}
			time.Sleep(10 * time.Second)
			phone = phone.rejoinAfterEnd()
			time.Sleep(time.Second)
			if reason := phone.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
				f.t.Fatalf("with hasDiskLoss=%t, the rejoin has the end reason %v, expected LEAVE_REASON_UNSPECIFIED", hasDiskLoss, reason)
			}
			f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		})
	}
}

func TestEarlierCallEndThatAPeerReturnsLateEndsNoRejoin(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		must(0, b.joinRoom("u", roomID))
		a.join("u", roomID)
		rollBack := b.prepareRollback()
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		time.Sleep(time.Second)
		device := b.join("u", roomID)
		time.Sleep(time.Second)
		rollBack()
		b.isolate()
		time.Sleep(time.Minute)
		device = device.rejoinWithContext()
		time.Sleep(10 * time.Second)
		f.connect("a", "b")
		time.Sleep(10 * time.Second)
		if actual := device.getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			f.t.Errorf("the rejoin has the end reason %v, expected none", actual)
		}
	})
}

func TestRemovalOfAnExpiredDeviceForbidsItsRejoin(t *testing.T) {
	const removed = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	for deviceID, expected := range map[string]pb.LeaveReason{"": removed, "phone": removed, "laptop": pb.LeaveReason_LEAVE_REASON_UNSPECIFIED} {
		runFederation(t, abc[:2], func(f *testFederation) {
			a, roomID := f.servers["a"], f.shareRoom("a", "b")
			for range 2 {
				device := f.servers["b"].join("u", roomID)
				device.expireLease()
				if receipt, err := a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", deviceID); err != nil || receipt.Moderation.EndedMembershipCount != 0 {
					f.t.Fatalf("the removal of device %q returned %v and %v, expected 0 ended memberships", deviceID, receipt, err)
				}
				time.Sleep(time.Second)
				if actual := device.rejoinAfterEnd().getView().endReason; actual != expected {
					f.t.Fatalf("after the removal of device %q, the rejoin has the end reason %v, expected %v", deviceID, actual, expected)
				}
			}
		})
	}
}

func TestRemovalOfAMisspeltTargetIsRefused(t *testing.T) {
	runModeratedRoom(t, func(r moderatedRoom) {
		r.join("dora", r.roomID)
		time.Sleep(time.Second)
		for userID, deviceID := range map[string]string{"@dorra:a": "", "@dora:a": "Phone"} {
			_, err := r.engine.RemoveFromCall(r.federation.t.Context(), r.roomID, "@owner:a", userID, deviceID)
			expectRefusalCode(t, "the removal of "+userID, err, pb.ErrorCode_ERROR_CODE_NOT_FOUND)
		}
	})
}

// Version 0.2 ends a removal with the count markers, and a removal of one device only copies them.
func TestRemovalOfVersion02ForbidsARejoinOnlyIfItAddsAMarker(t *testing.T) {
	for deviceID, expected := range map[string]pb.LeaveReason{"": pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL, "laptop": pb.LeaveReason_LEAVE_REASON_UNSPECIFIED} {
		runFederation(t, abc, func(f *testFederation) {
			a, roomID := f.servers["a"], f.shareRoom(abc...)
			must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@u:c", 50))
			commitRemoval := func(s *testServer, moderatorID, deviceID string) {
				must(0, inspectRoom(s, roomID, func(r *rooms.Room) error {
					markers := r.Call.ListRemovalMarkers("@u:b", deviceID)
					removal := &pb.CallRemoval{UserId: "@u:b", MembershipPrefixes: markers[:len(markers)-1]}
					_, err := r.CommitEvent(&pb.Event{Sender: moderatorID, Content: &pb.Event_CallRemoval{CallRemoval: removal}})
					return err
				}))
				time.Sleep(2 * time.Second)
			}
			if time.Sleep(time.Second); deviceID == "" {
				a.isolate()
			}
			commitRemoval(f.servers["c"], "@u:c", "")
			device := f.servers["b"].join("u", roomID)
			device.expireLease()
			a.isolate()
			commitRemoval(a, "@owner:a", deviceID)
			commitRemoval(a, "@owner:a", "laptop")
			f.connect("a", "b")
			time.Sleep(10 * time.Second)
			if actual := device.rejoinAfterEnd().getView().endReason; actual != expected {
				f.t.Errorf("after the removal of device %q, the rejoin has the end reason %v, expected %v", deviceID, actual, expected)
			}
		})
	}
}

// An end of the call that arrives while the membership is live is in its baseline. One that follows the first restart is not.
func TestRestartsKeepTheBaselineOfAnUnresumedMembership(t *testing.T) {
	for _, silence := range []time.Duration{0, 12 * time.Second} {
		for hasLaterEnd, expected := range map[bool]pb.LeaveReason{false: pb.LeaveReason_LEAVE_REASON_UNSPECIFIED, true: pb.LeaveReason_LEAVE_REASON_CALL_ENDED} {
			runFederation(t, abc, func(f *testFederation) {
				a, b, c, roomID := f.servers["a"], f.servers["b"], f.servers["c"], f.shareRoom(abc...)
				must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@u:c", 50))
				time.Sleep(time.Second)
				b.isolate()
				c.isolate()
				must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
				time.Sleep(2 * time.Second)
				device := b.join("u", roomID)
				time.Sleep(2 * time.Second)
				f.connect("a", "b")
				time.Sleep(10 * time.Second)
				device.stopKeepAlives()
				if hasLaterEnd {
					must(c.engine.RemoveFromCall(f.t.Context(), roomID, "@u:c", "", ""))
				}
				time.Sleep(silence)
				for range 3 {
					b.restart()
					time.Sleep(4 * time.Second)
				}
				time.Sleep(30 * time.Second)
				if actual := device.rejoinWithContext().getView().endReason; actual != expected {
					f.t.Errorf("with silence=%v and hasLaterEnd=%t, the rejoin has the end reason %v, expected %v", silence, hasLaterEnd, actual, expected)
				}
			})
		}
	}
}

func TestRemovalOfAnUnseenExpiredDeviceForbidsItsRejoin(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, roomID := f.servers["a"], f.shareRoom("a", "b")
		a.isolate()
		device := f.servers["b"].join("u", roomID)
		time.Sleep(5 * time.Second)
		device.expireLease()
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", "phone"))
		f.connect("a", "b")
		time.Sleep(15 * time.Second)
		if actual := device.rejoinAfterEnd().getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL {
			f.t.Errorf("the rejoin has the end reason %v, expected REMOVED_FROM_CALL", actual)
		}
	})
}
