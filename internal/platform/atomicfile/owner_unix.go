//go:build unix

package atomicfile

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// copyOwner gives file the owner and group of previous. If the process may not, it fails unless every user can read
// previous, because the server's account could otherwise lose access to its own key file.
func copyOwner(previous fs.FileInfo, file *os.File) error {
	current, err := file.Stat()
	if err != nil {
		return err
	}
	expected, actual := previous.Sys().(*syscall.Stat_t), current.Sys().(*syscall.Stat_t)
	if actual.Uid == expected.Uid && actual.Gid == expected.Gid {
		return nil
	}
	if err := file.Chown(int(expected.Uid), int(expected.Gid)); err != nil && previous.Mode()&0o004 == 0 {
		return fmt.Errorf("cannot keep the file's owner %d and group %d: %w", expected.Uid, expected.Gid, err)
	}
	return nil
}
