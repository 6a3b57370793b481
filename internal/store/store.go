// Package store is a server's durable state, in one Pebble database.
//
// Apply makes a batch visible and Sync makes it durable. After a crash the store holds a prefix of
// the applied batches that includes every synced one. The first failed disk operation fails the
// store for good: the disk is left as if the process had crashed at that instant, every Apply and
// Sync returns the error, and the caller closes the store and opens it again.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
)

const (
	// memTableSize also bounds each write-ahead log, and so the replay after a crash.
	memTableSize     = 4 << 20
	maxMemTableCount = 8
	// l0CompactionThreshold is twice Pebble's default, so that small memtables do not add compactions.
	l0CompactionThreshold = 8
	// maxOpenFileCount leaves the process's descriptors to device connections.
	maxOpenFileCount = 256
	bloomBitsPerKey  = 10
)

// ErrClosed is the result of an operation that begins after Close.
var ErrClosed = errors.New("the store is closed")

// Options locate a store.
type Options struct {
	Directory string
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// BootID is recorded by Create. It defaults to that of this machine.
	BootID uint64
	// Logger defaults to one that discards.
	Logger *slog.Logger
	// BeforeApply is called before each batch reaches Pebble, with its size in bytes. It is nil outside the simulation.
	BeforeApply func(size, rowCount int)
	// heldLock is the lock of Directory, if the caller holds it for longer than the store is open.
	heldLock *pebble.Lock
}

func (o Options) withDefaults() Options {
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	return o
}

// Store is an open database. Its methods are safe for concurrent use, but reads must end before
// Close begins.
type Store struct {
	syncs     syncGroup
	deferred  deferredApply
	db        *pebble.DB
	lock      *pebble.Lock
	blocks    *blockCache
	options   Options
	failure   *failure
	pages     pageFile
	recycling *logRecycling
	purges    *purgeProgress
	temporary *temporaryDirectories
	// overlay is nil unless the store is the result of NewOverlay.
	overlay  *Overlay
	watch    atomic.Pointer[RoomWatch]
	rowCache atomic.Pointer[RowCache]
	guards   roomGuards
	// iterators is nil outside a RoomReader.
	iterators map[byte]*rowIterator

	// mutex guards isClosed, and orders operations.Add before the operations.Wait of Close.
	mutex      sync.Mutex
	isClosed   bool
	operations sync.WaitGroup
}

// Create makes the first database of a server, which needs no restore from mirrors. It refuses a
// directory that already has a database.
func Create(options Options) error {
	s, err := openDatabase(options.withDefaults(), true)
	if err != nil {
		return err
	}
	return errors.Join(s.putCreationBootID(cmp.Or(options.BootID, elapsed.ReadBoot().ID)), s.writeFormat(false), s.Close())
}

// Open opens the database in options.Directory. If there is none, it makes one for which
// NeedsRestore is true.
func Open(options Options) (*Store, error) {
	options = options.withDefaults()
	if isPartiallyRestored(options) {
		return nil, fmt.Errorf("open the store in %s: restoring a backup into it was interrupted; restore again, or empty the directory", options.Directory)
	}
	return openStore(options)
}

func openStore(options Options) (*Store, error) {
	s, err := openDatabase(options, false)
	if err != nil {
		return nil, err
	}
	if err := s.checkFormat(); err != nil {
		_ = s.Close() // err is the cause
		return nil, fmt.Errorf("open the store in %s: %w", options.Directory, err)
	}
	return s, nil
}

func openDatabase(options Options, mustBeNew bool) (_ *Store, err error) {
	s := &Store{options: options, failure: newFailure(options.Logger), recycling: &logRecycling{}, purges: &purgeProgress{requested: make(chan struct{}, 1)}}
	s.temporary = &temporaryDirectories{byName: map[string]*temporaryDirectory{}}
	s.purges.space.getFreeSize = s.GetFreeSize
	s.pages.store, s.pages.writerProgress.L = s, &s.pages.mutex
	if err := makeDirectory(options.FS, options.Directory); err != nil {
		return nil, fmt.Errorf("create the store directory: %w", err)
	}
	if s.lock = options.heldLock; s.lock == nil {
		if s.lock, err = pebble.LockDirectory(options.Directory, options.FS); err != nil {
			return nil, fmt.Errorf("open the store in %s: %w", options.Directory, err)
		}
	}
	s.blocks = newBlockCache()
	defer func() {
		if err != nil {
			s.blocks.close()
			_ = s.releaseLock() // err is the cause
		}
	}()
	// pebble.Open needs free space, which the temporary files of a crashed process may occupy.
	previousNames, err := options.FS.List(options.Directory)
	if err := errors.Join(err, s.removeUnusedDirectories(), s.pages.remove(), syncServerFiles(options, previousNames)); err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", options.Directory, err)
	}
	pebbleOptions := &pebble.Options{
		Lock:                        s.lock,
		FS:                          failStopFS{FS: options.FS, failure: s.failure, recycling: s.recycling, space: &s.purges.space, checkpointRoot: options.FS.PathJoin(options.Directory, checkpointDirectory)},
		Logger:                      pebbleLogger{options.Logger},
		ErrorIfExists:               mustBeNew,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		Cache:                       s.blocks.cache,
		MemTableSize:                memTableSize,
		MemTableStopWritesThreshold: maxMemTableCount,
		L0CompactionThreshold:       l0CompactionThreshold,
		MaxOpenFiles:                maxOpenFileCount,
		// No compaction succeeds on a failed store, so a writer that waited for one would never return.
		L0StopWritesThreshold: 1 << 30,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, errNoPurgeSpace) {
					s.failure.record(err)
				}
			},
			FlushBegin:     s.blocks.observeFlush,
			DataCorruption: func(info pebble.DataCorruptionInfo) { s.failure.record(info.Details) },
		},
	}
	// No compaction starts before Open has succeeded: a failing Open closes the file cache without
	// waiting for one, which then panics.
	scheduler := &compactionScheduler{failure: s.failure, space: &s.purges.space}
	scheduler.isRunning.Store(true)
	pebbleOptions.Experimental.CompactionScheduler = scheduler
	for level := range pebbleOptions.Levels {
		pebbleOptions.Levels[level].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	}
	db, err := pebble.Open(options.Directory, pebbleOptions)
	if cause := s.GetError(); cause != nil {
		if err == nil {
			_ = db.Close() // cause says more than any error of a failed database
		}
		err = cause
	}
	if err != nil {
		removeFilesOfFailedOpen(options, previousNames)
		return nil, fmt.Errorf("open the store in %s: %w", options.Directory, err)
	}
	s.db = db
	scheduler.Done()
	return s, nil
}

func (s *Store) releaseLock() error {
	if s.options.heldLock != nil {
		return nil
	}
	return s.lock.Close()
}

// Batch collects writes that apply atomically. It is not safe for concurrent use. Writes to it
// cannot fail: Pebble returns errors only for indexed batches.
type Batch struct {
	batch *pebble.Batch
	// pin has the written rows that the store's RowCache serves.
	pin        Pin
	signatures []pendingSignature
	purge      purgeScope
	// buffer is reused for each row's encoding.
	buffer []byte
}

// NewBatch returns an empty batch.
func (s *Store) NewBatch() *Batch {
	return &Batch{batch: s.db.NewBatch(), pin: Pin{cache: s.rowCache.Load()}}
}

// Apply makes batch visible to reads, but not durable, and consumes it.
func (s *Store) Apply(batch *Batch) error {
	s.deferred.finishApply(s)
	return batch.insertRows(s)
}

func (b *Batch) insertRows(s *Store) error {
	defer b.batch.Close()
	defer b.pin.Release()
	if err := b.copySignatures(); err != nil {
		return err
	}
	writePurgeScope(b)
	// Pebble takes the content out of a large batch, and then no longer changes it.
	encoded := b.batch.Repr()
	defer s.guards.recordBatch(encoded)
	if s.overlay != nil {
		return s.runWrite(func() error { return s.overlay.addBatch(b.batch) })
	}
	if s.options.BeforeApply != nil {
		s.options.BeforeApply(len(encoded), int(b.batch.Count()))
	}
	err := s.runWrite(func() error { return s.db.Apply(b.batch, pebble.NoSync) })
	s.watch.Load().recordBatch(encoded)
	if b.purge.hasRequest {
		clock.RaiseSignal(s.purges.requested)
	}
	return err
}

// Sync makes every batch that was applied before the call durable. Concurrent calls share an fsync.
func (s *Store) Sync() error {
	s.deferred.finishApply(s)
	if s.overlay != nil {
		if err := s.GetError(); err != nil {
			return err
		}
		return s.overlay.log.Commit()
	}
	return s.syncs.runShared(func() error {
		return s.runWrite(func() error { return s.db.LogData(nil, pebble.Sync) })
	})
}

// Confirm returns nil if no other node had replaced this one as the writer of the store when the call began.
// Sync implies it. Nothing that was read from the store, or from memory that follows it, may be shown before.
func (s *Store) Confirm() error {
	if s.overlay != nil {
		return s.overlay.log.Confirm()
	}
	return nil
}

// ConfirmCommits is Confirm, and also makes a quorum of nodes durably know that the earlier syncs are committed. A
// follower learns that only with the next entry, and without it cannot show that a rolled-back node has lost them.
func (s *Store) ConfirmCommits() error {
	if s.overlay == nil {
		return nil
	}
	batch := s.NewBatch()
	_ = batch.batch.Delete([]byte(barrierKey), nil)
	return s.applyAndSync(batch)
}

// runWrite runs write on an open store that has not failed. Pebble sees no disk error (see
// failStopFS), so only the check afterwards says whether write reached the disk.
func (s *Store) runWrite(write func() error) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	if err := write(); err != nil {
		s.failure.record(err)
	}
	return s.GetError()
}

// beginOperation delays Close until the caller calls s.operations.Done.
func (s *Store) beginOperation() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.GetError(); err != nil {
		return err
	}
	if s.isClosed {
		return ErrClosed
	}
	s.operations.Add(1)
	return nil
}

// Failed is closed when the store fails. Reads may return errors from then on.
func (s *Store) Failed() <-chan struct{} { return s.failure.done }

// GetError returns why the store failed, or nil.
func (s *Store) GetError() error { return s.failure.getError() }

// Close waits for running writes and releases the database. It returns the store's failure, if
// any. Later calls return nil.
func (s *Store) Close() error {
	s.deferred.finishApply(s)
	s.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.mutex.Unlock()
	if wasClosed {
		return nil
	}
	s.operations.Wait()
	if s.pages.file != nil {
		_ = s.pages.remove() // The next Open removes it otherwise.
	}
	if s.overlay != nil {
		return s.GetError()
	}
	err := errors.Join(s.db.Close(), s.releaseLock())
	s.blocks.close()
	return errors.Join(s.GetError(), err)
}

// pebbleLogger passes Pebble's log to slog.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. Disk errors never reach it, so it means a broken invariant.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}
