package stream

import "github.com/rollcall/rollcall/internal/event"

// ReadLimitState says whether a ReadLimit has Sequences.
type ReadLimitState uint8

const (
	// ReadLimitUnknown means that this server has no record of what the peer could read.
	ReadLimitUnknown ReadLimitState = iota
	// ReadLimitOpen means that the peer could read every stored call event.
	ReadLimitOpen
	// ReadLimitClosed means that the peer could read the call events up to Sequences.
	ReadLimitClosed
)

// ReadLimit is the call events of one room that a peer could read from this server while it was in that room.
type ReadLimit struct {
	State ReadLimitState
	// Sequences has the last readable sequence number of each call stream. It is never modified.
	Sequences map[event.Stream]uint64
	// ControlEventCount is the number of the peer's control events for which Sequences holds. A store that has more was
	// written by release 0.2, which does not maintain read limits.
	ControlEventCount uint64
}
