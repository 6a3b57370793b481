package store

import (
	"errors"
	"io/fs"
	"os"
	"regexp"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// makeDirectory makes path, private to the user, and makes it durable. It syncs every ancestor even
// if path exists, because whoever made them may not have, and a power loss would take the database.
func makeDirectory(fileSystem vfs.FS, path string) error {
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	restrictAccess(fileSystem, path)
	for parent := fileSystem.PathDir(path); parent != path; path, parent = parent, fileSystem.PathDir(parent) {
		if err := syncDirectory(fileSystem, parent); !isSyncedOrReadOnly(err) {
			return err
		}
	}
	return nil
}

// HasDatabase reports whether the directory at path has the files of a store. It opens none of them.
func HasDatabase(path string) bool {
	names, _ := fs.Glob(os.DirFS(path), "MANIFEST-*") // The pattern is valid.
	return len(names) > 0
}

func isSyncedOrReadOnly(err error) bool {
	return err == nil || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL)
}

// maxConcurrentSyncCount is how many syncs of syncServerFiles can share a flush of the disk's cache.
const maxConcurrentSyncCount = 32

// syncServerFiles makes the server's files among names durable. Pebble takes them to be, but cp, rsync and tar sync
// nothing. Each open does so, because DetectCopy misses files that were overwritten in place.
func syncServerFiles(options Options, names []string) error {
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncCount)
	for _, name := range names {
		if !serverFileName.MatchString(name) || name == lockFileName || name == checkpointDirectory {
			continue
		}
		syncs.Go(func() error {
			file, err := options.FS.Open(options.FS.PathJoin(options.Directory, name))
			if err == nil {
				err = errors.Join(file.Sync(), file.Close())
			}
			if isSyncedOrReadOnly(err) {
				return nil
			}
			return err
		})
	}
	return syncs.Wait() // pebble.Open syncs the directory.
}

// serverFileName matches the files that a server writes to its data directory, which may have others too.
var serverFileName = regexp.MustCompile(`^(\d+\.(sst|log|blob)|(MANIFEST|OPTIONS)-\d+|marker\..*|LOCK|` + IdentityFileName + `|` + checkpointDirectory + `|directory.*\.toml|oidc-keys\.json)$`)

// restrictAccess removes the access of other users from the directory at path, and from the server's files in it. Each
// suffices alone: the root of a volume may belong to another user, and a sticky directory such as /tmp is shared on purpose.
func restrictAccess(fileSystem vfs.FS, path string) {
	restrict := func(path string) {
		// Sys is nil for a file system in memory.
		if info, err := fileSystem.Stat(path); err == nil && info.Sys() != nil && info.Mode()&0o077 != 0 && info.Mode()&fs.ModeSticky == 0 {
			_ = os.Chmod(path, info.Mode()&^0o077) // On a file system without modes, the mount's options decide.
		}
	}
	restrict(path)
	names, _ := fileSystem.List(path) // Both callers list it next, and report the error.
	for _, name := range names {
		if serverFileName.MatchString(name) {
			restrict(fileSystem.PathJoin(path, name))
		}
	}
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
