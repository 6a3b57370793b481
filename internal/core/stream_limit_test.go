package core

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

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
