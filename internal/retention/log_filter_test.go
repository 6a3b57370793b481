package retention

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const erasedRoomID, otherRoomID = "!000000000000000000000000000000000000000001A:a", "!000000000000000000000000000000000000000002A:a"

func encodeLeave(roomID string, incarnation event.Incarnation, sequence uint64) *pb.SignedEvent {
	hash := bytes.Repeat([]byte{1}, 32)
	leave := &pb.CallLeave{DeviceId: "phone", PublicKey: hash, Reason: pb.LeaveReason_LEAVE_REASON_HANG_UP}
	return &pb.SignedEvent{Signature: make([]byte, 64), Body: wire.Encode(&pb.Event{
		RoomId: roomID, Origin: "a", Incarnation: incarnation[:], Sequence: sequence, PreviousEvent: hash, ControlParents: [][]byte{hash},
		Sender: "@anna:a", CreatedAtMs: 1, Content: &pb.Event_CallLeave{CallLeave: leave},
	})}
}

func TestLogFilterRemovesExactlyTheDeletedEvents(t *testing.T) {
	own := event.Stream{Class: event.ClassCall, Origin: "a", Incarnation: event.Incarnation{1}}
	filter := logFilter{deletions: map[string][]*stream.Deletion{erasedRoomID: {{Stream: own, Ranges: []stream.Range{{First: 3, Last: 4}}}}}}
	deleted, kept := encodeLeave(erasedRoomID, own.Incarnation, 3), encodeLeave(erasedRoomID, own.Incarnation, 5)
	ofOtherRoom, ofOtherStream := encodeLeave(otherRoomID, own.Incarnation, 3), encodeLeave(erasedRoomID, event.Incarnation{2}, 3)
	// Of a repeated field, a decoder takes the last.
	overridden := &pb.SignedEvent{Signature: kept.Signature, Body: append(bytes.Clone(ofOtherRoom.Body), wire.Encode(&pb.Event{RoomId: erasedRoomID, Sequence: 4})...)}
	type events = []*pb.SignedEvent
	for name, test := range map[string]struct{ logged, expected events }{
		"none":              {events{kept, ofOtherRoom, ofOtherStream}, events{kept, ofOtherRoom, ofOtherStream}},
		"first":             {events{deleted, kept}, events{kept}},
		"middle":            {events{kept, deleted, ofOtherRoom}, events{kept, ofOtherRoom}},
		"last":              {events{kept, deleted}, events{kept}},
		"all":               {events{deleted}, nil},
		"a repeated number": {events{kept, overridden}, events{kept}},
	} {
		for _, checkpoint := range [][]byte{nil, {1}} {
			expected := &pb.LogRecord{}
			if len(test.expected) > 0 {
				expected = &pb.LogRecord{Events: test.expected, ElapsedCheckpoint: checkpoint}
			}
			payload, err := filter.filterRecord(wire.Encode(&pb.LogRecord{Events: test.logged, ElapsedCheckpoint: checkpoint}))
			if actual := (&pb.LogRecord{}); err != nil || proto.Unmarshal(payload, actual) != nil || !proto.Equal(actual, expected) {
				t.Errorf("%s: the record is %v, expected %v; error: %v", name, actual, expected, err)
			}
		}
	}
}

func TestLogFilterRemovesAnotherServersGrantThatTheStoreLacks(t *testing.T) {
	opened, err := store.Open(store.Options{Directory: "data", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	hash, batch := bytes.Repeat([]byte{1}, 32), opened.NewBatch()
	var logged []*pb.SignedEvent
	for sequence := range uint64(2) {
		logged = append(logged, &pb.SignedEvent{Signature: make([]byte, 64), Body: wire.Encode(&pb.Event{
			RoomId: erasedRoomID, Origin: "b", Incarnation: make([]byte, len(event.Incarnation{})), Sequence: 2 + sequence, PreviousEvent: hash, ControlParents: [][]byte{hash},
			Sender: "@chair:b", CreatedAtMs: 1, Content: &pb.Event_CallGrant{CallGrant: &pb.CallGrant{UserId: "@anna:a", StampUs: 1, DurationMs: 1}},
		})})
	}
	kept, err := event.Decode(logged[1])
	if err != nil {
		t.Fatal(err)
	}
	batch.PutEvent(store.HashRoomID(erasedRoomID), kept)
	if err := opened.Apply(batch); err != nil {
		t.Fatal(err)
	}
	payload, err := logFilter{store: opened, serverName: "a"}.filterRecord(wire.Encode(&pb.LogRecord{Events: logged}))
	if actual := (&pb.LogRecord{}); err != nil || proto.Unmarshal(payload, actual) != nil || !proto.Equal(actual, &pb.LogRecord{Events: logged[1:]}) {
		t.Errorf("the record is %v, expected only the stored grant; error: %v", actual, err)
	}
}
