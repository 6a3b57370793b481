package check

import (
	"fmt"
	"time"
)

// reconnectionInterval is the resolution of Report.UnplannedReconnections.
const reconnectionInterval = 5 * time.Second

// RecordConnect records that the SDK has a connection. Its resume counts as a keep-alive.
func (d *Device) RecordConnect(now time.Duration) {
	d.changeAttachment(now, func() {
		if d.droppedAt != never && d.hasDisconnectionCause(d.droppedAt, now) {
			d.isConnected = false
		}
	})
	d.changeAttachment(now, func() { d.isConnected, d.connectedAt, d.droppedAt = true, now, never })
	d.RecordKeepAlive(now)
}

// RecordSnapshot records that the home server answered a join or a resume with the roster.
func (d *Device) RecordSnapshot(now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.updateMembership(func(c *Call, m *membership) {
		if d.roster.servedAt < max(d.connectedAt, m.requestedAt) {
			d.roster.requestedAt, d.roster.servedAt = max(d.connectedAt, m.requestedAt), now
			c.timeline.overloads.byServer[d.home].admittedAt.storeMax(now)
		}
		m.confirmAdmission(now)
		m.acceptedAt = max(m.acceptedAt, d.connectedAt)
		d.measureReattachment(m, now)
	})
}

// RecordDisconnect records that the SDK lost its connection. Unless the scenario caused that, the device
// counts as attached throughout, so its reconnection begins no allowance. cause is only for the report.
func (d *Device) RecordDisconnect(now time.Duration, cause string) {
	d.changeAttachment(now, func() {
		m := d.current.Load()
		hasEnded := d.isLeaving || d.isStopped() || m != nil && m.endedAt.load() <= now
		if hasEnded || d.hasDisconnectionCause(now, now) {
			d.isConnected = false
			return
		}
		d.droppedAt = min(d.droppedAt, now)
		if m != nil && m.joinAcknowledgedAt.load() <= now && now > d.nodeLostAt.load()+catchUpAllowance {
			d.call.report.UnplannedReconnectionCount++
			addCounts(&d.call.report.UnplannedReconnections, map[string]int64{fmt.Sprintf("%03d s: %s", now.Truncate(reconnectionInterval)/time.Second, cause): 1})
		}
	})
}

// hasDisconnectionCause reports whether a fault or an interruption, with its allowance, can have ended the
// device's connection, or kept it from having one, between start and end. It needs Call.mutex.
func (d *Device) hasDisconnectionCause(start, end time.Duration) bool {
	timeline := d.call.timeline
	return d.wasInterrupted(start-catchUpAllowance, end) || !timeline.servers[d.home].reachableSettled.covers(start, end) ||
		// A device may notice late that its connection died with the server's process.
		timeline.wasKilledSince(d.home, d.connectedAt, end) ||
		// A server that learns of a disk loss late closes its connections in order to recover.
		timeline.mayFindDiskLoss(d.home, interval{start, end}) && timeline.mayHearNewPeer(d.home, interval{start - catchUpAllowance, end + 1})
}

// canEnterRoom reports whether no fault keeps a device of home from joining: the server is settled with a server
// of the room, or is one. It needs c.mutex.
func (c *Call) canEnterRoom(home int, at time.Duration) bool {
	for _, server := range c.servers {
		path := c.timeline.getPath(home, server.number)
		if server.hasRoom(c.timeline, at) && path.settled.contains(at) {
			return c.timeline.servers[home].reachableSettled.contains(at)
		}
	}
	return false
}

func (s *roomServer) hasRoom(timeline *Timeline, at time.Duration) bool {
	return s.isInRoom() && s.enteredAt+catchUpAllowance <= at && !s.mayHaveLostRoom(timeline, at)
}

// confirmAdmission takes a roster or a receipt of m, after which no retry hint excuses anything. It needs Call.mutex.
func (m *membership) confirmAdmission(now time.Duration) {
	m.device.checkShedJoin(now)
	m.isAdmitted = true
	if m.admittedAt.load() == never {
		m.device.call.admitJoin(m, m.lastRequestedAt)
	}
}

// admitJoin starts P5's 10 s for a request at now. It needs c.mutex.
func (c *Call) admitJoin(m *membership, now time.Duration) {
	m.admittedAt.store(now)
	for _, server := range c.servers {
		at, isFound := c.timeline.getPath(m.home, server.number).settled.findFirst(now+decryptabilityLimit, never)
		if isFound && server.isInRoom() && !server.mayHaveLostRoom(c.timeline, at) {
			m.settlesAt.storeMin(at)
		}
	}
	c.invalidateSettledSet()
}
