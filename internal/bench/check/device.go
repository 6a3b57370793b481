package check

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Device records one SDK instance. A restarted device is a new Device with the same IDs. Its
// methods apply to the membership of the latest RecordJoinRequest.
type Device struct {
	// The device is attached from attachedAt to detachedAt, faults aside. The generator last
	// interrupted it from interruptedAt to resumedAt. All are written under Call.mutex.
	attachedAt, detachedAt   atomicTime
	interruptedAt, resumedAt atomicTime
	stoppedAt                atomicTime
	// nodeLostAt is when it last lost the node to which it was connected.
	nodeLostAt atomicTime
	// earlierInterruptions are those before the last, or nil. A stored set never changes.
	earlierInterruptions atomic.Pointer[intervalSet]
	// lastKeyAt is when it last received a key. It is set before that receipt is applied.
	lastKeyAt atomicTime

	call             *Call
	userID, deviceID string
	home             int
	current          atomic.Pointer[membership]
	counters         deviceCounters

	// Call.mutex guards these.
	isConnected, hasVanished bool
	isLeaving                bool
	connectedAt              time.Duration
	// droppedAt is since when it has had no connection although nothing caused that, or never.
	droppedAt time.Duration
	// wasShed is set once an overloaded server has deferred its join.
	wasShed bool
	// shedSince is the start of a join or rejoin that has had a retry hint and no roster yet, or never.
	shedSince time.Duration
	// scheduledAt is the scheduled time of a join that is not requested yet, or never.
	scheduledAt time.Duration
	// startedAt is when it began to connect, or never.
	startedAt time.Duration
	// answeredAt is when its last join or resume was answered with a roster. It is never until a scheduled join has one.
	answeredAt time.Duration
	// unrejoined is the last membership for which a missing rejoin was reported.
	unrejoined *membership

	// mutex guards roster, and orders the changes of the attachment with its checks.
	mutex  sync.Mutex
	roster deviceRoster
}

// deviceCounters are the counts of the frequent events. Only the device's own goroutines add to them.
type deviceCounters struct {
	rosterChecks, lockoutChecks, decryptabilityChecks, secrecyChecks atomic.Int64
	keyDeliveries, cappedMissingKeys, nodeLossChecks                 atomic.Int64
	frames, settledFrames                                            frameCounters
}

// AddDevice returns a device that is not connected yet.
func (c *Call) AddDevice(userID, deviceID string, homeServer int) *Device {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	d := c.deviceSlab.allocate()
	*d = Device{call: c, userID: userID, deviceID: deviceID, home: homeServer, scheduledAt: never, startedAt: never, droppedAt: never, answeredAt: never, shedSince: never}
	d.roster.servedAt = always
	for _, unset := range []*atomicTime{&d.attachedAt, &d.detachedAt, &d.interruptedAt, &d.resumedAt, &d.nodeLostAt} {
		unset.store(always)
	}
	d.stoppedAt.store(never)
	c.devices = append(c.devices, d)
	return d
}

// RecordJoinScheduled records the time from which the next join is measured. It precedes connecting.
func (d *Device) RecordJoinScheduled(scheduledAt time.Duration) {
	d.call.mutex.Lock()
	defer d.call.mutex.Unlock()
	d.scheduledAt = min(d.scheduledAt, scheduledAt)
}

// RecordStart records that the device begins to connect, which the generator's lag can delay.
func (d *Device) RecordStart(now time.Duration) {
	d.call.mutex.Lock()
	defer d.call.mutex.Unlock()
	d.startedAt = min(d.startedAt, now)
}

// RecordInterruption records that the generator stops the device from reading or from connecting.
func (d *Device) RecordInterruption(now time.Duration) {
	d.changeAttachment(now, func() {
		if d.resumedAt.load() != never {
			d.checkRejoin(now)
			earlier := slices.Clone(d.listEarlierInterruptions())
			earlier.add(d.interruptedAt.load(), d.resumedAt.load())
			d.earlierInterruptions.Store(&earlier)
			d.interruptedAt.store(now)
			d.resumedAt.store(never)
		}
	})
}

// RecordResumption records the end of an interruption.
func (d *Device) RecordResumption(now time.Duration) {
	d.changeAttachment(now, func() { d.resumedAt.storeMin(now) })
}

// RecordVanish records that the device stops for good and leaves its connection open.
func (d *Device) RecordVanish(now time.Duration) { d.stop(now, true) }

// RecordStop records that the device stops for good, and releases its state.
func (d *Device) RecordStop(now time.Duration) { d.stop(now, false) }

func (d *Device) stop(now time.Duration, hasVanished bool) {
	d.changeAttachment(now, func() {
		if d.isStopped() {
			return
		}
		d.checkRejoin(now)
		d.checkShedJoin(now)
		d.stoppedAt.store(now)
		d.hasVanished = hasVanished
		d.countUnrequestedJoin(now, now)
		if m := d.current.Load(); m != nil {
			m.endedAt.storeMin(now)
		}
	})
	d.clearRoster(now)
	d.call.releaseMembership(d.current.Load(), now, now)
}

func (d *Device) isStopped() bool { return d.stoppedAt.load() != never }

// isOnline reports whether the generator let the device run from start to end.
func (d *Device) isOnline(start, end time.Duration) bool {
	return end < d.stoppedAt.load() && (end < d.interruptedAt.load() || start >= d.resumedAt.load())
}

func (d *Device) listEarlierInterruptions() intervalSet {
	if earlier := d.earlierInterruptions.Load(); earlier != nil {
		return *earlier
	}
	return nil
}

// wasInterrupted reports whether any interruption overlaps start to end.
func (d *Device) wasInterrupted(start, end time.Duration) bool {
	_, isFound := d.listEarlierInterruptions().findFirst(start, end)
	return isFound || (d.interruptedAt.load() <= end && start < d.resumedAt.load())
}

// findNextInterruption returns when the first interruption after start begins, or never. It needs Call.mutex.
func (d *Device) findNextInterruption(start time.Duration) time.Duration {
	if at, isFound := d.listEarlierInterruptions().findFirst(start, never); isFound {
		return at
	}
	if at := d.interruptedAt.load(); at >= start {
		return at
	}
	return never
}

// changeAttachment runs change under Call.mutex, and starts or ends the attachment accordingly.
func (d *Device) changeAttachment(now time.Duration, change func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.checkRoster(now)
	d.call.mutex.Lock()
	defer d.call.mutex.Unlock()
	change()
	wasAttached := d.detachedAt.load() == never
	isAttached := d.isConnected && d.resumedAt.load() != never && !d.isStopped()
	switch {
	case isAttached && !wasAttached:
		d.attachedAt.store(now)
		d.detachedAt.store(never)
	case wasAttached && !isAttached:
		d.detachedAt.store(now)
	}
	d.call.invalidateSettledSet()
}

// RecordJoinRequest starts a membership, with an empty roster. It must precede the request, that of
// an automatic rejoin too. An ID that it has seen is a retry or a resume.
func (d *Device) RecordJoinRequest(now time.Duration, id MembershipID, isSender bool) {
	c := d.call
	if d.isStopped() {
		return
	}
	if c.findMembership(id) != nil {
		d.updateMembership(func(_ *Call, m *membership) { m.lastRequestedAt = now })
		return
	}
	previous := d.current.Load()
	d.clearRoster(now)
	d.changeAttachment(now, func() {
		d.checkRejoin(now)
		m := newMembership(d, len(c.listMemberships()), id, isSender, now)
		if d.scheduledAt != never {
			m.join.Store(newJoinProgress(d.scheduledAt, c.listMembers()))
			d.scheduledAt, d.answeredAt = never, never
		}
		// The SDK can send a join before a hang-up that was requested just now has reached it.
		if d.isLeaving {
			m.dismiss(now, "hang-up requested")
		}
		c.addMembership(m)
		d.current.Store(m)
		d.checkConnection(m)
	})
	c.releaseMembership(previous, now, now)
}

// releaseMembership completes the checks and figures of a membership that does nothing after now,
// and frees its state per pair. keysUsedUntil is never if the run ends while it still sends.
func (c *Call) releaseMembership(m *membership, now, keysUsedUntil time.Duration) {
	if m != nil {
		c.measureJoin(m, now)
		if keys := c.lockKeys(m); keys != nil {
			keys.finishUnmute(m, now)
			c.unlockKeys(m, keys)
		}
		c.releaseKeys(m, keysUsedUntil)
	}
}

// updateMembership runs update on the current membership, if there is one, under Call.mutex.
func (d *Device) updateMembership(update func(*Call, *membership)) {
	d.call.mutex.Lock()
	defer d.call.mutex.Unlock()
	if m := d.current.Load(); m != nil {
		update(d.call, m)
	}
}

// RecordJoinReceipt records the acknowledgement of the join, or of a resume.
func (d *Device) RecordJoinReceipt(now time.Duration, acknowledgement *pb.Receipt) {
	d.updateMembership(func(c *Call, m *membership) {
		m.joinAcknowledgedAt.storeMin(now)
		m.confirmAdmission(now)
		m.settlesAt.storeMin(now + decryptabilityLimit)
		c.invalidateSettledSet()
		m.isJoinMirrored = m.isJoinMirrored || acknowledgement.GetIsMirrored()
		copyCount := c.checkMirroring(now, m.home, acknowledgement, false, m, m.requestedAt, m.requestedAt)
		c.addReceipt(now, m.home, acknowledgement, copyCount, m, max(m.firstListedAtHomeAt, d.connectedAt))
		c.admitUser(m, now)
	})
}

// RecordJoinRefusal records that the join failed for good.
func (d *Device) RecordJoinRefusal(now time.Duration) {
	d.updateMembership(func(c *Call, m *membership) {
		if progress := m.join.Load(); progress != nil && m.dismissedAt == never {
			progress.isRefused.Store(true)
			if c.canEnterRoom(m.home, now) {
				c.violations.add(RuleJoinIncomplete, now, m, "the join of %v was refused", m)
			}
		}
		m.dismiss(now, "join refused")
	})
}

// RecordLeaveRequest must precede the hang-up.
func (d *Device) RecordLeaveRequest(now time.Duration) {
	d.clearRoster(now)
	d.call.mutex.Lock()
	defer d.call.mutex.Unlock()
	d.isLeaving = true
	if m := d.current.Load(); m != nil {
		m.dismiss(now, "hang-up requested")
	}
}

// RecordLeaveReceipt records the acknowledgement of the hang-up.
func (d *Device) RecordLeaveReceipt(now time.Duration, acknowledgement *pb.Receipt) {
	d.updateMembership(func(c *Call, m *membership) {
		m.leaveAcknowledgedAt, d.isLeaving = min(m.leaveAcknowledgedAt, now), false
		// The receipt can be that of an earlier leave.
		copyCount := c.checkMirroring(now, m.home, acknowledgement, true, m, m.requestedAt, min(m.dismissedAt, now))
		c.addReceipt(now, m.home, acknowledgement, copyCount, m, max(m.leftAt.load(), d.connectedAt))
		c.recordLeave(now, m, m.home, pb.LeaveReason_LEAVE_REASON_HANG_UP)
	})
}

// RecordMembershipEnd records that the home server declared the membership over, which empties the
// device's roster.
func (d *Device) RecordMembershipEnd(now time.Duration, reason pb.LeaveReason) {
	d.clearRoster(now)
	d.updateMembership(func(c *Call, m *membership) { c.recordLeave(now, m, m.home, reason) })
}

// RecordKeepAlive records that the device sent a keep-alive.
func (d *Device) RecordKeepAlive(now time.Duration) {
	if d.isStopped() {
		return
	}
	d.updateMembership(func(c *Call, m *membership) {
		hasLapsed := m.findLapse(c.timeline, now) <= now
		if hasLapsed || now > m.keepAliveSentAt.load()+silenceLimit {
			c.checkViews(m, now)
		}
		m.keepAliveSentAt.storeMax(now)
		// A device may not have noticed yet that its connection died with the server's process.
		if !c.timeline.isKeepAliveDelivered(m.home, now) || c.timeline.wasKilledSince(m.home, d.connectedAt, now) {
			return
		}
		if d.isBoundToLostNode(now) {
			if m.isProtected(c.timeline, now) || m.isProtectedWithoutNodeLoss(now) {
				m.blockedKeepAliveAt = now
			}
			return
		}
		if hasLapsed {
			m.lapseEndedAt = now
			if m.findGapEnd(c.timeline, now) <= now {
				m.gapEndedAt = now
			}
		}
		m.keepAliveAnsweredAt = m.findAnsweredKeepAlive(c.timeline)
		m.keepAliveDeliveredAt = max(m.keepAliveDeliveredAt, now)
	})
	if m := d.current.Load(); m != nil && m.isSettled(d.call.timeline, now-joinTimeout) {
		d.call.measureJoin(m, now)
	}
}

// checkRejoin checks that a device that lost its membership has not been without one for longer
// than the catch-up allowance. It needs Call.mutex, and runs before that state ends.
func (d *Device) checkRejoin(now time.Duration) {
	c, m := d.call, d.current.Load()
	if m == nil || m == d.unrejoined || m.leftAt.load() >= m.dismissedAt || d.isStopped() {
		return
	}
	if isModeration(m.leaveReason) {
		return
	}
	c.report.Checks[P6]++
	start := max(m.leftAt.load(), d.resumedAt.load()) + catchUpAllowance
	if at, isFound := c.timeline.servers[d.home].reachableSettled.findFirst(start, min(now, m.dismissedAt)); isFound {
		d.unrejoined = m
		c.violations.add(RuleRejoinMissing, at, m,
			"%v lost its membership at %v and had not rejoined by %v", m, seconds(m.leftAt.load()), seconds(now))
	}
}
