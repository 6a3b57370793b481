package core

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// runLaterDecisions runs scenario for each decision about @u:b in a room of a. scenario calls decide, and returns the device's rejoin.
func runLaterDecisions(t *testing.T, scenario func(b *testServer, roomID string, decide func()) *testDevice) {
	for _, expected := range []pb.LeaveReason{pb.LeaveReason_LEAVE_REASON_UNSPECIFIED, pb.LeaveReason_LEAVE_REASON_CALL_ENDED, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM} {
		t.Run(expected.String(), func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b := f.servers["a"], f.servers["b"]
				roomID := f.joinAfterCallEnd().roomID
				must(0, b.joinRoom("other", roomID))
				rejoined := scenario(b, roomID, func() {
					time.Sleep(2 * time.Second)
					if expected == pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
						must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
					}
					if expected == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
						a.applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
						time.Sleep(time.Second)
						must(0, b.joinRoom("u", roomID))
					}
					time.Sleep(time.Second)
				})
				time.Sleep(10 * time.Second)
				if actual := rejoined.getView().endReason; actual != expected {
					f.t.Errorf("the rejoin has the end reason %v, expected %v", actual, expected)
				}
				if expected == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
					f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
				}
			})
		})
	}
}

// prepareRollback returns a function that restarts s with its present disk.
func (s *testServer) prepareRollback() (rollBack func()) {
	time.Sleep(time.Second)
	backup := s.copyDisk()
	return func() {
		s.crash()
		s.disk = backup
		s.start()
	}
}

func TestOlderExpiryDoesNotHideARestoredOne(t *testing.T) {
	runLaterDecisions(t, func(b *testServer, roomID string, decide func()) *testDevice {
		device := b.join("u", roomID)
		time.Sleep(time.Second)
		device.expireLease()
		rollBack := b.prepareRollback()
		device = device.rejoinAfterEnd()
		time.Sleep(time.Second)
		device.expireLease()
		decide()
		rollBack()
		b.isolate()
		time.Sleep(30 * time.Second)
		b.federation.connect("a", "b")
		time.Sleep(10 * time.Second)
		return device.rejoinAfterEnd()
	})
}

func TestReloadAfterALostExpiryIsOrderedByItsLeave(t *testing.T) {
	runLaterDecisions(t, func(b *testServer, roomID string, decide func()) *testDevice {
		device := b.join("u", roomID)
		time.Sleep(time.Second)
		device.send(&pb.ClientMessage{RequestId: 2, Body: &pb.ClientMessage_Leave{Leave: &pb.Leave{RoomId: roomID, PublicKey: device.publicKey, MayRejoin: true}}})
		decide()
		b.restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		return device.rejoinAfterEnd()
	})
}

func TestDecisionThatAPeerReturnsLateEndsARejoin(t *testing.T) {
	for _, hasEntry := range []bool{true, false} {
		runLaterDecisions(t, func(b *testServer, roomID string, decide func()) *testDevice {
			rollBack := b.prepareRollback()
			device := b.join("u", roomID)
			if time.Sleep(time.Second); hasEntry {
				rollBack = b.prepareRollback()
			}
			device.expireLease()
			decide()
			rollBack()
			b.isolate()
			time.Sleep(time.Minute)
			device = device.rejoinWithContext()
			time.Sleep(10 * time.Second)
			b.federation.expectRoster(roomID, []string{"b"}, "@u:b")
			b.federation.connect("a", "b")
			return device
		})
	}
}

// loseJoin returns a device of @u:b whose membership has no copy left.
func (s *testServer) loseJoin(roomID string) *testDevice {
	rollBack := s.prepareRollback()
	s.isolate()
	device := s.join("u", roomID)
	time.Sleep(5 * time.Second)
	rollBack()
	time.Sleep(10 * time.Second)
	return device
}

func TestRejoinOfALostMembershipIsOrderedByItsContext(t *testing.T) {
	runLaterDecisions(t, func(b *testServer, roomID string, decide func()) *testDevice {
		must(0, b.joinRoom("u", roomID))
		device := b.loseJoin(roomID)
		decide()
		return device.rejoinWithContext()
	})
}

// P6: only a leave of the room that follows the lost join forbids its rejoin.
func TestEarlierLeaveForbidsNoRejoinOfALostMembership(t *testing.T) {
	for _, test := range []struct{ isInvited, hasLaterLeave bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		runFederation(t, abc[:2], func(f *testFederation) {
			a, b := f.servers["a"], f.servers["b"]
			roomID := a.createRoom()
			must(0, b.joinRoom("other", roomID))
			joinAndLeave := func() {
				must(0, b.joinRoom("u", roomID))
				b.leaveRoom("u", roomID)
				if time.Sleep(time.Second); test.isInvited {
					a.applyMemberAction("owner", roomID, "@u:b", requests.ActionInvite)
				}
				time.Sleep(time.Second)
			}
			joinAndLeave()
			device := b.loseJoin(roomID)
			expected := []string{"@u:b"}
			if test.hasLaterLeave {
				joinAndLeave()
				expected = nil
			}
			device.rejoinWithContext()
			time.Sleep(5 * time.Second)
			f.expectRoster(roomID, abc[:2], expected...)
		})
	}
}

// expireDuringRestore wipes the server of d, and lets its lease fire. The events that isDelayed selects are attached only after release.
func (d *testDevice) expireDuringRestore(hasJoinRecord bool, isDelayed func(*pb.Event) bool) (release func()) {
	s := d.server
	time.Sleep(time.Second)
	var attached, delayed []*event.Event
	for _, stored := range s.listHistory(d.roomID) {
		if isDelayed(stored.Body) {
			delayed = append(delayed, stored)
		} else {
			attached = append(attached, stored)
		}
	}
	record := &pb.LogRecord{Events: listSigned(attached)}
	if hasJoinRecord {
		record.Joins = append(record.Joins, inspectRoom(s, d.roomID, func(*rooms.Room) *pb.JoinRecord {
			return rooms.CallHost{Table: s.engine.rooms}.FindJoinRecord(event.ComputeMembershipID(d.roomID, d.userID, "phone", d.publicKey))
		}))
	}

	s.restartWithEmptyDisk()
	must(0, s.engine.Replay(wire.Encode(record)))
	release = s.suspendGraph(d.roomID)
	must(0, s.engine.Replay(wire.Encode(&pb.LogRecord{Events: listSigned(delayed)})))
	time.Sleep(limits.GracePeriod + time.Second)
	return release
}

func (d *testDevice) verifyRejoinAfterSlowRestore(hasJoinRecord bool, isDelayed func(*pb.Event) bool) {
	d.expireDuringRestore(hasJoinRecord, isDelayed)()
	d.verifyRejoinAfterExpiry()
}

func isCallRemoval(body *pb.Event) bool { return body.GetCallRemoval() != nil }

func (d *testDevice) verifyRejoinAfterExpiry() {
	s, f := d.server, d.server.federation
	d.connect(true)
	time.Sleep(time.Second)
	if reason := d.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
		f.t.Errorf("the membership ended with %v, expected LEAVE_REASON_LEASE_EXPIRED", reason)
	}
	d.rejoinAfterEnd()
	time.Sleep(time.Second)
	f.expectRoster(d.roomID, []string{s.name}, d.userID)
}

// P6: the user has joined the room, left it and joined again. The lease fires while the restored graph has only some of those events.
func TestDeviceRejoinsAfterAnExpiryThatPrecedesItsRestoredRoomJoin(t *testing.T) {
	t.Run("with a join record", func(t *testing.T) { verifyRejoinBeforeRestoredRoomJoin(t, true) })
	t.Run("without a join record", func(t *testing.T) { verifyRejoinBeforeRestoredRoomJoin(t, false) })
}

func verifyRejoinBeforeRestoredRoomJoin(t *testing.T, hasJoinRecord bool) {
	for attachedCount, name := range []string{"no member event", "the first join", "the first join and the leave"} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				a := f.servers["a"]
				roomID := a.createRoom()
				must(0, a.joinRoom("u", roomID))
				a.leaveRoom("u", roomID)
				device := a.join("u", roomID)
				memberEventCount := 0
				device.verifyRejoinAfterSlowRestore(hasJoinRecord, func(body *pb.Event) bool {
					if body.GetMember().GetUserId() != device.userID {
						return false
					}
					memberEventCount++
					return memberEventCount > attachedCount
				})
			})
		})
	}
}

// P6: the end of an earlier call precedes the membership.
func TestDeviceRejoinsAfterAnExpiryThatPrecedesTheRestoredEndOfAnEarlierCall(t *testing.T) {
	for _, hasJoinRecord := range []bool{true, false} {
		runFederation(t, abc[:1], func(f *testFederation) {
			f.joinAfterCallEnd().verifyRejoinAfterSlowRestore(hasJoinRecord, isCallRemoval)
		})
	}
}

func (f *testFederation) joinAfterCallEnd() *testDevice {
	roomID, _ := f.startCall(abc[:1])
	must(f.servers["a"].engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
	time.Sleep(2 * time.Second)
	return f.servers["a"].join("u", roomID)
}

func TestFinalizedExpirySurvivesARestart(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		device := f.joinAfterCallEnd()
		device.expireDuringRestore(false, isCallRemoval)()
		device.server.restart()
		time.Sleep(5 * time.Second)
		device.verifyRejoinAfterExpiry()
	})
}

// The second end arrives after the lease has fired, while the first is still unattached. It names no membership.
func TestProvisionalExpiryUndoesNoLaterCallEnd(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		roomID, _ := f.startCall(abc[:2])
		must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@u:b", 50))
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		time.Sleep(2 * time.Second)
		f.muteServer("b")
		device := a.join("u", roomID)
		release := device.expireDuringRestore(false, isCallRemoval)
		end := &pb.Event{Sender: "@u:b", Content: &pb.Event_CallRemoval{CallRemoval: &pb.CallRemoval{}}}
		must(0, f.injectEvents("b", "a", roomID, b.newForger(roomID).signEvent(end, b.listHeads(roomID)...)))
		release()
		device.connect(true)
		time.Sleep(5 * time.Second)
		if reason := device.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
			t.Errorf("the membership ended with %v, expected LEAVE_REASON_CALL_ENDED", reason)
		}
	})
}

// P6: the user's removal from the call precedes the membership. Without its sender's promotion, it does not apply while it waits.
func TestDeviceRejoinsAfterAnExpiryThatPrecedesItsRestoredEarlierRemoval(t *testing.T) {
	verifyRejoinAfterEarlierRemoval(t, true)
	verifyRejoinAfterEarlierRemoval(t, false)
}

func verifyRejoinAfterEarlierRemoval(t *testing.T, hasJoinRecord bool) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:1])
		must(0, a.joinRoom("moderator", roomID))
		must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@moderator:a", 50))
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@moderator:a", "@u:a", ""))
		time.Sleep(2 * time.Second)
		a.join("u", roomID).verifyRejoinAfterSlowRestore(hasJoinRecord, func(body *pb.Event) bool {
			return isCallRemoval(body) || body.Intent == pb.Intent_INTENT_PROMOTE
		})
	})
}

// The Expiry names no join of the room, because that was not yet attached.
func TestRejoinAfterASlowRestoreUndoesNoKickThatAnInviteReplaced(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:1])
		device := a.join("u", roomID)
		device.expireDuringRestore(true, func(body *pb.Event) bool { return body.GetMember().GetUserId() == device.userID })()
		a.applyMemberAction("owner", roomID, device.userID, requests.ActionLeave)
		a.applyMemberAction("owner", roomID, device.userID, requests.ActionInvite)
		if reason := device.rejoinAfterEnd().getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
			f.t.Errorf("the rejoin has the end reason %v, expected LEAVE_REASON_REMOVED_FROM_ROOM", reason)
		}
		f.expectRoster(roomID, abc[:1])
	})
}

func TestDeviceRejoinsDespiteAnEarlierCallEndThatArrivesAfterItsExpiry(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, device := f.servers["a"], f.joinAfterCallEnd()
		time.Sleep(time.Second)
		history := a.listHistory(device.roomID)
		early := slices.DeleteFunc(slices.Clone(history), func(stored *event.Event) bool { return isCallRemoval(stored.Body) })
		a.restartWithEmptyDisk()
		must(0, a.engine.Replay(wire.Encode(&pb.LogRecord{Events: listSigned(early)})))
		time.Sleep(limits.GracePeriod + time.Second)
		a.replayLate(wire.Encode(&pb.LogRecord{Events: listSigned(history)}))
		device.verifyRejoinAfterExpiry()
	})
}

// The user's return to the room is no request to join the call.
func TestRejoinAfterASlowRestoreUndoesNoKickThatAJoinReplaced(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall(abc[:1])
		device := a.join("u", roomID)
		device.expireDuringRestore(true, func(body *pb.Event) bool { return body.GetMember().GetUserId() == device.userID })()
		a.applyMemberAction("owner", roomID, device.userID, requests.ActionLeave)
		must(0, a.joinRoom("u", roomID))
		if reason := device.rejoinAfterEnd().getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
			f.t.Errorf("the rejoin has the end reason %v, expected LEAVE_REASON_REMOVED_FROM_ROOM", reason)
		}
	})
}

// The kick ends a live membership, which leaves no Expiry. A page that reloads then rejoins without a resume.
func TestRejoinWithoutAnExpiryAcceptsNoInviteAfterAKick(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		device := a.join("u", a.createRoom())
		time.Sleep(time.Second)
		a.applyMemberAction("owner", device.roomID, device.userID, requests.ActionLeave)
		a.applyMemberAction("owner", device.roomID, device.userID, requests.ActionInvite)
		device.rejoinAfterEnd()
		time.Sleep(time.Second)
		f.expectRoster(device.roomID, abc[:1])
		a.expectMembership(device.roomID, device.userID, pb.RoomMembership_ROOM_MEMBERSHIP_INVITE)
	})
}

// The Expiry is lost with the disk of b, and a returns the leave.
func TestRejoinAfterALostExpiryIsOrderedByItsLeave(t *testing.T) {
	for _, expected := range []pb.LeaveReason{pb.LeaveReason_LEAVE_REASON_UNSPECIFIED, pb.LeaveReason_LEAVE_REASON_CALL_ENDED} {
		runFederation(t, abc[:2], func(f *testFederation) {
			a, b := f.servers["a"], f.servers["b"]
			roomID := f.joinAfterCallEnd().roomID
			device := b.join("u", roomID)
			time.Sleep(time.Second)
			device.expireLease()
			if expected == pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
				must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
			}
			b.restartWithEmptyDisk()
			time.Sleep(10 * time.Second)
			device = device.rejoinAfterEnd()
			time.Sleep(time.Second)
			if actual := device.getView().endReason; actual != expected {
				t.Errorf("the rejoin has the end reason %v, expected %v", actual, expected)
			}
			if expected == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
				f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
			}
		})
	}
}

// downgradeExpiry reduces the stored Expiry of d to the fields of version 0.2.
func (d *testDevice) downgradeExpiry() {
	engine, key := d.server.engine, admission.ComputeDeviceKey(d.roomID, d.userID, "phone")
	inspectRoom(d.server, d.roomID, func(*rooms.Room) bool {
		expiry := rooms.CallHost{Table: engine.rooms}.FindExpiry(key[:])
		expiry.PredecessorPrefixes, expiry.ControlParents, expiry.FirstJoin, expiry.ObservedHeads = nil, nil, nil, nil
		engine.loop.GetWrites().PutExpiry(expiry)
		return true
	})
	time.Sleep(time.Second)
}

// In a legacyExpiryCase, a removal of the phone precedes the expired membership, unless omitsEarlierRemoval is set.
type legacyExpiryCase struct {
	omitsEarlierRemoval bool

	laterRemoval *pb.RemoveFromCallRequest
	// isRejoin means that version 0.2 admitted the expired membership as a rejoin, despite the removal.
	isRejoin bool
	// hasReload restarts the age of the user's decision.
	hasReload bool
	expected  pb.LeaveReason
}

func TestExpiryOfVersion02IsOrderedAgainstDeviceRemovals(t *testing.T) {
	const removed = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	runLegacyExpiryCases(t, map[string]legacyExpiryCase{
		"removal of the device":   {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b", DeviceId: "phone"}, expected: removed},
		"removal before a reload": {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b", DeviceId: "phone"}, hasReload: true, expected: removed},
		"removal of the user":     {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b"}, expected: removed},
		"end of the call":         {laterRemoval: &pb.RemoveFromCallRequest{}, expected: pb.LeaveReason_LEAVE_REASON_CALL_ENDED},
		"ignored removal":         {isRejoin: true, expected: removed},
	})
}

// An earlier removal refuses the rejoin by itself, so only these cases show that the later decision is the cause.
func TestExpiryOfVersion02RefusesARejoinOnlyAfterItsRemoval(t *testing.T) {
	const removed = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	cases := map[string]legacyExpiryCase{
		"no later decision":         {},
		"removal of another device": {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b", DeviceId: "laptop"}},
		"removal of the device":     {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b", DeviceId: "phone"}, expected: removed},
		"removal before a reload":   {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b", DeviceId: "phone"}, hasReload: true, expected: removed},
		"removal of the user":       {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b"}, expected: removed},
	}
	for name, testCase := range cases {
		testCase.omitsEarlierRemoval = true
		cases[name] = testCase
	}
	runLegacyExpiryCases(t, cases)
}

func runLegacyExpiryCases(t *testing.T, cases map[string]legacyExpiryCase) {
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
				decidedAt := time.Now()
				time.Sleep(2 * time.Second)
				if !testCase.omitsEarlierRemoval {
					must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", "phone"))
				}
				if time.Sleep(2 * time.Second); !testCase.isRejoin {
					decidedAt = time.Now()
				}
				expired := b.join("u", roomID)
				expired.expireLease()
				expired.downgradeExpiry()
				if removal := testCase.laterRemoval; removal != nil {
					must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", removal.UserId, removal.DeviceId))
				}
				b.restart()
				if time.Sleep(15 * time.Second); testCase.hasReload {
					decidedAt = time.Now()
				}
				next := &testDevice{server: b, userID: "@u:b", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
				rand.Read(next.publicKey)
				next.previousPublicKey, next.ageMs = expired.publicKey, uint32(time.Since(decidedAt).Milliseconds()+1)
				next.connect(false)
				time.Sleep(time.Second)
				must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", "tablet")) // It makes b check the rejoin again.
				time.Sleep(10 * time.Second)
				if actual := next.getView().endReason; actual != testCase.expected {
					f.t.Fatalf("the rejoin has the end reason %v, expected %v", actual, testCase.expected)
				}
				if testCase.expected == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
					f.expectRoster(roomID, abc[:2], "@u:b")
				}
			})
		})
	}
}

func TestOutlastedCallEndForbidsNoRejoinAfterAnUpgrade(t *testing.T) {
	for _, isDowngraded := range []bool{false, true} {
		runFederation(t, abc[:2], func(f *testFederation) {
			a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
			a.isolate()
			must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
			time.Sleep(10 * time.Second)
			device := b.join("u", roomID)
			time.Sleep(time.Second)
			f.connect("a", "b")
			time.Sleep(10 * time.Second)
			device.expireLease()
			inspectRoom(b, roomID, func(*rooms.Room) bool {
				key := admission.ComputeDeviceKey(roomID, device.userID, "phone")
				if expiry := (rooms.CallHost{Table: b.engine.rooms}).FindExpiry(key[:]); isDowngraded { // Builds before release 0.3 wrote neither list.
					expiry.ObservedHeads, expiry.FirstJoin = nil, &pb.FirstJoin{}
					b.engine.loop.GetWrites().PutExpiry(expiry)
				}
				return true
			})
			device = device.rejoinAfterEnd()
			time.Sleep(10 * time.Second)
			if actual := device.getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
				f.t.Errorf("with isDowngraded %v, the rejoin has the end reason %v, expected none", isDowngraded, actual)
			}
		})
	}
}

func TestRefusedRejoinsAddAMissingBaselineOnce(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		device := a.join("u", roomID)
		device.expireLease()
		key, host := admission.ComputeDeviceKey(roomID, device.userID, "phone"), rooms.CallHost{Table: a.engine.rooms}
		inspectRoom(a, roomID, func(*rooms.Room) bool {
			expiry := host.FindExpiry(key[:])
			expiry.ObservedHeads, expiry.FirstJoin = nil, &pb.FirstJoin{}
			a.engine.loop.GetWrites().PutExpiry(expiry)
			return true
		})
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		var idCounts []int
		for range 3 {
			if reason := device.rejoinAfterEnd().getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_CALL_ENDED {
				t.Fatalf("the rejoin has the end reason %v, expected LEAVE_REASON_CALL_ENDED", reason)
			}
			idCounts = append(idCounts, inspectRoom(a, roomID, func(*rooms.Room) int { return len(admission.ListBaselineIDs(host.FindExpiry(key[:]))) }))
		}
		if idCounts[0] == 0 || idCounts[2] != idCounts[0] {
			t.Errorf("the baseline has %v IDs after each rejoin, expected a constant positive number", idCounts)
		}
	})
}
