package limits

import "time"

const (
	// MaxGrantDuration is the longest and the default duration of a floor or a silence.
	MaxGrantDuration = 12 * time.Hour
	// MaxGrantCount bounds the grants of one origin in one room that no other has superseded.
	MaxGrantCount = 32_768
)
