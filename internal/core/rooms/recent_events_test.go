package rooms

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRecentEventsEqualTheStoredOnes(t *testing.T) {
	const roomID = "!room:a"
	servedCount := 0
	rapid.Check(t, func(t *rapid.T) {
		opened, err := store.Open(store.Options{Directory: "/store", FS: vfs.NewMem()})
		if err != nil {
			t.Fatal(err)
		}
		defer opened.Close()
		var recent recentEvents
		var now clock.Time
		var last *event.Event
		room, lastSequences := store.HashRoomID(roomID), [2]uint64{}
		for step := range 40 {
			batch, streamIndex := opened.NewBatch(), rapid.SampledFrom([]byte{0, 0, 0, 0, 0, 1}).Draw(t, "streamIndex")
			named := event.Stream{Class: event.ClassCall, Origin: "a", Incarnation: event.Incarnation{streamIndex}}
			switch action := rapid.IntRange(0, 12).Draw(t, "action"); {
			case action == 12 && last != nil:
				batch.DeleteEvent(room, store.GetEventKey(last))
				recent.dropRoom(roomID)
			case action == 11:
				now = now.Add(recentEventLifetime / 2)
				recent.dropOldEvents(now)
			default:
				lastSequences[streamIndex]++
				last = &event.Event{
					ID: event.ID{byte(step)}, RoomID: roomID, Stream: named, Body: &pb.Event{Sequence: lastSequences[streamIndex]},
					Signed: &pb.SignedEvent{Body: make([]byte, 1+step)},
				}
				batch.PutEvent(room, last)
				recent.addEvent(last, action != 10, now)
			}
			if err := opened.Apply(batch); err != nil {
				t.Fatal(err)
			}
			after, sizeLimit := rapid.Uint64Max(lastSequences[streamIndex]+1).Draw(t, "after"), rapid.IntRange(0, 200).Draw(t, "sizeLimit")
			if tail := recent.findTail(roomID, named, after); tail != nil {
				actual, actualSize := tail.readEvents(after, sizeLimit)
				expected, expectedSize, err := opened.ReadStream(room, named, after, sizeLimit)
				if err != nil || actualSize != expectedSize || !slices.EqualFunc(actual, expected, func(a, b *pb.SignedEvent) bool { return proto.Equal(a, b) }) {
					t.Fatalf("step %d: the tail has %v of %d bytes, expected %v of %d; the error is %v", step, actual, actualSize, expected, expectedSize, err)
				}
				servedCount += len(actual)
			}
		}
		if recent.dropOldEvents(now.Add(time.Hour)); recent.size != 0 || recent.byRoomID != nil {
			t.Fatalf("%d bytes of %d rooms remain after an hour, expected none", recent.size, len(recent.byRoomID))
		}
	})
	if servedCount == 0 {
		t.Error("no read was served from memory")
	}
}
