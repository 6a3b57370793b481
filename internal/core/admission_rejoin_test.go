package core

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/limits"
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

// rejoinWithContext is rejoinAfterEnd for a device that returns its rejoin context. Its age starts again, as after a reload.
func (d *testDevice) rejoinWithContext() *testDevice {
	d.stopKeepAlives()
	next := &testDevice{server: d.server, userID: d.userID, roomID: d.roomID, publicKey: make([]byte, 32), additions: make(map[string]int), ageMs: 1}
	rand.Read(next.publicKey)
	next.previousPublicKey, next.rejoinContext = d.publicKey, d.newJoin(false).GetJoin().RejoinContext
	next.connect(false)
	return next
}

func TestEarlierKickForbidsNoRejoinOfALostMembership(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		must(0, b.joinRoom("other", roomID))
		must(0, b.joinRoom("u", roomID))
		time.Sleep(time.Second)
		a.applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
		device := b.loseJoin(roomID)
		device.rejoinWithContext()
		time.Sleep(5 * time.Second)
		if len(b.listUsers(roomID)) == 0 {
			f.t.Error("the roster is empty after the rejoin, expected @u:b")
		}
	})
}

func TestReloadOfALostMembershipUndoesNoCallEnd(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID := a.createRoom()
		must(0, b.joinRoom("u", roomID))
		device := b.loseJoin(roomID)
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		time.Sleep(5 * time.Second)
		device.rejoinWithContext()
		time.Sleep(5 * time.Second)
		if userIDs := b.listUsers(roomID); len(userIDs) > 0 {
			f.t.Errorf("the reload has rejoined the ended call: the roster is %v, expected none", userIDs)
		}
	})
}

// The restored disk has only the first end of the call, which the context does not list.
func TestRejoinWaitsForTheDecisionsOfItsContext(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		rollBack := b.prepareRollback()
		for range limits.MaxPrecedingDecisionCount {
			must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		}
		time.Sleep(2 * time.Second)
		device := b.join("u", roomID)
		time.Sleep(time.Second)
		rollBack()
		b.isolate()
		time.Sleep(time.Minute)
		device = device.rejoinWithContext()
		if view := device.getView(); view.lastReply.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			f.t.Fatalf("the rejoin has the reply %v and the end reason %v, expected UNAVAILABLE", view.lastReply, view.endReason)
		}
		f.connect("a", "b")
		time.Sleep(15 * time.Second)
		device.connect(false)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:2], "@u:b")
	})
}

// Without a record and a context the baseline is empty, so any removal refuses the rejoin.
func TestRejoinWithoutAnyBaseline(t *testing.T) {
	for step, expected := range map[string]pb.LeaveReason{
		"no removal": pb.LeaveReason_LEAVE_REASON_UNSPECIFIED, "earlier kick": pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, "later end": pb.LeaveReason_LEAVE_REASON_CALL_ENDED,
	} {
		t.Run(step, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
				must(0, b.joinRoom("other", roomID))
				if time.Sleep(time.Second); step == "earlier kick" {
					a.applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
				}
				device := b.loseJoin(roomID)
				if step == "later end" {
					must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
				}
				time.Sleep(5 * time.Second)
				device.mu.Lock()
				device.rejoinContext = nil
				device.mu.Unlock()
				device = device.rejoinWithContext()
				time.Sleep(5 * time.Second)
				if actual := device.getView().endReason; actual != expected || (len(b.listUsers(roomID)) == 1) != (step == "no removal") {
					f.t.Errorf("the rejoin has the end reason %v and the roster is %v, expected %v", actual, b.listUsers(roomID), expected)
				}
			})
		})
	}
}

// removalSchedule orders a first join against a cut and a removal.
type removalSchedule struct {
	joinStep        string
	moderatorOffset time.Duration
	isEnded         bool
}

// runRemovalSchedule removes targetID on a, which is cut off. A device on b loses two leases and rejoins twice, around a restart.
func (f *testFederation) runRemovalSchedule(schedule removalSchedule, targetID string, reason pb.LeaveReason) {
	b, roomID := f.servers["b"], f.shareRoomWithClockOffset(schedule.moderatorOffset)
	var device *testDevice
	runStep := func(step string) {
		time.Sleep(time.Second)
		if step == schedule.joinStep {
			device = b.join("u", roomID)
			device.expireLease()
		}
	}
	other := &testDevice{server: b, userID: "@u:b", deviceID: "laptop", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
	rand.Read(other.publicKey)
	other.connect(false)
	runStep("before the cut")
	f.servers["a"].isolate()
	runStep("before the removal")
	must(f.servers["a"].engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", targetID, ""))
	f.servers["a"].crash()
	runStep("after the removal")
	device = device.rejoinAfterEnd()
	device.expireLease()
	b.restart()
	time.Sleep(10 * time.Second)
	device = device.rejoinAfterEnd()
	f.servers["a"].start()
	time.Sleep(10 * time.Second)
	expected := pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	if schedule.isEnded {
		expected = reason
	}
	if actual := device.getView().endReason; actual != expected {
		f.t.Errorf("the rejoin has the end reason %v, expected %v", actual, expected)
	} else if !schedule.isEnded {
		f.expectRoster(roomID, abc, "@u:b")
	}
}

func TestRemovalDuringACutEndsEveryRejoin(t *testing.T) {
	schedules := map[string]removalSchedule{
		"unknown join under a lagging clock": {joinStep: "before the removal", moderatorOffset: -time.Hour, isEnded: true},
		"later join":                         {joinStep: "after the removal", isEnded: true},
		"earlier join":                       {joinStep: "before the removal", isEnded: true},
		"known join under a lagging clock":   {joinStep: "before the cut", moderatorOffset: -time.Hour, isEnded: true},
	}
	for targetID, reason := range map[string]pb.LeaveReason{"": pb.LeaveReason_LEAVE_REASON_CALL_ENDED, "@u:b": pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL} {
		for name, schedule := range schedules {
			t.Run(reason.String()+", "+name, func(t *testing.T) {
				runFederation(t, abc, func(f *testFederation) {
					f.runRemovalSchedule(schedule, targetID, reason)
				})
			})
		}
	}
}

// No clock orders a rejoin. The kick and the invite precede the first join, on the other side of a cut. The user's later member events replace them.
func TestReversedKickDuringACutEndsARejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom(abc...)
		must(0, b.joinRoom("other", roomID))
		time.Sleep(time.Second)
		a.isolate()
		a.applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
		a.applyMemberAction("owner", roomID, "@u:b", requests.ActionInvite)
		time.Sleep(10 * time.Second)
		b.leaveRoom("u", roomID)
		time.Sleep(time.Second)
		device := b.join("u", roomID)
		device.expireLease()
		device = device.rejoinAfterEnd()
		time.Sleep(time.Second)
		f.expectRoster(roomID, []string{"b"}, "@u:b")
		f.connect("a", "b")
		f.connect("a", "c")
		time.Sleep(15 * time.Second)
		device.expectEndReason(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM)
		b.join("u", roomID)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc, "@u:b")
	})
}

// R7: a revoked kick or ban stays revoked when its sender is promoted again.
func TestRevokedExclusionEndsNoRejoin(t *testing.T) {
	for _, action := range []requests.MemberAction{requests.ActionLeave, requests.ActionBan} {
		t.Run(fmt.Sprint("action ", action), func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b, roomID := f.servers["a"], f.servers["b"], f.startModeratedRoom()
				device := a.join("u", roomID)
				time.Sleep(time.Second)
				b.isolate()
				must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@bob:b", 0))
				b.applyMemberAction("bob", roomID, "@u:a", action)
				device.expireLease()
				device.rejoinAfterEnd()
				f.connect("a", "b")
				time.Sleep(10 * time.Second)
				must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@bob:b", 50))
				a.applyMemberAction("owner", roomID, "@anna:a", requests.ActionLeave)
				time.Sleep(10 * time.Second)
				f.expectRoster(roomID, abc[:2], "@u:a")
			})
		})
	}
}

// runWithdrawalSchedule withdraws and renews the invite of @invitee:b on a, which is cut off, and heals after that user's rejoin.
func (f *testFederation) runWithdrawalSchedule(schedule removalSchedule) {
	a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoomWithClockOffset(schedule.moderatorOffset)
	var device *testDevice
	runStep := func(step string) {
		if time.Sleep(time.Second); step == schedule.joinStep {
			device = b.join("invitee", roomID)
			device.expireLease()
		}
	}
	a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionInvite)
	runStep("before the cut")
	a.isolate()
	runStep("before the removal")
	a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionLeave)
	a.applyMemberAction("owner", roomID, "@invitee:b", requests.ActionInvite)
	runStep("after the removal")
	device = device.rejoinAfterEnd()
	f.connect("a", "b")
	time.Sleep(10 * time.Second)
	if reason := device.getView().endReason; (reason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED) != schedule.isEnded {
		f.t.Errorf("the rejoin has the end reason %v, expected isEnded = %t", reason, schedule.isEnded)
	}
}

func TestRenewedInviteEndsARejoinOnlyAfterAKick(t *testing.T) {
	for name, schedule := range map[string]removalSchedule{
		"later join":                 {joinStep: "after the removal"},
		"earlier join":               {joinStep: "before the removal"},
		"kick under a lagging clock": {joinStep: "before the cut", moderatorOffset: -time.Hour, isEnded: true},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) { f.runWithdrawalSchedule(schedule) })
		})
	}
}

// P6: the context of the lost join proves that the exit preceded it.
func TestEarlierExitThatAPeerReturnsLateEndsNoRejoin(t *testing.T) {
	for _, test := range []struct{ isKick, hasExpiredRejoin bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b := f.servers["a"], f.servers["b"]
				roomID := a.createRoom()
				must(0, b.joinRoom("other", roomID))
				rollBack := b.prepareRollback()
				must(0, b.joinRoom("u", roomID))
				if time.Sleep(time.Second); test.isKick {
					a.applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
				} else {
					b.leaveRoom("u", roomID)
				}
				time.Sleep(time.Second)
				device := b.join("u", roomID)
				time.Sleep(time.Second)
				rollBack()
				b.isolate()
				time.Sleep(time.Minute)
				if device = device.rejoinWithContext(); test.hasExpiredRejoin {
					device.expireLease()
					device.rejoinAfterEnd()
				}
				time.Sleep(10 * time.Second)
				f.connect("a", "b")
				time.Sleep(10 * time.Second)
				f.expectRoster(roomID, abc[:2], "@u:b")
			})
		})
	}
}

// P6: a suspension that has been lifted forbids no rejoin of a membership that had expired before it.
func TestExpiredDeviceRejoinsOnlyAfterAReinstatement(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, devices := f.startCall(abc[:1])
		devices[0].expireLease()
		a.setAccess("@u:a", true)
		devices[0].rejoinWithContext().stopKeepAlives()
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:1])
		a.setAccess("@u:a", false)
		devices[0].rejoinWithContext()
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:1], "@u:a")
	})
}
