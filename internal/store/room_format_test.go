package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRoomOfTheLatestVersionRaisesTheFormatForGood(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openTestStore(t, fileSystem)
	expectFormat := func(expected string, write func(*Batch)) {
		t.Helper()
		batch := s.NewBatch()
		write(batch)
		requireNoError(t, s.applyAndSync(batch))
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
		s = openTestStore(t, fileSystem)
		if value, _, err := s.readMetadata(formatVersionKey); err != nil || string(value) != expected || s.HasLatestRooms() != (expected == "5") {
			t.Fatalf("the format is %q with error %v and HasLatestRooms %t, expected %q", value, err, s.HasLatestRooms(), expected)
		}
	}
	putCreate := func(batch *Batch, roomVersion uint32) {
		body := &pb.Event{Content: &pb.Event_Create{Create: &pb.RoomCreate{RoomVersion: roomVersion}}}
		batch.PutEvent(RoomHash{}, &event.Event{Body: body, Signed: &pb.SignedEvent{}})
	}
	putDeletion := func(batch *Batch) { batch.PutDeletion("!room:a", &stream.Position{Deletion: &stream.Deletion{}}) }

	expectFormat("3", func(batch *Batch) { putCreate(batch, event.RoomVersion) })
	expectFormat("4", putDeletion)
	expectFormat("5", func(batch *Batch) { putCreate(batch, event.LatestRoomVersion); putDeletion(batch) })
	expectFormat("5", putDeletion)
}
