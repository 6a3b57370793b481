package store

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestOpenRemovesTemporaryFilesBeforeItNeedsSpace(t *testing.T) {
	for _, path := range []string{testDirectory + "/checkpoints/crashed/000001.sst", testDirectory + "/" + pageFileName} {
		disk := vfs.NewMem()
		s := openTestStore(t, disk)
		requireNoError(t, errors.Join(disk.MkdirAll(disk.PathDir(path), 0o700), writeFile(disk, path, strings.NewReader("content"))))
		if _, err := Open(Options{Directory: testDirectory, FS: disk}); err == nil {
			t.Fatal("a second Open of an open store succeeded")
		}
		if _, err := disk.Stat(path); err != nil {
			t.Fatalf("a second Open removed a file of an open store: %v", err)
		}
		requireNoError(t, s.Close())
		openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if _, err := disk.Stat(path); err == nil && operation.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		})))
	}
}

func TestFailedOpenLosesNoRecordAndLeavesNoFileWithoutANewManifest(t *testing.T) {
	const recordSize, attemptCount = 1 << 10, 3
	for failingIndex, hasFailed := int64(1), true; hasFailed; failingIndex++ {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			s := openTestStore(t, disk)
			requireNoError(t, errors.Join(appendTestRecord(s, &LogSegment{}, recordSize), s.Sync(), s.Close()))
			initialNames, _ := disk.List(testDirectory)
			hasFailed = false
			for range attemptCount {
				var operationCount atomic.Int64
				opened, err := Open(Options{Directory: testDirectory, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpRemove && operationCount.Add(1) >= failingIndex {
						return syscall.ENOSPC
					}
					return nil
				}))})
				if err == nil {
					_ = opened.Close()
					break
				}
				hasFailed = true
			}
			names, _ := disk.List(testDirectory)
			hasNewManifest := slices.ContainsFunc(names, func(name string) bool {
				return strings.HasPrefix(name, "marker.manifest.") && !slices.Contains(initialNames, name)
			})
			if !hasNewManifest && len(names) != len(initialNames) {
				t.Errorf("operation %d: the directory has grown from %d to %d files: %v", failingIndex, len(initialNames), len(names), names)
			}
			for _, reopened := range []vfs.FS{disk.CrashClone(vfs.CrashCloneCfg{}), disk} {
				if count := verifyTestRecords(t, openTestStore(t, reopened), recordSize).RecordCount; count != 1 {
					t.Fatalf("operation %d: %d records survived, expected 1", failingIndex, count)
				}
			}
		})
	}
}

func TestSuccessfulOpenRemovesTheFilesOfAttemptsThatFailedAfterTheirManifest(t *testing.T) {
	const recordSize, attemptCount = 1 << 10, 30
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		s := openTestStore(t, disk)
		requireNoError(t, errors.Join(appendTestRecord(s, &LogSegment{}, recordSize), s.Sync(), s.Close()))
		failingDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".dbtmp") {
				return syscall.EIO
			}
			return nil
		}))
		for range attemptCount {
			if _, err := Open(Options{Directory: testDirectory, FS: failingDisk}); !errors.Is(err, syscall.EIO) {
				t.Fatalf("Open returned %v, expected EIO", err)
			}
		}
		if count := verifyTestRecords(t, openTestStore(t, disk), recordSize).RecordCount; count != 1 {
			t.Fatalf("%d records survived, expected 1", count)
		}
		synctest.Wait()
		if names, _ := disk.List(testDirectory); len(names) >= attemptCount {
			t.Errorf("the directory has %d files, expected fewer than %d: %v", len(names), attemptCount, names)
		}
	})
}
