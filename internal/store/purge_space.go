package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A purge rewrites tables, and a peer can request one. The size of its output is unknown in advance, so its compactions
// are aborted before they fill the disk. Pebble then deletes their output, and the store goes on.

const (
	// MinFreeSize is the disk space that a purge or a compaction of the log leaves to the server's other writes.
	MinFreeSize = 8 << 20
	// spaceCheckSize is how much of a table is written between two checks of the free space.
	spaceCheckSize = 256 << 10
	// purgeRetryInterval applies while the free space does not grow. Deletions may have reduced the output meanwhile.
	purgeRetryInterval = 10 * time.Minute

	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

var errNoPurgeSpace = errors.New("erasures wait for a purge of the store's files, which needs more free space")

// spaceGuard aborts compactions from the start of a purge until one has succeeded.
type spaceGuard struct {
	getFreeSize func() (size uint64, isKnown bool)
	// cancelPurge is nil while compactions are unrestricted.
	cancelPurge atomic.Pointer[context.CancelCauseFunc]
	// isExhausted stops the scheduling of compactions until the next poll, since Pebble would retry at once.
	isExhausted atomic.Bool
	// outputSize is how much compactions have written since the last purge began.
	outputSize atomic.Uint64
	// insufficientSize is the most that the last aborted purge can have had: the free size at the abort, plus outputSize.
	insufficientSize atomic.Uint64
	// postponement is nil unless the last purge lacked space.
	postponement atomic.Pointer[purgePostponement]
}

type purgePostponement struct {
	freeSize uint64
	retryAt  clock.Time
}

// checkSpace returns errNoPurgeSpace, and cancels the purge with it, if less than MinFreeSize is free.
func (g *spaceGuard) checkSpace() error {
	if cancel := g.cancelPurge.Load(); cancel != nil {
		if freeSize, isKnown := g.getFreeSize(); isKnown && freeSize < MinFreeSize {
			g.insufficientSize.Store(freeSize + g.outputSize.Load())
			g.isExhausted.Store(true)
			(*cancel)(errNoPurgeSpace)
			return errNoPurgeSpace
		}
	}
	return nil
}

func (g *spaceGuard) postponePurge(now clock.Time) {
	freeSize, _ := g.getFreeSize()
	freeSize = min(freeSize, g.insufficientSize.Load()) // Another program may have freed space since the abort.
	g.postponement.Store(&purgePostponement{freeSize: freeSize, retryAt: now.Add(purgeRetryInterval)})
}

func (g *spaceGuard) isPurgePostponed(now clock.Time) bool {
	postponed := g.postponement.Load()
	if postponed == nil || now >= postponed.retryAt {
		return false
	}
	freeSize, _ := g.getFreeSize()
	return freeSize < postponed.freeSize+MinFreeSize
}

func (g *spaceGuard) resetState() {
	g.cancelPurge.Store(nil)
	g.postponement.Store(nil)
	g.isExhausted.Store(false)
}

// CheckPurge returns why this node's purge is postponed, or nil.
func (s *Store) CheckPurge() error {
	if postponed := s.purges.space.postponement.Load(); postponed != nil {
		return fmt.Errorf("%w; data_directory has %d MiB", errNoPurgeSpace, postponed.freeSize>>20)
	}
	return nil
}

// compactionFile is a table that a compaction writes.
type compactionFile struct {
	vfs.File
	space *spaceGuard
	// remainingSize is how much may be written before the next check.
	remainingSize int
}

func (f *compactionFile) Write(data []byte) (int, error) {
	if f.remainingSize -= len(data); f.remainingSize < 0 {
		if err := f.space.checkSpace(); err != nil {
			return 0, err
		}
		f.remainingSize = spaceCheckSize
	}
	f.space.outputSize.Add(uint64(len(data)))
	return f.File.Write(data)
}
