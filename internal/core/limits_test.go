package core

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

const testControlQuota = 512

// signChain returns count joins of one unit each. Each is the parent of the next.
func (g *forger) signChain(count int, parents ...event.ID) (chain []*event.Event) {
	for range count {
		chain = append(chain, g.signJoins(1, parents...)...)
		parents = []event.ID{chain[len(chain)-1].ID}
	}
	return chain
}

func (f *testFederation) expectSameGraph(roomID string, serverNames []string, expectedMemberCount int) {
	f.t.Helper()
	for _, name := range serverNames {
		if count := f.servers[name].countMembers(roomID); count != expectedMemberCount {
			f.t.Errorf("%s has %d members, expected %d", name, count, expectedMemberCount)
		}
		if !slices.Equal(f.servers[name].listHeads(roomID), f.servers[serverNames[0]].listHeads(roomID)) {
			f.t.Errorf("%s and %s have different heads", name, serverNames[0])
		}
	}
}

func TestOriginIsSuspendedJustAboveItsQuota(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		a := f.servers["a"]
		// The join of @u:m is the first unit.
		chain := f.servers["m"].newForger(roomID).signChain(4*testControlQuota, a.listHeads(roomID)...)
		memberCount, eventCount := a.countMembers(roomID), a.countEvents()
		must(0, f.injectEvents("m", "a", roomID, chain[:testControlQuota-1]...))
		time.Sleep(5 * time.Second)
		f.expectSameGraph(roomID, abm[:2], memberCount+testControlQuota-1)
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:b", "@u:m")

		must(0, f.injectEvents("m", "a", roomID, chain[testControlQuota-1]))
		time.Sleep(5 * time.Second)
		f.expectSameGraph(roomID, abm[:2], memberCount-1)
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:b")

		must(0, f.injectEvents("m", "a", roomID, chain...))
		if count := a.countEvents() - eventCount; count != testControlQuota {
			t.Errorf("%v events were stored, expected %d", count, testControlQuota)
		}
	})
}

// Each server is sent another chain, below the quota. Server a builds on its own during a partition.
func TestServersAgreeOnASuspendedOriginWhicheverEventsTheyHold(t *testing.T) {
	setControlQuota(t, testControlQuota)
	for _, participants := range [][]string{abm, {"m", "a", "b"}} {
		runFederation(t, []string{"a", "b", "c", "m"}, func(f *testFederation) {
			roomID, devices := f.startCall(participants)
			f.muteServer("m")
			f.cut("a", "b")
			a, b := f.servers["a"], f.servers["b"]
			const chainLength = testControlQuota * 3 / 4
			memberCount := a.countMembers(roomID)
			for _, name := range abm[:2] {
				must(0, f.injectEvents("m", name, roomID, f.servers["m"].newForger(roomID).signChain(chainLength, b.listHeads(roomID)...)...))
			}
			a.join("late", roomID)
			time.Sleep(time.Second)
			f.connect("a", "b")
			time.Sleep(5 * time.Second)
			f.expectSameGraph(roomID, abm[:2], memberCount+chainLength+1)

			f.servers["m"].crash()
			b.crash()
			b.start()
			devices[slices.Index(participants, "b")].connect(true)
			time.Sleep(limits.ResumeGrace)
			f.servers["c"].join("u", roomID)
			time.Sleep(10 * time.Second)
			f.expectSameGraph(roomID, abc, memberCount+chainLength+2)
			f.expectRoster(roomID, abc, "@late:a", "@u:a", "@u:b", "@u:c")

			link := f.getLink("a", "b")
			link.configure(func() { link.sentSize = 0 })
			f.servers["c"].join("v", roomID)
			time.Sleep(10 * time.Second)
			link.configure(func() {
				if link.sentSize > 20<<10 {
					t.Errorf("a sent b a further %d bytes in 10 s", link.sentSize)
				}
			})
		})
	}
}

// Server b holds the parent outside its graph when the event that builds on it arrives.
func TestStoredEventOfASuspendedOriginAttachesForItsChild(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		f.muteServer("a")
		b := f.servers["b"]
		memberCount := b.countMembers(roomID)
		chain := f.servers["m"].newForger(roomID).signChain(testControlQuota, b.listHeads(roomID)...)
		must(0, f.injectEvents("m", "b", roomID, chain[:100]...))
		must(0, f.injectEvents("m", "b", roomID, chain[100:]...))
		time.Sleep(time.Second)
		must(0, f.injectEvents("a", "b", roomID, f.servers["a"].newForger(roomID).signJoins(1, chain[9].ID)...))
		f.expectSameGraph(roomID, abm[1:2], memberCount+10+1)
	})
}

func TestHonestServerStopsBelowItsQuota(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		a := f.servers["a"]
		// With @owner:a and @u:a, these are the most members whose leaves lower no limit.
		const userCount = testControlQuota/16 - 2
		// writeUntilRefused returns the server's usage at the refusal.
		writeUntilRefused := func(createBody func(userID string) *pb.Event) int {
			for index := range 2 * testControlQuota {
				err := a.engine.update(func() error {
					_, err := must(a.engine.rooms.FindRoom(roomID)).CommitEvent(createBody(fmt.Sprintf("@u%d:a", index%userCount)))
					return err
				})
				if err != nil {
					if apierror.Encode(err).Code != pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED {
						t.Errorf("error is %v, expected LIMIT_EXCEEDED", err)
					}
					break
				}
			}
			return inspectRoom(a, roomID, func(r *rooms.Room) int { return r.Control.Usage.GetUnitCount("a") })
		}
		createJoin := func(userID string) *pb.Event {
			return event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, "")
		}
		actual := []int{
			writeUntilRefused(func(string) *pb.Event { return createJoin("@u:a") }),
			writeUntilRefused(createJoin),
			writeUntilRefused(func(userID string) *pb.Event {
				return event.NewMemberBody("@owner:a", userID, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")
			}),
		}
		if expected := []int{testControlQuota * 9 / 64, testControlQuota / 2, testControlQuota * 7 / 8}; !slices.Equal(actual, expected) {
			t.Errorf("one user, all users and the moderator were refused at %v units, expected %v", actual, expected)
		}
		if _, err := a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@u:b", requests.ActionBan, ""); err == nil {
			t.Error("a request above the limit succeeded")
		}
		a.join("owner", roomID)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:2], "@owner:a", "@u:a", "@u:b")
	})
}

func TestModeratorsCannotUseUpTheReserveForModeration(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		commitEvent := func(body *pb.Event) error {
			return a.engine.update(func() error {
				_, err := must(a.engine.rooms.FindRoom(roomID)).CommitEvent(body)
				return err
			})
		}
		banUser := func(sender, target string) error {
			return commitEvent(event.NewMemberBody(sender, target, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, ""))
		}
		var moderators []string
		for index := range 8 {
			userID := fmt.Sprintf("@moderator%d:a", index)
			moderators = append(moderators, userID)
			must(0, commitEvent(event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, "")))
			must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", userID, 50))
		}

		var actual []int
		for _, moderator := range moderators {
			for range testControlQuota {
				_ = banUser(moderator, "@target:a") // The usage shows how many were refused.
			}
			actual = append(actual, inspectRoom(a, roomID, func(r *rooms.Room) int { return r.Control.Usage.GetUnitCount("a") }))
		}
		if expected := []int{128, 192, 256, 320, 384, 384, 384, 384}; !slices.Equal(actual, expected) {
			t.Errorf("the moderators were refused at %v units, expected %v", actual, expected)
		}
		if err := banUser("@owner:a", moderators[0]); err != nil {
			t.Errorf("the creator cannot ban a moderator: %v", err)
		}
		if err := commitEvent(event.NewMemberBody(moderators[1], moderators[1], pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, "")); err != nil {
			t.Errorf("a moderator cannot leave: %v", err)
		}
	})
}

func TestPendingQuotaCoversUnloadedRooms(t *testing.T) {
	slow.SkipIfShort(t)
	names := []string{"a", "m"}
	runFederation(t, names, func(f *testFederation) {
		roomID, devices := f.startCall(names)
		for _, device := range devices {
			device.leave()
		}
		time.Sleep(time.Second)
		f.fillPendingQuota("a", roomID)
		a := f.servers["a"]
		expectCharge := func(phase string, expectedRoomCount int) {
			must(0, a.engine.stage(func() error {
				size := a.engine.graphs.GetPendingSize("m")
				if size < maxPendingSize || size > maxPendingSize+limits.MaxEventSize || len(a.engine.rooms.Loaded) != expectedRoomCount {
					t.Errorf("%s: %d bytes are charged with %d loaded rooms, expected %d and %d", phase, size, len(a.engine.rooms.Loaded), maxPendingSize, expectedRoomCount)
				}
				return nil
			}))
		}
		time.Sleep(3 * rooms.IdleTimeout)
		expectCharge("after the unload", 0)
		a.listHeads(roomID)
		expectCharge("after the next load", 1)
		time.Sleep(3 * rooms.IdleTimeout)
		f.servers["m"].crash()
		a.crash()
		a.start()
		expectCharge("after a restart", 1)
	})
}

func TestCreatorCannotUseUpTheReserveForBansOrLeaves(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runModeratedRoom(t, func(r moderatedRoom) {
		r.enterRoom("@member:a")
		repeatUntilRefused := func(name string, send func(index int) (*pb.Receipt, error)) {
			receiptCount := 0
			_, err := send(0)
			for ; err == nil; _, err = send(receiptCount) {
				receiptCount++
			}
			expectRefusalCode(t, name, err, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED)
			if receiptCount == 0 {
				t.Errorf("the first %s was refused", name)
			}
		}
		repeatUntilRefused("change of a level", func(index int) (*pb.Receipt, error) { return r.setLevel("@owner:a", "@member:a", int64(1+index%2)) })
		repeatUntilRefused("ban", func(int) (*pb.Receipt, error) { return r.changeMember("@owner:a", "@target:a", requests.ActionBan) })
		if _, err := r.changeMember("@member:a", "@member:a", requests.ActionLeave); err != nil {
			t.Errorf("the leave returned %v", err)
		}
	})
}

func TestEveryMemberCanLeaveAfterTheCreatorHasUsedItsQuota(t *testing.T) {
	setControlQuota(t, testControlQuota)
	for _, joinerCount := range []int{testControlQuota / 8, testControlQuota} {
		runModeratedRoom(t, func(r moderatedRoom) {
			var memberIDs []string
			for index := range joinerCount {
				userID := fmt.Sprintf("@member%d:a", index)
				if _, err := r.engine.JoinRoom(context.Background(), r.roomID, userID); err != nil {
					expectRefusalCode(t, "a join of the full room", err, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED)
					break
				}
				memberIDs = append(memberIDs, userID)
			}
			// The creator and the room's first five events take the space of three members.
			if expected := min(joinerCount, testControlQuota*3/8-3); len(memberIDs) != expected {
				t.Fatalf("%d users have joined, expected %d", len(memberIDs), expected)
			}
			must(r.setLevel("@owner:a", memberIDs[0], 50))
			must(r.changeMember(memberIDs[0], "@target:a", requests.ActionBan))
			for err := error(nil); err == nil; {
				_, err = r.changeMember("@owner:a", "@target:a", requests.ActionBan)
			}
			for index, userID := range append(memberIDs, "@owner:a") {
				if _, err := r.changeMember(userID, userID, requests.ActionLeave); err != nil {
					t.Fatalf("leave %d of %d returned %v", index+1, len(memberIDs)+1, err)
				}
			}
		})
	}
}

func TestDeclinedInvitesDoNotUseTheReserveOfMembers(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runModeratedRoom(t, func(r moderatedRoom) {
		const inviteCount = testControlQuota/16 + 1
		for index := range inviteCount {
			must(r.changeMember("@owner:a", fmt.Sprintf("@invited%d:a", index), requests.ActionInvite))
		}
		for err := error(nil); err == nil; {
			_, err = r.changeMember("@owner:a", "@target:a", requests.ActionBan)
		}
		for index := range inviteCount {
			if _, err := r.engine.LeaveRoom(context.Background(), r.roomID, fmt.Sprintf("@invited%d:a", index)); err != nil {
				expectRefusalCode(t, "a decline", err, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED)
			}
		}
		if _, err := r.engine.LeaveRoom(context.Background(), r.roomID, "@owner:a"); err != nil {
			t.Errorf("the leave of a member returned %v", err)
		}
	})
}

// fillOwnStreams adds the streams of earlier runs until the server has streamCount in the room.
func (s *testServer) fillOwnStreams(roomID string, streamCount int) {
	must(0, s.engine.stage(func() error {
		for own := must(s.engine.rooms.FindRoom(roomID)).Own; len(own.Streams) < streamCount; {
			added := event.Stream{Origin: s.name, Class: event.ClassCall}
			rand.Read(added.Incarnation[:])
			own.Streams.Ensure(added)
		}
		return nil
	}))
}

func TestOwnStreamLimitDoesNotRefuseLeaves(t *testing.T) {
	runFederation(t, []string{"a"}, func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		a.join("owner", roomID)
		time.Sleep(time.Second)
		a.crash()
		a.start()
		a.fillOwnStreams(roomID, stream.MaxStreamsPerOrigin)
		time.Sleep(limits.LeaseDelay)
		if status := a.engine.GetStatus(); status.Unready != nil || status.DeviceCount != 0 {
			f.t.Errorf("status is %+v, expected a ready server without devices", status)
		}
	})
}

// restartWithStreamIndex starts a run that continues the stream at index, if it continues any.
func (s *testServer) restartWithStreamIndex(index uint64) {
	incarnation := NewIncarnation()
	binary.BigEndian.PutUint64(incarnation[:], index)
	s.crash()
	s.startIncarnation(incarnation)
}

// writeAsRuns commits one event of each class under each of runCount new incarnations.
func (s *testServer) writeAsRuns(roomID string, runCount int) {
	e, userID := s.engine, s.getUserID("u")
	for range runCount {
		must(0, e.update(func() error {
			defer func(previous event.Incarnation) { e.rooms.Incarnation = previous }(e.rooms.Incarnation)
			e.rooms.Incarnation = NewIncarnation()
			leave := &pb.CallLeave{DeviceId: rand.Text(), PublicKey: make([]byte, event.PublicKeySize), Reason: pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED}
			_, callErr := must(e.rooms.FindRoom(roomID)).CommitEvent(&pb.Event{Sender: userID, Content: &pb.Event_CallLeave{CallLeave: leave}})
			_, controlErr := must(e.rooms.FindRoom(roomID)).CommitEvent(event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
			return errors.Join(callErr, controlErr)
		}))
	}
	time.Sleep(time.Second)
}

func TestRoomTakesWritesFromMoreRunsThanTheStreamLimit(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		a := f.servers["a"]
		a.writeAsRuns(roomID, stream.MaxStreamsPerOrigin+1)
		a.crash()
		a.start()
		devices[0].connect(true)
		time.Sleep(limits.ResumeGrace)
		devices = append(devices, a.join("late", roomID), f.servers["c"].join("u", roomID))
		time.Sleep(10 * time.Second)
		f.expectRoster(roomID, abc, "@late:a", "@u:a", "@u:b", "@u:c")
		f.expectSameView(devices...)
		if count := inspectRoom(a, roomID, func(r *rooms.Room) int { return len(r.Own.Streams) }); count != 2*stream.ReuseThreshold {
			t.Errorf("the server has %d streams, expected %d", count, 2*stream.ReuseThreshold)
		}
	})
}

// The lost run writes 2 events. The next run writes fewer, as many or more under the same numbers.
func TestRollbackThatForksAContinuedStreamRevivesNobody(t *testing.T) {
	for _, updateCount := range []int{0, 1, 2, 2 * replication.CheckpointThreshold} {
		runFederation(t, abc[:2], func(f *testFederation) {
			roomID, devices := f.startCall(abc[:2])
			a, b := f.servers["a"], f.servers["b"]
			leaver := a.join("leaver", roomID)
			a.writeAsRuns(roomID, stream.ReuseThreshold)
			backup := a.copyDisk()
			resumeDevices := func() {
				devices[0].connect(true)
				leaver.connect(true)
				time.Sleep(2 * limits.ResumeGrace)
			}
			a.restartWithStreamIndex(0)
			resumeDevices()
			a.join("forgotten1", roomID)
			a.join("forgotten2", roomID)
			time.Sleep(time.Second)

			a.crash()
			a.disk = backup
			a.restartWithStreamIndex(0)
			a.isolate()
			resumeDevices()
			leaver.leave()
			for index := range updateCount {
				devices[0].send(&pb.ClientMessage{Body: &pb.ClientMessage_Update{Update: &pb.Update{ApplicationData: []byte{byte(index)}}}})
				time.Sleep(time.Second)
			}
			time.Sleep(limits.EntryTTL)
			f.expectRoster(roomID, abc[1:2], "@u:b")
			additionCount := devices[1].getView().additions["@leaver:a"]

			f.connect("a", "b")
			time.Sleep(10 * time.Second)
			if devices[1].getView().additions["@leaver:a"] != additionCount {
				t.Errorf("%d updates: a member returned to the roster after its leave", updateCount)
			}
			f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
			f.expectSameView(devices...)
			if expected, actual := len(a.listHistory(roomID)), len(b.listHistory(roomID)); actual != expected {
				t.Errorf("%d updates: b has %d events, expected %d", updateCount, actual, expected)
			}
		})
	}
}

func TestStaleDigestsAreComputedAfterALoad(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		listMarks := func(r *rooms.Room) map[event.Stream]stream.Watermark {
			marks := make(map[event.Stream]stream.Watermark)
			for _, writer := range r.Origins {
				for _, position := range writer.Streams {
					marks[position.Stream] = position.GetWatermark()
				}
			}
			return marks
		}
		expected := inspectRoom(f.servers["a"], roomID, listMarks)
		for _, device := range devices {
			server, hash := device.server, store.HashRoomID(roomID)
			must(0, server.engine.update(func() error {
				for _, position := range must(server.engine.loop.GetStore().ReadRoomWithoutGraph(hash)).Positions {
					position.Digest, position.Hashed = stream.Digest{}, 0
					server.engine.loop.GetWrites().PutPosition(hash, position)
				}
				return nil
			}))
			time.Sleep(time.Second)
			server.crash()
			server.start()
			device.connect(true)
			time.Sleep(limits.EntryTTL + time.Second)
			if actual := inspectRoom(server, roomID, listMarks); !maps.Equal(actual, expected) {
				t.Errorf("marks on %s are %v, expected %v", server.name, actual, expected)
			}
			f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		}
	})
}

// The harness fails the test if a message closes a link.
func TestExcessOwnStreamsAffectOnlyTheirRoom(t *testing.T) {
	names := []string{"a", "b"}
	runFederation(t, names, func(f *testFederation) {
		fullRoomID, _ := f.startCall(names)
		otherRoomID, _ := f.startCall(names)
		f.cut("a", "b")
		f.servers["a"].fillOwnStreams(fullRoomID, stream.MaxStreamsPerOrigin+3)
		f.connect("a", "b")
		time.Sleep(limits.EntryTTL + time.Second)
		f.expectRoster(fullRoomID, []string{"b"}, "@u:b")
		f.expectRoster(otherRoomID, names, "@u:a", "@u:b")
	})
}

// addDepartedUsers has userCount new users join and leave the call, one after another.
func (s *testServer) addDepartedUsers(roomID string, userCount int) {
	for range userCount {
		device := s.join(rand.Text(), roomID)
		time.Sleep(time.Millisecond)
		device.leave()
		time.Sleep(time.Millisecond)
		device.session.Close()
	}
}

func readLiveHeapSize() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties every sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// measureEngineHeap returns the bytes that an engine and its edge retain for roomCount running
// calls, each of which userCount users have left.
func measureEngineHeap(t *testing.T, roomCount, userCount int) int {
	var server *testServer
	var remainingDevices []*testDevice
	runFederation(t, []string{"a"}, func(f *testFederation) {
		server = f.servers["a"]
		for range roomCount {
			owner := rand.Text()
			roomID, _, err := server.engine.CreateRoom(context.Background(), server.getUserID(owner), "", pb.JoinRule_JOIN_RULE_PUBLIC, 0)
			remainingDevices = append(remainingDevices, server.join(owner, must(roomID, err)))
			server.addDepartedUsers(roomID, userCount)
		}
		time.Sleep(rooms.IdleTimeout / 2)
	})
	if loadedCount := len(server.engine.rooms.Loaded); loadedCount != roomCount {
		t.Fatalf("%d rooms are loaded, expected %d", loadedCount, roomCount)
	}
	for _, device := range remainingDevices {
		device.mu.Lock()
		device.additions = nil // The engine refers to the device, which records every user.
		device.mu.Unlock()
	}
	// The store is in both readings, because its disk is in memory.
	defer runtime.KeepAlive(server.engine.options.Store)
	defer runtime.KeepAlive(server)
	totalSize := readLiveHeapSize()
	server.engine, server.edge = nil, nil
	return totalSize - readLiveHeapSize()
}

func TestLiveHeapDoesNotGrowWithHistory(t *testing.T) {
	slow.SkipIfShort(t)
	// A resident graph takes about 300 bytes for each user. Its page tables take 6 to 12.
	const shortCount, longCount, maxSizePerUser = 500, 5000, 30
	for _, roomCount := range []int{1, 50} {
		shortSize, longSize := measureEngineHeap(t, roomCount, shortCount/roomCount), measureEngineHeap(t, roomCount, longCount/roomCount)
		sizePerUser := (longSize - shortSize) / (longCount - shortCount)
		t.Logf("%d rooms: %d bytes after %d users, %d bytes after %d", roomCount, shortSize, shortCount, longSize, longCount)
		if longSize < 1000*roomCount {
			t.Fatal("the engine is still reachable in the second reading")
		}
		if sizePerUser > maxSizePerUser {
			t.Errorf("%d rooms: each departed user retains %d bytes, expected at most %d", roomCount, sizePerUser, maxSizePerUser)
		}
	}
}
