//go:build !unix || aix || solaris

package writeepoch

import "os"

// lockFile does nothing without flock, so every pending write counts as abandoned.
func lockFile(*os.File) {}

func isFileLocked(*os.File) bool { return false }
