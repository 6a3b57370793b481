package check

import (
	"fmt"
	"time"
)

// finding is the first instant at which a roster's state broke a rule. The zero value is none.
type finding struct {
	rule Rule
	at   time.Duration
	// since is the time from which the broken limit ran.
	since time.Duration
}

// describe completes the sentence "<roster> ...".
func (f finding) describe(m *membership) string {
	formats := map[Rule]string{
		RuleJoinNotReplicated:  "lacks %v, whose join was acknowledged at %v",
		RuleMemberMissing:      "lacks %v, a live member since %v",
		RuleLeaveNotReplicated: "still has %v, whose leave was acknowledged at %v",
		RuleDepartedMemberKept: "still has %v, whose leave was recorded at %v",
		RuleBanUndone:          "has %v, whose user's ban was requested at %v",
		RuleSilentMemberKept:   "still has %v over 30 s after its last keep-alive at %v",
		RuleExpiredMemberKept:  "still has %v over 60 s after its last keep-alive at %v",
		RuleCutOffMemberKept:   "still has %v, whose home server has been cut off since %v or earlier",
		RuleRostersDisagree:    "has disagreed with its home server about %v since %v",
	}
	return fmt.Sprintf(formats[f.rule], m, seconds(f.since))
}

// findOverduePresence checks P2 and P3 for m's presence, during held, on the roster of the server
// or of one of its devices. It needs no lock.
func (c *Call) findOverduePresence(m *membership, server int, held interval) finding {
	path := c.timeline.getPath(m.home, server)
	keepAliveAt := m.keepAliveSentAt.load()
	if keepAliveAt+silenceLimit < held.end {
		if connection, isConnected := path.connected.findInterval(keepAliveAt); isConnected {
			start, end := max(held.start, keepAliveAt+silenceLimit), min(held.end, connection.end)
			if at, isFound := path.settled.findFirst(start, end); isFound {
				return finding{RuleSilentMemberKept, at, keepAliveAt}
			}
		}
		up := &c.timeline.getPath(server, server).settled
		if at, isFound := up.findFirst(max(held.start, keepAliveAt+expiryLimit), held.end); isFound {
			return finding{RuleExpiredMemberKept, at, keepAliveAt}
		}
	}
	if at, isFound := path.expired.findFirst(held.start, held.end); isFound {
		return finding{RuleCutOffMemberKept, at, at - expiryLimit}
	}
	leftAt := m.leftAt.load()
	if at, isFound := path.settled.findFirst(max(held.start, leftAt+agreementLimit), held.end); isFound {
		return finding{RuleDepartedMemberKept, at, leftAt}
	}
	return finding{}
}

// findOverdueAbsence checks P3 for m's absence during held, which must start at the deadline for
// its arrival or later. It needs c.mutex.
func (c *Call) findOverdueAbsence(m *membership, server int, held interval) finding {
	if held.start >= min(held.end, m.dismissedAt, m.leftAt.load()) {
		return finding{}
	}
	protected := m.getProtectedInterval(c.timeline, held.end)
	settled := &c.timeline.getPath(m.home, server).settled
	if at, isFound := settled.findFirst(max(held.start, protected.start), min(held.end, protected.end)); isFound {
		return finding{RuleMemberMissing, at, m.joinAcknowledgedAt.load()}
	}
	return finding{}
}
