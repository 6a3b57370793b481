//go:build !linux

package birthtime

import "time"

// Read reports that the time is unknown. Other systems let a copy preserve it.
func Read(uintptr) (bornAt time.Time, isKnown bool) { return time.Time{}, false }
