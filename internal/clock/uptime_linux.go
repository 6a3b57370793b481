package clock

import "golang.org/x/sys/unix"

const uptimeClockID = unix.CLOCK_BOOTTIME
