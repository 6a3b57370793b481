//go:build !unix || aix || solaris

package atomicfile

import (
	"errors"
	"os"
)

func tryLockFile(*os.File) error { return errors.ErrUnsupported }
