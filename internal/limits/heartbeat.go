package limits

import "time"

// The heartbeats of a server of several nodes. A device notices a lost node within MinHeartbeatInterval + HeartbeatMargin,
// which leaves 0.6 s of 2 s for the four round trips of its resume.
const (
	// MinHeartbeatInterval is what a node states while it has spare packets and CPU time.
	MinHeartbeatInterval = time.Second
	// MaxHeartbeatInterval is what it states otherwise. Keep-alives are then answered first, so it writes no heartbeat.
	MaxHeartbeatInterval = 10 * time.Second
	// HeartbeatMargin is how late a frame may be. It covers one retransmission on a path with a round trip of 150 ms.
	HeartbeatMargin = 400 * time.Millisecond
)
