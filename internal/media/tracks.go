package media

import "github.com/rollcall/rollcall/internal/sframe"

// voiceTrack has the call page's Opus packets. A frame's track is the high byte of its counter.
const voiceTrack = 1

// IsVoiceFrame reports whether the SFrame data carries the call page's speech, and so no text.
func IsVoiceFrame(data []byte) bool {
	header, _, err := sframe.ParseHeader(data)
	return err == nil && header.Counter>>56 == voiceTrack
}
