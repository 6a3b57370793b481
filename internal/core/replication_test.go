package core

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

var abc = []string{"a", "b", "c"}

// startCall puts one device, of the user "u", on each server into a room that the first one created.
func (f *testFederation) startCall(names []string) (roomID string, devices []*testDevice) {
	roomID = f.servers[names[0]].createRoom()
	for _, name := range names {
		if needsExplicitRoomJoin(f.t) {
			must(0, f.servers[name].joinRoom("u", roomID))
		}
		devices = append(devices, f.servers[name].join("u", roomID))
		time.Sleep(time.Second)
	}
	return roomID, devices
}

func TestEntrantSeesEveryoneWithinTwoRoundTrips(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		entrant := f.servers["c"].join("u", roomID)
		time.Sleep(4*linkDelay + time.Millisecond)
		for _, device := range append(devices, entrant) {
			if view := device.getView(); !slices.Equal(view.userIDs, []string{"@u:a", "@u:b", "@u:c"}) {
				t.Errorf("%s sees %v, expected all three", device.userID, view.userIDs)
			}
		}
	})
}

func TestSimultaneousEntrantsLearnOfEachOther(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.servers["a"].createRoom()
		first, second := f.servers["b"].join("u", roomID), f.servers["c"].join("u", roomID)
		time.Sleep(8 * linkDelay)
		f.expectRoster(roomID, abc, "@u:b", "@u:c")
		f.expectSameView(first, second)
	})
}

func TestEntrantsFindEachOtherWhenTheSourceDiesHalfway(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.servers["a"].createRoom()
		first, second := f.servers["b"].join("u", roomID), f.servers["c"].join("u", roomID)
		time.Sleep(2*linkDelay + time.Millisecond)
		f.servers["a"].crash()
		f.expectRoster(roomID, []string{"b"}, "@u:b")
		time.Sleep(6 * time.Second)
		f.expectRoster(roomID, abc[1:], "@u:b", "@u:c")
		f.expectSameView(first, second)
	})
}

func TestEntryWhileTheCreatorIsDown(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		f.servers["a"].crash()
		f.servers["c"].join("u", roomID)
		time.Sleep(6 * time.Second)
		// The dead server's member is shown under a forwarded renewal, and expires on both together.
		f.expectRoster(roomID, abc[1:], "@u:a", "@u:b", "@u:c")
		time.Sleep(limits.EntryTTL - 5*time.Second)
		f.expectRoster(roomID, abc[1:], "@u:b", "@u:c")
	})
}

func TestSurvivorsAgreeOnTheLastEventsOfADeadServer(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, devices := f.startCall(abc)
		f.dropMessages("a", "c")
		devices[0].leave()
		f.servers["a"].join("late", roomID)
		time.Sleep(2 * linkDelay)
		f.servers["a"].crash()
		time.Sleep(8 * time.Second)
		f.expectRoster(roomID, abc[1:], "@late:a", "@u:b", "@u:c")
		f.expectSameView(devices[1:]...)
	})
}

func TestForwardedRenewalsKeepRostersButConfirmNoKeys(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, devices := f.startCall(abc)
		cutAt := f.clock.Now()
		f.cut("a", "c")
		f.servers["a"].join("late", roomID)
		time.Sleep(3 * limits.EntryTTL)
		f.expectRoster(roomID, abc, "@late:a", "@u:a", "@u:b", "@u:c")
		if view := devices[2].getView(); view.oldestConfirmation > cutAt || view.additions["@u:a"] != 1 {
			t.Errorf("confirmation is %v after the cut and @u:a was added %d times, expected none and once",
				view.oldestConfirmation.Sub(cutAt), view.additions["@u:a"])
		}
	})
}

func TestConfirmationsOfASilentOriginArePushed(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		_, devices := f.startCall(abc[:2])
		devices[1].stopKeepAlives()
		// Each renewal then advances the confirmation by only one interval.
		const delay = limits.SilentOriginAge + 500*time.Millisecond
		link := f.getLink("a", "b")
		link.configure(func() { link.extraDelay = delay })
		time.Sleep(12 * time.Second)
		devices[1].mu.Lock()
		defer devices[1].mu.Unlock()
		const remoteOrigin = 2
		if age := f.clock.Now().Sub(devices[1].confirmations[remoteOrigin]); age > delay+2*limits.RenewalInterval {
			t.Errorf("the confirmation is %v old, expected about %v", age, delay)
		}
	})
}

func TestEachRenewalOfABacklogIsPushedUntilOneIsRecent(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		_, devices := f.startCall(abc[:2])
		devices[1].stopKeepAlives()
		f.dropMessages("a", "b")
		time.Sleep(8 * time.Second)
		e := f.servers["b"].engine
		for _, age := range []time.Duration{limits.SilentOriginAge + time.Second, 0} {
			_ = e.update(func() error {
				renewal := &pb.Renewal{Incarnation: f.servers["a"].engine.options.Incarnation[:], AsOfUs: int64(e.loop.Now.Add(-age))}
				must(0, e.replication.HandleRenewal(e.peers["a"].Peer, renewal, replication.FullRenewal, clock.Dating{WrittenAt: e.loop.Now, PeerSentAt: e.loop.Now}))
				e.finalizeBatch()
				return nil
			})
		}
		time.Sleep(tickInterval)
		devices[1].mu.Lock()
		defer devices[1].mu.Unlock()
		const remoteOrigin = 2
		if age := f.clock.Now().Sub(devices[1].confirmations[remoteOrigin]); age > time.Second {
			t.Errorf("the confirmation is %v old, expected that of the last renewal", age)
		}
	})
}

func TestCutExpiresMembersAndHealRestoresOnlyThoseWithALease(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		leaver := f.servers["a"].join("leaver", roomID)
		time.Sleep(time.Second)
		f.cut("a", "b")
		transient := f.servers["a"].join("transient", roomID)
		time.Sleep(limits.EntryTTL - 2*time.Second)
		f.expectRoster(roomID, []string{"b"}, "@leaver:a", "@u:a", "@u:b")
		leaver.leave()
		transient.leave()
		time.Sleep(3 * time.Second)
		f.expectRoster(roomID, []string{"b"}, "@u:b")
		f.connect("a", "b")
		time.Sleep(3 * linkDelay)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		if additions := devices[1].getView().additions; additions["@leaver:a"] != 1 || additions["@transient:a"] != 0 {
			t.Errorf("additions are %v, expected the leaver once and the transient member never", additions)
		}
	})
}

func TestDelayedJoinIsCancelledByItsLeave(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		link := f.getLink("a", "b")
		link.configure(func() { link.extraDelay = 8 * time.Second })
		transient := f.servers["a"].join("transient", roomID)
		time.Sleep(time.Second)
		transient.leave()
		time.Sleep(3 * time.Second)
		link.configure(func() { link.extraDelay = 0 })
		time.Sleep(10 * time.Second)
		f.expectSameView(devices...)
		if count := devices[1].getView().additions["@transient:a"]; count != 0 {
			t.Errorf("the member was added %d times under stale renewals", count)
		}
	})
}

func TestEntryCostsLiveMembersAndHistoryFollows(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:1])
		for range 1500 {
			f.servers["a"].join("visitor", roomID).leave()
			time.Sleep(time.Millisecond)
		}
		entrant := f.servers["b"].join("u", roomID)
		time.Sleep(4 * linkDelay)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		link := f.getLink("a", "b")
		link.configure(func() {
			if link.sentSize > 8<<10 {
				t.Errorf("the entry took %d bytes, expected at most 8 KiB", link.sentSize)
			}
		})
		f.servers["a"].join("late", roomID)
		time.Sleep(3 * time.Second)
		f.expectSameView(devices[0], entrant)
		if count := entrant.getView().additions["@visitor:a"]; count != 0 {
			t.Errorf("history added a departed member %d times", count)
		}
	})
}

func TestRolledBackServerRecoversFromPeersAndRevivesNobody(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, devices := f.startCall(abc)
		a := f.servers["a"]
		leaver := a.join("leaver", roomID)
		time.Sleep(time.Second)
		backup := a.copyDisk()
		leaver.leave()
		resumer, _ := a.join("resumer", roomID), a.join("silent", roomID)
		time.Sleep(time.Second)
		a.crash()
		a.disk = backup
		a.start()
		devices[0].connect(true)
		resumer.connect(true)
		time.Sleep(limits.GracePeriod - time.Second)
		_ = f.servers["b"].engine.stage(func() error {
			for entry := range f.servers["b"].engine.rooms.Loaded[roomID].Roster.ListEntries() {
				if entry.IsUnconfirmed() != (entry.UserID == "@silent:a") {
					t.Errorf("IsUnconfirmed of %s is %t, expected it only for the entry without a keep-alive", entry.UserID, entry.IsUnconfirmed())
				}
			}
			return nil
		})
		time.Sleep(2 * time.Second)
		f.expectRoster(roomID, abc, "@resumer:a", "@u:a", "@u:b", "@u:c")
		f.expectSameView(devices...)
		// A snapshot adds the device's own member again too.
		if additions := devices[1].getView().additions; additions["@leaver:a"] != 1 || additions["@resumer:a"] != additions["@u:b"] {
			t.Errorf("additions are %v, expected each member once", additions)
		}
	})
}

func TestServerRecoversARoomThatItsDiskNeverHad(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		b := f.servers["b"]
		backup := b.copyDisk()
		roomID, devices := f.startCall(abc[:2])
		b.crash()
		b.disk = backup
		b.start()
		devices[1].connect(true)
		time.Sleep(limits.GracePeriod + time.Second)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		f.expectSameView(devices...)
	})
}

func TestBanDuringACutReachesTheBannedUsersServer(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		f.cut("a", "b")
		must(f.servers["a"].engine.ChangeMember(context.Background(), roomID, "@owner:a", "@u:b", requests.ActionBan, ""))
		f.expectRoster(roomID, abc[:1], "@u:a")
		f.connect("a", "b")
		time.Sleep(time.Second)
		if reason := devices[1].getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
			t.Errorf("the banned device was told %v", reason)
		}
		// An unban lets the user in again, but does not revive the membership.
		must(f.servers["a"].engine.ChangeMember(context.Background(), roomID, "@owner:a", "@u:b", requests.ActionUnban, ""))
		returned := f.servers["b"].join("u", roomID)
		time.Sleep(3 * time.Second)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		f.expectSameView(devices[0], returned)
	})
}

func TestJoinDuringACutSurvivesTheDepartureOfTheLastKnownUser(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		f.cut("a", "b")
		must(f.servers["a"].engine.ChangeMember(context.Background(), roomID, "@owner:a", "@u:b", requests.ActionBan, ""))
		late := f.servers["b"].join("late", roomID)
		time.Sleep(time.Second)
		f.connect("a", "b")
		time.Sleep(3 * time.Second)
		f.expectRoster(roomID, abc[:2], "@late:b", "@u:a")
		f.expectSameView(devices[0], late)
	})
}

func TestIdleRoomIsUnloadedAndServedAgain(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		for _, device := range devices {
			device.leave()
		}
		time.Sleep(2 * rooms.IdleTimeout)
		for name, server := range f.servers {
			if count := server.engine.GetStatus().LoadedRoomCount; count != 0 {
				t.Errorf("server %s has %d rooms in memory", name, count)
			}
		}
		returned := []*testDevice{f.servers["b"].join("u", roomID), nil}
		// The join waits for exactly one round trip to a, which may have a ban.
		time.Sleep(2*linkDelay - time.Millisecond)
		f.expectRoster(roomID, abc[:2])
		time.Sleep(time.Millisecond)
		f.expectRoster(roomID, abc[1:2], "@u:b")
		time.Sleep(2 * linkDelay)
		f.expectRoster(roomID, abc[:2], "@u:b")
		returned[1] = f.servers["a"].join("u", roomID)
		time.Sleep(2 * linkDelay)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		f.expectSameView(returned...)
	})
}

func TestManyServersEnterAtOnce(t *testing.T) {
	var names, expected []string
	for index := range 12 {
		names, expected = append(names, fmt.Sprint("s", index)), append(expected, fmt.Sprint("@u:s", index))
	}
	runFederation(t, names, func(f *testFederation) {
		roomID := f.servers[names[0]].createRoom()
		var devices []*testDevice
		for _, name := range names {
			devices = append(devices, f.servers[name].join("u", roomID))
			time.Sleep(7 * time.Millisecond)
		}
		time.Sleep(8 * linkDelay)
		f.expectRoster(roomID, names, expected...)
		f.expectSameView(devices...)
	})
}

// An event beyond the mark advances no cursor of the reader. A page full of those would end its fetch.
func TestHistoryPageOmitsAStreamWithoutEventsBelowItsMark(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		writer := f.servers["m"].newForger(roomID)
		writer.sequence++
		awaited := writer.signJoins(1, f.servers["a"].listHeads(roomID)...)[0]
		must(0, f.injectEvents("m", "a", roomID, f.servers["b"].newForger(roomID).signJoins(1, awaited.ID)[0], awaited))
		f.dropMessages("b", "a")
		hasSent, request := f.recordMessages("a", "b"), &pb.HistoryRequest{Cursors: []*pb.StreamMark{{Origin: "m", Incarnation: writer.incarnation[:]}}}
		must(0, f.inject("b", "a", &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_HistoryRequest{HistoryRequest: request}}))
		time.Sleep(time.Second)
		isStored := inspectRoom(f.servers["a"], roomID, func(r *rooms.Room) bool { return r.GetState().Has(awaited.ID) })
		if isSent := hasSent(awaited.Body.Sender); !isStored || isSent {
			t.Errorf("isStored is %t and isSent is %t for the event after the gap, expected true and false", isStored, isSent)
		}
	})
}

// Server m signs a second event under its first number, so that hashing its stream again takes 6 s.
func TestStaleDigestOfOneOriginDelaysNoOtherWork(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a := f.servers["a"]
		slow := a.restartWithSlowClock()
		roomID, _ := f.startCall([]string{"a", "m", "b"})
		forker := f.servers["m"].newForger(roomID)
		f.muteServer("a")
		must(0, f.injectEvents("m", "a", roomID, forker.signChain(2000, a.listHeads(roomID)...)...))
		forker.sequence = 0
		fork := forker.signJoins(1, a.listHeads(roomID)...)
		backlog := f.servers["b"].newForger(roomID).signChain(150, fork[0].ID)
		expectedCount := a.countMembers(roomID) + 1 + len(backlog)
		must(0, f.injectEvents("b", "a", roomID, backlog...))

		slow.step.Store(int64(time.Millisecond))
		must(0, f.injectEvents("m", "a", roomID, fork...))
		honest := inspectRoom(a, roomID, func(r *rooms.Room) *stream.Position {
			position := r.FindOrigin("b").Streams[0]
			position.Digest, position.Hashed = stream.Digest{}, 0
			return position
		})
		time.Sleep(time.Second)
		if count := a.countMembers(roomID); count != expectedCount {
			t.Errorf("the room has %d members, expected %d", count, expectedCount)
		}
		if inspectRoom(a, roomID, func(*rooms.Room) bool { return honest.IsDigestStale() }) {
			t.Error("the digest of server b is still stale")
		}
	})
}

// Server b is ahead in the continued control stream, with other events under the number of the ban.
func TestBanInAForkedControlStreamReachesAPeerThatIsAhead(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		a := f.servers["a"]
		f.servers["b"].join("banned", roomID)
		a.writeAsRuns(roomID, stream.ReuseThreshold)
		backup := a.copyDisk()
		resumeAndBan := func(userIDs ...string) {
			devices[0].connect(true)
			time.Sleep(2 * limits.ResumeGrace)
			for _, userID := range userIDs {
				must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", userID, requests.ActionBan, ""))
			}
			time.Sleep(time.Second)
		}
		a.restartWithStreamIndex(0)
		resumeAndBan("@lost1:b", "@lost2:b", "@lost3:b")
		a.crash()
		a.disk = backup
		a.restartWithStreamIndex(0)
		a.isolate()
		resumeAndBan("@banned:b")

		f.connect("a", "b")
		time.Sleep(5 * time.Second)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		f.expectSameView(devices...)
	})
}

// startCallWithManyStreams returns a call of a, b and c, in whose room each has written in 30 runs.
func (f *testFederation) startCallWithManyStreams() (roomID string, devices []*testDevice) {
	roomID, devices = f.startCall(abc)
	for _, name := range abc {
		f.servers[name].writeAsRuns(roomID, 30)
	}
	time.Sleep(10 * time.Second)
	return roomID, devices
}

func TestPeriodicComparisonDoesNotGrowWithEarlierRuns(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, _ := f.startCallWithManyStreams()
		link := f.getLink("a", "b")
		link.configure(func() { link.sentSize = 0 })
		for range 10 {
			f.servers["c"].visitCall("visitor", roomID)
		}
		link.configure(func() {
			if link.sentSize > 10<<10 {
				t.Errorf("a sent b %d bytes during 10 visits of a user of c, expected at most 10 KiB", link.sentSize)
			}
		})
	})
}

func TestChangedWatermarksFillTheGapOfADeadOrigin(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, devices := f.startCallWithManyStreams()
		link := f.getLink("a", "b")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetSummary() != nil }
		})
		f.dropMessages("c", "b")
		devices[2].leave()
		time.Sleep(2 * linkDelay)
		f.servers["c"].crash()
		time.Sleep(5 * time.Second)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
	})
}

// To b, which was down while c entered, c is a non-member server until the parent of its join has come from c itself.
func TestReturningServerAcceptsANewcomerWithManyEvents(t *testing.T) {
	slow.SkipIfShort(t)
	for _, runCount := range []int{1, 1, 1, 8} {
		runFederation(t, abc, func(f *testFederation) {
			roomID, a, b, c := f.shareRoom("a", "b"), f.servers["a"], f.servers["b"], f.servers["c"]
			b.crash()
			must(a.engine.SetRoomName(context.Background(), roomID, "@owner:a", "town hall"))
			for index := range 2400 {
				if index%(2400/runCount) == 0 {
					c.restart()
					time.Sleep(3 * time.Second)
				}
				must(0, c.joinRoom(fmt.Sprintf("%0100d", index), roomID))
			}
			c.join("u", roomID)
			time.Sleep(time.Second)
			a.crash()
			b.start()
			time.Sleep(10 * time.Second)
			f.expectRoster(roomID, abc[1:], "@u:c")
		})
	}
}

func TestRecoveredServerFetchesMoreStreamsThanOneSummaryOffers(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, a, c := f.shareRoom("b", "a", "c"), f.servers["a"], f.servers["c"]
		for range 300 {
			leave := &pb.CallLeave{DeviceId: "phone", PublicKey: make([]byte, 32), Reason: pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED}
			must(0, f.injectEvents("c", "b", roomID, c.newForger(roomID).signEvent(&pb.Event{Sender: "@u:c", Content: &pb.Event_CallLeave{CallLeave: leave}}, c.listHeads(roomID)...)))
		}
		c.crash()
		time.Sleep(10 * time.Second)
		a.restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		f.expectSameEventCount(roomID)
	})
}

func TestServersAgreeOnTheMembersOfARevokedServerAfterARestart(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, devices := f.startCall(abm)
		f.revokeServer("m")
		f.servers["b"].restart()
		devices[1].connect(true)
		time.Sleep(5 * time.Second)
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:b")
	})
}

func TestServersAgreeOnADeadOriginWhoseHistoryNobodyHas(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		a.addDepartedUsers(roomID, 50)
		a.join("u", roomID)
		link := f.getLink("b", "a")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetHistoryRequest() != nil }
		})
		f.servers["b"].join("u", roomID)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		a.crash()
		f.servers["c"].join("u", roomID)
		time.Sleep(10 * time.Second)
		f.expectRoster(roomID, abc[1:], "@u:b", "@u:c")
	})
}

// The history lane delays the empty page that b was served as a former server, until it has entered the room again.
func TestLateEmptyHistoryPageCancelsNoLaterOffer(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, a, b := f.shareRoom("a", "b"), f.servers["a"], f.servers["b"]
		b.leaveRoom("u", roomID)
		time.Sleep(5 * time.Second)
		for range replication.CheckpointThreshold {
			a.visitCall("owner", roomID)
		}
		a.restart()
		link, pages := f.getLink("a", "b"), make(chan *pb.ReplicationMessage, 1)
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool {
				isDelayed := message.GetHistoryPage() != nil && len(pages) == 0
				if isDelayed {
					pages <- message
				}
				return isDelayed
			}
		})
		var page *pb.ReplicationMessage
		select {
		case page = <-pages:
		case <-time.After(10 * time.Second):
			f.t.Fatal("server b has fetched no page as a former server")
		}
		link.configure(func() { link.isDropped = nil })
		must(0, b.joinRoom("u", roomID))
		time.Sleep(time.Second / 2)
		link.Send(federation.LaneHistory, replication.EncodeFrame(page))
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@owner:a", map[string]int{"b": 2 * replication.CheckpointThreshold})
	})
}
