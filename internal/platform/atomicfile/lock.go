package atomicfile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const lockRetryInterval = 10 * time.Millisecond

var errLockBusy = errors.New("the lock is held, or has just been released")

// LockForEdit waits until no other caller, in any process, is between reading the file at path and replacing it, or until ctx ends.
// It takes no lock on a file system without locks, nor if path cannot be read or replaced, which the caller's own access reports.
//
// The lock is on a temporary sibling that only the writers of path can open. A lock on path itself could be held by any reader, or by
// a flock(1) that runs the caller.
func LockForEdit(ctx context.Context, path string) (unlock func(), _ error) {
	target, resolveError := filepath.EvalSymlinks(path)
	edited, statError := os.Stat(target)
	if resolveError != nil || statError != nil || !edited.Mode().IsRegular() {
		return func() {}, nil //nolint:nilerr // The caller's read has the same error.
	}
	lockPath := filepath.Join(filepath.Dir(target), "."+filepath.Base(target)+".edit-lock")
	for ctx.Err() == nil {
		file, err := tryLockPath(lockPath, edited)
		if err == nil {
			return func() { _, _ = os.Remove(lockPath), file.Close() }, nil
		}
		if !errors.Is(err, errLockBusy) {
			return func() {}, nil
		}
		time.Sleep(lockRetryInterval)
	}
	return nil, fmt.Errorf("%s is unchanged: wait for the other command that holds %s: %w", path, lockPath, ctx.Err())
}

// tryLockPath returns the locked file at lockPath, which it creates if needed with the owner and the write permissions of edited.
func tryLockPath(lockPath string, edited fs.FileInfo) (*os.File, error) {
	file, err := os.OpenFile(lockPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o200)
	if err == nil {
		_, _ = copyOwner(edited, file), file.Chmod(edited.Mode()&0o222|0o200) // Without them other users wait until it is removed.
	} else if errors.Is(err, fs.ErrExist) {
		if info, err := os.Lstat(lockPath); err == nil && !info.Mode().IsRegular() {
			return nil, errors.ErrUnsupported
		}
		if file, err = os.OpenFile(lockPath, os.O_WRONLY, 0); errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
			err = errLockBusy
		}
	}
	if err != nil {
		return nil, err
	}
	if err = tryLockFile(file); err == nil {
		// The previous holder removes the file before it releases the lock.
		locked, _ := file.Stat()
		if current, _ := os.Lstat(lockPath); os.SameFile(locked, current) {
			return file, nil
		}
		err = errLockBusy
	}
	_ = file.Close()
	if !errors.Is(err, errLockBusy) {
		_ = os.Remove(lockPath)
	}
	return nil, err
}
