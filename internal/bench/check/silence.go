package check

import "time"

// silentSet holds the memberships whose last keep-alive was sent over expiryLimit before at. It is immutable.
type silentSet struct {
	at      time.Duration
	members bitset
}

// listSilentMembers returns a set that is at most watchDelay old.
func (c *Call) listSilentMembers(now time.Duration) bitset {
	if set := c.silent.Load(); set != nil && now < set.at+watchDelay {
		return set.members
	}
	set := &silentSet{at: now}
	for _, m := range c.listMemberships() {
		if m.keepAliveSentAt.load()+expiryLimit < now {
			set.members.add(m.index)
		}
	}
	c.silent.Store(set)
	return set.members
}

// findSilentPresence checks P2's 60 s for m's presence during held, on a roster that the server began to serve at servedAt.
// A start gives no allowance here, since a crash loop would then extend the limit without end.
func (t *Timeline) findSilentPresence(m *membership, server int, servedAt time.Duration, held interval) finding {
	running, isUp := t.getPath(server, server).connected.findInterval(servedAt)
	if !isUp {
		return finding{}
	}
	start, end := max(held.start, servedAt), min(held.end, running.end)
	keepAliveAt := m.keepAliveSentAt.load()
	if at := max(start, keepAliveAt+expiryLimit); at < end {
		return finding{RuleExpiredMemberKept, at, keepAliveAt}
	}
	if at, isFound := t.getPath(m.home, server).unheard.findFirst(start, end); isFound {
		return finding{RuleCutOffMemberKept, at, at - expiryLimit}
	}
	return finding{}
}

// getUnsettledInterval returns the interval up to now in which the device has had its server's roster, and is still within an
// allowance. It may be empty. It needs d.mutex.
func (d *Device) getUnsettledInterval(now time.Duration) interval {
	own, servedAt := d.current.Load(), d.roster.servedAt
	if own == nil || servedAt < d.attachedAt.load() || now < expiryLimit {
		return interval{}
	}
	// An answer that an outage has held is as old as that outage.
	reachable, isReachable := d.call.timeline.servers[d.home].reachable.findInterval(servedAt)
	if !isReachable || d.roster.requestedAt < reachable.start {
		return interval{}
	}
	end := min(now, d.detachedAt.load(), own.endedAt.load(), reachable.end)
	if settledAt, isFound := d.call.timeline.servers[d.home].reachableSettled.findFirst(max(servedAt, d.getCheckedInterval(now).start), end); isFound {
		end = settledAt
	}
	return interval{max(servedAt, d.roster.silenceCheckedUntil), end}
}

// checkSilentMembers checks P2's 60 s on a roster that the other rules do not judge yet. It needs d.mutex.
func (d *Device) checkSilentMembers(now time.Duration) {
	held := d.getUnsettledInterval(now)
	if d.roster.silenceCheckedUntil = now; held.start >= held.end {
		return
	}
	c, candidates := d.call, d.roster.present
	if _, hasUnheardPeer := c.timeline.servers[d.home].hasUnheardPeer.findFirst(held.start, held.end); !hasUnheardPeer {
		candidates = candidates.intersect(c.listSilentMembers(now))
	}
	for index := range candidates.all() {
		d.checkSilentMember(c.listMemberships()[index], held)
	}
}

// checkSilentMember gives the device one allowance for m in all, however often it attaches. It needs d.mutex.
func (d *Device) checkSilentMember(m *membership, held interval) {
	held.start = max(held.start, d.roster.changedAt[m.index], m.requestedAt) // A punctual addition has no date.
	found := d.call.timeline.findSilentPresence(m, d.home, d.roster.servedAt, held)
	if found.rule == "" {
		return
	}
	if d.roster.overdueTimes == nil {
		d.roster.overdueTimes = map[overdueMember]time.Duration{}
	}
	key := overdueMember{m.index, m.keepAliveSentAt.load()}
	remaining := catchUpAllowance - d.roster.overdueTimes[key]
	d.roster.overdueTimes[key] += held.end - found.at
	if remaining >= 0 && found.at+remaining < held.end {
		d.call.violations.add(found.rule, found.at+remaining, m, "the device of %v %s", d.current.Load(), found.describe(m))
	}
}

// overdueMember identifies a membership's silence by its last keep-alive.
type overdueMember struct {
	index       int
	keepAliveAt time.Duration
}
