//go:build unix

package server

import (
	"math"
	"syscall"
)

// getDescriptorLimit returns the process's limit of open files, or zero.
func getDescriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return int(min(limit.Cur, math.MaxInt32))
}
