package core

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (l *testLink) GetQueuedSize(federation.Lane) int { return 0 }
func (l *testLink) GetRestrictionBacklog() clock.Time { return 0 }

func (l *testLink) GetEventAllowance() int {
	if l.lacksAllowance.Load() {
		return int(l.remainingAllowance.Load())
	}
	return math.MaxInt
}

// P2, P3, P4, P6: the room's turn does not come for longer than any timeout.
func TestDeferredRoomKeepsItsLiveMembersAndLosesItsLeavers(t *testing.T) {
	for name, updateCount := range map[string]int{"events": 1, "checkpoint": 2 * replication.CheckpointThreshold} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				roomID, devices := f.startCall(abc[:2])
				a, link := f.servers["a"], f.getLink("a", "b")
				leavers := []*testDevice{a.join("first", roomID), a.join("second", roomID)}
				time.Sleep(time.Second)
				link.lacksAllowance.Store(true)
				for index := range updateCount {
					devices[0].send(&pb.ClientMessage{RequestId: 3, Body: &pb.ClientMessage_Update{Update: &pb.Update{ApplicationData: fmt.Append(nil, index)}}})
					time.Sleep(100 * time.Millisecond)
				}
				a.join("joiner", roomID)
				transient := a.join("transient", roomID)
				time.Sleep(time.Second)
				transient.leave()
				for _, leaver := range leavers {
					leftAt := f.clock.Now()
					leaver.leave()
					time.Sleep(5 * time.Second)
					if view := devices[1].getView(); view.removalConfirmedAt > leftAt || view.removalConfirmedAt < leftAt.Add(-limits.RosterFreshness) {
						t.Errorf("the removal of %s is confirmed at %v, expected shortly before %v", leaver.userID, view.removalConfirmedAt, leftAt)
					}
				}
				time.Sleep(2 * limits.EntryTTL)
				f.expectRoster(roomID, []string{"b"}, "@u:a", "@u:b")
				if age := f.clock.Now().Sub(devices[1].getView().oldestConfirmation); age >= limits.KeyValidity {
					t.Errorf("the oldest confirmation has the age %v, expected under %v", age, limits.KeyValidity)
				}

				link.lacksAllowance.Store(false)
				time.Sleep(3 * time.Second)
				f.expectRoster(roomID, abc[:2], "@joiner:a", "@u:a", "@u:b")
				f.expectSameView(devices...)
				if additions := devices[1].getView().additions; additions["@transient:a"] != 0 || additions["@first:a"] != 1 || additions["@second:a"] != 1 {
					t.Errorf("the additions are %v, expected no leaver after its leave", additions)
				}
			})
		})
	}
}

// P3, P4, P6: the rest of a large room's turn takes longer than any timeout.
func TestRenewalsAndLeaversPassTheTurnOfALargeRoom(t *testing.T) {
	const joinerCount = 700
	for name, interrupt := range map[string]func(*testFederation, string){
		"completed": func(*testFederation, string) {},
		"replaced by an answer": func(f *testFederation, roomID string) {
			must(0, f.inject("b", "a", &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_Summary{Summary: &pb.RoomSummary{NeedsAnswer: true}}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				roomID, devices := f.startCall(abc[:2])
				a, link := f.servers["a"], f.getLink("a", "b")
				leaver, expected := a.join("leaver", roomID), []string{"@late:a", "@u:a", "@u:b"}
				time.Sleep(time.Second)
				link.lacksAllowance.Store(true)
				transient := a.join("transient", roomID)
				for index := range joinerCount {
					expected = append(expected, a.join(fmt.Sprint("joiner", index), roomID).userID)
				}
				time.Sleep(time.Second)

				// The link carries one message of the turn, and then has no further allowance.
				link.configure(func() {
					link.sentSize = 0
					link.isDropped = func(message *pb.ReplicationMessage) bool {
						if message.RoomId == roomID {
							link.remainingAllowance.Store(0)
						}
						return false
					}
				})
				link.remainingAllowance.Store(1)
				time.Sleep(2 * time.Second)
				link.configure(func() {
					if link.isDropped = nil; link.sentSize < 16<<10 || link.sentSize > 128<<10 {
						t.Errorf("the turn has begun with %d bytes, expected 16 to 128 KiB", link.sentSize)
					}
				})
				leaver.leave()
				transient.leave()
				a.join("late", roomID)
				time.Sleep(limits.EntryTTL + 5*time.Second)
				f.expectRoster(roomID, []string{"b"}, "@u:a", "@u:b")

				interrupt(f, roomID)
				link.remainingAllowance.Store(1)
				time.Sleep(limits.ConvergenceTimeout)
				slices.Sort(expected)
				f.expectRoster(roomID, abc[:2], expected...)
				if additions := devices[1].getView().additions; additions["@transient:a"] != 0 || additions["@leaver:a"] != 1 || additions["@u:a"] != 1 {
					t.Errorf("the transient member has %d additions, the leaver %d and the live member %d, expected 0, 1 and 1", additions["@transient:a"], additions["@leaver:a"], additions["@u:a"])
				}
			})
		})
	}
}

// P3: a checkpoint omits the events of a membership that has ended.
func TestHistoryIsRefusedUntilTheEventsBelowADeferredCheckpointArrive(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		link, request := f.getLink("a", "b"), &pb.ListEventsRequest{RoomId: roomID}
		link.lacksAllowance.Store(true)
		transient := f.servers["a"].join("transient", roomID)
		for index := range 2 * replication.CheckpointThreshold {
			devices[0].send(&pb.ClientMessage{RequestId: 3, Body: &pb.ClientMessage_Update{Update: &pb.Update{ApplicationData: fmt.Append(nil, index)}}})
			time.Sleep(100 * time.Millisecond)
		}
		transient.leave()
		time.Sleep(time.Second)

		// The summary follows a fragmented checkpoint only after a further turn.
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool {
				return message.GetHistoryPage() != nil || message.GetSummary() != nil
			}
		})
		link.lacksAllowance.Store(false)
		time.Sleep(3 * time.Second)
		_, err := f.servers["b"].engine.ListRoomEvents(f.t.Context(), request)
		expectErrorCode(f.t, err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "has yet to fetch events from server a")

		link.configure(func() { link.isDropped = nil })
		time.Sleep(2 * time.Minute) // The dropped page is requested again after a minute.
		expected := must(f.servers["a"].engine.ListRoomEvents(f.t.Context(), request)).Events
		if events := must(f.servers["b"].engine.ListRoomEvents(f.t.Context(), request)).Events; len(events) != len(expected) {
			t.Errorf("server b lists %d events, expected %d", len(events), len(expected))
		}
	})
}

// P2, P4: release 0.4 ignores a DeferredLeaves.
func TestLeaveIsNotDeferredForAnEarlierProtocol(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		a := f.servers["a"]
		_ = a.engine.stage(func() error { a.engine.peers["b"].ProtocolVersion = new(uint32(1)); return nil })
		f.getLink("a", "b").lacksAllowance.Store(true)
		a.join("joiner", roomID)
		time.Sleep(time.Second)
		f.expectRoster(roomID, []string{"b"}, "@u:a", "@u:b")
		devices[0].leave()
		time.Sleep(5 * linkDelay)
		f.expectRoster(roomID, abc[:2], "@joiner:a", "@u:b")
	})
}
