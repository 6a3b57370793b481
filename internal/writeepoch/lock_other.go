//go:build !unix || aix || solaris

package writeepoch

import "os"

func tryLockFile(*os.File) bool { return false }

func isFileLocked(*os.File) bool { return false }
