//go:build unix && !aix && !solaris

package writeepoch

import (
	"errors"
	"os"
	"syscall"
)

// lockFile locks file until it is closed. On a file system without locks, every pending write counts as abandoned.
func lockFile(file *os.File) { _ = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }

// isFileLocked takes a shared lock, so concurrent calls do not affect each other.
func isFileLocked(file *os.File) bool {
	return errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}
