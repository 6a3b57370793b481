package check

import (
	"cmp"
	"slices"
	"time"
)

// mirrorCount is how many servers hold a copy of each server's log: those that follow it by name.
const mirrorCount = 2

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
		for offset := range min(mirrorCount, count-1) {
			t.servers[number].mirrors = append(t.servers[number].mirrors, order[(index+1+offset)%count])
		}
	}
}

// findDiskLoss returns the server's first wipe or rollback that ends after since.
func (t *Timeline) findDiskLoss(server int, since time.Duration) (interval, bool) {
	first := interval{never, never}
	for _, loss := range t.servers[server].diskLosses {
		if loss.end > since && loss.start < first.start {
			first = loss
		}
	}
	return first, first.start != never
}

// hasConcurrentDiskLoss reports whether, after since, the server and another one lost their disks
// too close together for either to restore its copies.
func (t *Timeline) hasConcurrentDiskLoss(server int, since time.Duration) bool {
	for _, loss := range t.servers[server].diskLosses {
		for other := range t.servers {
			otherLoss, isFound := t.findDiskLoss(other, loss.start-catchUpAllowance)
			if isFound && other != server && loss.end > since && otherLoss.start < loss.end+catchUpAllowance {
				return true
			}
		}
	}
	return false
}

// mayAnswerWithoutJoin reports whether, after a disk loss between since and now, the server may serve
// before it has reached a copy of a join. A rolled-back server waits for no mirror, and a wiped one for
// either, which may be one that missed the join.
func (t *Timeline) mayAnswerWithoutJoin(server int, requestedAt, since, now time.Duration) bool {
	return slices.ContainsFunc(t.faults, func(fault Fault) bool {
		if !fault.losesDisk() || fault.End <= since || fault.Start > now || !slices.Contains(fault.Servers, server) {
			return false
		}
		downtime, _ := t.servers[server].down.findInterval(fault.Start)
		hasOlderSource := fault.Kind == Rollback
		for _, mirror := range t.servers[server].mirrors {
			path := t.getPath(server, mirror)
			if _, hasCaughtUp := path.settled.findFirst(requestedAt, downtime.start); !hasCaughtUp && !path.connected.covers(requestedAt, downtime.start-1) {
				hasOlderSource = true
			} else if path.connected.covers(downtime.end, downtime.end+catchUpAllowance) {
				return false
			}
		}
		return hasOlderSource
	})
}

// wasKilledSince reports whether the server's process ended between since and now.
func (t *Timeline) wasKilledSince(server int, since, now time.Duration) bool {
	return slices.ContainsFunc(t.faults, func(fault Fault) bool {
		return fault.stopsServer() && fault.Kind != Pause && since <= fault.Start && fault.Start <= now && slices.Contains(fault.Servers, server)
	})
}

// extendRestoreAllowances begins the allowance of a server without a database when it can reach a
// mirror, since it must not answer before it has caught up. A rollback that follows a wipe may restore
// the empty directory.
func (t *Timeline) extendRestoreAllowances() {
	for _, fault := range t.faults {
		for _, number := range fault.Servers {
			isEarlierWipe := func(other Fault) bool {
				return other.Kind == Wipe && other.Start <= fault.Start && slices.Contains(other.Servers, number)
			}
			if !fault.losesDisk() || !slices.ContainsFunc(t.faults, isEarlierWipe) {
				continue
			}
			server := &t.servers[number]
			restoring := interval{fault.Start, server.mirrorConnected.findSpanEnd(fault.End, catchUpAllowance)}
			server.reachableSettled.remove(restoring)
			for other := range t.servers {
				t.getPath(number, other).settled.remove(restoring)
				t.getPath(other, number).settled.remove(restoring)
				t.getPath(other, number).expired.remove(restoring)
			}
		}
	}
}
