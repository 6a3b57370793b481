package limits

import "time"

const (
	// MaxPinReportSize bounds PinReport.rejected_members.
	MaxPinReportSize = 64
	// MaxKeyRequestGap exceeds the time between two requests of a device that lacks a key: its backoff of 8 s, rounded up to the
	// next check of a first key.
	MaxKeyRequestGap = 15 * time.Second
)
