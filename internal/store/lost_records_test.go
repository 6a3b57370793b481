package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// The orphaned records may have stays that the last purge was to remove from the files.
func TestDeletionOfOrphanedRecordsRepeatsAPurge(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	deleteRun := func() []byte {
		batch := s.NewBatch()
		batch.RepeatPurge()
		applyErr := s.Apply(batch)
		request, err := s.FindPurgeRequest()
		if err := errors.Join(applyErr, err); err != nil {
			t.Fatal(err)
		}
		return request
	}
	if deleteRun() != nil {
		t.Error("a purge is due in a store that has deleted no stay")
	}
	batch := s.NewBatch()
	batch.RequestPurge()
	if err := s.Apply(batch); err != nil {
		t.Fatal(err)
	}
	for round := range 2 {
		request := deleteRun()
		if request == nil {
			t.Fatalf("round %d: no purge is due after the deletion", round)
		}
		purgeErr := s.purge(t.Context(), clock.NewRuntime(), request)
		if request, err := s.FindPurgeRequest(); errors.Join(purgeErr, err) != nil || request != nil {
			t.Fatalf("round %d: the purge has left the request %q: %v, %v", round, request, purgeErr, err)
		}
	}
}

func TestInterruptedReplayOfRelease03IsCompletedOnlyIfCommitted(t *testing.T) {
	for _, isCommitted := range []bool{true, false} {
		s := openTestStore(t, vfs.NewMem())
		batch := s.NewBatch()
		batch.putRow([]byte("b/decision/\x00\x00\x00\x00\x00\x00\x00\x00"), []byte("unban,"))
		batch.putRow([]byte("b/decision/\x00\x00\x00\x00\x00\x00\x00\x01"), []byte("ban"))
		expected := ""
		if isCommitted {
			batch.putRow([]byte("b/decision/committed"), nil)
			expected = "unban,ban"
		}
		var replayed []byte
		replay := func(payloads ...[]byte) error { replayed = append(replayed, bytes.Join(payloads, nil)...); return nil }
		if err := errors.Join(s.Apply(batch), s.CompleteInterruptedReplay(replay), s.CompleteInterruptedReplay(replay)); err != nil || string(replayed) != expected {
			t.Errorf("two starts replayed %q with the error %v, expected %q", replayed, err, expected)
		}
	}
}
