//go:build !unix || aix || solaris

package atomicfile

import "os"

func lockFile(*os.File) bool { return false }
