package core

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

const shortPeriod = 30 * time.Second

// setRetention restarts the servers with the given periods. Zero keeps everything, and still erases.
func (f *testFederation) setRetention(periods map[string]time.Duration) {
	for name, server := range f.servers {
		server.retentionPeriod = new(periods[name])
		server.crash()
		server.start()
	}
	time.Sleep(3 * time.Second)
}

// countCallEvents counts the stored call events of userID.
func (s *testServer) countCallEvents(roomID, userID string) (eventCount int) {
	events, _, err := s.engine.options.Store.ListEvents(store.HashRoomID(roomID), nil, 1<<20, 1<<30)
	for _, stored := range must(events, err) {
		if stored.Stream.Class == event.ClassCall && stored.Body.Sender == userID {
			eventCount++
		}
	}
	return eventCount
}

func (f *testFederation) expectCallEventCounts(roomID, userID string, expected map[string]int) {
	f.t.Helper()
	for name, expectedCount := range expected {
		if actual := f.servers[name].countCallEvents(roomID, userID); actual != expectedCount {
			f.t.Errorf("%s has %d call events of %s, expected %d", name, actual, userID, expectedCount)
		}
	}
}

func (s *testServer) visitCall(user, roomID string) {
	visitor := s.join(user, roomID)
	time.Sleep(time.Second)
	visitor.leave()
	time.Sleep(time.Second)
}

func (s *testServer) eraseUser(user string) {
	must(s.engine.EraseUser(context.Background(), []string{s.getUserID(user)}, 0))
}

func TestEachServerAppliesItsOwnPeriodAndKeepsLiveStaysAndBans(t *testing.T) {
	names := []string{"a", "b", "c", "d"}
	runFederation(t, names, func(f *testFederation) {
		f.setRetention(map[string]time.Duration{"a": shortPeriod, "b": 4 * shortPeriod})
		roomID, devices := f.startCall(abc)
		a := f.servers["a"]
		a.visitCall("visitor", roomID)
		must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@mallory:d", requests.ActionBan, ""))
		time.Sleep(shortPeriod - 5*time.Second)
		f.expectCallEventCounts(roomID, "@visitor:a", map[string]int{"a": 2, "b": 2, "c": 2})
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@visitor:a", map[string]int{"a": 0, "b": 2, "c": 2})
		time.Sleep(4 * shortPeriod)
		f.expectCallEventCounts(roomID, "@visitor:a", map[string]int{"a": 0, "b": 0, "c": 2})

		devices = append(devices, f.servers["d"].join("u", roomID))
		time.Sleep(5 * time.Second)
		f.expectRoster(roomID, names, "@u:a", "@u:b", "@u:c", "@u:d")
		f.expectSameView(devices...)
		if _, err := f.servers["d"].engine.JoinRoom(context.Background(), roomID, "@mallory:d"); err == nil {
			t.Error("the ban has expired")
		}
	})
}

func TestPeerThatMissedADeletedLeaveNeverShowsTheMemberAgain(t *testing.T) {
	for _, isAcrossRuns := range []bool{false, true} {
		runFederation(t, abc[:2], func(f *testFederation) {
			f.setRetention(map[string]time.Duration{"a": shortPeriod})
			roomID, devices := f.startCall(abc[:2])
			a, b := f.servers["a"], f.servers["b"]
			leaver := a.join("leaver", roomID)
			time.Sleep(time.Second)
			if isAcrossRuns {
				a.crash()
				a.start()
				devices[0].connect(true)
				leaver.connect(true)
				time.Sleep(3 * time.Second)
			}
			a.isolate()
			leaver.leave()
			time.Sleep(3 * shortPeriod)
			f.expectCallEventCounts(roomID, leaver.userID, map[string]int{"a": 0, "b": 1})
			additionCount := devices[1].getView().additions[leaver.userID]
			f.connect("a", "b")
			time.Sleep(5 * time.Second)
			f.expectSameView(devices...)
			b.crash()
			b.start()
			devices[1].connect(true)
			time.Sleep(5 * time.Second)
			if f.expectRoster(roomID, abc[:2], "@u:a", "@u:b"); devices[1].getView().additions[leaver.userID] != additionCount {
				t.Error("the member returned after its leave")
			}

			// Without its disk and its mirrors, the origin gets its history from the peer, which has the join and no leave.
			a.crash()
			a.disk, a.retentionPeriod = vfs.NewCrashableMem(), nil
			a.start()
			time.Sleep(3 * time.Second)
			if a.countCallEvents(roomID, "@u:a") == 0 || a.countCallEvents(roomID, leaver.userID) > 0 {
				t.Error("the origin lacks its live entry, or has taken the ended one")
			}
		})
	}
}

func TestServerThatLeftExpiresEntriesWithoutALeaveAndGetsTheLiveOnesBack(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.setRetention(map[string]time.Duration{"b": shortPeriod})
		roomID, devices := f.startCall(abc[:2])
		leaver := f.servers["a"].join("leaver", roomID)
		time.Sleep(time.Second)
		devices[1].leave()
		must(f.servers["b"].engine.ChangeMember(context.Background(), roomID, "@u:b", "@u:b", requests.ActionLeave, ""))
		time.Sleep(time.Second)
		leaver.leave()
		time.Sleep(5 * shortPeriod)
		f.expectCallEventCounts(roomID, "@u:a", map[string]int{"a": 1, "b": 0})
		f.expectCallEventCounts(roomID, leaver.userID, map[string]int{"a": 2, "b": 0})

		devices[1] = f.servers["b"].join("u", roomID)
		time.Sleep(5 * time.Second)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		if f.expectSameView(devices...); devices[1].getView().additions[leaver.userID] > 0 {
			t.Error("a member returned after its leave")
		}
	})
}

func TestThirdServerCannotHideALeaveWithAFalseDeletion(t *testing.T) {
	for _, isOriginLinked := range []bool{true, false} {
		runFederation(t, abm, func(f *testFederation) {
			roomID, devices := f.startCall(abm)
			a, b := f.servers["a"], f.servers["b"]
			leaver := a.join("leaver", roomID)
			time.Sleep(time.Second)
			f.muteServer("m")
			if !isOriginLinked {
				f.cut("a", "b")
				time.Sleep(limits.EntryTTL + time.Second)
			}
			next := inspectRoom(a, roomID, func(r *rooms.Room) uint64 { return r.Own.Streams[len(r.Own.Streams)-1].Complete + 1 })
			forged := &stream.Deletion{
				Stream: event.Stream{Origin: "a", Incarnation: a.engine.options.Incarnation, Class: event.ClassCall},
				Ranges: []stream.Range{{First: next, Last: next}}, Anchor: stream.Anchor{Sequence: 1 << 40, Digest: stream.Digest{1}},
			}
			page := &pb.ReplicationMessage_HistoryPage{HistoryPage: &pb.EventBatch{Deletions: []*pb.StreamDeletion{forged.Encode("")}}}
			frame := replication.EncodeFrame(&pb.ReplicationMessage{RoomId: roomID, Body: page})
			must(0, b.engine.handleFrame(f.getLink("b", "m"), federation.LaneHistory, frame, clock.Dating{}))
			leaver.leave()
			if time.Sleep(time.Second); !isOriginLinked {
				f.connect("a", "b")
			}
			time.Sleep(5 * time.Second)
			if users := b.listUsers(roomID); slices.Contains(users, leaver.userID) || !slices.Contains(users, "@u:a") {
				t.Errorf("origin linked: %v; the roster is %v", isOriginLinked, users)
			}
			f.expectCallEventCounts(roomID, devices[0].userID, map[string]int{"b": 1})
		})
	}
}

// P3, P6: m tells a, which has restarted, that events in its earlier streams are deleted. next is the first unused number of earlier.
func TestFalseDeletionInAnEarlierStreamHidesNoMemberOfItsOrigin(t *testing.T) {
	inventStreams := func(count int, last uint64) func(event.Stream, uint64) []*stream.Deletion {
		return func(earlier event.Stream, _ uint64) (deletions []*stream.Deletion) {
			for range count {
				earlier.Incarnation = NewIncarnation()
				deletions = append(deletions, &stream.Deletion{Stream: earlier, Ranges: []stream.Range{{First: 1, Last: last}}})
			}
			return deletions
		}
	}
	forgeAnchor := func(firstOffset, anchorOffset uint64) func(event.Stream, uint64) []*stream.Deletion {
		return func(earlier event.Stream, next uint64) []*stream.Deletion {
			return []*stream.Deletion{{
				Stream: earlier, Ranges: []stream.Range{{First: next + firstOffset, Last: next + 5}}, Anchor: stream.Anchor{Sequence: next + anchorOffset, Digest: stream.Digest{1}},
			}}
		}
	}
	for name, forge := range map[string]func(earlier event.Stream, next uint64) []*stream.Deletion{
		"anchor at the end":       forgeAnchor(0, 5),
		"anchor beyond the end":   forgeAnchor(0, 1<<40),
		"anchor beyond a gap":     forgeAnchor(3, 5),
		"streams without numbers": inventStreams(8*stream.ReuseThreshold, 1<<62),
		"all streams":             inventStreams(stream.MaxStreamsPerOrigin, 5),
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abm, func(f *testFederation) {
				roomID, devices := f.startCall(abm)
				a := f.servers["a"]
				earlier := event.Stream{Origin: "a", Incarnation: a.engine.options.Incarnation, Class: event.ClassCall}
				restart := func() {
					a.restart()
					devices[0].connect(true)
					time.Sleep(10 * time.Second)
				}
				restart()
				page := &pb.EventBatch{}
				for _, forged := range forge(earlier, inspectRoom(a, roomID, func(r *rooms.Room) uint64 { return r.GetWatermark(earlier).Complete + 1 })) {
					page.Deletions = append(page.Deletions, forged.Encode(""))
				}
				frame := replication.EncodeFrame(&pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_HistoryPage{HistoryPage: page}})
				must(0, a.engine.handleFrame(f.getLink("a", "m"), federation.LaneHistory, frame, clock.Dating{}))
				for range 2 {
					joiner := a.join("new", roomID)
					time.Sleep(limits.ConvergenceTimeout)
					f.expectRoster(roomID, abm[:2], "@new:a", "@u:a", "@u:b", "@u:m")
					joiner.leave()
					time.Sleep(time.Second)
					restart()
				}
			})
		})
	}
}

// P3, P6: a continues the stream of an earlier run, and so reaches the anchor that m has claimed.
func TestFalseAnchorInAReusedStreamHidesNoMemberOfItsOrigin(t *testing.T) {
	for name, ranges := range map[string][]stream.Range{"no range": nil, "a later range": {{First: 1000, Last: 1001}}} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abm, func(f *testFederation) {
				roomID, devices := f.startCall(abm)
				a := f.servers["a"]
				for range stream.ReuseThreshold {
					a.visitCall("visitor", roomID)
					a.restart()
					devices[0].connect(true)
					time.Sleep(3 * time.Second)
				}
				page := inspectRoom(a, roomID, func(r *rooms.Room) *pb.EventBatch {
					page := &pb.EventBatch{}
					for _, position := range r.Own.Streams {
						if position.Stream.Class == event.ClassCall {
							forged := &stream.Deletion{Stream: position.Stream, Ranges: ranges, Anchor: stream.Anchor{Sequence: position.Complete + 1, Digest: stream.Digest{1}}}
							page.Deletions = append(page.Deletions, forged.Encode(""))
						}
					}
					return page
				})
				frame := replication.EncodeFrame(&pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_HistoryPage{HistoryPage: page}})
				must(0, a.engine.handleFrame(f.getLink("a", "m"), federation.LaneHistory, frame, clock.Dating{}))
				joiner := a.join("new", roomID)
				time.Sleep(time.Second)
				a.restart()
				devices[0].connect(true)
				joiner.connect(true)
				time.Sleep(time.Minute)
				f.expectRoster(roomID, abm[:2], "@new:a", "@u:a", "@u:b", "@u:m")
			})
		})
	}
}

// Server b has its anchor beyond the first events, which it has kept, so a cannot adopt it at once.
func TestRestoredServerConvergesWithAPeerThatHasDeletedItsLostEvents(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		f.setRetention(map[string]time.Duration{"b": shortPeriod})
		roomID, _ := f.startCall(abc)
		a := f.servers["a"]
		a.visitCall("visitor", roomID)
		a.join("stayer", roomID)
		time.Sleep(shortPeriod + 10*time.Second)
		f.expectCallEventCounts(roomID, "@visitor:a", map[string]int{"b": 0, "c": 2})
		f.cut("a", "c")
		a.restartWithEmptyDisk()
		f.cut("a", "c")
		time.Sleep(5 * time.Second)
		a.join("new", roomID)
		f.connect("a", "c")
		time.Sleep(limits.ConvergenceTimeout)
		for _, name := range abc {
			if users := f.servers[name].listUsers(roomID); !slices.Contains(users, "@new:a") {
				t.Errorf("the roster on %s is %v, expected @new:a in it", name, users)
			}
		}
		time.Sleep(time.Minute)
		f.expectRoster(roomID, abc, "@new:a", "@u:b", "@u:c")
	})
}

// P3: the last event of the lost stream is deleted, so only the anchor of b has its head. Kept events precede that deletion.
func TestRestoredServerAdoptsTheHeadOfAStreamThatEndsInADeletion(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.setRetention(map[string]time.Duration{"b": shortPeriod})
		roomID, _ := f.startCall(abc[:2])
		a := f.servers["a"]
		a.visitCall("visitor", roomID)
		a.join("stayer", roomID)
		a.visitCall("visitor", roomID)
		time.Sleep(shortPeriod + 10*time.Second)
		f.expectCallEventCounts(roomID, "@visitor:a", map[string]int{"b": 0})
		lost := event.Stream{Origin: "a", Incarnation: a.engine.options.Incarnation, Class: event.ClassCall}
		getPosition := func(s *testServer) stream.Position {
			return inspectRoom(s, roomID, func(r *rooms.Room) stream.Position { return *r.FindOrigin("a").Streams.Find(lost) })
		}
		expected := getPosition(f.servers["b"])
		a.restartWithEmptyDisk()
		time.Sleep(5 * time.Second)
		a.join("new", roomID)
		time.Sleep(limits.ConvergenceTimeout)
		if restored := getPosition(a); restored.Tip != expected.Tip || restored.GetWatermark() != expected.GetWatermark() {
			t.Errorf("a has the head %v at %v, expected %v at %v", restored.Tip, restored.GetWatermark(), expected.Tip, expected.GetWatermark())
		}
	})
}

// The lost run's fork lies below the anchor of b, so no union of events can make the digests equal.
func TestForkBelowADeletionConverges(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.setRetention(map[string]time.Duration{"b": shortPeriod})
		roomID, devices := f.startCall(abc[:2])
		a := f.servers["a"]
		a.writeAsRuns(roomID, stream.ReuseThreshold)
		backup := a.copyDisk()
		a.restartWithStreamIndex(0)
		devices[0].connect(true)
		time.Sleep(2 * limits.ResumeGrace)
		a.visitCall("expired", roomID)
		a.join("forgotten", roomID)
		time.Sleep(2 * shortPeriod)

		a.crash()
		a.disk = backup
		a.restartWithStreamIndex(0)
		a.isolate()
		devices[0].connect(true)
		time.Sleep(2 * limits.ResumeGrace)
		a.visitCall("first", roomID)
		a.visitCall("second", roomID)
		a.join("late", roomID)
		time.Sleep(time.Second)
		f.connect("a", "b")
		time.Sleep(10 * time.Second)
		f.expectRoster(roomID, abc[:2], "@late:a", "@u:a", "@u:b")
		f.expectSameView(devices...)
	})
}

func TestErasureReachesAnAbsentServerAndCoversLateCopies(t *testing.T) {
	names := []string{"a", "b", "c", "d"}
	runFederation(t, names, func(f *testFederation) {
		f.setRetention(nil)
		a, c := f.servers["a"], f.servers["c"]
		roomID, _ := f.startCall(abc)
		a.visitCall("zoe", roomID)
		a.visitCall("other", roomID)
		if _, err := a.engine.EraseUser(context.Background(), []string{"@u:a"}, 0); err == nil {
			t.Error("a user in a call was erased")
		}
		expectUnconfirmed := func(expected ...string) {
			t.Helper()
			if actual := must(a.engine.GetErasure(context.Background(), []string{"@zoe:a"})).UnconfirmedServers; !slices.Equal(actual, expected) {
				t.Errorf("%v have not confirmed, expected %v", actual, expected)
			}
		}
		f.cut("a", "c")
		a.eraseUser("zoe")
		time.Sleep(10 * time.Second)
		expectUnconfirmed("c")
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"a": 0, "b": 0, "c": 2})

		// Server d has confirmed, and now gets the history from the one server that has not.
		f.cut("a", "d")
		f.cut("b", "d")
		f.servers["d"].join("u", roomID)
		time.Sleep(15 * time.Second)
		f.expectCallEventCounts(roomID, "@other:a", map[string]int{"a": 2, "b": 2, "c": 2, "d": 2})
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"d": 0})

		a.crash()
		c.crash()
		a.start()
		c.start()
		time.Sleep(20 * time.Second)
		expectUnconfirmed()
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"c": 0})
		a.visitCall("zoe", roomID)
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@zoe:a", map[string]int{"a": 2, "b": 2, "c": 2})
	})
}

// churn is a random history of one room. Each stay has its own user.
type churn struct {
	*testFederation
	random *rand.Rand
	roomID string
	live   []*testDevice
	// goneAt is from when each former member must be on no roster.
	goneAt    map[string]time.Time
	stayCount int
}

func (c *churn) addMember(server *testServer) {
	c.stayCount++
	c.live = append(c.live, server.join(fmt.Sprint("u", c.stayCount), c.roomID))
}

func (c *churn) endStays(isSelected func(*testDevice) bool, end func(*testDevice)) {
	c.live = slices.DeleteFunc(c.live, func(device *testDevice) bool {
		if !isSelected(device) {
			return false
		}
		end(device)
		c.goneAt[device.userID] = time.Now().Add(limits.EntryTTL + limits.LeaseDelay + 2*limits.ResumeGrace)
		return true
	})
}

func (c *churn) watchRosters(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(linkDelay * 5) {
		for name, server := range c.servers {
			_ = server.engine.stage(func() error {
				if r := server.engine.rooms.Loaded[c.roomID]; r != nil {
					for entry := range r.Roster.ListEntries() {
						if goneAt, hasLeft := c.goneAt[entry.UserID]; hasLeft && entry.IsShown() && time.Now().After(goneAt) {
							c.t.Errorf("%s is on the roster of %s after its leave", entry.UserID, name)
							delete(c.goneAt, entry.UserID)
						}
					}
				}
				return nil
			})
		}
	}
}

func (c *churn) runStep(names []string) {
	server := c.servers[names[c.random.IntN(len(names))]]
	isLocal := func(device *testDevice) bool { return device.server == server }
	isJoined := func(device *testDevice) bool {
		return isLocal(device) && slices.Contains(server.listUsers(c.roomID), device.userID)
	}
	switch action := c.random.IntN(12); {
	case action < 4:
		if inspectRoom(server, c.roomID, func(r *rooms.Room) bool { return r != nil && r.Own.IsParticipant }) {
			c.addMember(server)
		}
	case action < 7:
		c.endStays(func(device *testDevice) bool { return isJoined(device) && c.random.IntN(2) == 0 }, func(device *testDevice) {
			device.leave()
			if time.Sleep(time.Second); c.random.IntN(3) == 0 {
				_, _ = server.engine.EraseUser(context.Background(), []string{device.userID}, 0) // It may be unready.
			}
		})
	case action < 9:
		c.cut(server.name, names[c.random.IntN(len(names))])
	case action == 9:
		server.isolate()
	case action == 10:
		server.crash()
		server.start()
		for _, device := range c.live {
			if isLocal(device) {
				device.connect(true)
			}
		}
		c.watchRosters(limits.ResumeGrace)
	}
	c.watchRosters(time.Duration(1+c.random.IntN(2)*c.random.IntN(60)) * time.Second)
}

// reconnectServers links all servers, wipes one or takes it out of the room for a while, and gives each a new member.
func (c *churn) reconnectServers(names []string) (observers []*testDevice) {
	for index, name := range names {
		for _, other := range names[:index] {
			if c.getLink(name, other) == nil {
				c.connect(name, other)
			}
		}
	}
	c.watchRosters(10 * time.Second)
	server := c.servers[names[1+c.random.IntN(len(names)-1)]]
	isLocal := func(device *testDevice) bool { return device.server == server }
	switch c.random.IntN(3) {
	case 0:
		c.endStays(isLocal, func(device *testDevice) { device.stopKeepAlives() })
		server.crash()
		server.disk = vfs.NewCrashableMem()
		server.start()
		c.watchRosters(limits.LeaseDelay)
	case 1:
		c.endStays(isLocal, (*testDevice).leave)
		for index := range c.stayCount + 1 {
			userID := server.getUserID(fmt.Sprint("u", index))
			_, _ = server.engine.ChangeMember(context.Background(), c.roomID, userID, userID, requests.ActionLeave, "") // Most are not in the room.
		}
		c.watchRosters(3 * shortPeriod)
	}
	for _, name := range names {
		c.addMember(c.servers[name])
		observers = append(observers, c.live[len(c.live)-1])
	}
	c.watchRosters(limits.LeaseDelay)
	return observers
}

// ROLLCALL_TEST_SEED_COUNT runs more seeds.
func TestServersWithDifferentPeriodsConvergeAndReviveNobody(t *testing.T) {
	slow.SkipIfShort(t)
	seedCount, _ := strconv.Atoi(os.Getenv("ROLLCALL_TEST_SEED_COUNT"))
	names := []string{"a", "b", "c", "d"}
	for seed := range uint64(max(seedCount, 6)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFederation(t, names, func(f *testFederation) {
				c := &churn{testFederation: f, random: rand.New(rand.NewPCG(seed, 0)), goneAt: map[string]time.Time{}}
				periods := map[string]time.Duration{}
				for _, name := range names {
					periods[name] = time.Duration(c.random.IntN(3)) * shortPeriod
				}
				f.setRetention(periods)
				c.roomID = f.servers["a"].createRoom()
				for range 4 {
					observers := c.reconnectServers(names)
					var expected []string
					for _, device := range c.live {
						expected = append(expected, device.userID)
					}
					f.expectRoster(c.roomID, names, expected...)
					f.expectSameView(observers...)
					for range 15 {
						c.runStep(names)
					}
				}
			})
		})
	}
}
