package commit

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// recordingMirror has only Append.
type recordingMirror struct {
	Mirror
	payloads [][]byte
}

func (m *recordingMirror) Append(_ *store.Batch, payload []byte) uint64 {
	m.payloads = append(m.payloads, payload)
	return uint64(len(m.payloads))
}

func TestOversizedLogRecordIsMirroredInParts(t *testing.T) {
	opened, err := store.Open(store.Options{Directory: "/store", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	recorder := &recordingMirror{}
	pipeline := New(Options{Store: opened, Mirror: recorder, Clock: clock.System{}, ElapsedClock: elapsed.NewSource(elapsed.Boot{}).StartClock(elapsed.Checkpoint{}, clock.Epoch)})
	pipeline.GetWrites()
	expected := pipeline.GetLogRecord(0)
	const keySize = 1000
	for index := range uint64(mirror.MaxPayloadSize/keySize + 1) {
		expected.Expiries = append(expected.Expiries, &pb.Expiry{DeviceKey: binary.AppendUvarint(make([]byte, keySize), index)})
	}
	expected.AccessRules = []*pb.AccessRule{{UserId: "@suspended:a.test", IsDenied: true}}
	if err := pipeline.ApplyWrites(); err != nil {
		t.Fatal(err)
	}
	merged := &pb.LogRecord{}
	for index, payload := range recorder.payloads {
		if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(payload, merged); err != nil || len(payload) > mirror.MaxPayloadSize {
			t.Errorf("payload %d has %d bytes and the error %v, expected a record of at most %d", index, len(payload), err, mirror.MaxPayloadSize)
		}
		if merged.ElapsedCheckpoint == nil {
			t.Errorf("payload %d has no checkpoint", index)
		}
		merged.ElapsedCheckpoint = nil
	}
	if !proto.Equal(merged, expected) || pipeline.GetMirrorIndex() != uint64(len(recorder.payloads)) {
		t.Errorf("%d payloads with %d expiries end at index %d, expected the whole record", len(recorder.payloads), len(merged.Expiries), pipeline.GetMirrorIndex())
	}
}
