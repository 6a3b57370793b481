package store

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// backupStallTimeout is how long a purge waits for one write of a backup to its output.
const backupStallTimeout = 20 * time.Second

// temporaryDirectory is an entry of checkpointDirectory. It has copies of rows, which no compaction removes.
type temporaryDirectory struct {
	name, path string
	// abortWrite is set to a new pointer during each write of a backup to its output. Calling it releases the directory.
	abortWrite atomic.Pointer[func()]
}

// temporaryDirectories has the directories that are in use, from before their creation until after their removal.
type temporaryDirectories struct {
	mutex  sync.Mutex
	byName map[string]*temporaryDirectory
}

func (d *temporaryDirectories) listInUse() map[string]*temporaryDirectory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return maps.Clone(d.byName)
}

// reserveDirectory does not create the directory. The caller must pass the result to releaseDirectory.
func (s *Store) reserveDirectory() *temporaryDirectory {
	name := rand.Text()
	reserved := &temporaryDirectory{name: name, path: s.options.FS.PathJoin(s.options.Directory, checkpointDirectory, name)}
	s.temporary.mutex.Lock()
	defer s.temporary.mutex.Unlock()
	s.temporary.byName[name] = reserved
	return reserved
}

func (s *Store) releaseDirectory(reserved *temporaryDirectory) {
	_ = s.options.FS.RemoveAll(reserved.path) // Otherwise the next purge or Open removes it.
	s.temporary.mutex.Lock()
	defer s.temporary.mutex.Unlock()
	delete(s.temporary.byName, reserved.name)
}

// purgeTemporaryDirectories returns once the directories that exist now are gone. It aborts a backup whose output blocks
// for backupStallTimeout, because that would delay every deletion without limit.
func (s *Store) purgeTemporaryDirectories(ctx context.Context, timer clock.Clock) error {
	pending := s.temporary.listInUse()
	if len(pending) > 0 {
		s.options.Logger.Info("the purge of deleted data waits for running backups or store transfers", "count", len(pending))
	}
	var deadlines map[*func()]clock.Time
	for len(pending) > 0 {
		if err := timer.Sleep(ctx, PurgePollInterval/10); err != nil {
			return err
		}
		inUse, previousDeadlines := s.temporary.listInUse(), deadlines
		deadlines = map[*func()]clock.Time{}
		for name, directory := range pending {
			abortWrite := directory.abortWrite.Load()
			switch deadline, isSameWrite := previousDeadlines[abortWrite]; {
			case inUse[name] == nil:
				delete(pending, name)
			case abortWrite == nil:
			case !isSameWrite:
				deadlines[abortWrite] = timer.Now().Add(backupStallTimeout)
			case timer.Now() < deadline:
				deadlines[abortWrite] = deadline
			default:
				s.options.Logger.Warn("aborting a stalled backup, because its checkpoint has deleted data", "timeout", backupStallTimeout)
				(*abortWrite)()
			}
		}
	}
	return s.removeUnusedDirectories()
}

// removeUnusedDirectories deletes what a crash or a failed removal has left in checkpointDirectory.
func (s *Store) removeUnusedDirectories() error {
	root := s.options.FS.PathJoin(s.options.Directory, checkpointDirectory)
	names, err := s.options.FS.List(root)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	inUse := s.temporary.listInUse()
	for _, name := range names {
		if inUse[name] == nil {
			err = errors.Join(err, s.options.FS.RemoveAll(s.options.FS.PathJoin(root, name)))
		}
	}
	return err
}
