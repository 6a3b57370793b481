package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// readUptime reads a clock that counts suspend, which Go's monotonic clock does not do here.
func readUptime() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &reading); err != nil {
		panic("clock: clock_gettime: " + err.Error())
	}
	return time.Duration(reading.Nano())
}
