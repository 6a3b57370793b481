package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/test/slow"
)

const testDirectory = "/data/store"

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTestStore(t testing.TB, fileSystem vfs.FS) *Store {
	t.Helper()
	s, err := Open(Options{Directory: testDirectory, FS: fileSystem})
	requireNoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// makeTestRecord returns incompressible bytes that depend only on index.
func makeTestRecord(index uint64, size int) []byte {
	record := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(record)
	return record
}

func appendTestRecord(s *Store, segment *LogSegment, size int) error {
	batch := s.NewBatch()
	batch.AppendLogRecords(OwnLog, segment, makeTestRecord(segment.RecordCount, size))
	return s.Apply(batch)
}

// verifyTestRecords checks that s holds a prefix of the test records, and returns its segment.
func verifyTestRecords(t testing.TB, s *Store, size int) (segment LogSegment) {
	t.Helper()
	logs, err := s.ListLogs()
	requireNoError(t, err)
	if segments := logs[OwnLog].Segments; len(segments) > 0 {
		segment = segments[0]
	}
	records, _, err := s.ReadLogRecords(OwnLog, event.Incarnation{}, 0, 1<<60, 1<<30)
	requireNoError(t, err)
	if uint64(len(records)) != segment.RecordCount {
		t.Fatalf("the store has %d records, and its summary says %d", len(records), segment.RecordCount)
	}
	for index, record := range records {
		if string(record) != string(makeTestRecord(uint64(index), size)) {
			t.Fatalf("record %d differs from what was written", index)
		}
	}
	return segment
}

func requireNeedsRestore(t *testing.T, s *Store, expected bool) {
	t.Helper()
	if needsRestore, err := s.NeedsRestore(); err != nil || needsRestore != expected {
		t.Fatalf("NeedsRestore() = %v, %v, expected %v", needsRestore, err, expected)
	}
}

func TestCreateMakesOneDatabaseThatNeedsNoRestore(t *testing.T) {
	for _, directory := range []string{testDirectory, testDirectory + "/", testDirectory[1:]} {
		fileSystem := vfs.NewCrashableMem()
		options := Options{Directory: directory, FS: fileSystem}
		requireNoError(t, Create(options))
		if Create(options) == nil {
			t.Errorf("Create accepted %s, which has a database", directory)
		}
		requireNeedsRestore(t, openTestStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{})), false)
	}
}

func TestRestoreMarkSurvivesCrashesUntilFinished(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	requireNeedsRestore(t, openTestStore(t, fileSystem), true)
	fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	s := openTestStore(t, fileSystem)
	requireNeedsRestore(t, s, true)
	requireNoError(t, s.FinishRestore())
	requireNeedsRestore(t, openTestStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{})), false)
}

func TestOpenRefusesNewerFormat(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openTestStore(t, fileSystem)
	requireNoError(t, s.db.Set([]byte(formatVersionKey), []byte(strconv.Itoa(FormatVersion+1)), nil))
	requireNoError(t, s.Close())
	if _, err := Open(Options{Directory: testDirectory, FS: fileSystem}); !errors.Is(err, ErrUnsupportedFormat) {
		t.Fatalf("Open returned %v, expected ErrUnsupportedFormat", err)
	}
}

func TestWritesAfterCloseFail(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	requireNoError(t, s.Close())
	if err := errors.Join(s.Sync(), s.Apply(s.NewBatch())); !errors.Is(err, ErrClosed) {
		t.Fatalf("got %v, expected ErrClosed", err)
	}
}

// Pebble's pooled objects must not carry a channel or a WaitGroup from one bubble to another.
func TestPowerLossKeepsSyncedPrefixInParallelBubbles(t *testing.T) {
	const recordSize = 16 << 10
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random, fileSystem, syncedCount := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem(), uint64(0)
				for range 6 {
					s := openTestStore(t, fileSystem)
					segment := verifyTestRecords(t, s, recordSize)
					if segment.RecordCount < syncedCount {
						t.Fatalf("%d records survived, expected at least %d", segment.RecordCount, syncedCount)
					}
					syncedCount = segment.RecordCount
					for range random.IntN(3) * 15 {
						requireNoError(t, appendTestRecord(s, &segment, recordSize))
						if random.IntN(8) == 0 {
							requireNoError(t, s.Sync())
							syncedCount = segment.RecordCount
						}
					}
					fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * random.IntN(2), RNG: random})
					requireNoError(t, s.Close())
				}
			})
		})
	}
}

// runFaultWorkload opens a store, and writes through log rotations, flushes, a compaction and a
// backup until an error. It returns how many records were confirmed as durable.
func runFaultWorkload(t *testing.T, fileSystem vfs.FS, recordSize int) (syncedCount uint64) {
	s, err := Open(Options{Directory: testDirectory, FS: fileSystem})
	if err != nil {
		return 0
	}
	defer s.Close()
	synctest.Wait()
	var segment LogSegment
	for step := range 12 {
		if appendTestRecord(s, &segment, recordSize) != nil || s.Sync() != nil {
			break
		}
		syncedCount = segment.RecordCount
		if step%3 == 2 {
			requireNoError(t, s.db.Flush())
		}
		if step == 10 {
			_ = s.Backup(io.Discard)
		}
	}
	if failure := s.GetError(); failure != nil {
		<-s.Failed()
		for range 4 {
			// Tables that were never written make every later compaction fail.
			requireNoError(t, errors.Join(s.db.Set([]byte{logRecordPrefix}, nil, pebble.NoSync), s.db.Flush()))
		}
		synctest.Wait() // returns only if Pebble does not retry in a loop
		if !errors.Is(s.Sync(), failure) || !errors.Is(s.Apply(s.NewBatch()), failure) {
			t.Error("a failed store accepted a write")
		}
	}
	return syncedCount
}

func TestFailureOfEachDiskOperationLosesNoSyncedRecord(t *testing.T) {
	slow.SkipIfShort(t)
	const recordSize = 2 << 10
	for _, isPersistent := range []bool{false, true} {
		t.Run(fmt.Sprintf("isPersistent=%v", isPersistent), func(t *testing.T) {
			t.Parallel()
			failingIndex := int64(0)
			for wasReached := true; wasReached; {
				failingIndex++
				synctest.Test(t, func(t *testing.T) {
					var operationCount atomic.Int64
					disk := vfs.NewCrashableMem()
					syncedCount := runFaultWorkload(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
						if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
							return nil
						}
						if index := operationCount.Add(1); index == failingIndex || isPersistent && index > failingIndex {
							return syscall.ENOSPC
						}
						return nil
					})), recordSize)
					wasReached = operationCount.Load() >= failingIndex
					for _, reopened := range []vfs.FS{disk.CrashClone(vfs.CrashCloneCfg{}), disk} {
						s := openTestStore(t, reopened)
						segment := verifyTestRecords(t, s, recordSize)
						if segment.RecordCount < syncedCount {
							t.Fatalf("after a failure of operation %d, %d records survived, expected %d", failingIndex, segment.RecordCount, syncedCount)
						}
						if reopened == disk {
							// Records that were written and never synced are durable once Open shows them.
							afterPowerLoss := verifyTestRecords(t, openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{})), recordSize)
							if afterPowerLoss != segment {
								t.Fatalf("Open showed %d records, and %d survived a power loss", segment.RecordCount, afterPowerLoss.RecordCount)
							}
						}
						requireNeedsRestore(t, s, true)
						requireNoError(t, errors.Join(appendTestRecord(s, &segment, recordSize), s.Sync()))
					}
				})
			}
			t.Logf("failed each of %d operations", failingIndex-1)
			if failingIndex < 100 {
				t.Errorf("the workload has only %d disk operations", failingIndex)
			}
		})
	}
}

func TestFullDiskUnblocksStalledWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Only tables fail, and late, so that the writer is stalled behind the flush when it does.
		s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
				time.Sleep(time.Second)
				return syscall.ENOSPC
			}
			return nil
		})))
		var segment LogSegment
		for appendTestRecord(s, &segment, 1<<20) == nil {
			if segment.Size > 2*maxMemTableCount*memTableSize {
				t.Fatalf("%d bytes were applied without a flush", segment.Size)
			}
		}
		if err := s.Sync(); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("Sync returned %v, expected ENOSPC", err)
		}
	})
}

func TestCompactionsKeepUpWithFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(t, vfs.NewMem())
		var segment LogSegment
		for range 100 {
			requireNoError(t, errors.Join(appendTestRecord(s, &segment, 10<<10), s.db.Flush()))
		}
		synctest.Wait()
		if amplification := s.db.Metrics().ReadAmp(); amplification > 5 {
			t.Errorf("a read touches %d tables after 100 flushes", amplification)
		}
	})
}

func TestDeleteLogKeepsOtherOwners(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	last := event.Incarnation(bytes.Repeat([]byte{0xff}, 16))
	batch := s.NewBatch()
	for _, owner := range []string{OwnLog, "a", "b", "aa"} {
		batch.AppendLogRecords(owner, &LogSegment{Incarnation: last}, []byte("record"))
		batch.SetLogComplete(owner, true)
	}
	batch.DeleteLog("a")
	requireNoError(t, s.Apply(batch))
	logs, err := s.ListLogs()
	requireNoError(t, err)
	for owner, expectedCount := range map[string]int{OwnLog: 1, "a": 0, "b": 1, "aa": 1} {
		records, _, err := s.ReadLogRecords(owner, last, 0, 1, 100)
		requireNoError(t, err)
		if len(records) != expectedCount || len(logs[owner].Segments) != expectedCount || logs[owner].IsComplete != (expectedCount == 1) {
			t.Errorf("owner %q has %d records and the summary %+v, expected %d records", owner, len(records), logs[owner], expectedCount)
		}
	}
}

// BenchmarkApplyAndSync commits 500-byte records on the real disk, from concurrent writers.
func BenchmarkApplyAndSync(b *testing.B) {
	for _, writerCount := range []int{1, 32} {
		b.Run(fmt.Sprintf("writers=%d", writerCount), func(b *testing.B) {
			s, err := Open(Options{Directory: b.TempDir()})
			requireNoError(b, err)
			defer s.Close()
			b.ResetTimer()
			var writers sync.WaitGroup
			for writer := range writerCount {
				writers.Go(func() {
					segment := LogSegment{Incarnation: event.Incarnation{byte(writer)}}
					for index := writer; index < b.N; index += writerCount {
						if err := errors.Join(appendTestRecord(s, &segment, 500), s.Sync()); err != nil {
							b.Error(err)
						}
					}
				})
			}
			writers.Wait()
		})
	}
}

// BenchmarkOpenAfterCrash reopens a store on the real disk whose last write-ahead log is nearly full.
func BenchmarkOpenAfterCrash(b *testing.B) {
	for _, recordCount := range []uint64{30_000, 300_000} {
		b.Run(fmt.Sprintf("records=%d", recordCount), func(b *testing.B) {
			const recordSize, unflushedCount = 500, memTableSize / 800
			options := Options{Directory: b.TempDir()}
			var segment LogSegment
			for b.Loop() {
				b.StopTimer()
				s, err := Open(options)
				requireNoError(b, err)
				for endCount := max(recordCount, segment.RecordCount) + unflushedCount; segment.RecordCount < endCount; {
					requireNoError(b, appendTestRecord(s, &segment, recordSize))
					if segment.RecordCount == endCount-unflushedCount {
						requireNoError(b, s.db.Flush())
					}
				}
				requireNoError(b, s.Close()) // flushes no memtable, so Open replays as after a crash
				b.StartTimer()
				s, err = Open(options)
				requireNoError(b, err)
				b.StopTimer()
				requireNoError(b, s.Close())
				b.StartTimer()
			}
		})
	}
}
