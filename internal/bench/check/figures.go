package check

import (
	"slices"
	"time"
)

// heal is the end of a fault that stopped or cut off servers.
type heal struct {
	fault *Fault
	// convergedAt is the latest time at which the call's servers still differed on an earlier change.
	convergedAt time.Duration
}

func listHeals(timeline *Timeline) []heal {
	var heals []heal
	for index := range timeline.faults {
		fault := &timeline.faults[index]
		if fault.Kind != ClockSkew && fault.Kind != SlowLink {
			heals = append(heals, heal{fault, fault.End})
		}
	}
	return heals
}

func (h heal) isWithin(period interval) bool {
	return period.start <= h.fault.End && h.fault.End < period.end
}

func (c *Call) hasHeal(period interval) bool {
	return slices.ContainsFunc(c.heals, func(h heal) bool { return h.isWithin(period) })
}

// extendConvergence notes that two servers, or one without a roster, have not converged until now
// for the heals within period.
func (c *Call) extendConvergence(a, b *roomServer, period interval, now time.Duration) {
	connected := c.timeline.getPath(a.number, b.number).connected
	for index, h := range c.heals {
		if h.isWithin(period) && connected.covers(h.fault.End, now) {
			c.heals[index].convergedAt = max(h.convergedAt, now)
		}
	}
}

// measureDisagreement charges a difference about m, which lasts until now, to the heals at which it
// existed. A server that restarts or resumes can also drop a member just after the heal, without a
// leave. Every other later difference belongs to a new change.
func (c *Call) measureDisagreement(m *membership, holder, other *roomServer, now time.Duration) {
	presence, absence := &m.views[holder.slot], &m.views[other.slot]
	since := max(m.requestedAt, presence.changedAt, absence.changedAt)
	isHomeConnected := c.timeline.getPath(m.home, other.number).connected.covers(since, now)
	if !isLeave(absence.removalReason) && isHomeConnected {
		since = max(presence.firstAddedAt, since-catchUpAllowance)
	}
	// A server is not measured for a heal from before it entered the room.
	c.extendConvergence(holder, other, interval{max(since, holder.enteredAt, other.enteredAt), now}, now)
}

// measureHeals adds one sample for each heal that concerned the call.
func (c *Call) measureHeals(now time.Duration) {
	for _, h := range c.heals {
		hasInside, hasOutside := false, false
		for _, server := range c.servers {
			switch {
			case !server.isInRoom() || server.enteredAt > h.fault.End:
			case slices.Contains(h.fault.Servers, server.number):
				hasInside = true
			case len(h.fault.From) == 0 || slices.Contains(h.fault.From, server.number):
				hasOutside = true
			}
		}
		if hasInside && (hasOutside || h.fault.stopsServer()) && c.isMeasured(h.fault.End) && h.fault.End <= now {
			c.report.HealToConvergence.Add(h.convergedAt - h.fault.End)
		}
	}
}

// measureMembership adds m to the figures and to the counts of checks.
func (c *Call) measureMembership(m *membership, now time.Duration) {
	joinedAt := m.joinAcknowledgedAt.load()
	c.measureReplication(m, joinedAt, now, func(view *serverView) time.Duration {
		if view.firstAddedAt == never && m.endedAt.load() != never {
			return always // The leave overtook the join.
		}
		return view.firstAddedAt
	})
	c.measureReplication(m, m.leaveAcknowledgedAt, now, (*serverView).getRemovalTime)

	stoppedAt := m.device.stoppedAt.load()
	isSilent := stoppedAt < m.dismissedAt && stoppedAt <= m.leftAt.load()
	if isSilent && m.device.hasVanished && c.isMeasured(stoppedAt) && joinedAt != never {
		removedAt, _ := c.findLastArrival(m, stoppedAt, now, (*serverView).getRemovalTime)
		if removedAt > always {
			c.addSample(selectVanishToRemoval, stoppedAt, removedAt, now)
		}
	}
	for slot, view := range m.views {
		if view.firstAddedAt == never {
			continue
		}
		c.report.Checks[P6]++
		expired := &c.timeline.getPath(m.home, c.servers[slot].number).expired
		if _, isCutOff := expired.findFirst(view.firstAddedAt, min(now, m.leftAt.load()+expiryLimit)); isSilent || isCutOff {
			c.report.Checks[P2]++
		}
	}

	// Without a sender that still used one of its keys when it ended, nobody had to lock it out.
	if lockedOutAt := m.lockedOutAt.load(); lockedOutAt >= min(m.dismissedAt, m.leftAt.load()) {
		if bannedAt := m.banAcknowledgedAt.load(); bannedAt != never {
			c.addLockoutSample(selectKickToLockout, bannedAt, lockedOutAt, now)
		} else {
			c.addLockoutSample(selectLeaveToLockout, m.leftAt.load(), lockedOutAt, now)
		}
	}
}

// addLockoutSample ends with the frames, because a sender that has not switched by then may be muted.
func (c *Call) addLockoutSample(kind latencyKind, start, lockedOutAt, now time.Duration) {
	if lockedOutAt > c.options.FramesEnd {
		lockedOutAt = never
	}
	if start < c.options.FramesEnd {
		c.addSample(kind, start, lockedOutAt, min(now, c.options.FramesEnd))
	}
}

func (v *serverView) getRemovalTime() time.Duration {
	if v.isPresent {
		return never
	}
	return v.changedAt
}

func (c *Call) measureReplication(m *membership, acknowledgedAt, now time.Duration, getArrival func(*serverView) time.Duration) {
	if acknowledgedAt == never {
		return
	}
	arrivedAt, serverCount := c.findLastArrival(m, acknowledgedAt, now, getArrival)
	c.report.Checks[P1] += int64(serverCount)
	if serverCount > 1 { // A call on one server replicates nothing.
		c.addSample(selectReplication, acknowledgedAt, arrivedAt, now)
	}
}

// findLastArrival returns when a change of m arrived on the last of the servers that were in the
// room at start and stayed connected to m's home server until then, and the number of those servers.
func (c *Call) findLastArrival(m *membership, start, now time.Duration, getArrival func(*serverView) time.Duration) (time.Duration, int) {
	last, serverCount := always, 0
	for _, server := range c.servers {
		arrivedAt := getArrival(m.getView(server.slot))
		connected := c.timeline.getPath(m.home, server.number).connected
		if server.isInRoom() && server.enteredAt <= start && connected.covers(start, min(arrivedAt, now)) {
			last = max(last, arrivedAt)
			serverCount++
		}
	}
	return last, serverCount
}

// addSample adds the time from start to end, or to now if end has not come.
func (c *Call) addSample(kind latencyKind, start, end, now time.Duration) {
	if !c.isMeasured(start) {
		return
	}
	if end == never {
		c.report.UnfinishedSampleCount++
	}
	c.addLatency(kind, start, min(end, now)-start)
}

// measureReattachment takes a roster of m at now. It needs Call.mutex.
func (d *Device) measureReattachment(m *membership, now time.Duration) {
	c, previousAnswerAt := d.call, d.answeredAt
	d.answeredAt = now
	if previousAnswerAt >= max(d.connectedAt, m.requestedAt) {
		return // The roster is the first of a scheduled join, or repeats one on the same connection.
	}
	c.report.Seconds.getSecond(now).ReattachmentCount++
	reachable, isReachable := c.timeline.servers[d.home].reachable.findInterval(now)
	if isReachable && previousAnswerAt < reachable.start && c.isMeasured(reachable.start) {
		c.report.OutageEndToReattachment.Add(now - reachable.start)
	}
}
