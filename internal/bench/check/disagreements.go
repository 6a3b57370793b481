package check

import (
	"slices"
	"time"
)

// A change reaches the servers one at a time, and each arrival is a state in which they differ. Comparing every pair in every
// state costs the cube of the number of servers. This file only selects the pairs: each filter is a necessary condition of
// checkDisagreement or measureDisagreement, which judge them. See journal/decisions/checking/checker-speed.md.

// peerIndex lists, by time, the servers to which one server's paths are in some state. Its segments cover all times, in order.
type peerIndex []peerSegment

type peerSegment struct {
	end   time.Duration
	peers bitset
}

func (t *Timeline) indexPeers() {
	for number := range t.servers {
		server := &t.servers[number]
		server.connectedPeers = t.buildPeerIndex(number, func(path *pathTimeline) intervalSet { return path.connected })
		server.settledPeers = t.buildPeerIndex(number, func(path *pathTimeline) intervalSet { return path.settled.planned })
	}
}

func (t *Timeline) buildPeerIndex(source int, selectTimes func(*pathTimeline) intervalSet) (index peerIndex) {
	ends := []time.Duration{never}
	for target := range t.servers {
		for _, period := range selectTimes(t.getPath(source, target)) {
			ends = append(ends, period.start, period.end)
		}
	}
	slices.Sort(ends)
	for _, end := range slices.Compact(ends) {
		segment := peerSegment{end: end}
		for target := range t.servers {
			if selectTimes(t.getPath(source, target)).contains(end - 1) {
				segment.peers.add(target)
			}
		}
		index = append(index, segment)
	}
	return index
}

// hasPeer reports whether one of the servers is a peer at some time in period.
func (index peerIndex) hasPeer(servers bitset, period interval) bool {
	for _, segment := range index {
		if segment.end <= period.start {
			continue
		}
		if segment.peers.intersects(servers) {
			return true
		}
		if segment.end >= period.end {
			break
		}
	}
	return false
}

// pairSelector selects the pairs of one call. Call.mutex guards it.
type pairSelector struct {
	call *Call
	// absentServers is the scratch space of visitDisagreements.
	absentServers bitset
}

// checkDisagreements compares the servers that had m during held with those that lacked it. This
// covers members whose home server is connected to neither.
func (s *pairSelector) checkDisagreements(m *membership, held interval) {
	c := s.call
	isOld := held.end > m.divergedAt+agreementLimit
	if !isOld && !c.hasHeal(interval{m.divergedAt - catchUpAllowance, held.end}) {
		return
	}
	for index := range c.heals {
		s.measureDisagreements(m, &c.heals[index], held.end)
	}
	isOverdue := func(server *roomServer, view *serverView) bool {
		return !view.isReported && max(view.changedAt, server.enteredAt)+agreementLimit < held.end
	}
	hasPeer := func(holder *serverTimeline, others bitset) bool { return holder.settledPeers.hasPeer(others, held) }
	s.visitDisagreements(m, isOverdue, hasPeer, func(holder, other *roomServer) bool {
		c.checkDisagreement(m, holder, other, held)
		return !m.views[holder.slot].isReported
	})
}

// measureDisagreements charges the differences about m that last until now to h.
func (s *pairSelector) measureDisagreements(m *membership, h *heal, now time.Duration) {
	c, healedAt := s.call, h.fault.End
	if h.convergedAt >= now || m.requestedAt > healedAt+catchUpAllowance {
		return
	}
	mayPredateHeal := func(server *roomServer, view *serverView) bool {
		return server.enteredAt <= healedAt && view.changedAt <= healedAt+catchUpAllowance && (!view.isPresent || view.firstAddedAt <= healedAt) &&
			(view.isPresent || !isLeave(view.removalReason) || view.changedAt <= healedAt)
	}
	hasPeer := func(holder *serverTimeline, others bitset) bool {
		return h.convergedAt < now && holder.connectedPeers.hasPeer(others, interval{healedAt, healedAt + 1})
	}
	s.visitDisagreements(m, mayPredateHeal, hasPeer, func(holder, other *roomServer) bool {
		c.measureDisagreement(m, holder, other, now)
		return h.convergedAt < now
	})
}

// visitDisagreements visits the pairs of checkable candidates of which holder has m and other lacks it. It skips a holder for
// which hasPeer is false, and the holder's remaining pairs once visit returns false. m must have a view for every server.
func (s *pairSelector) visitDisagreements(m *membership, isCandidate func(*roomServer, *serverView) bool,
	hasPeer func(holder *serverTimeline, others bitset) bool, visit func(holder, other *roomServer) bool,
) {
	c := s.call
	s.absentServers = s.absentServers[:0]
	for slot, server := range c.servers {
		if view := &m.views[slot]; !view.isPresent && server.isCheckable() && isCandidate(server, view) {
			s.absentServers.add(server.number)
		}
	}
	if len(s.absentServers) == 0 {
		return
	}
	for slot, holder := range c.servers {
		if view := &m.views[slot]; !view.isPresent || !holder.isCheckable() || !isCandidate(holder, view) || !hasPeer(&c.timeline.servers[holder.number], s.absentServers) {
			continue
		}
		for _, other := range c.servers {
			if s.absentServers.contains(other.number) && !visit(holder, other) {
				break
			}
		}
	}
}
