package birthtime

import (
	"time"

	"golang.org/x/sys/unix"
)

// Read returns when the open file was created, if its file system records that.
func Read(descriptor uintptr) (bornAt time.Time, isKnown bool) {
	var status unix.Statx_t
	if unix.Statx(int(descriptor), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}, false
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)), true
}
