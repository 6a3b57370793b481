//go:build unix

package atomicfile

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// copyOwner gives file the owner and group of previous. If the process may not, it fails where an account could lose access,
// such as the server's to its own key file.
func copyOwner(previous fs.FileInfo, file *os.File) error {
	current, err := file.Stat()
	if err != nil {
		return err
	}
	expected, actual := previous.Sys().(*syscall.Stat_t), current.Sys().(*syscall.Stat_t)
	if actual.Uid == expected.Uid && actual.Gid == expected.Gid {
		return nil
	}
	keepsAccess := previous.Mode()&0o004 != 0 || actual.Uid == expected.Uid && previous.Mode()&0o070 == 0
	if err := file.Chown(int(expected.Uid), int(expected.Gid)); err != nil && !keepsAccess {
		return fmt.Errorf("cannot keep the file's owner %d and group %d, so run the command as root: %w", expected.Uid, expected.Gid, err)
	}
	return nil
}
