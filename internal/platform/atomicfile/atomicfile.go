// Package atomicfile writes files durably, and so that neither a reader nor a power loss ever sees
// a partial one. It follows symbolic links, and needs neither hard links nor modes from the file system.
package atomicfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
)

// maxLinkCount is the limit of Linux on the symbolic links in one path.
const maxLinkCount = 40

// createHardLink is os.Link, except in tests.
var createHardLink = os.Link

// Create makes a new file at path. It fails with fs.ErrExist if there is one.
func Create(path string, content []byte, mode fs.FileMode) error {
	return CreateFrom(path, bytes.NewReader(content), mode)
}

// CreateFrom is Create for the content of a reader. If the reader fails, no file is left.
func CreateFrom(path string, content io.Reader, mode fs.FileMode) error {
	return writeFile(path, content, mode, installIfAbsent)
}

// Replace creates the file at path with mode, or replaces it. A replaced file keeps its mode, owner and group.
func Replace(path string, content []byte, mode fs.FileMode) error {
	return writeFile(path, bytes.NewReader(content), mode, os.Rename)
}

// installIfAbsent is atomic against another writer of the same name only on a file system with hard links.
func installIfAbsent(from, to string) error {
	if createHardLink(from, to) == nil {
		return nil
	}
	if _, err := os.Lstat(to); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return os.Rename(from, to)
}

// resolveLinks is filepath.EvalSymlinks for a path whose last element, or its target, may be absent.
func resolveLinks(path string) (string, error) {
	for range maxLinkCount {
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			return "", err
		}
		resolved := filepath.Join(directory, name)
		if path, err = os.Readlink(resolved); err != nil {
			return resolved, nil //nolint:nilerr // resolved is not a link.
		}
		if !filepath.IsAbs(path) {
			path = directory + string(filepath.Separator) + path // Join would remove a ".." that follows a link.
		}
	}
	return "", syscall.ELOOP
}

// writeFile writes a temporary file beside the target of path, and gives it the target's name with install.
func writeFile(path string, content io.Reader, mode fs.FileMode, install func(from, to string) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("write %s: %w", path, err)
		}
	}()
	target, err := resolveLinks(path)
	if err != nil {
		return err
	}
	temporary, err := os.CreateTemp(filepath.Dir(target), "."+filepath.Base(target)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(temporary.Name())

	if previous, statError := os.Stat(target); statError == nil {
		mode, err = previous.Mode().Perm(), copyOwner(previous, temporary)
	}
	if err == nil {
		_, err = io.Copy(temporary, content)
	}
	if err := errors.Join(err, ignoreUnsupported(temporary.Chmod(mode)), temporary.Sync(), temporary.Close()); err != nil {
		return err
	}
	if err := install(temporary.Name(), target); err != nil {
		return err
	}
	return syncPath(filepath.Dir(target))
}

// Sync makes a file that another program has written durable, with the directories that lead to it. It ignores
// an empty path and an absent file.
func Sync(path string) error {
	target, err := filepath.EvalSymlinks(path)
	if path == "" || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range slices.Compact([]string{path, target}) {
		for previous := ""; err == nil && name != previous; previous, name = name, filepath.Dir(name) {
			err = syncPath(name)
		}
	}
	return err
}

// syncPath is a variable for tests.
var syncPath = func(path string) error {
	// Windows cannot sync what is open for reading, and opening a pipe would block.
	if info, err := os.Stat(path); runtime.GOOS == "windows" || err == nil && !info.IsDir() && !info.Mode().IsRegular() {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return ignoreUnsupported(err)
	}
	return errors.Join(ignoreUnsupported(file.Sync()), file.Close())
}

// ignoreUnsupported returns nil for the errors with which SMB, exFAT and FUSE mounts refuse modes and syncs of directories.
func ignoreUnsupported(err error) error {
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
		return nil
	}
	return err
}
