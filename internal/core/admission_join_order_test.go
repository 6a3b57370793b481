package core

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// joinWithAge starts the join of a device whose user asked for it at requestedAt.
func (s *testServer) joinWithAge(user, deviceID, roomID string, requestedAt time.Time) *testDevice {
	device := &testDevice{server: s, userID: s.getUserID(user), deviceID: deviceID, roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
	rand.Read(device.publicKey)
	device.ageMs = uint32(time.Since(requestedAt).Milliseconds() + 1)
	device.connect(false)
	return device
}

func (d *testDevice) expectEndReason(expected pb.LeaveReason) {
	d.server.federation.t.Helper()
	if actual := d.getView().endReason; actual != expected {
		d.server.federation.t.Errorf("device %q of %s has the end reason %v, expected %v", d.deviceID, d.userID, actual, expected)
	}
}

// The moderator's server is cut off when it ends the call, and the next meeting starts on the others.
func TestLateCallEndSparesTheNextMeeting(t *testing.T) {
	for name, interrupt := range map[string]func(*testServer){"cut": nil, "crash": (*testServer).crash, "reboot": (*testServer).reboot} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, roomID := f.servers["a"], f.shareRoom(abc...)
				a.isolate()
				must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
				if interrupt != nil {
					interrupt(a)
				}
				time.Sleep(30 * time.Second)
				f.servers["b"].join("x", roomID)
				f.servers["c"].join("y", roomID)
				if time.Sleep(time.Minute); interrupt != nil {
					a.start()
				} else {
					f.connect("a", "b")
					f.connect("a", "c")
				}
				time.Sleep(20 * time.Second)
				f.expectRoster(roomID, abc, "@x:b", "@y:c")
			})
		})
	}
}

// Only c has the end of the call when b returns or enters the room.
func TestRelayedRemovalKeepsItsAge(t *testing.T) {
	for _, members := range [][]string{abc, {"a", "c"}} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom(members...)
				b.isolate()
				before := time.Now()
				time.Sleep(time.Second)
				must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
				time.Sleep(time.Second)
				after := time.Now()
				a.crash()
				f.servers["c"].restart()
				b.isolate()
				time.Sleep(20 * time.Second)
				f.connect("b", "c")
				earlier, later := b.joinWithAge("x", "", roomID, before), b.joinWithAge("y", "", roomID, after)
				time.Sleep(10 * time.Second)
				earlier.expectEndReason(pb.LeaveReason_LEAVE_REASON_CALL_ENDED)
				later.expectEndReason(pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
				f.expectRoster(roomID, abc[1:], "@y:b")
			})
		})
	}
}

// b dates a removal late by the delay of the link, which would put it after the request.
func TestJoinAfterARemovalsReceiptStays(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 2 * time.Second} {
		for name, remove := range map[string]func(a *testServer, roomID string){
			"end": func(a *testServer, roomID string) {
				must(a.engine.RemoveFromCall(a.federation.t.Context(), roomID, "@owner:a", "", ""))
			},
			"kick": func(a *testServer, roomID string) { a.applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave) },
		} {
			t.Run(fmt.Sprint(name, ", ", delay), func(t *testing.T) {
				runFederation(t, abc[:2], func(f *testFederation) {
					a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
					link, startedAt := f.getLink("a", "b"), time.Now()
					link.configure(func() { link.extraDelay = delay })
					remove(a, roomID)
					requestedAt := time.Now()
					if duration, limit := requestedAt.Sub(startedAt), min(delay+2*linkDelay, limits.MaxDatingError); duration > limit {
						f.t.Errorf("the receipt took %v, expected at most %v", duration, limit)
					}
					link.configure(func() { link.extraDelay = 0 })
					time.Sleep(5 * time.Second)
					// This device's dating error is the rounding of its age. The API delays the receipt for any device's.
					b.joinWithAge("u", "", roomID, requestedAt.Add(2*time.Millisecond))
					time.Sleep(5 * time.Second)
					f.expectRoster(roomID, abc[:2], "@u:b")
				})
			})
		}
	}
}

func TestJoinsReadNoFactsOnTheEventLoop(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, roomID := f.servers["a"], f.shareRoom("a", "b")
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		time.Sleep(time.Second)
		rows := a.engine.options.Store.GetRowCache()
		missCount := rows.GetMissCount()
		a.join("direct", roomID)
		time.Sleep(time.Second)
		release := a.suspendGraph(roomID)
		inspectRoom(a, roomID, func(r *rooms.Room) bool { r.Control.StartRebuild(); return true })
		a.join("parked", roomID)
		time.Sleep(time.Second)
		release()
		f.expectRoster(roomID, abc[:1], "@direct:a", "@parked:a")
		if actual := rows.GetMissCount(); actual != missCount {
			f.t.Errorf("the event loop has read %d rows, expected none", actual-missCount)
		}
	})
}

func TestUserHangsUpTheirOwnDevice(t *testing.T) {
	const removed = pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	for _, state := range []string{"live", "expired", "rejoined", "pending"} {
		t.Run(state, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				b, roomID, requestedAt := f.servers["b"], f.shareRoom("a", "b"), time.Now()
				laptop := b.joinWithAge("u", "laptop", roomID, requestedAt)
				var phone *testDevice
				if state != "pending" {
					phone = b.join("u", roomID)
				}
				if time.Sleep(time.Second); state == "expired" || state == "rejoined" {
					phone.expireLease()
				}
				expectedCount := map[string]uint32{"live": 1, "rejoined": 1}[state]
				if state == "rejoined" {
					phone.rejoinAfterEnd()
				}
				time.Sleep(time.Second)
				if receipt := must(b.engine.RemoveFromCall(f.t.Context(), roomID, "@u:b", "@u:b", "phone")); receipt.Moderation.EndedMembershipCount != expectedCount {
					f.t.Errorf("the receipt is %v, expected %d ended memberships", receipt, expectedCount)
				}
				if time.Sleep(time.Second); state == "live" {
					phone.expectEndReason(removed)
				}
				b.restart()
				laptop.connect(true)
				if time.Sleep(5 * time.Second); state == "pending" {
					phone = b.joinWithAge("u", "", roomID, requestedAt)
				} else {
					phone = phone.rejoinWithContext()
				}
				time.Sleep(time.Second)
				phone.expectEndReason(removed)
				f.expectRoster(roomID, abc[:2], "@u:b")
				b.join("u", roomID)
				time.Sleep(time.Second)
				f.expectRoster(roomID, abc[:2], "@u:b", "@u:b")
			})
		})
	}
}

func TestMemberRemovesNoOtherDevices(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		b, roomID := f.servers["b"], f.shareRoom("a", "b")
		b.join("u", roomID)
		b.join("other", roomID)
		time.Sleep(time.Second)
		for _, test := range []struct {
			userID, deviceID string
			expected         pb.ErrorCode
		}{
			{"@other:b", "phone", pb.ErrorCode_ERROR_CODE_FORBIDDEN},
			{"@u:b", "", pb.ErrorCode_ERROR_CODE_FORBIDDEN},
			{"@u:b", "Phone", pb.ErrorCode_ERROR_CODE_NOT_FOUND},
			{"@u:b", "no\x00device", pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT},
		} {
			_, err := b.engine.RemoveFromCall(f.t.Context(), roomID, "@u:b", test.userID, test.deviceID)
			expectRefusalCode(t, fmt.Sprintf("the removal of %q of %s", test.deviceID, test.userID), err, test.expected)
		}
		f.expectRoster(roomID, abc[:2], "@other:b", "@u:b")
	})
}

// b lacks the parent of the end of the call until its restart.
func TestUnattachedRemovalKeepsItsTimeThroughARestart(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom(abc...)
		requestedAt := time.Now()
		f.cut("b", "c")
		f.dropMessages("b", "a")
		must(0, f.servers["c"].joinRoom("other", roomID))
		time.Sleep(time.Second)
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		b.restart()
		time.Sleep(5 * time.Second)
		device := b.joinWithAge("u", "", roomID, requestedAt)
		time.Sleep(time.Second)
		device.expectEndReason(pb.LeaveReason_LEAVE_REASON_CALL_ENDED)
		if stored := must(b.engine.options.Store.ListPendingRemovals()); len(stored) > 0 {
			f.t.Errorf("the store has the pending removals %v, expected none", stored)
		}
	})
}

func TestJoinAfterTheReceiptStaysIfItsServerWasDown(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
		b.crash()
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "@u:b", ""))
		requestedAt := time.Now()
		time.Sleep(5 * time.Second)
		b.start()
		time.Sleep(5 * time.Second)
		b.joinWithAge("u", "", roomID, requestedAt)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:2], "@u:b")
	})
}

// The phone of @u:b asks to join 2 s before a removal on a, which is cut off, and its Join arrives 2 s or more after it.
func TestRemovalDuringADelayedJoinSurvivesASecondRemovalAndARestart(t *testing.T) {
	for _, target := range []struct {
		userID, deviceID string
		expected         pb.LeaveReason
	}{
		{"", "", pb.LeaveReason_LEAVE_REASON_CALL_ENDED},
		{"@u:b", "", pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL},
		{"@u:b", "phone", pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL},
		{"@u:b", "laptop", pb.LeaveReason_LEAVE_REASON_UNSPECIFIED},
	} {
		for _, steps := range [][]string{{"join", "remove", "heal"}, {"join", "restart"}, {"remove", "restart", "join"}} {
			t.Run(fmt.Sprint(target, steps), func(t *testing.T) {
				runFederation(t, abc[:2], func(f *testFederation) {
					a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
					device := &testDevice{server: b, userID: "@u:b", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
					a.isolate()
					decidedAt := time.Now()
					time.Sleep(2 * time.Second)
					must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", target.userID, target.deviceID))
					for _, step := range steps {
						switch time.Sleep(2 * time.Second); step {
						case "join":
							device.ageMs = uint32(time.Since(decidedAt).Milliseconds())
							device.connect(false)
						case "remove":
							must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", target.userID, "laptop"))
						case "heal":
							f.connect("a", "b")
						case "restart":
							if b.restart(); device.session != nil {
								device.connect(true)
							}
						}
					}
					time.Sleep(10 * time.Second)
					if actual := device.getView().endReason; actual != target.expected {
						f.t.Errorf("the join has the end reason %v, expected %v", actual, target.expected)
					}
				})
			})
		}
	}
}

func TestRevokedEndOfACallForbidsNoLaterRejoin(t *testing.T) {
	for _, hasEarlierEnd := range []bool{false, true} {
		for _, hasLaterEnd := range []bool{false, true} {
			t.Run(fmt.Sprintf("earlier end %t, later end %t", hasEarlierEnd, hasLaterEnd), func(t *testing.T) {
				runFederation(t, abc, func(f *testFederation) {
					a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
					roomID := f.startModeratedRoom()
					if hasEarlierEnd {
						must(b.engine.RemoveFromCall(ctx, roomID, "@bob:b", "", ""))
						time.Sleep(time.Second)
					}
					b.isolate()
					must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@bob:b", 0))
					must(b.engine.RemoveFromCall(ctx, roomID, "@bob:b", "", ""))
					time.Sleep(time.Second)
					expired, rejoined := b.join("expired", roomID), b.join("rejoined", roomID)
					expired.stopKeepAlives()
					rejoined.stopKeepAlives()
					time.Sleep(limits.LeaseDelay + 2*limits.ResumeGrace)
					rejoined = rejoined.rejoinAfterEnd()
					f.connect("a", "b")
					time.Sleep(5 * time.Second)
					f.expectRoster(roomID, abc[:2], "@rejoined:b")
					expected := pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
					if hasLaterEnd {
						expected = pb.LeaveReason_LEAVE_REASON_CALL_ENDED
						must(a.engine.RemoveFromCall(ctx, roomID, "@owner:a", "", ""))
						time.Sleep(time.Second)
					}
					for _, device := range []*testDevice{rejoined, expired.rejoinAfterEnd()} {
						if actual := device.getView().endReason; actual != expected {
							t.Errorf("%s has the end reason %v, expected %v", device.userID, actual, expected)
						}
					}
				})
			})
		}
	}
}

// The kick and its invite both lose to the user's concurrent join of the room.
func TestDelayedJoinUndoesNoKickThatLostWithItsInvite(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		t.Run(fmt.Sprint("isRevoked=", isRevoked), func(t *testing.T) {
			runFederation(t, abc, func(f *testFederation) {
				a, b := f.servers["a"], f.servers["b"]
				roomID := f.startModeratedRoom()
				must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@bob:b", 60))
				a.applyMemberAction("anna", roomID, "@invitee:b", requests.ActionInvite)
				time.Sleep(time.Second)
				b.isolate()
				must(0, b.joinRoom("invitee", roomID))
				expected := pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
				if isRevoked {
					expected = pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
					must(b.engine.SetPowerLevel(context.Background(), roomID, "@bob:b", "@anna:a", 0))
				}
				time.Sleep(3 * time.Second) // The device decides to join in the middle of this.
				a.applyMemberAction("anna", roomID, "@invitee:b", requests.ActionLeave)
				a.applyMemberAction("anna", roomID, "@invitee:b", requests.ActionInvite)
				f.connect("a", "b")
				time.Sleep(3 * time.Second)
				b.expectMembership(roomID, "@invitee:b", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)

				delayed := &testDevice{server: b, userID: "@invitee:b", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
				delayed.publicKey[0] = 9
				delayed.session = must(b.edge.OpenSession(&pb.SessionOpen{UserId: delayed.userID, DeviceId: "phone"}, delayed))
				message := delayed.newJoin(false)
				message.GetJoin().AgeMs = 4500
				delayed.send(message)
				if actual := delayed.getView().endReason; actual != expected {
					t.Errorf("the delayed join has the end reason %v, expected %v", actual, expected)
				}
			})
		})
	}
}

// The lease of the device expires between two removals of its user, of which the first is revoked.
func TestRemovalAfterARevokedOneForbidsARejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
		roomID := f.startModeratedRoom()
		b.join("invitee", roomID)
		time.Sleep(time.Second)
		b.isolate()
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@bob:b", 0))
		must(b.engine.RemoveFromCall(ctx, roomID, "@bob:b", "@invitee:b", ""))
		time.Sleep(time.Second)
		expired := b.join("invitee", roomID)
		expired.stopKeepAlives()
		time.Sleep(limits.LeaseDelay + 2*limits.ResumeGrace)
		f.connect("a", "b")
		time.Sleep(5 * time.Second)
		laptop := &testDevice{server: b, userID: "@invitee:b", roomID: roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
		laptop.publicKey[0] = 9
		laptop.session = must(b.edge.OpenSession(&pb.SessionOpen{UserId: laptop.userID, DeviceId: "laptop"}, laptop))
		laptop.send(laptop.newJoin(false))
		time.Sleep(time.Second)
		must(a.engine.RemoveFromCall(ctx, roomID, "@owner:a", "@invitee:b", ""))
		time.Sleep(time.Second)
		if actual := expired.rejoinAfterEnd().getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL {
			t.Errorf("the rejoin has the end reason %v, expected REMOVED_FROM_CALL", actual)
		}
	})
}

// loseRecords returns the log records of write, and rolls the disk of s back to before them.
func (s *testServer) loseRecords(write func()) (records [][]byte) {
	backup := s.copyDisk()
	s.crash()
	s.observeLogRecord = func(payload []byte) { records = append(records, slices.Clone(payload)) }
	s.start()
	time.Sleep(30 * time.Second)
	write()
	s.crash()
	s.disk, s.observeLogRecord = backup, nil
	s.start()
	time.Sleep(30 * time.Second)
	return records
}

// replayLate restarts s and replays records before its recovery ends, as a server does with those that return late.
func (s *testServer) replayLate(records ...[]byte) {
	s.restartForReplay()
	must(0, s.engine.Replay(records...))
	time.Sleep(limits.RecoveryTimeout + time.Second)
}

func (s *testServer) restartForReplay() {
	must(0, s.engine.options.Store.Sync())
	s.restart()
}

// loseUnbanAndBan leaves @u:a banned both before and after the records that it returns.
func (s *testServer) loseUnbanAndBan(roomID string) [][]byte {
	s.applyMemberAction("owner", roomID, "@u:a", requests.ActionBan)
	return s.loseRecords(func() {
		s.applyMemberAction("owner", roomID, "@u:a", requests.ActionUnban)
		s.applyMemberAction("owner", roomID, "@u:a", requests.ActionBan)
	})
}

func (s *testServer) setAccess(userID string, isDenied bool) {
	must(s.engine.SetAccess(context.Background(), &pb.SetAccessRequest{UserId: userID, IsDenied: isDenied}))
}

// expireAfterRevokedRemovals has a cut-off moderator remove targetID, or end the call for "", earlierCount times before
// a lease of @visitor:b expires and laterCount times after it. It returns that device once the removals are revoked.
func (f *testFederation) expireAfterRevokedRemovals(targetID string, earlierCount, laterCount int) *testDevice {
	a, b, ctx := f.servers["a"], f.servers["b"], context.Background()
	roomID := f.startModeratedRoom()
	b.isolate()
	must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@bob:b", 0))
	removeTarget := func(removalCount int) {
		for range removalCount {
			if targetID != "" {
				b.join("visitor", roomID)
				time.Sleep(time.Second)
			}
			must(b.engine.RemoveFromCall(ctx, roomID, "@bob:b", targetID, ""))
			time.Sleep(10 * time.Millisecond)
		}
	}
	removeTarget(earlierCount)
	time.Sleep(time.Second)
	expired := b.join("visitor", roomID)
	expired.stopKeepAlives()
	time.Sleep(limits.LeaseDelay + 2*limits.ResumeGrace)
	removeTarget(laterCount)
	f.connect("a", "b")
	time.Sleep(10 * time.Second)
	return expired
}

// P6 holds for any number of revoked ends.
func TestManyRevokedEndsOfACallForbidNoRejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		rejoined := f.expireAfterRevokedRemovals("", 1, 1100).rejoinAfterEnd()
		if actual := rejoined.getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			t.Errorf("the rejoin has the end reason %v, expected none", actual)
		}
	})
}

// R9: the revoked removals exceed the markers that a new one repeats.
func TestRemovalAfterManyRevokedOnesForbidsARejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		expired := f.expireAfterRevokedRemovals("@visitor:b", 70, 0)
		laptop := &testDevice{server: expired.server, userID: expired.userID, roomID: expired.roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
		laptop.publicKey[0] = 9
		laptop.session = must(laptop.server.edge.OpenSession(&pb.SessionOpen{UserId: laptop.userID, DeviceId: "laptop"}, laptop))
		laptop.send(laptop.newJoin(false))
		time.Sleep(time.Second)
		must(f.servers["a"].engine.RemoveFromCall(context.Background(), expired.roomID, "@owner:a", "@visitor:b", ""))
		time.Sleep(time.Second)
		if actual := expired.rejoinAfterEnd().getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL {
			t.Errorf("the rejoin has the end reason %v, expected REMOVED_FROM_CALL", actual)
		}
	})
}

// R9: the removal of one device replaces the revoked removal, so the next removal of all devices has the same marker.
func TestRemovalThatReusesARevokedMarkerForbidsARejoin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a, b, expired := f.servers["a"], f.servers["b"], f.expireAfterRevokedRemovals("@visitor:b", 1, 0)
		keyNumber := byte(0)
		joinAndRemove := func(s *testServer, moderatorID, deviceID string) {
			laptop := &testDevice{server: b, userID: expired.userID, deviceID: "laptop", roomID: expired.roomID, publicKey: make([]byte, 32), additions: make(map[string]int)}
			keyNumber++
			laptop.publicKey[1] = keyNumber
			laptop.connect(false)
			time.Sleep(time.Second)
			must(s.engine.RemoveFromCall(context.Background(), expired.roomID, moderatorID, expired.userID, deviceID))
			time.Sleep(2 * time.Second)
		}
		must(a.engine.SetPowerLevel(context.Background(), expired.roomID, "@owner:a", "@bob:b", 50))
		joinAndRemove(b, "@bob:b", "laptop")
		joinAndRemove(a, "@owner:a", "")
		if actual := expired.rejoinAfterEnd().getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL {
			t.Errorf("the rejoin has the end reason %v, expected REMOVED_FROM_CALL", actual)
		}

		// P6: removals of another device only copy the marker.
		expired = b.join("visitor", expired.roomID)
		expired.expireLease()
		joinAndRemove(b, "@bob:b", "laptop")
		joinAndRemove(a, "@owner:a", "laptop")
		if actual := expired.rejoinAfterEnd().getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			t.Errorf("the rejoin of a later membership has the end reason %v, expected none", actual)
		}
	})
}
