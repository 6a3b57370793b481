//go:build unix && !aix && !solaris

package writeepoch

import (
	"errors"
	"os"
	"syscall"
)

// tryLockFile locks file until it is closed. It returns false on a file system without locks.
func tryLockFile(file *os.File) bool {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil
}

// isFileLocked takes a shared lock, so concurrent calls do not affect each other.
func isFileLocked(file *os.File) bool {
	return errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}
