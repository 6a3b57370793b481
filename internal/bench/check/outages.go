package check

import (
	"cmp"
	"slices"
	"time"
)

// assignMirrors gives each server the three that follow it by name, and a write quorum of two.
func (t *Timeline) assignMirrors(names []string) {
	count := len(t.servers)
	order := make([]int, count)
	for number := range order {
		order[number] = number
	}
	if names != nil {
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(names[a], names[b]) })
	}
	for index, number := range order {
		const mirrorCount, writeQuorum = 3, 2
		t.servers[number].writeQuorum = min(writeQuorum, count-1)
		for offset := range min(mirrorCount, count-1) {
			t.servers[number].mirrors = append(t.servers[number].mirrors, order[(index+1+offset)%count])
		}
	}
}

// findDiskLoss returns the server's first wipe or rollback that ends after since.
func (t *Timeline) findDiskLoss(server int, since time.Duration) (interval, bool) {
	for _, loss := range t.servers[server].diskLosses {
		if loss.End > since {
			return interval{loss.Start, loss.End}, true
		}
	}
	return interval{}, false
}

// listDiskLosses returns the wipes and rollbacks, begun by now, that may have taken from the server's
// disk what it had at writtenAt.
func (t *Timeline) listDiskLosses(server int, writtenAt, now time.Duration) (losses []Fault) {
	for _, fault := range t.servers[server].diskLosses {
		isInCopy := fault.Kind == Rollback && writtenAt < fault.Start-fault.Age && len(losses) == 0
		if writtenAt < fault.End && fault.Start <= now && !isInCopy {
			losses = append(losses, fault)
		}
	}
	return losses
}

// HasDiskLoss reports whether a wipe or rollback, begun by now, may have taken from the server's disk what it had at writtenAt.
func (t *Timeline) HasDiskLoss(server int, writtenAt, now time.Duration) bool {
	return len(t.listDiskLosses(server, writtenAt, now)) > 0
}

// hasCaughtUp reports whether the mirror must have, when the server's downtime ends, what the server
// had at writtenAt.
func (t *Timeline) hasCaughtUp(server, mirror int, writtenAt time.Duration, downtime interval) bool {
	path := t.getPath(server, mirror)
	copiedAt, isFound := path.settled.findFirst(writtenAt+replicationLimit, downtime.start)
	if !isFound {
		return false
	}
	losses := t.listDiskLosses(mirror, copiedAt, path.connected.findSpanEnd(downtime.end, catchUpAllowance)-1)
	return len(losses) == 0 || t.hasCaughtUp(server, mirror, losses[0].End, downtime)
}

// hasLostDiskConcurrently reports whether the mirror lost its disk too close to the server's downtime
// for either to restore the other's copy of what was written at writtenAt.
func (t *Timeline) hasLostDiskConcurrently(server, mirror int, writtenAt time.Duration, downtime interval) bool {
	connected := t.getPath(server, mirror).connected
	return slices.ContainsFunc(t.servers[mirror].diskLosses, func(loss Fault) bool {
		return writtenAt < loss.End && connected.findSpanEnd(min(loss.End, downtime.end), catchUpAllowance) > max(loss.Start, downtime.start)
	})
}

// mayHaveLostEvent reports whether faults may by now have destroyed every copy of an event, which copyCount mirrors had at its receipt.
func (t *Timeline) mayHaveLostEvent(server int, writtenAt time.Duration, copyCount int, now time.Duration) bool {
	return slices.ContainsFunc(t.listDiskLosses(server, writtenAt, now), func(loss Fault) bool {
		downtime, _ := t.servers[server].down.findInterval(loss.Start)
		lostCount := 0
		for _, mirror := range t.servers[server].mirrors {
			if t.hasCaughtUp(server, mirror, writtenAt, downtime) {
				return false
			}
			if t.hasLostDiskConcurrently(server, mirror, writtenAt, downtime) {
				lostCount++
			}
		}
		return lostCount >= copyCount
	})
}

// mayAnswerWithoutJoin reports whether, after the loss, m's home server may serve before it has reached
// a copy of m's join. A rolled-back server waits only for a read quorum, which
// may have missed the join. It needs Call.mutex.
func (m *membership) mayAnswerWithoutJoin(t *Timeline, loss Fault) bool {
	downtime, _ := t.servers[m.home].down.findInterval(loss.Start)
	isConnectedAfterwards := func(holder int) bool {
		return t.getPath(m.home, holder).connected.covers(downtime.end, downtime.end+catchUpAllowance)
	}
	for slot, view := range m.views {
		holder := m.device.call.servers[slot]
		_, hasLostDisk := t.findDiskLoss(holder.number, m.requestedAt)
		if loss.Kind == Rollback && view.firstAddedAt < downtime.start && holder.isInRoom() && !hasLostDisk && isConnectedAfterwards(holder.number) {
			return false
		}
	}
	mirrors := t.servers[m.home].mirrors
	isReceiptValid := m.isJoinMirrored && !slices.ContainsFunc(mirrors, func(mirror int) bool {
		return t.hasLostDiskConcurrently(m.home, mirror, m.requestedAt, downtime)
	})
	hasOlderSource := loss.Kind == Rollback || len(mirrors) == 0
	for _, mirror := range mirrors {
		wasPushed := isReceiptValid && t.getPath(m.home, mirror).connected.covers(m.requestedAt, downtime.start-1)
		if !wasPushed && !t.hasCaughtUp(m.home, mirror, m.joinAcknowledgedAt.load(), downtime) {
			hasOlderSource = true
		} else if isConnectedAfterwards(mirror) {
			return false
		}
	}
	return hasOlderSource
}

// mayHaveLostRoom reports whether a disk loss by now may have taken the server's entry into the room,
// with no mirror at hand that must have it.
func (s *roomServer) mayHaveLostRoom(t *Timeline, now time.Duration) bool {
	return slices.ContainsFunc(t.listDiskLosses(s.number, s.enteredAt, now), func(loss Fault) bool {
		downtime, _ := t.servers[s.number].down.findInterval(loss.Start)
		canRestore := func(mirror int) bool {
			_, isSettled := t.getPath(s.number, mirror).settled.findFirst(downtime.end, now+1)
			return isSettled && t.hasCaughtUp(s.number, mirror, s.enteredAt, downtime)
		}
		return loss.End > s.listedAt && !slices.ContainsFunc(t.servers[s.number].mirrors, canRestore)
	})
}

// mayHaveLostEntry reports whether faults may have destroyed every copy of the server's entry into the room
// and of all its later events: its own, its mirrors' and those of the room's servers. It needs c.mutex.
func (c *Call) mayHaveLostEntry(server *roomServer, now time.Duration) bool {
	hasLostDisk := func(holder *roomServer, writtenAt time.Duration) bool {
		return len(c.timeline.listDiskLosses(holder.number, writtenAt, now)) > 0
	}
	isKept := func(r receipt) bool { return r.server == server.number && !c.isLossExcused(r) }
	if server.number == c.options.CreatorServer || !hasLostDisk(server, server.enteredAt) || slices.ContainsFunc(c.receipts, isKept) {
		return false
	}
	for _, m := range c.listMemberships() {
		for slot, view := range m.views {
			if m.home == server.number && view.firstAddedAt != never && !hasLostDisk(c.servers[slot], view.firstAddedAt) {
				return false
			}
		}
	}
	return true
}

// wasKilledSince reports whether the server's process ended between since and now.
func (t *Timeline) wasKilledSince(server int, since, now time.Duration) bool {
	killedAt := t.findNextKill(server, since)
	return killedAt != never && killedAt <= now
}

// findNextKill returns when the server's process first ends at since or later, or never.
func (t *Timeline) findNextKill(server int, since time.Duration) time.Duration {
	for _, fault := range t.faults {
		if fault.stopsServer() && fault.Kind != Pause && since <= fault.Start && slices.Contains(fault.Servers, server) {
			return fault.Start
		}
	}
	return never
}

// mayFindDiskLoss reports whether, after the downtime, a mirror may show the server a wipe or rollback
// that it has not recovered from yet.
func (t *Timeline) mayFindDiskLoss(server int, downtime interval) bool {
	for _, mirror := range t.servers[server].mirrors {
		for _, loss := range t.servers[server].diskLosses {
			if _, hasReplayed := t.getPath(server, mirror).settled.findFirst(loss.End, downtime.start); loss.End <= downtime.end && !hasReplayed {
				return true
			}
		}
	}
	return false
}

// mayHearNewPeer reports whether, during period, data can reach the server from one with which it has not been settled since a disk loss.
func (t *Timeline) mayHearNewPeer(server int, period interval) bool {
	for peer := range t.servers {
		path := t.getPath(peer, server)
		if _, isReached := path.reached.findFirst(period.start, period.end); isReached && peer != server && slices.ContainsFunc(t.servers[server].diskLosses, func(loss Fault) bool {
			_, wasSettled := path.settled.findFirst(loss.End, period.start+catchUpAllowance)
			return loss.End < period.end && !wasSettled
		}) {
			return true
		}
	}
	return false
}
