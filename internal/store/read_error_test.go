package store

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestReadErrorFailsTheStore(t *testing.T) {
	scanEntries := func(s *Store, visitError error) error {
		return s.ScanLogEntries(0, 2, func([]byte) (bool, error) { return true, visitError })
	}
	for name, read := range map[string]func(*Store) error{
		"scan": func(s *Store) error { return scanEntries(s, nil) },
		"row":  func(s *Store) error { _, err := s.ReadNodeState(); return err },
		"room reader": func(s *Store) error {
			reader := s.NewRoomReader()
			defer reader.Close()
			return scanEntries(reader.view, nil)
		},
		"export": func(s *Store) error {
			export, err := s.StartExport()
			if err != nil {
				return err
			}
			defer export.Close()
			return export.WriteRows(io.Discard)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var isFailing atomic.Bool
			s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
					return syscall.EIO
				}
				return nil
			})))
			batch := s.NewBatch()
			batch.PutLogEntry(1, []byte("entry"))
			batch.PutNodeState([]byte("state"))
			if err := s.Apply(batch); err != nil {
				t.Fatal(err)
			}
			if err := scanEntries(s, io.ErrClosedPipe); !errors.Is(err, io.ErrClosedPipe) || s.GetError() != nil {
				t.Fatalf("a visitor's error gave %v and the store's failure %v, expected only the former", err, s.GetError())
			}
			if err := s.db.Flush(); err != nil {
				t.Fatal(err)
			}
			isFailing.Store(true)
			if err := read(s); !errors.Is(err, syscall.EIO) || !errors.Is(s.GetError(), syscall.EIO) {
				t.Errorf("the read gave %v and the store's failure %v, expected EIO for both", err, s.GetError())
			}
		})
	}
}
