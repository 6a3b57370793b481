package check

import (
	"bytes"
	"slices"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// FinalState is what GetRoster and ListRoomEvents returned on one server at the end of the run.
type FinalState struct {
	Members  []MembershipID
	Heads    [][]byte
	EventIDs [][]byte
}

// RecordFinalRead must precede each read of the final states. They need not show what is acknowledged later.
func (c *Call) RecordFinalRead(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.finalReadAt = now
}

// IsFinalReadOutdated reports whether an event was acknowledged after the latest read began.
func (c *Call) IsFinalReadOutdated() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.receipts, func(r receipt) bool { return r.at > c.finalReadAt })
}

// Finish checks every state that is still open, compares the final states, which are keyed by
// server, and returns the report. Call it once, before the devices are closed.
func (c *Call) Finish(now time.Duration, states map[int]FinalState) *Report {
	c.mutex.Lock()
	devices := slices.Clone(c.devices)
	c.mutex.Unlock()
	for _, d := range devices {
		d.changeAttachment(now, func() {
			d.checkRejoin(now)
			d.checkShedJoin(now)
			if m := d.current.Load(); m != nil && m.isRejoin && !m.isAdmitted && m.endedAt.load() == never {
				d.checkMissingRoster(m, m.requestedAt, now, true)
			}
			d.countUnrequestedJoin(now, never)
		})
		c.releaseMembership(d.current.Load(), now, never)
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checkAllViews(now)
	for _, server := range c.servers {
		c.closeStreamGap(server, now)
	}
	servers := c.checkFinalStates(now, states)
	c.checkReceipts(now, servers, states)
	for _, m := range c.listMemberships() {
		c.measureMembership(m, now)
	}
	c.measureHeals(now)

	report := &Report{}
	report.Merge(&c.report)
	for _, promise := range Promises {
		report.Violations[promise] += 0
		report.Checks[promise] += 0
	}
	for _, d := range devices {
		d.counters.export(report)
	}
	c.exportJoinSamples(report)
	c.exportViolations(report)
	return report
}

func (d *deviceCounters) export(report *Report) {
	report.Checks[P3] += d.rosterChecks.Load()
	report.Checks[P4] += d.lockoutChecks.Load()
	report.Checks[P5] += d.decryptabilityChecks.Load()
	report.Checks[P7] += d.secrecyChecks.Load()
	report.Checks[P8] += d.nodeLossChecks.Load()
	report.KeyDeliveryCount += d.keyDeliveries.Load()
	report.CappedMissingKeyCount += d.cappedMissingKeys.Load()
	report.Frames.add(d.frames.load())
	report.SettledFrames.add(d.settledFrames.load())
}

// checkFinalStates compares rosters and heads, and returns the room's servers that have a state.
func (c *Call) checkFinalStates(now time.Duration, states map[int]FinalState) []int {
	var servers []int
	for _, server := range c.listRoomServers() {
		state, isFound := states[server]
		if !isFound && c.getServer(server).enteredAt > c.finalReadAt {
			continue
		}
		c.report.Checks[P3]++
		if !isFound {
			c.violations.add(RuleRosterUnavailable, now, nil, "server %d returned no final state", server)
			continue
		}
		servers = append(servers, server)
		c.checkDueChanges(now, c.getServer(server), state)
		first := states[servers[0]]
		if id, isFound := findDifference(first.Members, state.Members); isFound {
			c.violations.add(RuleFinalRostersDiffer, now, c.findMembership(id),
				"the final rosters of servers %d and %d have %d and %d members, and only one has %x",
				servers[0], server, len(first.Members), len(state.Members), id[:4])
		}
		if !slices.EqualFunc(first.Heads, state.Heads, bytes.Equal) {
			c.violations.add(RuleFinalHeadsDiffer, now, nil,
				"servers %d and %d end with different heads (%d and %d of them)",
				servers[0], server, len(first.Heads), len(state.Heads))
		}
	}
	return servers
}

// checkDueChanges judges by the server's final roster the devices' changes that its stream had yet to show.
func (c *Call) checkDueChanges(now time.Duration, server *roomServer, state FinalState) {
	for _, m := range c.listMemberships() {
		view := m.getView(server.slot)
		if view.changeDueAt-agreementLimit+watchDelay < min(now, c.finalReadAt) && slices.Contains(state.Members, m.id) == view.isPresent {
			c.reportMissingChange(now, server, m)
		}
	}
}

// findDifference returns an ID that occurs more often in one list than in the other.
func findDifference(a, b []MembershipID) (MembershipID, bool) {
	balance := make(map[MembershipID]int, len(a))
	for _, id := range a {
		balance[id]++
	}
	for _, id := range b {
		balance[id]--
	}
	for _, id := range slices.Concat(a, b) {
		if balance[id] != 0 {
			return id, true
		}
	}
	return MembershipID{}, false
}

// checkReceipts checks that every acknowledged event is in the history of each of the servers.
func (c *Call) checkReceipts(now time.Duration, servers []int, states map[int]FinalState) {
	holders := make(map[string]*bitset, len(c.receipts))
	receipts := slices.DeleteFunc(slices.Clone(c.receipts), func(r receipt) bool {
		isRepeated := holders[r.eventID] != nil
		holders[r.eventID] = new(bitset)
		return isRepeated && r.subject != nil // The repetition of a ban can promise more copies.
	})
	for _, server := range servers {
		for _, eventID := range states[server].EventIDs {
			if found := holders[string(eventID)]; found != nil {
				found.add(server)
			}
		}
	}
	for _, r := range receipts {
		found := *holders[r.eventID]
		if len(found) == 0 && c.isLossExcused(r) && !c.hasShownCopy(r) {
			c.report.ExcusedLostEventCount++
			continue
		}
		if c.getServer(r.server).hasLostEntry {
			c.violations.add(RuleRosterUnavailable, now, r.subject, "server %d is not in the room, although its event %.4x has survived", r.server, r.eventID)
		}
		for _, server := range servers {
			rule, dueAt := RuleEventMissing, r.at
			if server == r.server {
				rule, dueAt = RuleEventNotDurable, min(r.at, r.sightedAt)
			}
			if dueAt > c.finalReadAt {
				continue
			}
			c.report.Checks[rule.getPromise()]++
			if !found.contains(server) {
				c.violations.add(rule, now, r.subject,
					"server %d lacks event %.4x, which server %d acknowledged at %v (with %d copies on mirrors)",
					server, r.eventID, r.server, seconds(r.at), r.copyCount)
			}
		}
	}
}

// isLossExcused reports whether faults may have destroyed every copy of the event.
func (c *Call) isLossExcused(r receipt) bool {
	// A receipt that arrives within a second of an isolation's end may have been written at its start.
	writtenAt := r.at
	for _, fault := range c.timeline.faults {
		if fault.Kind == Isolate && slices.Contains(fault.Servers, r.server) && fault.End <= r.at && r.at < fault.End+time.Second {
			writtenAt = min(writtenAt, fault.Start)
		}
	}
	// A device that does not read gets its receipt late too.
	if r.subject != nil && r.sightedAt < r.at && r.subject.device.wasInterrupted(r.sightedAt, r.at) {
		writtenAt = min(writtenAt, r.sightedAt)
	}
	return c.timeline.mayHaveLostEvent(r.server, writtenAt, r.copyCount, never) || c.timeline.mayHaveLostEvent(r.server, r.at, r.copyCount, never)
}

// hasShownCopy reports whether another server of the room has shown the event of r before the loss of the acknowledging server's
// disk, and has kept its own. After an earlier loss, it may have shown another event for the same request.
func (c *Call) hasShownCopy(r receipt) bool {
	isCopy := func(holder *roomServer, requestedAt, shownAt time.Duration) bool {
		loss, _ := c.timeline.findDiskLoss(r.server, requestedAt)
		return holder.number != r.server && max(shownAt, r.at) < loss.start && holder.isInRoom() && holder.enteredAt <= shownAt &&
			!c.timeline.HasDiskLoss(holder.number, requestedAt, never) && !c.timeline.HasDiskLoss(holder.number, shownAt, never)
	}
	m := r.subject
	if m == nil {
		for _, u := range c.users {
			isBanCopy := func(s banSighting) bool { return isCopy(c.getServer(s.server), u.banRequestedAt, s.at) }
			if u.lastBan.eventID == r.eventID && slices.ContainsFunc(u.sightings, isBanCopy) {
				return true
			}
		}
		return false
	}
	for slot, view := range m.views {
		if r.isLeave && view.removalReason == pb.LeaveReason_LEAVE_REASON_HANG_UP && isCopy(c.servers[slot], m.requestedAt, view.changedAt) ||
			!r.isLeave && r.at == m.joinAcknowledgedAt.load() && isCopy(c.servers[slot], m.requestedAt, view.firstAddedAt) {
			return true
		}
	}
	return false
}
