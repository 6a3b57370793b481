package eventindex

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestCursorIsRefusedExactlyIfATrimHasRemovedALaterEntry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		opened, err := store.Open(store.Options{Directory: "data", FS: vfs.NewMem()})
		if err != nil {
			t.Fatal(err)
		}
		defer opened.Close()
		const runID = 7
		lastNumber, batch := rapid.Uint64Range(1, 3*maxEntryCount).Draw(t, "lastNumber"), opened.NewBatch()
		for number := uint64(1); number <= lastNumber; number++ {
			store.PutIndexEntry(batch, &store.IndexEntry{Number: number, IndexHeader: store.IndexHeader{RunID: runID, WrittenAt: elapsed.Time(number)}})
		}
		expiredCount, start := rapid.Uint64Range(0, lastNumber).Draw(t, "expiredCount"), rapid.Uint64Range(1, lastNumber).Draw(t, "start")
		if err := opened.Apply(batch); err != nil {
			t.Fatal(err)
		}
		if err := store.TrimIndex(opened, elapsed.Time(expiredCount+1)); err != nil {
			t.Fatal(err)
		}
		acceptsDeletions := rapid.Bool().Draw(t, "acceptsDeletions")
		reader, err := NewReader(opened, &pb.WatchEventsRequest{Cursor: cursor{start, runID}.String(), AcceptsDeletions: acceptsDeletions}, lastNumber)
		if err != nil {
			t.Fatal(err)
		}
		response, err := reader.ReadResponse(lastNumber)
		if hasGap := start < expiredCount; hasGap && !acceptsDeletions {
			if err == nil || !strings.Contains(err.Error(), "retention") {
				t.Fatalf("the error is %v, expected one that names retention", err)
			}
			return
		} else if err != nil || response.HasDeletedEvents != hasGap {
			t.Fatalf("the response is %v with the error %v", response, err)
		}
		for err == nil && reader.GetNumber() < lastNumber {
			response, err = reader.ReadResponse(lastNumber)
		}
		if expected := (cursor{lastNumber, runID}).String(); err != nil || response.Cursor != expected {
			t.Fatalf("the last cursor is %s with the error %v, expected %s", response.Cursor, err, expected)
		}
	})
}
