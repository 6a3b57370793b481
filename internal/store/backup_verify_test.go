package store

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func appendSyncedRecords(t *testing.T, s *Store, segment *LogSegment, count int) {
	for range count {
		requireNoError(t, appendTestRecord(s, segment, backupRecordSize))
		requireNoError(t, s.Sync())
	}
}

// damageRecord flips a bit of the test record index, in the files of the store whose names end with suffix.
func damageRecord(t *testing.T, fileSystem vfs.FS, suffix string, index uint64) {
	names, err := fileSystem.List(testDirectory)
	requireNoError(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) }) {
		file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(testDirectory, name), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		content, err := io.ReadAll(file)
		if offset := bytes.Index(content, makeTestRecord(index, backupRecordSize)[:32]); offset >= 0 {
			_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
		}
		requireNoError(t, errors.Join(err, file.Close()))
	}
}

func TestBackupRefusesADamagedDatabase(t *testing.T) {
	for _, test := range []struct {
		suffix string
		index  uint64
	}{{".sst", 50}, {".log", 101}, {".log", 199}} {
		fileSystem, segment := vfs.NewMem(), &LogSegment{}
		s := openTestStore(t, fileSystem)
		appendSyncedRecords(t, s, segment, 100)
		requireNoError(t, s.db.Flush())
		appendSyncedRecords(t, s, segment, 100)
		requireNoError(t, s.Backup(io.Discard))
		damageRecord(t, fileSystem, test.suffix, test.index)
		if err := s.Backup(io.Discard); err == nil || !strings.Contains(err.Error(), "damaged") {
			t.Errorf("with record %d damaged in a %s file, Backup returned %v", test.index, test.suffix, err)
		}
	}
}

// The previous release archived a damaged table under a valid checksum.
func TestRestoreRefusesADamagedTable(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openTestStore(t, fileSystem)
	appendSyncedRecords(t, s, &LogSegment{}, 100)
	requireNoError(t, errors.Join(s.db.Flush(), s.Close()))
	damageRecord(t, fileSystem, ".sst", 50)
	var output bytes.Buffer
	archive, checksum := tar.NewWriter(&output), sha256.New()
	names, err := fileSystem.List(testDirectory)
	requireNoError(t, err)
	for _, name := range names {
		requireNoError(t, archiveFile(archive, checksum, fileSystem, fileSystem.PathJoin(testDirectory, name)))
	}
	requireNoError(t, archive.WriteHeader(&tar.Header{Name: checksumEntry, Size: sha256.Size}))
	_, err = archive.Write(checksum.Sum(nil))
	requireNoError(t, err)
	if err := Restore(Options{Directory: testDirectory, FS: vfs.NewMem()}, &output); err == nil || !strings.Contains(err.Error(), ".sst") {
		t.Errorf("Restore returned %v, expected an error that names the table", err)
	}
}

// overtakenFS gives one reader of a write-ahead log zeros in place of its second read. A copy has such a gap if the writer fills
// that part of a reused file after it was read, and then overtakes the copy.
type overtakenFS struct {
	vfs.FS
	isArmed *atomic.Bool
}

type overtakenFile struct {
	vfs.File
	readCount int
}

func (fs overtakenFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err == nil && strings.HasSuffix(name, ".log") && fs.isArmed.Swap(false) {
		file = &overtakenFile{File: file}
	}
	return file, err
}

func (f *overtakenFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	if f.readCount++; f.readCount == 2 {
		clear(buffer[:count])
	}
	return count, err
}

func TestBackupRepeatsAnInconsistentCopyOfTheLog(t *testing.T) {
	fileSystem, archive := overtakenFS{vfs.NewMem(), &atomic.Bool{}}, &bytes.Buffer{}
	s := openTestStore(t, fileSystem)
	appendSyncedRecords(t, s, &LogSegment{}, 200)
	fileSystem.isArmed.Store(true)
	requireNoError(t, s.Backup(archive))
	target := vfs.NewMem()
	requireNoError(t, Restore(Options{Directory: testDirectory, FS: target}, archive))
	if count := verifyTestRecords(t, openTestStore(t, target), backupRecordSize).RecordCount; count != 200 {
		t.Errorf("the backup has %d records, expected 200", count)
	}
}

func TestBackupOfAReopenedStoreSucceeds(t *testing.T) {
	fileSystem, segment := vfs.NewMem(), &LogSegment{}
	for _, recordCount := range []int{0, 0, 10, 0, 0} {
		s := openTestStore(t, fileSystem)
		appendSyncedRecords(t, s, segment, recordCount)
		requireNoError(t, errors.Join(s.Backup(io.Discard), s.Close()))
	}
}
