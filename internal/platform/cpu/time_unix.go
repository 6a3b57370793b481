//go:build unix

package cpu

import (
	"syscall"
	"time"
)

func readProcessTime() (used time.Duration, isKnown bool) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err == nil
}
