package store

import (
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
