package store

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const backupRecordSize = 1 << 10

func createTestBackup(t testing.TB) []byte {
	s, archive := openTestStore(t, vfs.NewMem()), new(bytes.Buffer)
	requireNoError(t, appendTestRecord(s, &LogSegment{}, backupRecordSize))
	requireNoError(t, s.Backup(archive))
	return archive.Bytes()
}

func TestBackupDuringWritesRestoresEveryEarlierRecord(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	requireNoError(t, Create(options))
	s, err := Open(options)
	requireNoError(t, err)
	defer s.Close()
	var segment LogSegment
	for range 1000 {
		requireNoError(t, appendTestRecord(s, &segment, backupRecordSize))
	}
	writeError := make(chan error)
	go func() {
		var err error
		for err == nil && segment.RecordCount < 5000 {
			err = appendTestRecord(s, &segment, backupRecordSize)
		}
		writeError <- err
	}()
	var archive bytes.Buffer
	requireNoError(t, s.Backup(&archive))
	requireNoError(t, <-writeError)

	if err := Restore(options, bytes.NewReader(archive.Bytes())); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("Restore into a database returned %v", err)
	}
	target := Options{Directory: t.TempDir()}
	requireNoError(t, Restore(target, &archive))
	restored, err := Open(target)
	requireNoError(t, err)
	defer restored.Close()
	requireNeedsRestore(t, restored, true)
	if count := verifyTestRecords(t, restored, backupRecordSize).RecordCount; count < 1000 {
		t.Errorf("the backup has %d records, expected at least 1000", count)
	}
}

func TestRestoreIsDurable(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	requireNoError(t, Restore(Options{Directory: testDirectory, FS: fileSystem}, bytes.NewReader(createTestBackup(t))))
	s := openTestStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	if count := verifyTestRecords(t, s, backupRecordSize).RecordCount; count != 1 {
		t.Errorf("%d records survived, expected 1", count)
	}
}

// crashingReader copies the disk when it is read.
type crashingReader struct{ disk, crashed *vfs.MemFS }

func (r *crashingReader) Read([]byte) (int, error) {
	r.crashed = r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 0))})
	return 0, io.EOF
}

func TestInterruptedRestoreIsRefusedUntilRepeated(t *testing.T) {
	archive, crash := createTestBackup(t), &crashingReader{disk: vfs.NewCrashableMem()}
	half := len(archive) / 2
	requireNoError(t, Restore(Options{Directory: testDirectory, FS: crash.disk}, io.MultiReader(bytes.NewReader(archive[:half]), crash, bytes.NewReader(archive[half:]))))
	options := Options{Directory: testDirectory, FS: crash.crashed}
	if _, err := Open(options); err == nil || !strings.Contains(err.Error(), "interrupted") {
		t.Fatalf("Open returned %v", err)
	}
	requireNoError(t, Restore(options, bytes.NewReader(archive)))
	if count := verifyTestRecords(t, openTestStore(t, crash.crashed), backupRecordSize).RecordCount; count != 1 {
		t.Errorf("%d records were restored, expected 1", count)
	}
}

func TestRestoreRefusesBadArchive(t *testing.T) {
	valid := createTestBackup(t)
	damaged := bytes.Clone(valid)
	damaged[bytes.Index(valid, makeTestRecord(0, backupRecordSize))] ^= 1
	truncated, _, _ := bytes.Cut(valid, []byte(checksumEntry))
	var escaping bytes.Buffer
	requireNoError(t, tar.NewWriter(&escaping).WriteHeader(&tar.Header{Name: "../outside"}))
	for expected, archive := range map[string][]byte{
		"truncated":        truncated,
		"checksum":         damaged,
		"plain name":       escaping.Bytes(),
		"read the archive": []byte("not an archive"),
	} {
		fileSystem := vfs.NewMem()
		err := Restore(Options{Directory: testDirectory, FS: fileSystem}, bytes.NewReader(archive))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Restore returned %v, expected an error with %q", err, expected)
		}
		if names, _ := fileSystem.List(testDirectory); len(names) > 0 {
			t.Errorf("%s: Restore left %v", expected, names)
		}
	}
}

func FuzzRestore(f *testing.F) {
	f.Add(createTestBackup(f))
	f.Fuzz(func(t *testing.T, archive []byte) {
		fileSystem := vfs.NewMem()
		if Restore(Options{Directory: testDirectory, FS: fileSystem}, bytes.NewReader(archive)) == nil {
			verifyTestRecords(t, openTestStore(t, fileSystem), backupRecordSize)
		} else if names, _ := fileSystem.List(testDirectory); len(names) > 0 {
			t.Errorf("a failed Restore left %v", names)
		}
	})
}

func TestBackupThatRunsOutOfSpaceLeavesTheStoreWorking(t *testing.T) {
	for failingIndex := int64(1); ; failingIndex++ {
		var operationCount atomic.Int64
		s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			needsSpace := operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpRemoveAll
			if needsSpace && strings.Contains(operation.Path, checkpointDirectory) && operationCount.Add(1) >= failingIndex {
				return syscall.ENOSPC
			}
			return nil
		})))
		var segment LogSegment
		requireNoError(t, appendTestRecord(s, &segment, backupRecordSize))
		backupError := s.Backup(io.Discard)
		requireNoError(t, appendTestRecord(s, &segment, backupRecordSize))
		requireNoError(t, s.Sync())
		if backupError == nil && failingIndex > 10 {
			return
		}
		if !errors.Is(backupError, syscall.ENOSPC) {
			t.Fatalf("operation %d failed and Backup returned %v, expected ENOSPC", failingIndex, backupError)
		}
		if names, _ := s.options.FS.List(testDirectory + "/" + checkpointDirectory); len(names) > 0 {
			t.Fatalf("operation %d failed and Backup left %v", failingIndex, names)
		}
	}
}

// callbackReader calls itself when it is read, and has no content.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestRestoreRefusesADirectoryThatAnotherRestoreIsFilling(t *testing.T) {
	archive, options := createTestBackup(t), Options{Directory: t.TempDir()}
	restoreAgain := callbackReader(func() {
		if err := Restore(options, bytes.NewReader(archive)); err == nil || !strings.Contains(err.Error(), "another restore") {
			t.Errorf("the second Restore returned %v", err)
		}
	})
	// The second half follows the archive's own LOCK file.
	index := bytes.Index(archive, []byte(checksumEntry))
	requireNoError(t, Restore(options, io.MultiReader(restoreAgain, bytes.NewReader(archive[:index]), restoreAgain, bytes.NewReader(archive[index:]))))
	restored, err := Open(options)
	requireNoError(t, err)
	defer restored.Close()
	if count := verifyTestRecords(t, restored, backupRecordSize).RecordCount; count != 1 {
		t.Errorf("%d records were restored, expected 1", count)
	}
}
