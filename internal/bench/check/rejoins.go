package check

import (
	"maps"
	"slices"
	"time"
)

// maxShortOutage is the longest outage with a disk loss through which the promises keep every membership.
const maxShortOutage = 12 * time.Second

// checkForcedRejoin judges the leave of a membership that nobody ended, and that isProtected does not cover. The other
// rules treat it as ended, so one lost membership is one violation. It needs c.mutex.
func (c *Call) checkForcedRejoin(now time.Duration, m *membership) {
	switch {
	case m.isProtectedWithoutNodeLoss(now):
		c.violations.add(RuleBlockedDeviceRemoved, now, m, "%v was removed, although it sent a keep-alive to its lost node at %v", m, seconds(m.blockedKeepAliveAt))
	case now >= m.findGapEnd(c.timeline, now):
	case m.hasHadLongOutage(c.timeline, now, c.timeline.hasLostDiskBy), m.hasHadLongOutage(c.timeline, now, c.timeline.hasLostVoterDisk):
		c.report.ExcusedRejoinCount++
	case !m.hasRecentGap(c.timeline, now):
		c.violations.add(RuleRejoinAfterShortOutage, now, m, "%v was removed after a disk loss, although no outage of its server has exceeded %v since its last roster", m, maxShortOutage)
	}
}

func (m *membership) isProtectedWithoutNodeLoss(now time.Duration) bool {
	return now < m.blockedKeepAliveAt+keepAliveGapLimit
}

// hasHadLongOutage reports whether the home server has had an outage of over maxShortOutage, for which hasDiskLoss is true, since
// it last accepted the device.
func (m *membership) hasHadLongOutage(timeline *Timeline, now time.Duration, hasDiskLoss func(server int, outage interval) bool) bool {
	return slices.ContainsFunc(timeline.listOutages(m.home, now), func(outage interval) bool {
		return outage.end > m.acceptedAt && outage.end-outage.start > maxShortOutage && hasDiskLoss(m.home, outage)
	})
}

// hasLostDiskBy reports whether the server lost its disk before the end of outage.
func (t *Timeline) hasLostDiskBy(server int, outage interval) bool {
	loss, isFound := t.findDiskLoss(server, always)
	return isFound && loss.start < outage.end
}

// hasLostVoterDisk reports whether a voter was rolled back during outage, so that the next majority may rely on its old disk.
func (t *Timeline) hasLostVoterDisk(server int, outage interval) bool {
	return slices.ContainsFunc(t.nodeFaults, func(f NodeFault) bool {
		return f.Server == server && f.Kind == Rollback && !f.ServesOnlyDevices && outage.contains(f.Start)
	})
}

// hasRecentGap reports whether a keep-alive gap has ended, and the home server has not had its allowance since to report the leave.
func (m *membership) hasRecentGap(timeline *Timeline, now time.Duration) bool {
	_, wasSettled := timeline.servers[m.home].reachableSettled.findFirst(m.gapEndedAt+catchUpAllowance, now)
	return m.gapEndedAt != always && !wasSettled
}

// listOutages returns the times up to now at which the server could serve no device. One lasts from a stop or an isolation until
// the server serves its roster again, and at the latest until its allowance begins. So a wait for mirrors is part of it.
func (t *Timeline) listOutages(number int, now time.Duration) (outages intervalSet) {
	server := &t.servers[number]
	outages.add(always, now)
	for _, settled := range server.reachableSettled.load() {
		outages.remove(interval{settled.start - catchUpAllowance, settled.end})
	}
	t.restoreMutex.Lock()
	defer t.restoreMutex.Unlock()
	times := append(slices.Sorted(maps.Keys(server.isServingFrom)), never)
	for index, openedAt := range times {
		if reachable, isReachable := server.reachable.findInterval(openedAt); isReachable && server.isServingFrom[openedAt] {
			outages.remove(interval{openedAt, min(times[index+1], reachable.end)})
		}
	}
	return outages
}
