package limits

import "time"

// MaxRingDuration bounds a ring on every server.
const MaxRingDuration = 2 * time.Minute
