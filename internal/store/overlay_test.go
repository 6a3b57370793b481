package store

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

func openMemoryStore(t rapid.TB) *Store {
	s, err := Open(Options{Directory: "/data", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func listRowsBetween(t rapid.TB, s *Store, start, end string) (rows []string) {
	err := s.scanRange([]byte(start), []byte(end), func(key, value []byte) (bool, error) {
		rows = append(rows, fmt.Sprintf("%s=%s", key, value))
		return true, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

// The view must equal a store that applies every write at once, and the database one that applies only the committed.
func TestOverlayEqualsDirectWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		database, direct := openMemoryStore(t), openMemoryStore(t)
		defer database.Close()
		defer direct.Close()
		view, overlay := database.NewOverlay(nil)
		reader := view.NewRoomReader()
		defer reader.Close()
		keys := rapid.StringMatching(`k[a-d]{1,2}`)
		var taken [][]byte
		var committedRows []string
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				batches := map[*Store]*Batch{view: view.NewBatch(), direct: direct.NewBatch()}
				for range rapid.IntRange(0, 3).Draw(t, "write_count") {
					kind, key, other := rapid.IntRange(0, 4).Draw(t, "kind"), keys.Draw(t, "key"), keys.Draw(t, "other")
					for _, batch := range batches {
						switch kind {
						case 0:
							batch.deleteRow([]byte(key))
						case 1:
							_ = batch.batch.DeleteRange([]byte(min(key, other)), []byte(max(key, other)+"a"), nil)
						case 2:
							batch.putRow([]byte(key), nil)
						default:
							batch.putRow([]byte(key), []byte(other))
						}
					}
				}
				for s, batch := range batches {
					if err := s.Apply(batch); err != nil {
						t.Fatal(err)
					}
				}
			},
			"propose": func(*rapid.T) { taken = append(taken, overlay.TakeEntries()...) },
			"commit": func(t *rapid.T) {
				if len(taken) == 0 {
					t.Skip()
				}
				batch := database.NewBatch()
				if err := batch.AddEntry(taken[0]); err != nil || database.Apply(batch) != nil {
					t.Fatal(err)
				}
				overlay.ReleaseEntry()
				taken, committedRows = taken[1:], listRowsBetween(t, database, "k", "l")
				if len(overlay.entries) == 0 && (overlay.rows.Len() > 0 || len(overlay.ranges) > 0) {
					t.Fatal("the overlay keeps committed writes")
				}
			},
			"": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				for name, s := range map[string]*Store{"view": view, "reader": reader.view} {
					if actual, expected := listRowsBetween(t, s, key, "l"), listRowsBetween(t, direct, key, "l"); !slices.Equal(actual, expected) {
						t.Fatalf("the %s has %q, expected %q", name, actual, expected)
					}
				}
				actual, _ := view.getRow([]byte(key))
				if expected, _ := direct.getRow([]byte(key)); !bytes.Equal(actual, expected) || (actual == nil) != (expected == nil) {
					t.Fatalf("key %s has %#v, expected %#v", key, actual, expected)
				}
				if actual := listRowsBetween(t, database, "k", "l"); !slices.Equal(actual, committedRows) {
					t.Fatalf("the database has %q, expected only the committed %q", actual, committedRows)
				}
			},
		})
	})
}

func exportRows(t rapid.TB, source *Store) []byte {
	export, err := source.StartExport()
	if err != nil {
		t.Fatal(err)
	}
	defer export.Close()
	var transfer bytes.Buffer
	if err := export.WriteRows(&transfer); err != nil {
		t.Fatal(err)
	}
	return transfer.Bytes()
}

func TestImportReplacesOnlySharedRows(t *testing.T) {
	source, target := openMemoryStore(t), openMemoryStore(t)
	defer source.Close()
	defer target.Close()
	for name, s := range map[string]*Store{"source": source, "target": target} {
		batch := s.NewBatch()
		batch.PutNodeState([]byte(name))
		batch.putRow([]byte("k"+name), []byte(name))
		if err := s.Apply(batch); err != nil {
			t.Fatal(err)
		}
	}
	transfer := exportRows(t, source)
	if _, err := target.StageImport(bufio.NewReader(bytes.NewReader(transfer[:len(transfer)-1]))); err == nil {
		t.Error("a truncated transfer was staged")
	}
	staged, err := target.StageImport(bufio.NewReader(bytes.NewReader(transfer)))
	if err != nil {
		t.Fatal(err)
	}
	defer staged.Discard()
	if err := staged.Install(); err != nil {
		t.Fatal(err)
	}
	if rows := listRowsBetween(t, target, "A", "l"); !slices.Equal(rows, []string{"N/state=target", "ksource=source"}) {
		t.Errorf("the target has %q", rows)
	}
}

func FuzzStageImport(f *testing.F) {
	s := openMemoryStore(f)
	defer s.Close()
	f.Add(exportRows(f, s))
	f.Fuzz(func(_ *testing.T, transfer []byte) {
		if staged, err := s.StageImport(bufio.NewReader(bytes.NewReader(transfer))); err == nil {
			staged.Discard()
		}
	})
}
