package check

import (
	"fmt"
	"sync/atomic"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// MembershipID is a membership_id.
type MembershipID [32]byte

// membership is the history of one stay. It is kept until Finish, so it holds nothing per pair
// once keys and join are released. A time that has not come yet is never.
type membership struct {
	// The fields that each decryption reads come first, in one cache line.
	index       int // in order of the join requests
	home        int
	device      *Device
	requestedAt time.Duration
	// settlesAt is 10 s after admittedAt, or later if no server of the room could be reached.
	settlesAt atomicTime
	// endedAt is when it stopped being a current member: the earliest of dismissedAt, leftAt and
	// the device's stop.
	endedAt atomicTime

	id MembershipID
	// isSender is that of the join.
	isSender bool
	// isRejoin is set unless it is the first membership of its device.
	isRejoin bool
	speech   speech
	keys     atomic.Pointer[senderKeys]   // nil once it can send no more
	join     atomic.Pointer[joinProgress] // nil once the join is measured

	// These are written under Call.mutex.
	// admittedAt is requestedAt, unless the join is shed. It is then never until isAdmitted is set, and the
	// last request from there on.
	admittedAt         atomicTime
	leftAt             atomicTime // when the leave was recorded
	joinAcknowledgedAt atomicTime
	banRequestedAt     atomicTime
	banAcknowledgedAt  atomicTime
	keepAliveSentAt    atomicTime
	// banSightings is nil until a roster shows its ban. A stored slice never changes.
	banSightings atomic.Pointer[[]banSighting]
	// lockedOutAt is the latest time at which a sender stopped using a key that it holds.
	lockedOutAt atomicTime

	// Call.mutex guards the rest.
	// isAdmitted is set by the device's first roster or receipt.
	isAdmitted          bool
	isJoinMirrored      bool
	lastRequestedAt     time.Duration
	leaveAcknowledgedAt time.Duration
	leaveReason         pb.LeaveReason
	// dismissedAt is when its end was first asked for: by a hang-up, a ban, the device's next join
	// or a refusal. A leave after that is not wrongful.
	dismissedAt    time.Duration
	dismissalCause string
	// keepAliveDeliveredAt leaves out the keep-alives that a fault kept from the home server.
	keepAliveDeliveredAt time.Duration
	// keepAliveAnsweredAt is findAnsweredKeepAlive without the latest delivered keep-alive.
	keepAliveAnsweredAt time.Duration
	// firstListedAtHomeAt is when the home server first listed it, which is after the join's commit.
	firstListedAtHomeAt time.Duration
	// lapseEndedAt is when keep-alives last resumed after a gap that may cost the membership.
	lapseEndedAt time.Duration
	// gapEndedAt is lapseEndedAt without the lapses that only a disk loss causes.
	gapEndedAt time.Duration
	// blockedKeepAliveAt is the last keep-alive that went to a lost node, and without that loss would have kept P6's protection.
	blockedKeepAliveAt time.Duration
	// listedAtHomeAt is when the home server last added it or had it in a snapshot, and at first
	// requestedAt. The join has survived every disk loss that ended by then.
	listedAtHomeAt time.Duration
	// acceptedAt is the start of the last connection on which the device got its roster, and at first requestedAt.
	// The home server lists a member before its resume, so only this shows that it has let the membership go on.
	acceptedAt time.Duration
	// views is indexed like Call.servers, and may be shorter.
	views []serverView
	// checkedUntil is the end of the interval over which views have been checked.
	checkedUntil time.Duration
	// divergedAt is since when the room's servers have not been unanimous about it.
	divergedAt time.Duration
}

// serverView is a membership's state on one server's roster.
type serverView struct {
	firstAddedAt, changedAt time.Duration
	// changeDueAt is when the stream must show a change that one of the server's devices has made, or never.
	changeDueAt time.Duration
	// droppedAt is when the server first removed it because of its leave, or never.
	droppedAt     time.Duration
	removalReason pb.LeaveReason
	isPresent     bool
	// isReported is set once the current state has counted as a violation.
	isReported bool
}

func newMembership(device *Device, index int, id MembershipID, isSender bool, now time.Duration) *membership {
	m := device.call.membershipSlab.allocate()
	*m = membership{
		index: index, home: device.home, device: device, requestedAt: now, id: id, isSender: isSender, isRejoin: device.current.Load() != nil,
		lastRequestedAt: now, leaveAcknowledgedAt: never, dismissedAt: never, keepAliveDeliveredAt: now, lapseEndedAt: always,
		gapEndedAt: always, blockedKeepAliveAt: always,
		keepAliveAnsweredAt: now, firstListedAtHomeAt: never, listedAtHomeAt: now, acceptedAt: now, checkedUntil: now, divergedAt: never,
	}
	for _, unset := range []*atomicTime{&m.settlesAt, &m.endedAt, &m.leftAt, &m.joinAcknowledgedAt, &m.banRequestedAt, &m.banAcknowledgedAt} {
		unset.store(never)
	}
	m.keepAliveSentAt.store(now)
	m.lockedOutAt.store(always)
	m.speech.entryChangedAt.store(always)
	m.speech.boundAt.store(always)
	m.keys.Store(&senderKeys{switchedAt: always})
	return m
}

func (m *membership) String() string {
	return fmt.Sprintf("%x (%q %q, server %d)", m.id[:4], m.device.userID, m.device.deviceID, m.home)
}

func (m *membership) getView(slot int) *serverView {
	for slot >= len(m.views) {
		m.views = append(m.views, serverView{firstAddedAt: never, changedAt: always, changeDueAt: never, droppedAt: never})
	}
	return &m.views[slot]
}

func (m *membership) dismiss(now time.Duration, cause string) {
	if now < m.dismissedAt {
		m.dismissedAt, m.dismissalCause = now, cause
		m.endedAt.storeMin(now)
		m.device.call.invalidateSettledSet()
	}
}

// isSettled reports whether it is a current member that joined and attached over 10 s before at.
func (m *membership) isSettled(timeline *Timeline, at time.Duration) bool {
	return m.getSettledInterval().contains(at) && timeline.servers[m.home].reachableSettled.contains(at)
}

// getSettledInterval returns when it is settled, faults aside.
func (m *membership) getSettledInterval() interval {
	return interval{max(m.settlesAt.load(), m.device.attachedAt.load()+catchUpAllowance) + 1, min(m.endedAt.load(), m.device.detachedAt.load())}
}

// findLapse returns when, without a further keep-alive, P6 stops protecting the membership.
func (m *membership) findLapse(timeline *Timeline, now time.Duration) time.Duration {
	lapse := min(m.findGapEnd(timeline, now), m.findUnprovenRestart(timeline, now))
	// A copy that is newer than the request may still be older than the commit.
	acknowledgedAt := m.joinAcknowledgedAt.load()
	losses := timeline.listDiskLosses(m.home, min(acknowledgedAt, m.keepAliveDeliveredAt), now)
	for _, loss := range append(losses, timeline.listDiskLosses(m.home, min(acknowledgedAt, m.firstListedAtHomeAt), now)...) {
		if loss.End > m.keepAliveDeliveredAt && m.mayAnswerWithoutJoin(timeline, loss) {
			return min(loss.Start, lapse)
		}
	}
	return lapse
}

// findUnprovenRestart returns the start of the first downtime after which the home server finds that it
// has lost a part of its log, in which the lease may have fired. P4 then takes priority over P6.
func (m *membership) findUnprovenRestart(timeline *Timeline, now time.Duration) time.Duration {
	for _, downtime := range timeline.servers[m.home].down {
		isUndecided := downtime.start <= now && downtime.end > m.acceptedAt
		if isUndecided && downtime.end >= m.findAnsweredKeepAlive(timeline)+keepAliveGapLimit &&
			timeline.wasKilledSince(m.home, downtime.start, downtime.end) && timeline.mayFindDiskLoss(m.home, downtime) {
			return downtime.start
		}
	}
	return never
}

// findAnsweredKeepAlive returns the last keep-alive whose answer the device must have read.
func (m *membership) findAnsweredKeepAlive(timeline *Timeline) time.Duration {
	sentAt, answeredAt := m.keepAliveDeliveredAt, m.keepAliveDeliveredAt+connectedRoundTripMax
	if timeline.servers[m.home].reachableSettled.covers(sentAt, answeredAt) && !m.device.wasInterrupted(sentAt, answeredAt) {
		return sentAt
	}
	return m.keepAliveAnsweredAt
}

// maxGapExtension bounds what a run of short pauses adds to a keep-alive gap. A device that is silent for longer has
// neither kept its gap under 15 s nor reached its server within 5 s of a return, so P6 does not protect it.
const maxGapExtension = resumeLimit - connectedRoundTripMax

// findGapEnd returns when the keep-alive gap reaches its limit. The home server's downtime restarts
// the gap, if the device can reach the server 5 s after its return. A pause that is as short as a
// delay on a connected path only extends the gap, by maxGapExtension in all. A device that has yet to connect to a restarted
// server is protected for as long as it dials, and no longer than it runs.
func (m *membership) findGapEnd(timeline *Timeline, now time.Duration) time.Duration {
	home := &timeline.servers[m.home]
	gapStart, diallingEnd, wasKilled := m.keepAliveDeliveredAt, always, false
	remainingExtension := maxGapExtension
	for _, downtime := range home.down {
		if downtime.end <= gapStart {
			continue
		}
		if downtime.start >= gapStart+keepAliveGapLimit && downtime.start > diallingEnd {
			break
		}
		if timeline.isShortPause(m.home, downtime) {
			extension := min(downtime.end-downtime.start, remainingExtension)
			gapStart, remainingExtension = gapStart+extension, remainingExtension-extension
			continue
		}
		deadline := min(downtime.end+resumeLimit, now)
		if timeline.isIsolatedAt(m.home, deadline) || !m.device.isOnline(deadline, deadline) || m.device.listEarlierInterruptions().contains(deadline) {
			if wasKilled {
				return min(downtime.start, m.device.stoppedAt.load())
			}
			return downtime.start
		}
		wasKilled = wasKilled || timeline.wasKilledSince(m.home, downtime.start, downtime.end)
		gapStart, remainingExtension = downtime.end, maxGapExtension
		if reachable, isFound := home.reachable.findInterval(deadline); isFound && wasKilled {
			diallingEnd = min(reachable.end, m.device.findNextInterruption(deadline))
		}
	}
	if wasKilled {
		return min(max(gapStart+keepAliveGapLimit, diallingEnd), m.device.stoppedAt.load())
	}
	return gapStart + keepAliveGapLimit
}

func (t *Timeline) isShortPause(server int, downtime interval) bool {
	return downtime.end-downtime.start < connectedRoundTripMax && !t.wasKilledSince(server, downtime.start, downtime.end)
}

// isKeepAliveDelivered reports whether a keep-alive that is sent at sentAt reaches the server. A short pause only delays it.
func (t *Timeline) isKeepAliveDelivered(server int, sentAt time.Duration) bool {
	home := &t.servers[server]
	if downtime, isDown := home.down.findInterval(sentAt); isDown {
		return t.isShortPause(server, downtime) && home.reachable.contains(downtime.start-1) && home.reachable.contains(downtime.end)
	}
	return home.reachable.contains(sentAt)
}

// isIsolatedAt is false during a downtime that has a resume deadline of its own. A short pause has none, and
// counts as isolated if the server is unreachable both before and after it.
func (t *Timeline) isIsolatedAt(server int, at time.Duration) bool {
	home := &t.servers[server]
	if downtime, isDown := home.down.findInterval(at); isDown {
		return t.isShortPause(server, downtime) && !home.reachable.contains(downtime.start-1) && !home.reachable.contains(downtime.end)
	}
	return !home.reachable.contains(at)
}

// getProtectedInterval returns the latest interval in which P6 entitles it to stay on the rosters.
// After a lapse, the home server has the catch-up allowance to say whether the membership survived.
func (m *membership) getProtectedInterval(timeline *Timeline, now time.Duration) interval {
	start, _ := timeline.getPath(m.home, m.home).settled.findFirst(m.lapseEndedAt+catchUpAllowance, never)
	// Only a device that is there by then learns whether its join survived a disk loss.
	if loss, isFound := timeline.findDiskLoss(m.home, m.listedAtHomeAt); isFound && loss.start <= m.lapseEndedAt {
		reachable := &timeline.servers[m.home].reachableSettled
		start, _ = reachable.findFirst(start, never)
		if !m.device.isOnline(m.lapseEndedAt, start) {
			// An interruption restarts the allowance.
			start, isFound = reachable.findFirst(max(start, m.device.resumedAt.load()+catchUpAllowance), m.device.stoppedAt.load())
			if !isFound {
				start = never
			}
		}
		// Without a receipt the device may repeat its join, which waits for a server of the room.
		if m.joinAcknowledgedAt.load() == never {
			start = never
		}
	}
	return interval{start, min(m.dismissedAt, m.leftAt.load(), m.findLapse(timeline, now))}
}

func (m *membership) isProtected(timeline *Timeline, now time.Duration) bool {
	protected := m.getProtectedInterval(timeline, now)
	return protected.start <= now && now < protected.end
}

// isLeave reports whether a removal from a roster is final.
func isLeave(reason pb.LeaveReason) bool {
	return reason != pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED && reason != pb.LeaveReason_LEAVE_REASON_OUT_OF_VIEW
}

// isModeration reports whether a server can remove a member for this reason before the member's
// home server has heard of it.
func isModeration(reason pb.LeaveReason) bool {
	return reason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM ||
		reason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL ||
		reason == pb.LeaveReason_LEAVE_REASON_CALL_ENDED
}
