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

func TestRemovalWithoutAnAgeOrdersTheJoinsThatEnterItsRoom(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.servers["a"].createRoom()
		before := time.Now()
		time.Sleep(time.Second)
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		time.Sleep(time.Second)
		after := time.Now()
		link := f.getLink("a", "b")
		link.configure(func() { link.omitsAges = true })
		earlier, later := b.joinWithAge("x", "", roomID, before), b.joinWithAge("y", "", roomID, after)
		time.Sleep(5 * time.Second)
		earlier.expectEndReason(pb.LeaveReason_LEAVE_REASON_CALL_ENDED)
		later.expectEndReason(pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
	})
}
