//go:build !unix

package governor

import "time"

// readCPUTime returns zero, so that the threads follow the delay alone.
func readCPUTime() time.Duration { return 0 }
