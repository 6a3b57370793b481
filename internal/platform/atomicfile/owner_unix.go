//go:build unix

package atomicfile

import (
	"os"
	"syscall"
)

// copyOwner gives file the owner of the file at path, if there is one. Without it, a key rotation
// by root would leave a key file that the server's account cannot read.
func copyOwner(path string, file *os.File) error {
	if info, err := os.Stat(path); err == nil && os.Geteuid() == 0 {
		owner := info.Sys().(*syscall.Stat_t)
		return file.Chown(int(owner.Uid), int(owner.Gid))
	}
	return nil
}
