package check

import (
	"cmp"
	"slices"
	"time"
)

// summaryState is the part of a deviceRoster that only a summary has.
type summaryState struct {
	// memberCount is zero while the roster is whole. It has had its value since countedAt.
	memberCount int
	countedAt   time.Duration
}

// countHistory has the running totals of a server's additions and removals, by time.
type countHistory []changeTotals

type changeTotals struct {
	at                          time.Duration
	additionCount, removalCount int32
}

func (h countHistory) getTotals(at time.Duration) changeTotals {
	index, _ := slices.BinarySearchFunc(h, at, func(totals changeTotals, at time.Duration) int { return cmp.Or(cmp.Compare(totals.at, at), -1) })
	if index == 0 {
		return changeTotals{at: always}
	}
	return h[index-1]
}

// countChange records an addition or a removal on the server, if a device may follow a summary.
func (s *roomServer) countChange(options *CallOptions, now time.Duration, additionCount, removalCount int32) {
	if options.HasSummaries {
		last := s.counts.getTotals(never)
		s.counts = append(s.counts, changeTotals{max(now, last.at), last.additionCount + additionCount, last.removalCount + removalCount})
	}
}

// RecordSummaryCount records the count of the device's summary, or zero once its roster has become whole.
func (d *Device) RecordSummaryCount(now time.Duration, memberCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if memberCount == 0 {
		d.checkRoster(now)
	} else {
		d.checkCount(d.getCheckedInterval(now))
	}
	d.roster.summary = summaryState{memberCount, now}
	if sampled := &d.roster.sampledSummary; sampled.memberCount == 0 || sampled.countedAt+watchDelay <= now {
		*sampled = d.roster.summary
	}
}

// checkCount checks that, near the end of checked, the count follows from every change on the home server that is older than
// agreementLimit, and from some of the later ones. The server's stream gets watchDelay to show those.
func (d *Device) checkCount(checked interval) {
	c, summary, at := d.call, d.roster.summary, checked.end-watchDelay
	if sampled := d.roster.sampledSummary; at < summary.countedAt && sampled.countedAt <= at {
		// No count of a busy call lasts for watchDelay.
		summary, at = sampled, sampled.countedAt
	}
	if summary.memberCount == 0 || at < max(checked.start, summary.countedAt) || !c.timeline.servers[d.home].reachableSettled.contains(at) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	server := c.getServer(d.home)
	if !server.isCheckable() || server.gapEndedAt > at-agreementLimit {
		return
	}
	d.counters.rosterChecks.Add(1)
	old, latest := server.counts.getTotals(at-agreementLimit), server.counts.getTotals(never)
	if least, greatest := int(old.additionCount-latest.removalCount), int(latest.additionCount-old.removalCount); summary.memberCount < least || summary.memberCount > greatest {
		c.violations.add(RuleCountDisagrees, at, d.current.Load(), "the summary of %v has counted %d members since %v, and its home server has had %d to %d",
			d.current.Load(), summary.memberCount, seconds(summary.countedAt), least, greatest)
	}
}

// listExpectedMembers includes every membership that the device's roster may have to list.
func (d *Device) listExpectedMembers() []*membership {
	if d.roster.summary.memberCount == 0 {
		return d.call.listMemberships()
	}
	return *d.call.senders.Load()
}

// findAbsentSpeaker checks the absence from a summary of m, which joined as a listener. It needs Call.mutex.
func (d *Device) findAbsentSpeaker(m *membership, held interval) finding {
	for _, period := range m.speech.listPeriods() {
		speaking := interval{max(held.start, period.start+agreementLimit), min(held.end, period.end)}
		// A speaker that is not settled may have yet to restore its entry after a disk loss.
		if found := d.call.findOverdueAbsence(m, d.home, speaking); found.rule != "" && m.isSettled(d.call.timeline, found.at) {
			return found
		}
	}
	return finding{}
}

// RecordRosterPage records a page of the members that follow the device itself, in the order of user IDs and device IDs.
func (d *Device) RecordRosterPage(now time.Duration, ids []MembershipID, hasMore bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	c, own := d.call, d.current.Load()
	if own == nil || now >= own.endedAt.load() {
		return
	}
	var listed bitset
	var last *Device
	for _, id := range ids {
		if m := d.findRosterMember(now, id); m != nil {
			listed.add(m.index)
			last = m.device
			if !d.roster.present.contains(m.index) { // The rules of the roster judge a member that it has.
				d.checkGhost(now, m)
			}
		}
	}
	d.counters.rosterChecks.Add(int64(len(ids)) + 1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	server := c.getServer(d.home)
	if !own.isSettled(c.timeline, now) || !server.isCheckable() {
		return
	}
	for index := range listed.all() {
		m := c.listMemberships()[index]
		// checkGhost has judged the members that have left.
		if found := c.findOverduePresence(m, d.home, interval{now - 1, now}); found.rule != "" && found.rule != RuleDepartedMemberKept {
			c.violations.add(RulePageDisagrees, now, m, "a page of %v %s", own, found.describe(m))
		}
	}
	for _, m := range c.listMembers() {
		isInRange := compareNames(m.device, d) > 0 && (!hasMore || last == nil || compareNames(m.device, last) < 0)
		if !isInRange || listed.contains(m.index) || d.roster.dropped.contains(m.index) {
			continue
		}
		// The stream may have yet to show a removal, so only a member that nothing can remove is expected.
		if view := m.getView(server.slot); view.isPresent && view.changedAt+agreementLimit < now && c.findOverdueAbsence(m, d.home, interval{now - 1, now}).rule != "" {
			c.violations.add(RulePageDisagrees, now, m, "a page of %v lacks %v, which its home server has had since %v", own, m, seconds(view.changedAt))
		}
	}
}

func compareNames(a, b *Device) int {
	return cmp.Or(cmp.Compare(a.userID, b.userID), cmp.Compare(a.deviceID, b.deviceID))
}
