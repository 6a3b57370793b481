package check

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

// restore is what the faults say about a server's wait for its mirrors after one disk loss, or one start without a marker.
type restore struct {
	loss Fault
	// missingFrom is the start of the writes that the disk may lack.
	missingFrom time.Duration
	// window lasts from when the server can know of the loss until it has had its allowance with each mirror, or without
	// a known loss with a read quorum. It may be empty.
	window interval
}

// reachabilityEpoch is an interval in which data can flow from server a to server b if reaches[a][b].
type reachabilityEpoch struct {
	interval
	reaches [][]bool
}

// excusableSet is an intervalSet without the times at which a server waits for its mirrors. Reading it needs no lock.
type excusableSet struct {
	planned intervalSet
	// remaining is nil while nothing is excused.
	remaining atomic.Pointer[intervalSet]
}

func (s *excusableSet) load() intervalSet {
	if remaining := s.remaining.Load(); remaining != nil {
		return *remaining
	}
	return s.planned
}

func (s *excusableSet) setExcused(excused []interval) {
	remaining := s.planned
	for _, gap := range excused {
		remaining.remove(gap)
	}
	s.remaining.Store(&remaining)
}

func (s *excusableSet) contains(at time.Duration) bool       { return s.load().contains(at) }
func (s *excusableSet) covers(start, end time.Duration) bool { return s.load().covers(start, end) }
func (s *excusableSet) findFirst(start, end time.Duration) (time.Duration, bool) {
	return s.load().findFirst(start, end)
}

func (b *timelineBuilder) addRestores() {
	t := b.timeline
	for number, quorumWaits := range t.listQuorumWaits() {
		server := &t.servers[number]
		server.isServingFrom = map[time.Duration]bool{}
		var markedLosses []restore
		for _, loss := range server.diskLosses {
			downtime, _ := server.down.findInterval(loss.Start)
			hasMarker := !slices.ContainsFunc(quorumWaits, func(r restore) bool { return r.window.start < downtime.end && loss.Start < r.window.end })
			server.restores = append(server.restores, b.findRestore(number, loss, hasMarker))
			if !hasMarker && !slices.ContainsFunc(quorumWaits, func(r restore) bool { return downtime.start <= r.loss.Start && r.loss.Start < downtime.end }) {
				// An earlier reboot's wait may have ended before its window did, and the marker then shows this loss.
				markedLosses = append(markedLosses, b.findRestore(number, loss, true))
			}
		}
		server.restores = slices.Concat(server.restores, markedLosses, quorumWaits)
	}
	for number := range t.servers {
		if len(t.servers[number].restores) > 0 {
			t.excuseWaits(number)
		}
	}
}

// listQuorumWaits returns each server's waits for a read quorum.
func (t *Timeline) listQuorumWaits() [][]restore {
	waits := make([][]restore, len(t.servers))
	for number := range t.servers {
		for _, fault := range t.faults {
			if t.isReboot(number, fault) {
				waits[number] = append(waits[number], restore{loss: fault, window: interval{fault.Start, t.findQuorumTime(number, fault, waits[number])}})
			}
		}
	}
	return waits
}

func (t *Timeline) isReboot(number int, fault Fault) bool {
	return slices.Contains(fault.Servers, number) && (fault.LosesMarker || lacksNodeMarker(t.nodeFaults, number, fault))
}

// findConfirmationTime returns when, after the reboot of mirror, the server has had its allowance with it while serving.
// waits are the server's earlier waits for a read quorum.
func (t *Timeline) findConfirmationTime(number, mirror int, reboot Fault, waits []restore) time.Duration {
	waits = slices.Clone(waits)
	for _, loss := range t.servers[number].diskLosses {
		waits = append(waits, restore{window: interval{loss.Start, t.findAllHeardTime(number, loss)}})
	}
	slices.SortFunc(waits, func(a, b restore) int { return cmp.Compare(a.window.start, b.window.start) })
	path := t.getPath(number, mirror)
	confirmedAt := path.connected.findSpanEnd(reboot.End, catchUpAllowance)
	for _, wait := range waits {
		if wait.window.start < confirmedAt && confirmedAt < wait.window.end {
			confirmedAt = path.connected.findSpanEnd(wait.window.end-catchUpAllowance, catchUpAllowance)
		}
	}
	return confirmedAt
}

// findQuorumTime returns when, after stop, the server has had its allowance with mirrors that must include one with each mirrored
// ban and leave. A mirror that has lost its disk or has rebooted counts only if the server has refilled or confirmed its copy
// before stop. Otherwise it counts only together with all the others.
func (t *Timeline) findQuorumTime(number int, stop Fault, waits []restore) time.Duration {
	server, allHeardAt := &t.servers[number], stop.End
	var heardTimes []time.Duration
	for _, mirror := range server.mirrors {
		path := t.getPath(number, mirror)
		heardAt := path.connected.findSpanEnd(stop.End, catchUpAllowance)
		allHeardAt = max(allHeardAt, heardAt)
		isUnproven := slices.ContainsFunc(t.faults, func(fault Fault) bool {
			return fault.Start < heardAt && t.isReboot(mirror, fault) && t.findConfirmationTime(number, mirror, fault, waits) > stop.Start
		})
		if !isUnproven && !slices.ContainsFunc(t.servers[mirror].diskLosses, func(loss Fault) bool {
			restoredAt := t.findAllHeardTime(mirror, loss)
			return loss.Start < heardAt && (restoredAt >= stop.Start || path.connected.findSpanEnd(restoredAt-catchUpAllowance, catchUpAllowance) > stop.Start)
		}) {
			heardTimes = append(heardTimes, heardAt)
		}
	}
	slices.Sort(heardTimes)
	if index := len(server.mirrors) - server.writeQuorum; index < len(heardTimes) {
		return min(heardTimes[index], allHeardAt)
	}
	return allHeardAt
}

// findAllHeardTime returns when, after loss, the server has had its allowance with each mirror.
func (t *Timeline) findAllHeardTime(number int, loss Fault) time.Duration {
	heardAt := loss.End
	for _, mirror := range t.servers[number].mirrors {
		heardAt = max(heardAt, t.getPath(number, mirror).connected.findSpanEnd(loss.End, catchUpAllowance))
	}
	return heardAt
}

// findRestore counts a rollback as known from the start if the server has its marker then.
func (b *timelineBuilder) findRestore(number int, loss Fault, hasMarker bool) restore {
	server, copiedAt := &b.timeline.servers[number], loss.Start-loss.Age
	found := restore{loss: loss, missingFrom: copiedAt, window: interval{loss.Start, b.timeline.findAllHeardTime(number, loss)}}
	isKnown := loss.Kind == Wipe || hasMarker
	// A copy from before the end of an earlier restore lacks those writes too, and may be marked as old.
	for _, earlier := range server.restores {
		if earlier.loss.Start <= copiedAt && copiedAt < earlier.window.end {
			found.missingFrom = min(found.missingFrom, earlier.missingFrom)
			isKnown = isKnown || earlier.window.start <= copiedAt
		}
	}
	if !isKnown {
		found.window.start = b.findEvidence(number, found)
	}
	return found
}

// findEvidence returns when the server first reaches another that may hold one of its missing writes, or never.
func (b *timelineBuilder) findEvidence(number int, r restore) time.Duration {
	servers := b.timeline.servers
	mayHold, mayHaveHeld := make([]bool, len(servers)), make([]bool, len(servers))
	for _, epoch := range b.epochs {
		if epoch.end <= r.missingFrom {
			continue
		}
		for other := range servers {
			for _, loss := range servers[other].diskLosses {
				if loss.Start == epoch.start {
					mayHold[other] = loss.Kind == Rollback && mayHaveHeld[other]
				}
			}
		}
		mayHold[number] = epoch.start < r.loss.Start
		for source := range servers {
			for target := range servers {
				if mayHold[source] && epoch.reaches[source][target] && target != number {
					mayHold[target], mayHaveHeld[target] = true, true
				}
			}
		}
		for other := range servers {
			if epoch.start >= r.loss.End && mayHold[other] && epoch.reaches[other][number] && epoch.reaches[number][other] {
				return epoch.start
			}
		}
	}
	return never
}

// recordServing notes that the server's roster stream opened or broke. It needs c.mutex.
func (c *Call) recordServing(now time.Duration, number int, isServing bool) {
	t, server := c.timeline, &c.timeline.servers[number]
	if len(server.restores) == 0 {
		return
	}
	t.restoreMutex.Lock()
	defer t.restoreMutex.Unlock()
	// Every call that uses the server reports the same event.
	if wasServing, isKnown := server.isServingFrom[now]; !isKnown || wasServing != isServing {
		server.isServingFrom[now] = isServing
		t.excuseWaits(number)
	}
	c.invalidateSettledSet()
}

// listWaits returns the parts of the server's restore windows in which it is unready, or began to serve under 10 s ago.
func (t *Timeline) listWaits(number int) (waits []interval) {
	server := &t.servers[number]
	times := append(slices.Sorted(maps.Keys(server.isServingFrom)), never)
	for _, r := range server.restores {
		var wait intervalSet
		wait.add(r.window.start, r.window.end)
		for index, openedAt := range times {
			if !server.isServingFrom[openedAt] || openedAt < r.loss.End {
				continue
			}
			// Only a server that served without knowing of the loss may become unready again.
			serving := interval{openedAt + catchUpAllowance, never}
			if r.window.start != r.loss.Start {
				serving.end = min(times[index+1], t.findNextKill(number, openedAt))
			}
			if serving.start < serving.end {
				wait.remove(serving)
			}
		}
		waits = append(waits, wait...)
	}
	return waits
}

// excuseWaits updates the sets that concern the server.
func (t *Timeline) excuseWaits(number int) {
	waits := t.listWaits(number)
	t.servers[number].reachableSettled.setExcused(waits)
	for other := range t.servers {
		pairWaits := slices.Concat(waits, t.listWaits(other))
		t.getPath(number, other).settled.setExcused(pairWaits)
		t.getPath(other, number).settled.setExcused(pairWaits)
		t.getPath(other, number).expired.setExcused(waits)
	}
}
