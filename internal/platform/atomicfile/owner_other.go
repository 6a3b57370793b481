//go:build !unix

package atomicfile

import "os"

// copyOwner does nothing: a new file inherits its directory's access rules here.
func copyOwner(os.FileInfo, *os.File) error { return nil }
