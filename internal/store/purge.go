package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A deleted row stays in Pebble's tables until a compaction, and in its write-ahead logs until they are
// overwritten. A purge removes it from every file.

const (
	// purgeRequestKey has a random value for each request. purgeDoneKey has the last one that this node has served.
	purgeRequestKey = "v/purge"
	purgeDoneKey    = "N/purged"
	// purgeRepetitionKey has a random value for each time that this node must serve the last request again.
	purgeRepetitionKey = "N/purge-repetition"

	// PurgePollInterval is how often RunPurges looks for a request that came from the replicated log.
	PurgePollInterval = time.Second
)

// purgedPrefixes has the first byte of every key whose row describes a membership record.
var purgedPrefixes = []byte{
	nodeEntryPrefix[0], FetchedRecords[0], prefixEvent, arrivalPrefix[0], prefixUserEvent, prefixJoinRecord, prefixTombstone, prefixLive, logRecordPrefix, prefixLeave, prefixExpiry, prefixKnockDecision,
	noticePrefix[0],
}

// RequestPurge asks every node to purge what is deleted up to this batch.
func (b *Batch) RequestPurge() {
	b.WidenPurge()
	b.RequestScopedPurge()
}

// RequestScopedPurge is RequestPurge for the rows that this batch and earlier ones have added to the next purge.
func (b *Batch) RequestScopedPurge() {
	b.putRow([]byte(purgeRequestKey), []byte(rand.Text()))
	b.purge.hasRequest = true
}

// FindLatestPurgeRequest returns the latest request, served or not, or nil if there has never been one.
func (s *Store) FindLatestPurgeRequest() ([]byte, error) { return s.getRow([]byte(purgeRequestKey)) }

// FindPurgeRequest returns the latest request, or nil if this node has served it.
func (s *Store) FindPurgeRequest() ([]byte, error) {
	request, requestError := s.getRow([]byte(purgeRequestKey))
	done, doneError := s.getRow([]byte(purgeDoneKey))
	repetition, repetitionError := s.getRow([]byte(purgeRepetitionKey))
	if request != nil {
		request = slices.Concat(request, repetition)
	}
	if err := errors.Join(requestError, doneError, repetitionError); err != nil || bytes.Equal(request, done) {
		return nil, err
	}
	return request, nil
}

// FindServedPurgeRequest returns the latest request, which is the same on every node, or nil unless this node has served it.
func (s *Store) FindServedPurgeRequest() ([]byte, error) {
	request, requestError := s.getRow([]byte(purgeRequestKey))
	if pending, err := s.FindPurgeRequest(); pending != nil || err != nil {
		return nil, err
	}
	return request, requestError
}

// PurgeCheck reports whether the purges that were requested before its creation are done. Later requests may be pending,
// so a steady rate of them cannot starve it. unpurgedNodes has the addresses of the other nodes that it waits for.
type PurgeCheck func(ctx context.Context) (isDone bool, unpurgedNodes []string, err error)

// Wait returns nil once c is done.
func (c PurgeCheck) Wait(ctx context.Context, timer clock.Clock) error {
	for {
		if isDone, _, err := c(ctx); isDone || err != nil {
			return err
		}
		if err := timer.Sleep(ctx, PurgePollInterval/20); err != nil {
			return err
		}
	}
}

// purgeProgress numbers the polls of RunPurges, and has the number of the last one that led to a complete purge.
type purgeProgress struct {
	lastPoll, lastServedPoll atomic.Uint64
	space                    spaceGuard
	requested                chan struct{}
}

// NewPurgeCheck returns the check of this node's files. If s is the result of NewOverlay, the requests must be synced.
func (s *Store) NewPurgeCheck() PurgeCheck {
	lastPoll := s.purges.lastPoll.Load()
	return func(context.Context) (bool, []string, error) {
		pending, err := s.FindPurgeRequest()
		return err == nil && (pending == nil || s.purges.lastServedPoll.Load() > lastPoll), nil, err
	}
}

// RunPurges serves requests until ctx ends, and then returns nil, or until the store fails. s must not be the result of
// NewOverlay. prepare, which may be nil, runs before each purge; an error postpones it, as does a lack of disk space.
func (s *Store) RunPurges(ctx context.Context, timer clock.Clock, prepare func() error) error {
	space := &s.purges.space
	defer space.resetState()
	for clock.WaitForSignal(ctx, timer, s.purges.requested, PurgePollInterval) == nil {
		space.isExhausted.Store(false)
		poll := s.purges.lastPoll.Add(1)
		request, err := s.FindPurgeRequest()
		if request != nil && !space.isPurgePostponed(timer.Now()) && (prepare == nil || prepare() == nil) {
			if err = s.purge(ctx, timer, request); err == nil {
				s.purges.lastServedPoll.Store(poll)
				space.resetState()
			} else if errors.Is(err, errNoPurgeSpace) {
				err = timer.Sleep(ctx, PurgePollInterval) // Pebble deletes the aborted output in the background.
				space.postponePurge(timer.Now())
				s.options.Logger.Warn("the purge is postponed", "error", s.CheckPurge())
			}
		}
		if err != nil && ctx.Err() == nil {
			s.failure.record(err)
			return s.GetError()
		}
	}
	return nil
}

func (s *Store) purge(ctx context.Context, timer clock.Clock, request []byte) error {
	// Pebble does not wake a flush or a compaction that waits on a failed store.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-s.Failed():
			cancel(s.GetError())
		case <-ctx.Done():
		}
	}()
	space := &s.purges.space
	space.outputSize.Store(0)
	space.cancelPurge.Store(&cancel)
	space.isExhausted.Store(false)
	if err := space.checkSpace(); err != nil {
		return err
	}
	// A repetition follows rows that came without their scopes.
	done, doneError := s.getRow([]byte(purgeDoneKey))
	repetition, repetitionError := s.getRow([]byte(purgeRepetitionKey))
	ranges, scopeKeys, scopeError := readPurgeScope(s, !bytes.HasSuffix(done, repetition))
	if err := errors.Join(doneError, repetitionError, scopeError); err != nil {
		return err
	}
	if err := s.rewriteFiles(ctx, timer, ranges); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	batch := s.NewBatch()
	for _, key := range scopeKeys {
		batch.deleteRow(key)
	}
	batch.putRow([]byte(purgeDoneKey), request)
	return s.Apply(batch)
}

func (s *Store) rewriteFiles(ctx context.Context, timer clock.Clock, ranges []keyRange) error {
	if err := s.replaceLogs(ctx); err != nil {
		return fmt.Errorf("replace the write-ahead logs: %w", err)
	}
	for _, compacted := range ranges {
		if err := compactRange(ctx, s.db, compacted); err != nil {
			return fmt.Errorf("compact a range of the prefix %c: %w", compacted.Start[0], err)
		}
	}
	if err := s.waitForTableRemoval(ctx, timer); err != nil {
		return err
	}
	return s.purgeTemporaryDirectories(ctx, timer)
}

// compactRange merges the tombstones in keys with the rows that they delete. Compact stops one level below the deepest one at its
// start, so it is repeated if other compactions may have moved a row further down meanwhile.
func compactRange(ctx context.Context, db *pebble.DB, keys keyRange) error {
	level, err := findDeepestLevel(db, keys)
	for reachedLevel := -1; err == nil && level > reachedLevel; {
		reachedLevel = level + 1
		if err = db.Compact(ctx, keys.Start, keys.End, true); err == nil {
			level, err = findDeepestLevel(db, keys)
		}
	}
	return err
}

// findDeepestLevel returns the deepest level with a table that overlaps keys, or 0 if there is none.
func findDeepestLevel(db *pebble.DB, keys keyRange) (deepestLevel int, _ error) {
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(keys.Start, keys.End))
	for level, tables := range levels {
		if len(tables) > 0 {
			deepestLevel = level
		}
	}
	return deepestLevel, err
}

// logRecycling lets a purge remove the write-ahead logs that Pebble keeps for reuse.
type logRecycling struct {
	// checkpoints is locked by a purge, and read-locked while a checkpoint copies the logs.
	checkpoints sync.RWMutex
	// mutex makes a reuse and a removal atomic.
	mutex       sync.Mutex
	isSuspended atomic.Bool
}

// reuseFile is vfs.FS.ReuseForWrite, but creates an empty file during a purge or if one has removed oldName.
func (r *logRecycling) reuseFile(fileSystem vfs.FS, oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, err := fileSystem.Stat(oldName); err == nil && !r.isSuspended.Load() {
		return fileSystem.ReuseForWrite(oldName, newName, category)
	}
	_ = fileSystem.Remove(oldName) // It may be absent, and otherwise the purge removes it.
	return fileSystem.Create(newName, category)
}

// replaceLogs flushes the memtables, after which no earlier log is needed, and removes those logs.
func (s *Store) replaceLogs(ctx context.Context) error {
	fileSystem, recycling := s.options.FS, s.recycling
	recycling.mutex.Lock()
	recycling.isSuspended.Store(true)
	names, err := fileSystem.List(s.options.Directory)
	recycling.mutex.Unlock()
	defer recycling.isSuspended.Store(false)
	if err != nil {
		return err
	}
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-ctx.Done():
		return ctx.Err()
	}
	recycling.checkpoints.Lock()
	defer recycling.checkpoints.Unlock()
	for _, name := range names {
		// After a failure, the flush may not have reached the disk.
		if strings.HasSuffix(name, ".log") && s.GetError() == nil {
			if err := fileSystem.Remove(fileSystem.PathJoin(s.options.Directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return s.GetError()
}

// waitForTableRemoval returns once the files of the tables that are obsolete now are gone. Readers can delay that.
func (s *Store) waitForTableRemoval(ctx context.Context, timer clock.Clock) error {
	var obsolete []string
	for isFirst := true; ; isFirst = false {
		names, err := s.options.FS.List(s.options.Directory)
		if err != nil {
			return err
		}
		if isFirst {
			obsolete = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasSuffix(name, ".sst") })
		}
		// A table that was being written is among the live ones later.
		levels, err := s.db.SSTables()
		if err != nil {
			return err
		}
		isLive := map[string]bool{}
		for _, table := range slices.Concat(levels...) {
			isLive[table.BackingSSTNum.String()+".sst"] = true
		}
		obsolete = slices.DeleteFunc(obsolete, func(name string) bool { return isLive[name] || !slices.Contains(names, name) })
		if len(obsolete) == 0 {
			return nil
		}
		if err := timer.Sleep(ctx, PurgePollInterval/10); err != nil {
			return err
		}
	}
}
