package clock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readUptime reads a clock that counts suspend, which Go's monotonic clock does not do here. The call
// is raw because it never blocks, and an ordinary one would wake the runtime's monitor thread.
func readUptime() time.Duration {
	var reading unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic("clock: clock_gettime: " + errno.Error())
	}
	return time.Duration(reading.Nano())
}
