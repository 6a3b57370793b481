package check

import (
	"slices"
	"sync"
	"time"
)

// maxRetryGap is the longest time between two retry hints of one overload: a hint of 5 s, the SDK's jitter, and the retry's wait.
const maxRetryGap = 10 * time.Second

// maxAdmissionGap is how long a load explains the hints of a server that admits no device. A server that a load keeps busy makes progress.
const maxAdmissionGap = 30 * time.Second

// overloadLog has the times at which each server counts as overloaded. All calls of a driver share it.
type overloadLog struct {
	mayBeOverloaded, isMachineSlow func(server int) bool
	mutex                          sync.Mutex // guards byServer, except admittedAt
	byServer                       []serverOverloads
}

type serverOverloads struct {
	periods intervalSet
	// admittedAt is its last answer to a join or a resume, and stalledSince its first hint since then.
	admittedAt   atomicTime
	stalledSince time.Duration
}

// addHint records a retry hint for overload, and reports whether the server can be overloaded.
func (l *overloadLog) addHint(number int, now time.Duration) bool {
	isSlow, isLoaded := l.isMachineSlow != nil && l.isMachineSlow(number), l.mayBeOverloaded != nil && l.mayBeOverloaded(number)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	server := &l.byServer[number]
	if isSlow || server.stalledSince <= server.admittedAt.load() {
		server.stalledSince = now
	}
	if !isSlow && (!isLoaded || now > server.stalledSince+maxAdmissionGap) {
		return false
	}
	server.periods.add(now, now+maxRetryGap)
	return true
}

func (l *overloadLog) list(server int) intervalSet {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.byServer[server].periods)
}

// RecordJoinDeferral records that the home server answered a join or a rejoin with a retry hint for overload. If it can be
// overloaded, P5's 10 s then run from the request that it admits. Any other hint changes no deadline.
func (d *Device) RecordJoinDeferral(now time.Duration) {
	c := d.call
	isOverloaded := c.timeline.overloads.addHint(d.home, now)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m := d.current.Load()
	if m != nil && m.isAdmitted {
		return
	}
	if d.shedSince == never {
		c.report.ShedJoinCount++
		if d.shedSince = min(d.startedAt, now); m != nil && m.isRejoin {
			d.shedSince = m.requestedAt
		}
	}
	if !isOverloaded {
		return
	}
	d.wasShed = true
	if m != nil {
		m.admittedAt.store(never)
		m.settlesAt.store(never)
		c.invalidateSettledSet()
	}
}

// checkShedJoin ends the wait of a join that has had a retry hint. It must not have lasted through 10 s without an overload or a fault.
// It needs Call.mutex.
func (d *Device) checkShedJoin(now time.Duration) {
	c, m, since := d.call, d.current.Load(), d.shedSince
	if d.shedSince = never; since == never {
		return
	}
	c.report.Checks[P5]++
	end := now
	if m != nil {
		end = min(end, m.dismissedAt)
	}
	if at := d.findOverdueWait(since, end); at != never {
		c.violations.add(RuleShedJoinLate, at, m, "the join of %q on server %d was shed, and had no roster from %v to %v, although that server has not been overloaded since %v",
			d.userID, d.home, seconds(since), seconds(end), seconds(at-decryptabilityLimit))
	}
}

// checkConnection judges the wait for the first request of m, from which the other rules date its join. It needs Call.mutex.
func (d *Device) checkConnection(m *membership) {
	if m.isRejoin || d.shedSince != never {
		return
	}
	if at := d.findOverdueWait(d.startedAt, m.requestedAt); at != never {
		d.call.violations.add(RuleConnectionLate, at, m, "%v began to connect at %v, and could not request its join until %v, although it had no retry hint", m, seconds(d.startedAt), seconds(m.requestedAt))
	}
}

// findOverdueWait returns the end of the first 10 s between start and end in which no overload, fault or ban kept the device
// from joining, or never. It needs Call.mutex.
func (d *Device) findOverdueWait(start, end time.Duration) time.Duration {
	c := d.call
	if end = min(end, c.getUser(d.userID).banRequestedAt); end <= start+decryptabilityLimit {
		return never
	}
	waiting := intervalSet{{start, end - 1}}
	for _, overload := range c.timeline.overloads.list(d.home) {
		waiting.remove(overload)
	}
	for _, interruption := range slices.Concat(d.listEarlierInterruptions(), intervalSet{{d.interruptedAt.load(), d.resumedAt.load()}}) {
		waiting.remove(interval{interruption.start, interruption.end + catchUpAllowance})
	}
	for _, server := range c.servers {
		possible := waiting.intersect(c.timeline.servers[d.home].reachableSettled.load()).intersect(c.timeline.getPath(d.home, server.number).settled.load())
		if at := possible.findSpanEnd(server.enteredAt+catchUpAllowance, decryptabilityLimit); at != never && server.hasRoom(c.timeline, at) {
			return at
		}
	}
	return never
}
