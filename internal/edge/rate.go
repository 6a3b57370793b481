package edge

import (
	"time"
)

// A member's bundles and requests use up a budget of time that refills at one second per second.
// That allows 100,000 targets or 5,000 small messages a second. A sender in a call of 10,000 needs
// 10,000 targets for a rotation, twice that after a resume, and up to two messages for each join.
const (
	costPerTarget  = 10 * time.Microsecond
	costPerMessage = 190 * time.Microsecond
	localBurst     = 10 * time.Second
	// remoteBurst is larger because a link that stalls delivers its backlog at once.
	remoteBurst = 2 * localBurst
)

// A connection's input takes at most 25 acknowledgements and 25 immediate answers a second from the packet budget,
// which all calls share. TCP acknowledges small frames no more often.
const (
	costPerPacket = 40 * time.Millisecond
	packetBurst   = time.Second
)

func computeMessageCost(targetCount int) time.Duration {
	return costPerMessage + time.Duration(targetCount)*costPerTarget
}
