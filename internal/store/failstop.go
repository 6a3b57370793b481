package store

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failure holds the first error of a store.
type failure struct {
	logger *slog.Logger
	once   sync.Once
	// err is set before done is closed, and never changes.
	err  error
	done chan struct{}
}

func newFailure(logger *slog.Logger) *failure {
	return &failure{logger: logger, done: make(chan struct{})}
}

func (f *failure) record(cause error) {
	f.once.Do(func() {
		f.err = fmt.Errorf("storage failed: %w", cause)
		close(f.done)
		f.logger.Error("storage failed; no write is accepted until the store is reopened", "error", cause)
	})
}

func (f *failure) getError() error {
	select {
	case <-f.done:
		return f.err
	default:
		return nil
	}
}

// runMutation runs a change to the disk unless the store has failed, and records its error. It
// returns nil in every case: that is the result for Pebble.
func (f *failure) runMutation(mutate func() error) error {
	if f.getError() == nil {
		if err := mutate(); err != nil {
			f.record(err)
		}
	}
	return nil
}

// failStopFS hides write errors from Pebble, which panics on a failed write to its log or manifest,
// often on a background goroutine or with a lock held. The first error is recorded instead. From
// then on every change, deletions included, is discarded and reported as a success, so Pebble runs
// on to a clean Close while the disk stays as a crash at that instant would have left it.
//
// A checkpoint is not part of the database, and Pebble returns its errors. So Link, which only
// checkpoints use, and every change under checkpointRoot pass through.
type failStopFS struct {
	vfs.FS
	failure        *failure
	checkpointRoot string
	recycling      *logRecycling
	space          *spaceGuard
}

func (fs failStopFS) runMutation(path string, mutate func() error) error {
	if strings.HasPrefix(path, fs.checkpointRoot) {
		return mutate()
	}
	return fs.failure.runMutation(mutate)
}

func (fs failStopFS) openForWrite(path string, open func() (vfs.File, error)) (vfs.File, error) {
	if strings.HasPrefix(path, fs.checkpointRoot) {
		return open()
	}
	var file vfs.File
	_ = fs.failure.runMutation(func() error {
		opened, err := open()
		if err == nil {
			file = opened
		}
		return err
	})
	if file == nil {
		file = vfs.NewMemFile(nil) // stays empty, because the store has failed
	}
	return failStopFile{File: file, failure: fs.failure}, nil
}

func (fs failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.openForWrite(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
	if err == nil && category == compactionCategory {
		file = &compactionFile{File: file, space: fs.space}
	}
	return file, err
}

func (fs failStopFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openForWrite(name, func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

func (fs failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openForWrite(newName, func() (vfs.File, error) { return fs.recycling.reuseFile(fs.FS, oldName, newName, category) })
}

// OpenDir counts as a write because Pebble opens a directory only to sync it. It panics if that fails
// in a checkpoint, which need not be durable and so is not synced.
func (fs failStopFS) OpenDir(name string) (vfs.File, error) {
	if strings.HasPrefix(name, fs.checkpointRoot) {
		return vfs.NewMemFile(nil), nil
	}
	return fs.openForWrite(name, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

// Remove passes its errors on: Pebble tolerates them, and removes files that may not exist.
func (fs failStopFS) Remove(name string) error {
	if fs.failure.getError() == nil {
		return fs.FS.Remove(name)
	}
	return nil
}

func (fs failStopFS) RemoveAll(name string) error {
	return fs.runMutation(name, func() error { return fs.FS.RemoveAll(name) })
}

func (fs failStopFS) Rename(oldName, newName string) error {
	return fs.runMutation(newName, func() error { return fs.FS.Rename(oldName, newName) })
}

func (fs failStopFS) MkdirAll(directory string, permissions os.FileMode) error {
	return fs.runMutation(directory, func() error { return fs.FS.MkdirAll(directory, permissions) })
}

func (fs failStopFS) Unwrap() vfs.FS { return fs.FS }

// failStopFile is a file of a failStopFS that is open for writing.
type failStopFile struct {
	vfs.File
	failure *failure
}

func (f failStopFile) Write(data []byte) (int, error) {
	return len(data), f.failure.runMutation(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f failStopFile) WriteAt(data []byte, offset int64) (int, error) {
	return len(data), f.failure.runMutation(func() error {
		_, err := f.File.WriteAt(data, offset)
		return err
	})
}

func (f failStopFile) Sync() error     { return f.failure.runMutation(f.File.Sync) }
func (f failStopFile) SyncData() error { return f.failure.runMutation(f.File.SyncData) }

func (f failStopFile) SyncTo(length int64) (isFullSync bool, _ error) {
	_ = f.failure.runMutation(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, nil
}

// Preallocate is only a hint, which some file systems do not support.
func (f failStopFile) Preallocate(offset, length int64) error {
	if f.failure.getError() == nil {
		_ = f.File.Preallocate(offset, length)
	}
	return nil
}

// Close always releases the descriptor. Some file systems report a failed write only here.
func (f failStopFile) Close() error {
	if err := f.File.Close(); err != nil {
		f.failure.record(err)
	}
	return nil
}
