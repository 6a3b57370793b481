//go:build !linux

package tcp

import "time"

// GetInputSilence reports that the silence is unknown.
func (*Conn) GetInputSilence() (silence time.Duration, isKnown bool) { return 0, false }
