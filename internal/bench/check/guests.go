package check

import "time"

// WaitingGuest is a guest of Server whom nobody admits.
type WaitingGuest struct {
	Call   *Call
	Server int
}

// RecordJoinAttempt records whether its device had a roster, and how many keys. A server that shows its entry breaks RuleUnknownMember too.
func (g WaitingGuest) RecordJoinAttempt(now time.Duration, hadRoster bool, keyCount int) {
	c, server := g.Call, g.Server
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.Checks[P9]++
	if hadRoster || keyCount > 0 {
		c.violations.add(RuleWaitingGuestServed, now, nil, "a guest in the waiting room of server %d got %d keys, and a roster: %t", server, keyCount, hadRoster)
	}
}

// RecordProbe records the answer to an operation that a guest's token must not permit.
func (g WaitingGuest) RecordProbe(now time.Duration, operation string, wasServed bool) {
	c, server := g.Call, g.Server
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.Checks[P9]++
	if wasServed {
		c.violations.add(RuleGuestTokenAccepted, now, nil, "server %d accepted a guest's token for %s", server, operation)
	}
}
