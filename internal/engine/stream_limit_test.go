package engine

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// fillOwnStreams adds the streams of earlier runs until the server has streamCount in the room.
func (s *testServer) fillOwnStreams(roomID string, streamCount int) {
	must(0, s.engine.stage(func() error {
		for own := s.engine.findRoom(roomID).own; len(own.streams) < streamCount; {
			added := event.Stream{Origin: s.name, Class: event.ClassCall}
			rand.Read(added.Incarnation[:])
			own.streams.Ensure(added)
		}
		return nil
	}))
}

func TestOwnStreamLimitRefusesJoins(t *testing.T) {
	for streamCount, expected := range map[int]pb.ErrorCode{
		maxOwnStreamCount - 1: pb.ErrorCode_ERROR_CODE_UNSPECIFIED,
		maxOwnStreamCount:     pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED,
	} {
		runFederation(t, []string{"a"}, func(f *testFederation) {
			a := f.servers["a"]
			roomID := a.createRoom()
			a.fillOwnStreams(roomID, streamCount)
			device := a.join("owner", roomID)
			time.Sleep(time.Second)
			if reply := device.getView().lastReply; reply == nil || reply.GetError().GetCode() != expected {
				f.t.Errorf("with %d streams the reply is %v, expected code %v", streamCount, reply, expected)
			}
		})
	}
}

func TestOwnStreamLimitDoesNotRefuseLeaves(t *testing.T) {
	runFederation(t, []string{"a"}, func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		a.join("owner", roomID)
		time.Sleep(time.Second)
		a.crash()
		a.start()
		a.fillOwnStreams(roomID, maxOwnStreamCount)
		time.Sleep(limits.LeaseDelay)
		if status := a.engine.GetStatus(); status.Unready != nil || status.DeviceCount != 0 {
			f.t.Errorf("status is %+v, expected a ready server without devices", status)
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
