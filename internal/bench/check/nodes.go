package check

import (
	"slices"
	"strings"
	"time"
)

// bootstrapDuration is how long the nodes of a wiped server must all run before they are its voters.
const bootstrapDuration = 2 * time.Second

// NodeFault is the loss of one node of a server that has several. Faults that overlap hit different nodes, or none if no node is left.
type NodeFault struct {
	Kind       FaultKind
	Start, End time.Duration
	Server     int
	// NodeCount is the number of the server's voters.
	NodeCount int
	// ServesOnlyDevices is set if the node is not one of them, so that its loss never costs a majority.
	ServesOnlyDevices bool
	// IsFollower is set if the node is known not to lead.
	IsFollower bool
	// IsPowerLoss is set if the node's machine stops with its process.
	IsPowerLoss bool
	// majorityReturnAt is the end of the last loss of the majority that has kept a wiped node from copying the store.
	majorityReturnAt time.Duration
}

// listVoterFaults returns a copy of faults without those of the nodes that only serve devices.
func listVoterFaults(faults []NodeFault) []NodeFault {
	return slices.DeleteFunc(slices.Clone(faults), func(f NodeFault) bool { return f.ServesOnlyDevices })
}

func (f NodeFault) losesMarker() bool {
	return !f.ServesOnlyDevices && (f.IsPowerLoss || f.Kind == Wipe || f.Kind == Rollback)
}

func (f NodeFault) endsProcess() bool { return f.Kind == Kill || f.Kind == Wipe || f.Kind == Rollback }

// getRecoveryEnd returns when the node must vote again. One that has lost its disk is no voter until it has copied the store, for
// which it has the allowance if its server has a leader meanwhile. Any other counts from the end of its fault.
func (f NodeFault) getRecoveryEnd() time.Duration {
	if f.Kind == Wipe {
		return max(f.End, f.majorityReturnAt) + catchUpAllowance
	}
	return f.End
}

// lacksMajority reports whether the faults that are in effect at a time must hit so many nodes of server that no majority can vote.
// A fault may hit none if the others leave no node, or if it needs a follower and they leave only the leader. faults are in the order of their starts.
func lacksMajority(faults []NodeFault, server int, at time.Duration) bool {
	faults, hitCount := listVoterFaults(faults), 0
	for index, f := range faults {
		if f.Server != server || at < f.Start || at >= f.End {
			continue
		}
		takenCount := 0
		if f.IsFollower {
			takenCount++
		}
		for _, earlier := range faults[:index] {
			if earlier.Server == server && f.Start < earlier.End {
				takenCount++
			}
		}
		if takenCount < f.NodeCount {
			if hitCount++; hitCount > (f.NodeCount-1)/2 {
				return true
			}
		}
	}
	return false
}

// listMajorityLosses returns the times at which a server may lack a majority of voting nodes, as faults of whole servers. No other
// loss of a node changes the timeline, since it begins no allowance. A wiped node has no leader to copy from during the stops among serverFaults either.
func listMajorityLosses(faults []NodeFault, serverFaults ...Fault) (losses []Fault) {
	faults = listVoterFaults(faults)
	serverFaults = slices.Concat(serverFaults, listBootstrapWaits(faults, serverFaults))
	for _, stop := range serverFaults {
		if stop.isUpperBound {
			losses = append(losses, stop)
		}
		for index, wipe := range faults {
			if wipe.Kind == Wipe && stop.stopsServer() && slices.Contains(stop.Servers, wipe.Server) && stop.Start <= wipe.End && wipe.End < stop.End {
				faults[index].majorityReturnAt = max(wipe.majorityReturnAt, stop.End)
			}
		}
	}
	for _, last := range faults {
		var ends []time.Duration
		latestEnd := last.End
		for _, other := range faults {
			if other.Server != last.Server || other.Start > last.Start || other.getRecoveryEnd() < last.Start || other.getRecoveryEnd() == last.Start && other != last {
				continue
			}
			latestEnd = max(latestEnd, other.End)
			if other.Kind == Wipe {
				ends = append(ends, never) // Only a leader can give it a vote again.
			} else {
				ends = append(ends, max(other.End, last.Start))
			}
		}
		excessCount := len(ends) - (last.NodeCount-1)/2
		if excessCount <= 0 {
			continue
		}
		slices.Sort(ends)
		loss := Fault{Kind: Kill, Start: last.Start, End: ends[excessCount-1], Servers: []int{last.Server}, isUpperBound: true}
		if loss.End == never {
			loss.Kind, loss.End = Wipe, latestEnd
		}
		losses = append(losses, loss)
		for index, other := range faults {
			if other.Kind == Wipe && other.Server == last.Server && other.Start <= loss.Start && loss.Start < other.getRecoveryEnd() {
				faults[index].majorityReturnAt = max(other.majorityReturnAt, loss.End)
			}
		}
	}
	return losses
}

// listBootstrapWaits returns the times at which a server has no voting node, because all have lost their disks and one has not been
// running with the others since. faults are in the order of their starts.
func listBootstrapWaits(faults []NodeFault, serverFaults []Fault) (waits []Fault) {
	for _, wipe := range serverFaults {
		end := map[int]time.Duration{}
		for _, f := range faults {
			if end[f.Server] = max(end[f.Server], wipe.End); wipe.Kind == Wipe && slices.Contains(wipe.Servers, f.Server) && f.Start < end[f.Server]+bootstrapDuration && f.End > end[f.Server] {
				waits = append(waits, Fault{Kind: Kill, Start: end[f.Server], End: f.End, Servers: []int{f.Server}, LosesMarker: true, isUpperBound: true})
				end[f.Server] = f.End
			}
		}
	}
	return waits
}

// lacksNodeMarker reports whether a server may return from stop with a node that has no marker, because that node has
// not voted since it lost its power or its disk.
func lacksNodeMarker(faults []NodeFault, server int, stop Fault) bool {
	return stop.Kind != Pause && stop.stopsServer() && slices.ContainsFunc(faults, func(f NodeFault) bool {
		return f.Server == server && f.losesMarker() && f.Start <= stop.End && stop.Start < max(f.End, f.majorityReturnAt)+catchUpAllowance
	})
}

// listNodeLosses returns the times at which one of servers lacks a node, and the 10 s after each.
func listNodeLosses(timeline *Timeline, servers []int) (losses intervalSet) {
	for _, fault := range timeline.nodeFaults {
		if slices.Contains(servers, fault.Server) {
			losses.add(fault.Start, fault.End+catchUpAllowance)
		}
	}
	return losses
}

// classifyViolation moves a violation of P5 or P6 during the loss of a node to P8.
func (c *Call) classifyViolation(rule Rule, at time.Duration) Rule {
	promise, name, _ := strings.Cut(string(rule), ".")
	if Promise(promise) != P5 && Promise(promise) != P6 || !c.nodeLosses.contains(at) {
		return rule
	}
	return Rule(string(P8) + "." + name)
}

// RecordNodeLoss records that the node to which the device was connected was lost at lostAt. The device has 10 s from
// then to be settled again, however often it reconnects.
func (d *Device) RecordNodeLoss(now, lostAt time.Duration) {
	d.changeAttachment(now, func() {
		d.nodeLostAt.storeMax(lostAt)
		d.attachedAt.storeMax(lostAt)
	})
}

// findLastRequiredTime returns at, or the time of the node loss for which P8 exempts the device then.
func (d *Device) findLastRequiredTime(at time.Duration) time.Duration {
	lostAt := d.nodeLostAt.load()
	if lostAt <= at && at <= lostAt+catchUpAllowance {
		return lostAt
	}
	return at
}

// isBoundToLostNode reports whether the device's connection leads to a lost node, while an interruption keeps it from
// dialling another. No node can tell it from a device that vanished, which P2 removes. It needs Call.mutex.
func (d *Device) isBoundToLostNode(now time.Duration) bool {
	lostAt := d.nodeLostAt.load()
	return d.connectedAt <= lostAt && d.wasInterrupted(now, now) && slices.ContainsFunc(d.call.timeline.nodeFaults, func(f NodeFault) bool {
		return f.Server == d.home && f.Start == lostAt && (f.endsProcess() || f.End-f.Start >= connectedRoundTripMax)
	})
}

// checkJoinDuringNodeLoss applies P5's 10 s to a whole join, its connection included, or from the admission of a shed one. It needs c.mutex.
func (c *Call) checkJoinDuringNodeLoss(joiner *membership, completedAt time.Duration) {
	d := joiner.device
	deadline := d.startedAt + decryptabilityLimit
	if d.wasShed {
		deadline = joiner.admittedAt.load() + decryptabilityLimit
	}
	if !c.nodeLosses.contains(d.startedAt) || d.wasInterrupted(d.startedAt, deadline) ||
		!c.canEnterRoom(d.home, d.startedAt) || !c.canEnterRoom(d.home, deadline) {
		return
	}
	c.report.Checks[P8]++
	if completedAt > deadline {
		c.violations.add(RuleJoinLate, deadline, joiner, "%v began its join at %v, and completed it at %v", joiner, seconds(d.startedAt), seconds(completedAt))
	}
}
