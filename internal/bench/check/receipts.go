package check

import (
	"slices"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// faultStartDelay is how much later than planned a fault may take effect.
const faultStartDelay = time.Second

// checkMirroring checks is_mirrored of an event that was requested at requestedAt, and written no earlier than
// writtenAfter. It needs c.mutex.
func (c *Call) checkMirroring(now time.Duration, server int, acknowledgement *pb.Receipt, subject *membership, writtenAfter, requestedAt time.Duration) {
	if len(acknowledgement.GetEventId()) == 0 {
		return
	}
	c.report.Checks[P1]++
	home := &c.timeline.servers[server]
	if acknowledgement.GetIsMirrored() {
		_, mayBeMirrored := home.anyMirrorReached.findFirst(writtenAfter-faultStartDelay, now+1)
		if !mayBeMirrored && !c.timeline.hasApproximateFaults {
			c.violations.add(RuleFalselyMirrored, now, subject,
				"server %d acknowledged an event with is_mirrored true, although it has reached no mirror since %v", server, seconds(writtenAfter))
		}
		return
	}
	index := slices.IndexFunc(home.mirrors, func(mirror int) bool {
		path := c.timeline.getPath(server, mirror)
		_, isCapped := path.capped.findFirst(requestedAt, now+1)
		return path.settled.covers(requestedAt, now) && !isCapped
	})
	if index >= 0 {
		c.violations.add(RuleNotMirrored, now, subject,
			"server %d acknowledged an event with is_mirrored false, although it has been connected to its mirror %d since the request at %v",
			server, home.mirrors[index], seconds(requestedAt))
	}
}
