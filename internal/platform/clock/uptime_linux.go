package clock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var (
	processStart = time.Now()
	systemUptime = uptimeCache{readClocks: readGoClocks, readUptime: readBootTime}
)

// readUptime reads a clock that counts suspend, which Go's monotonic clock does not do here.
func readUptime() time.Duration {
	now := readGoClocks()
	if now.monotonic < 0 {
		return readBootTime() // Go's clocks are virtual, inside testing/synctest.
	}
	return systemUptime.convertToUptime(now)
}

func readGoClocks() goClocks {
	now := time.Now()
	return goClocks{monotonic: now.Sub(processStart), wall: time.Duration(now.UnixNano())}
}

// readBootTime makes a raw call because it never blocks, and an ordinary one would wake the runtime's
// monitor thread.
func readBootTime() time.Duration {
	var reading unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic("clock: clock_gettime: " + errno.Error())
	}
	return time.Duration(reading.Nano())
}
