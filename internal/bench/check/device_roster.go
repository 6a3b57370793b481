package check

import (
	"maps"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// watchDelay is the least time that a server's stream gets to show a device's change where P3's own limit
// gives it less: for a join whose agreementLimit is about to end, and at the end of the run.
const watchDelay = time.Second

// deviceRoster is a device's roster, at two bits for each membership.
type deviceRoster struct {
	// dropped holds the memberships that it removed because of their leave.
	present, dropped bitset
	// changedAt dates the rare changes that are not a punctual addition or a leave, by membership index.
	changedAt map[int]time.Duration
	// checkedUntil is the end of the last check of the whole roster.
	checkedUntil time.Duration
	// servedAt is when the first roster of the present connection arrived, which was requested no earlier than requestedAt.
	requestedAt, servedAt time.Duration
	// overdueTimes has, up to silenceCheckedUntil, how long it has kept members beyond P2's 60 s within its allowances.
	overdueTimes        map[overdueMember]time.Duration
	silenceCheckedUntil time.Duration
	// summary has the present count. sampledSummary has an earlier one, which is judged watchDelay after it arrived.
	summary, sampledSummary summaryState
}

// RecordRosterAddition records that a membership, possibly its own, entered the device's roster.
func (d *Device) RecordRosterAddition(now time.Duration, id MembershipID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if m := d.findRosterMember(now, id); m != nil {
		d.addToRoster(now, m)
	}
}

// RecordRosterRemoval takes every reason but ENTRY_EXPIRED and OUT_OF_VIEW as final.
func (d *Device) RecordRosterRemoval(now time.Duration, id MembershipID, reason pb.LeaveReason) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if m := d.findRosterMember(now, id); m != nil {
		d.removeFromRoster(now, m, reason)
	}
}

// findRosterMember returns nil if the change is to be ignored.
func (d *Device) findRosterMember(now time.Duration, id MembershipID) *membership {
	own := d.current.Load()
	if own == nil || d.isStopped() {
		return nil
	}
	m := d.call.findMembership(id)
	if m == nil {
		d.call.violations.add(RuleUnknownMember, now, nil, "%v lists %x, which no device requested", own, id[:4])
	}
	return m
}

func (d *Device) addToRoster(now time.Duration, m *membership) {
	own := d.current.Load()
	if m.isSender || d.roster.summary.memberCount == 0 && now < own.endedAt.load() { // A speaker enters a summary long after the join.
		d.call.recordRosterProgress(now, own, m)
	}
	if d.roster.present.contains(m.index) {
		return
	}
	d.counters.rosterChecks.Add(1)
	if d.roster.dropped.contains(m.index) {
		d.call.violations.add(RuleMemberReturned, now, m, "%v added %v again after its leave", own, m)
	} else {
		d.checkGhost(now, m)
		d.checkRosterEntry(m, d.getCheckedInterval(now))
	}
	d.roster.present.add(m.index)
	d.dateChange(m, now)
}

// checkGhost judges an addition of m. Only within the allowance of their path may it repeat what the device's server showed in the last ghostLimit.
// A device that could not read during that time may still be reading older changes.
func (d *Device) checkGhost(now time.Duration, m *membership) {
	c, leftAt, since := d.call, m.leftAt.load(), now-ghostLimit
	if leftAt >= since || d.wasInterrupted(since, now) || !c.timeline.servers[d.home].reachable.covers(since, now) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	server := c.getServer(d.home)
	view, path := m.getView(server.slot), c.timeline.getPath(m.home, d.home)
	isOutdated := path.settled.contains(now) || !view.isPresent && view.changedAt < since
	if isOutdated && path.connected.contains(now) && !c.isSecondHand(m, server, now) || server.mustHoldLeave(c.timeline, m, since) {
		c.violations.add(RuleGhost, now, m, "the device of %v added %v, whose leave was recorded at %v", d.current.Load(), m, seconds(leftAt))
	}
}

func (d *Device) removeFromRoster(now time.Duration, m *membership, reason pb.LeaveReason) {
	if !d.roster.present.contains(m.index) {
		return
	}
	c, own := d.call, d.current.Load()
	d.counters.rosterChecks.Add(1)
	d.checkRosterEntry(m, d.getCheckedInterval(now))
	if held := d.getUnsettledInterval(now); held.start < held.end {
		d.checkSilentMember(m, held)
	}
	d.roster.present.remove(m.index)
	if !isLeave(reason) || now >= own.endedAt.load() {
		// A device that is no member any more may drop its whole roster.
		d.dateChange(m, now)
		return
	}
	d.roster.dropped.add(m.index)
	delete(d.roster.changedAt, m.index)
	if now < m.leftAt.load() && !m.hasBanSighting(d.home) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.recordLeave(now, m, d.home, reason)
	}
}

// dateChange keeps the time of a change, unless no check can cover an earlier time anyway.
func (d *Device) dateChange(m *membership, now time.Duration) {
	if now+watchDelay <= max(m.requestedAt+agreementLimit, d.getCheckedInterval(now).start) {
		return
	}
	if d.roster.changedAt == nil {
		d.roster.changedAt = map[int]time.Duration{}
	}
	d.roster.changedAt[m.index] = now
}

// clearRoster checks the roster for the last time, and frees it.
func (d *Device) clearRoster(now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.checkRoster(now)
	d.roster = deviceRoster{checkedUntil: now, servedAt: always}
}

// getCheckedInterval returns the unchecked interval up to now in which the device has been an
// attached member beyond its catch-up allowance. It may be empty.
func (d *Device) getCheckedInterval(now time.Duration) interval {
	own := d.current.Load()
	if own == nil {
		return interval{}
	}
	start := max(own.admittedAt.load(), d.attachedAt.load()) + catchUpAllowance
	return interval{max(start, d.roster.checkedUntil), min(now, d.detachedAt.load(), own.endedAt.load())}
}

// checkRoster checks every entry, and every absence of a current member, up to now.
func (d *Device) checkRoster(now time.Duration) {
	d.checkSilentMembers(now)
	checked := d.getCheckedInterval(now)
	if checked.start >= checked.end {
		return
	}
	memberships := d.call.listMemberships()
	var checkCount int64
	for index := range d.roster.present.all() {
		d.checkRosterEntry(memberships[index], checked)
		checkCount++
	}
	for _, m := range d.listExpectedMembers() {
		isAbsent := !d.roster.present.contains(m.index) && !d.roster.dropped.contains(m.index)
		if isAbsent && m.endedAt.load() > checked.start {
			d.checkRosterEntry(m, checked)
			checkCount++
		}
	}
	d.counters.rosterChecks.Add(checkCount)
	d.checkCount(checked)
	d.roster.checkedUntil = now
	maps.DeleteFunc(d.roster.changedAt, func(_ int, at time.Duration) bool { return at+agreementLimit <= now })
}

// checkRosterEntry checks the state in which the roster has held m up to the end of checked.
func (d *Device) checkRosterEntry(m *membership, checked interval) {
	if checked.end <= max(checked.start, m.requestedAt+agreementLimit) {
		return
	}
	checked.start = max(checked.start, d.roster.changedAt[m.index], m.requestedAt+agreementLimit)
	for _, reachable := range d.call.timeline.servers[d.home].reachableSettled.load() {
		held := interval{max(checked.start, reachable.start), min(checked.end, reachable.end)}
		if held.start >= held.end {
			continue
		}
		if found := d.findRosterViolation(m, held); found.rule != "" {
			d.call.violations.add(found.rule, found.at, m, "the device of %v %s", d.current.Load(), found.describe(m))
			return
		}
	}
}

func (d *Device) findRosterViolation(m *membership, held interval) finding {
	c, isPresent := d.call, d.roster.present.contains(m.index)
	if isPresent {
		found := c.findOverduePresence(m, d.home, held)
		if found.rule != "" || c.timeline.getPath(m.home, d.home).settled.covers(held.start, held.end) {
			return found
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isPresent && !m.isSender && d.roster.summary.memberCount != 0 {
		return d.findAbsentSpeaker(m, held)
	}
	if !isPresent {
		start := max(held.start, m.joinAcknowledgedAt.load()+replicationLimit)
		if found := c.findOverdueAbsence(m, d.home, interval{start, held.end}); found.rule != "" {
			return found
		}
	}
	// Whatever the state of m's home server, the device has to agree with its own.
	server := c.getServer(d.home)
	view := m.getView(server.slot)
	at := max(held.start, max(view.changedAt, m.requestedAt)+agreementLimit)
	if !server.isCheckable() || view.isPresent == isPresent || at >= held.end {
		return finding{}
	}
	if changedAt, isDated := d.roster.changedAt[m.index]; isDated {
		at = max(at, changedAt+agreementLimit)
	}
	if at < held.end {
		return finding{RuleRostersDisagree, at, max(view.changedAt, m.requestedAt)}
	}
	// The device may be ahead of the stream, which then has to follow unless a fault or the member's leave intervenes.
	if (!isPresent || view.droppedAt > at) && c.timeline.servers[d.home].reachableSettled.covers(held.start, at) {
		view.changeDueAt = min(view.changeDueAt, at)
	}
	return finding{}
}
