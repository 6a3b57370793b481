//go:build !unix

package cpu

import "time"

func readProcessTime() (used time.Duration, isKnown bool) { return 0, false }
