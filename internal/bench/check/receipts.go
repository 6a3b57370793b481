package check

import (
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// faultStartDelay is how much later than planned a fault may take effect.
const faultStartDelay = time.Second

// checkMirroring checks is_mirrored of an event that was requested at requestedAt, and written no earlier than
// writtenAfter. It returns how many mirrors must have the event. It needs c.mutex.
func (c *Call) checkMirroring(now time.Duration, server int, acknowledgement *pb.Receipt, needsQuorum bool, subject *membership, writtenAfter, requestedAt time.Duration) (copyCount int) {
	if len(acknowledgement.GetEventId()) == 0 && subject != nil { // The repetition of a ban has no event either, and waits for the mirrors.
		return countStatedCopies(acknowledgement, 1)
	}
	c.report.Checks[P1]++
	home := &c.timeline.servers[server]
	neededCount, reachedCount, settledCount := 1, 0, 0
	if needsQuorum {
		neededCount = max(1, home.writeQuorum)
	}
	for _, mirror := range home.mirrors {
		path := c.timeline.getPath(server, mirror)
		if _, isReached := path.reached.findFirst(writtenAfter-faultStartDelay, now+1); isReached {
			reachedCount++
		}
		if path.settled.covers(requestedAt, now) {
			settledCount++
		}
	}
	switch isMirrored := acknowledgement.GetIsMirrored(); {
	case isMirrored && reachedCount < neededCount:
		c.violations.add(RuleFalselyMirrored, now, subject,
			"server %d acknowledged an event with is_mirrored true, although it has reached %d of the %d mirrors that it needs since %v",
			server, reachedCount, neededCount, seconds(writtenAfter))
	case !isMirrored && settledCount >= neededCount:
		c.violations.add(RuleNotMirrored, now, subject,
			"server %d acknowledged an event with is_mirrored false, although it has been connected to %d mirrors since the request at %v",
			server, settledCount, seconds(requestedAt))
	}
	return max(countStatedCopies(acknowledgement, neededCount), min(1, settledCount))
}

// countStatedCopies returns how many mirrors have the event according to a receipt that needs neededCount of them.
func countStatedCopies(acknowledgement *pb.Receipt, neededCount int) int {
	if acknowledgement.GetIsMirrored() {
		return neededCount
	}
	return 0
}
