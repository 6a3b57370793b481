package store

import (
	"crypto/ed25519"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestBatchStoresSignaturesThatFollowItsWrites(t *testing.T) {
	s, key := openTestStore(t, vfs.NewMem()), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	defer s.Close()
	var signer event.Signer
	// The batch outgrows its first buffer.
	const eventCount = 100
	writeEvents := func() *Batch {
		batch := s.NewBatch()
		for sequence := range uint64(eventCount) {
			pending, err := signer.StartSigning(&pb.Event{
				RoomId: event.FormatRoomID(event.ID{}, "a"), Origin: "a", Sender: "@u:a", Incarnation: make([]byte, 16), Sequence: sequence + 1,
				ControlParents: [][]byte{make([]byte, 32)},
				Content:        &pb.Event_CallLeave{CallLeave: &pb.CallLeave{DeviceId: "phone", PublicKey: make([]byte, 32), Reason: pb.LeaveReason_LEAVE_REASON_HANG_UP}},
			}, key)
			requireNoError(t, err)
			batch.PutEvent(RoomHash{}, pending)
		}
		return batch
	}
	if s.Apply(writeEvents()) == nil {
		t.Error("a batch with pending signatures was applied")
	}
	batch := writeEvents()
	signer.Finish()
	requireNoError(t, s.Apply(batch))
	stored, _, err := s.ListEvents(RoomHash{}, nil, 2*eventCount, 1<<20)
	if err != nil || len(stored) != eventCount {
		t.Fatalf("got %d events and %v, expected %d", len(stored), err, eventCount)
	}
	for _, read := range stored {
		requireNoError(t, read.VerifySignature(func(string, uint32) []ed25519.PublicKey { return []ed25519.PublicKey{key.Public().(ed25519.PublicKey)} }))
	}
}
