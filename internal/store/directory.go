package store

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// makeDirectory makes path, private to the user, and makes it durable. It syncs every ancestor even
// if path exists, because whoever made them may not have, and a power loss would take the database.
func makeDirectory(fileSystem vfs.FS, path string) error {
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	for parent := fileSystem.PathDir(path); parent != path; path, parent = parent, fileSystem.PathDir(parent) {
		err := syncDirectory(fileSystem, parent)
		isSystemDirectory := errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL)
		if err != nil && !isSystemDirectory {
			return err
		}
	}
	return nil
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
