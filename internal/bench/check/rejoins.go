package check

import "time"

// maxShortOutage is the longest outage with a disk loss through which the promises keep every membership.
const maxShortOutage = 12 * time.Second

// checkForcedRejoin judges the leave of a membership that nobody ended, and that isProtected does not cover. The other
// rules treat it as ended, so one lost membership is one violation. It needs c.mutex.
func (c *Call) checkForcedRejoin(now time.Duration, m *membership) {
	hasLostDisk := len(c.timeline.listDiskLosses(m.home, always, now)) > 0
	switch {
	case m.isProtectedWithoutNodeLoss(now):
		c.violations.add(RuleBlockedDeviceRemoved, now, m, "%v was removed, although it sent a keep-alive to its lost node at %v", m, seconds(m.blockedKeepAliveAt))
	case !hasLostDisk || now >= m.findGapEnd(c.timeline, now):
	case m.isOutageShort(c.timeline, now):
		c.violations.add(RuleRejoinAfterShortOutage, now, m, "%v was removed after a disk loss, although its server's outage lasted at most %v", m, maxShortOutage)
	default:
		c.report.ExcusedRejoinCount++
	}
}

func (m *membership) isProtectedWithoutNodeLoss(now time.Duration) bool {
	return now < m.blockedKeepAliveAt+keepAliveGapLimit
}

// isOutageShort reports whether the home server was unavailable for at most maxShortOutage since it last accepted the
// device. It is false if the join has no receipt, or if an earlier keep-alive gap may explain the leave.
func (m *membership) isOutageShort(timeline *Timeline, now time.Duration) bool {
	home := &timeline.servers[m.home]
	for _, downtime := range home.down {
		if downtime.end <= m.acceptedAt || !timeline.wasKilledSince(m.home, downtime.start, downtime.end) {
			continue
		}
		// Restarts, isolations and a wait for mirrors that follow each other are one outage.
		outageStart, outageEnd := downtime.start, now
		for _, reachable := range home.reachable {
			if reachable.end <= downtime.start {
				outageStart = reachable.end
			}
		}
		if settledAt, isFound := home.reachableSettled.findFirst(downtime.end, now+catchUpAllowance); isFound {
			outageEnd = settledAt - catchUpAllowance
		}
		_, wasProtected := home.reachableSettled.findFirst(m.gapEndedAt+catchUpAllowance, downtime.start)
		return downtime.start <= now && outageEnd-outageStart <= maxShortOutage &&
			m.joinAcknowledgedAt.load() != never && (m.gapEndedAt == always || wasProtected)
	}
	return false
}
