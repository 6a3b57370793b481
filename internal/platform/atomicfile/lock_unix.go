//go:build unix && !aix && !solaris

package atomicfile

import (
	"errors"
	"os"
	"syscall"
)

// lockFile waits for an exclusive lock, which lasts until file is closed. It returns false on a file system without locks.
func lockFile(file *os.File) bool {
	for {
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); !errors.Is(err, syscall.EINTR) {
			return err == nil
		}
	}
}
