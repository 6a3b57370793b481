package store

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// requireCompletePurge runs one purge of s, and checks the number of temporary directories at its confirmation.
func requireCompletePurge(t *testing.T, s *Store, expectedDirectoryCount int) {
	t.Helper()
	batch := s.NewBatch()
	batch.RequestPurge()
	requireNoError(t, s.applyAndSync(batch))
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	timer, result := clock.NewRuntime(), make(chan error)
	go func() { result <- s.RunPurges(ctx, timer, nil) }()
	err := s.NewPurgeCheck().Wait(ctx, timer)
	names, _ := s.options.FS.List(testDirectory + "/" + checkpointDirectory)
	cancel()
	if err := errors.Join(err, <-result); err != nil || len(names) != expectedDirectoryCount {
		t.Errorf("the purge ended with error %v and temporary directories %v, expected %d", err, names, expectedDirectoryCount)
	}
}

// startBlockedBackup returns the output of a backup that has created its checkpoint.
func startBlockedBackup(s *Store) io.Reader {
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(s.Backup(writer)) }()
	synctest.Wait()
	return reader
}

func TestPurgeAbortsStalledBackups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(t, vfs.NewMem())
		view, _ := s.NewOverlay(nil)
		archives := []io.Reader{startBlockedBackup(s), startBlockedBackup(view)}
		requireCompletePurge(t, s, 0)
		for _, archive := range archives {
			if _, err := io.ReadAll(archive); !errors.Is(err, ErrBackupStalled) {
				t.Errorf("the backup returned %v, expected ErrBackupStalled", err)
			}
		}
	})
}

func TestPurgeWaitsForASlowBackupAndIgnoresALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(t, vfs.NewMem())
		slow, result := startBlockedBackup(s), make(chan error)
		var later io.Reader
		var archive bytes.Buffer
		go func() {
			time.Sleep(backupStallTimeout / 4)
			later = startBlockedBackup(s)
			var err error
			for err == nil {
				time.Sleep(backupStallTimeout / 2)
				_, err = io.CopyN(&archive, slow, 4<<10)
			}
			result <- err
		}()
		requireCompletePurge(t, s, 1)
		if err := <-result; !errors.Is(err, io.EOF) {
			t.Errorf("the slow backup returned %v", err)
		}
		for _, input := range []io.Reader{&archive, later} {
			content, err := io.ReadAll(input)
			requireNoError(t, errors.Join(err, Restore(Options{Directory: testDirectory, FS: vfs.NewMem()}, bytes.NewReader(content))))
		}
	})
}

func TestPurgeWaitsForAStagedImportAndRemovesUnusedDirectories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		s := openTestStore(t, disk)
		staged, err := s.StageImport(bufio.NewReader(bytes.NewReader([]byte{0})))
		requireNoError(t, errors.Join(err, disk.MkdirAll(disk.PathJoin(testDirectory, checkpointDirectory, "unused"), 0o700)))
		time.AfterFunc(3*backupStallTimeout, func() {
			if _, err := disk.Stat(staged.directory.path); err != nil {
				t.Errorf("the staged import was removed before Discard: %v", err)
			}
			staged.Discard()
		})
		requireCompletePurge(t, s, 0)
		time.Sleep(3 * backupStallTimeout)
	})
}
