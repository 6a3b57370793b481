package check

import (
	"slices"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// roomServer is a server that is, was or may soon be in the room. Call.mutex guards it.
type roomServer struct {
	number int
	slot   int // in Call.servers
	// userCount counts its users that have an acknowledged join and are not banned.
	userCount int
	enteredAt time.Duration
	// listedAt is when it last added a member, or had one in a snapshot.
	listedAt time.Duration
	// hasExited is set from the ban of its last user until it enters again.
	hasExited bool
	// hasLostEntry is set from the loss of every copy of its entry until it lists a member or acknowledges a join.
	hasLostEntry bool
	// streamBrokeAt is never while its roster is observed.
	streamBrokeAt time.Duration
	// gapEndedAt is when its stream last began with a snapshot.
	gapEndedAt time.Duration
	counts     countHistory
}

func (s *roomServer) isInRoom() bool    { return s.userCount > 0 && !s.hasLostEntry }
func (s *roomServer) isCheckable() bool { return s.isInRoom() && s.streamBrokeAt == never }

func (s *roomServer) restoreEntry(now time.Duration) {
	if s.hasLostEntry {
		s.enteredAt, s.hasLostEntry = now, false
	}
}

func (c *Call) getServer(number int) *roomServer {
	for _, server := range c.servers {
		if server.number == number {
			return server
		}
	}
	server := &roomServer{number: number, slot: len(c.servers), enteredAt: never, streamBrokeAt: never}
	c.servers = append(c.servers, server)
	return server
}

// RecordServerChange records one RosterChange of the server's WatchRosters stream. Every stream
// counts as open, with an empty roster, at time 0. The change is known to have taken at least delay to
// arrive, which only the rule against ghosts allows for.
func (c *Call) RecordServerChange(now, delay time.Duration, number int, id MembershipID, reason pb.LeaveReason) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	server, m := c.getServer(number), c.findServerMember(now, number, id)
	if m == nil {
		return
	}
	c.checkViews(m, now)
	if reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
		c.addToServer(now, delay, server, m)
	} else {
		c.removeFromServer(now, server, m, reason)
	}
}

// RecordServerStreamBreak records that the server's roster is unknown until its next snapshot.
func (c *Call) RecordServerStreamBreak(now time.Duration, number int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if server := c.getServer(number); server.streamBrokeAt == never {
		c.checkAllViews(now)
		server.streamBrokeAt = now
		c.recordServing(now, number, false)
	}
}

// RecordServerSnapshot records the call's part of a stream's first response. After a break, every
// call that uses the server needs it, even if its part is empty.
func (c *Call) RecordServerSnapshot(now, delay time.Duration, number int, members []MembershipID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	server := c.getServer(number)
	c.checkAllViews(now)
	c.closeStreamGap(server, now)
	server.gapEndedAt = now
	c.recordServing(now, number, true)

	var listed bitset
	for _, id := range members {
		if m := c.findServerMember(now, number, id); m != nil {
			listed.add(m.index)
			c.addToServer(now, delay, server, m)
		}
	}
	for _, m := range c.listMemberships() {
		if !listed.contains(m.index) && m.getView(server.slot).isPresent {
			c.removeFromServer(now, server, m, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
		}
	}
	if len(members) == 0 && c.mayHaveLostEntry(server, now) {
		server.hasLostEntry = true
	}
}

func (c *Call) findServerMember(now time.Duration, server int, id MembershipID) *membership {
	m := c.findMembership(id)
	if m == nil {
		c.violations.add(RuleUnknownMember, now, nil, "server %d lists %x, which no device requested", server, id[:4])
	}
	return m
}

func (c *Call) addToServer(now, delay time.Duration, server *roomServer, m *membership) {
	server.restoreEntry(now)
	server.listedAt = now
	if server.number == m.home {
		m.firstListedAtHomeAt, m.listedAtHomeAt = min(m.firstListedAtHomeAt, now), now
	}
	if m.getView(server.slot).isPresent {
		return
	}
	c.report.Checks[P3]++
	leftAt, path, view := m.leftAt.load(), c.timeline.getPath(m.home, server.number), m.getView(server.slot)
	switch {
	case view.droppedAt != never:
		c.violations.add(RuleMemberReturned, now, m, "server %d added %v again after its leave", server.number, m)
	case now-delay > leftAt+ghostLimit && (path.connected.contains(now) && !c.isSecondHand(m, server, now) || server.mustHoldLeave(c.timeline, m, now-delay)):
		c.violations.add(RuleGhost, now, m,
			"server %d added %v at %v, whose leave was recorded at %v", server.number, m, seconds(now-delay), seconds(leftAt))
	}
	server.countChange(&c.options, now, 1, 0)
	view.isPresent, view.isReported, view.changeDueAt = true, false, never
	view.firstAddedAt, view.changedAt = min(view.firstAddedAt, now), now
}

// mustHoldLeave reports whether the server has m's leave at a time: it has shown the leave, or was settled with the home server
// when P1 or P3 required it to have it, and has kept its disk since.
func (s *roomServer) mustHoldLeave(timeline *Timeline, m *membership, at time.Duration) bool {
	dueAt := min(m.leaveAcknowledgedAt+replicationLimit, m.leftAt.load()+agreementLimit)
	heldAt, isHeld := timeline.getPath(m.home, s.number).settled.findFirst(max(dueAt, s.enteredAt+agreementLimit), at)
	if view := m.getView(s.slot); view.droppedAt != never && !view.isPresent && view.changedAt <= at {
		return true
	}
	return isHeld && s.isInRoom() && !timeline.HasDiskLoss(s.number, min(heldAt, m.leftAt.load()), at)
}

// isSecondHand reports whether the server may add m at now on the word of a third server. A server that cannot reach
// the home server must agree with one that missed the leave, and it cannot know of a heal before a link is up. A home
// server that lost the leave needs its allowance to find that the device is gone.
func (c *Call) isSecondHand(m *membership, server *roomServer, now time.Duration) bool {
	path := c.timeline.getPath(m.home, server.number)
	isRecoveringLeave := !path.settled.contains(now) && c.mayHaveLostLeave(m, now)
	return (isRecoveringLeave || !path.connected.covers(now-ghostLimit, now)) && c.isShownElsewhere(m, server, now)
}

// mayHaveLostLeave reports whether, by now, m's home server may have lost its leave before any mirror had it.
func (c *Call) mayHaveLostLeave(m *membership, now time.Duration) bool {
	leftAt := m.leftAt.load()
	return leftAt < now && c.timeline.mayHaveLostEvent(m.home, leftAt, 0, now)
}

// isShownElsewhere reports whether m is, or until ghostLimit ago was, on the roster of a third server
// that has itself been cut off from the home server since the leave.
func (c *Call) isShownElsewhere(m *membership, server *roomServer, now time.Duration) bool {
	return slices.ContainsFunc(c.servers, func(other *roomServer) bool {
		view := m.getView(other.slot)
		isBehind := !c.timeline.getPath(m.home, other.number).connected.covers(m.leftAt.load(), now)
		return other != server && other.number != m.home && isBehind && (view.isPresent || view.changedAt+ghostLimit > now)
	})
}

// removeFromServer takes LEAVE_REASON_UNSPECIFIED for absence from a snapshot.
func (c *Call) removeFromServer(now time.Duration, server *roomServer, m *membership, reason pb.LeaveReason) {
	view := m.getView(server.slot)
	if view.isPresent {
		server.countChange(&c.options, now, 0, 1)
		view.isPresent, view.isReported, view.changedAt, view.changeDueAt = false, false, now, never
	}
	view.removalReason = reason
	isHome := server.number == m.home
	if server.hasExited && !isHome && (reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || !isLeave(reason)) {
		return // A server that leaves the room drops the whole roster.
	}
	switch {
	case reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED:
		// A snapshot gives no reason. For a membership that cannot resume, the reason is its leave,
		// unless the server has lost its join, which a late mirror can still bring back.
		hasLostJoin := func(loss Fault) bool { return loss.End > m.listedAtHomeAt && m.mayAnswerWithoutJoin(c.timeline, loss) }
		if isHome && m.endedAt.load() <= now && !slices.ContainsFunc(c.timeline.listDiskLosses(m.home, m.requestedAt, now), hasLostJoin) {
			m.leftAt.storeMin(now)
		}
	case isLeave(reason):
		// The leave supersedes an addition that the stream withheld.
		view.droppedAt, view.changeDueAt = min(view.droppedAt, now), never
		c.recordLeave(now, m, server.number, reason)
		if banned := c.getUser(m.device.userID); reason == pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM && banned.banRequestedAt <= now {
			banned.sightings = append(banned.sightings, banSighting{server.number, now})
		}
	case c.timeline.getPath(m.home, server.number).settled.contains(now) && m.isProtected(c.timeline, now):
		view.isReported = true
		c.violations.add(RuleWrongfulExpiry, now, m,
			"server %d expired %v, although it is connected to the home server", server.number, m)
	}
}

// closeStreamGap checks that a server whose stream broke served its roster again in time. Only one
// that cannot rule out a lost or old database may stay unready, until it has heard enough mirrors.
func (c *Call) closeStreamGap(server *roomServer, now time.Duration) {
	brokeAt := server.streamBrokeAt
	server.streamBrokeAt = never
	if brokeAt == never || !server.isInRoom() {
		return
	}
	c.report.Checks[P3]++
	c.extendConvergence(server, server, interval{brokeAt, now}, now)
	own := c.timeline.getPath(server.number, server.number)
	at, isOverdue := own.settled.findFirst(max(brokeAt, server.enteredAt)+agreementLimit, now)
	running, isUp := own.connected.findInterval(now)
	switch {
	case isOverdue:
		c.violations.add(RuleRosterUnavailable, at, nil, "server %d served no roster from %v to %v", server.number, seconds(brokeAt), seconds(now))
	case isUp && now > max(brokeAt, server.enteredAt, running.start)+catchUpAllowance:
		c.report.addUnreadyTime(server.number, now-brokeAt)
	}
}

func (c *Call) checkAllViews(now time.Duration) {
	for _, m := range c.listMemberships() {
		c.checkViews(m, now)
	}
}

// checkViews checks m's state on every server since the last check. It must run before that state,
// or the set of checkable servers, changes.
func (c *Call) checkViews(m *membership, now time.Duration) {
	held := interval{m.checkedUntil, now}
	if held.start >= held.end {
		return
	}
	m.checkedUntil = now
	hasPresence, hasAbsence := false, false
	for _, server := range c.servers {
		view := m.getView(server.slot)
		if !server.isCheckable() {
			view.changeDueAt = never
			continue
		}
		if view.changeDueAt < now {
			c.reportMissingChange(view.changeDueAt, server, m)
		}
		hasPresence, hasAbsence = hasPresence || view.isPresent, hasAbsence || !view.isPresent
		if view.isReported {
			continue
		}
		if found := c.findServerViolation(m, server, held); found.rule != "" {
			view.isReported = true
			c.violations.add(found.rule, found.at, m, "server %d %s", server.number, found.describe(m))
		}
	}
	if !hasPresence || !hasAbsence {
		m.divergedAt = never
		return
	}
	m.divergedAt = min(m.divergedAt, held.start)
	c.pairs.checkDisagreements(m, held)
}

func (c *Call) reportMissingChange(at time.Duration, server *roomServer, m *membership) {
	view := m.getView(server.slot)
	c.violations.add(RuleRostersDisagree, at, m,
		"a device of server %d added or removed %v at %v, and the server did not", server.number, m, seconds(view.changeDueAt-agreementLimit))
	view.changeDueAt = never
}

func (c *Call) findServerViolation(m *membership, server *roomServer, held interval) finding {
	view := m.getView(server.slot)
	held.start = max(held.start, server.enteredAt+replicationLimit)
	if !view.isPresent {
		held.start = max(held.start, m.joinAcknowledgedAt.load()+replicationLimit)
		found := c.findOverdueAbsence(m, server.number, held)
		if found.rule != "" && view.removalReason != pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED {
			found.rule = RuleJoinNotReplicated
		}
		return found
	}
	settled := &c.timeline.getPath(m.home, server.number).settled
	if at, isFound := settled.findFirst(max(held.start, m.leaveAcknowledgedAt+replicationLimit), held.end); isFound {
		return finding{RuleLeaveNotReplicated, at, m.leaveAcknowledgedAt}
	}
	found := c.findOverduePresence(m, server.number, held)
	if found.rule == "" && held.start < server.gapEndedAt+catchUpAllowance { // No start's allowance lasts longer.
		found = c.timeline.findSilentPresence(m, server.number, server.gapEndedAt, held)
	}
	if found.rule == "" && m.banRequestedAt.load() != never {
		found = c.findUndoneBan(m, server.number, held)
	}
	return found
}

func (c *Call) checkDisagreement(m *membership, holder, other *roomServer, held interval) {
	presence, absence := &m.views[holder.slot], &m.views[other.slot]
	if presence.isReported || absence.isReported {
		return
	}
	since := max(presence.changedAt, absence.changedAt, holder.enteredAt, other.enteredAt)
	settled := &c.timeline.getPath(holder.number, other.number).settled
	at, isFound := settled.findFirst(max(held.start, since+agreementLimit), held.end)
	if !isFound {
		return
	}
	// The server with the older state is the one that missed a change.
	if presence.changedAt < absence.changedAt {
		presence.isReported = true
	} else {
		absence.isReported = true
	}
	c.violations.add(RuleRostersDisagree, at, m,
		"since %v, server %d has %v and server %d does not", seconds(since), holder.number, m, other.number)
}
