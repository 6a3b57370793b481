package check

import (
	"sync"
	"sync/atomic"
	"time"
)

// joinTimeout is how long a settled joiner's open pairs are waited for.
const joinTimeout = 30 * time.Second

// joinProgress measures one scheduled join. Every pair belongs to the later of its two joins.
type joinProgress struct {
	scheduledAt time.Duration
	// peers includes every membership that was current at the request.
	peers     []*membership
	isRefused atomic.Bool

	mutex sync.Mutex
	// selfListedAt is when the joiner first saw itself on its roster, and rosterAt when it had seen
	// its peers too.
	selfListedAt, rosterAt time.Duration
	listed                 bitset
	// outbound is the peers' ability to decrypt the joiner, and inbound the reverse.
	outbound, inbound joinDirection
	excludedPairCount int64
	// requiredCompletedAt is the last time at which a pair was open of which P8 exempted neither device.
	requiredCompletedAt time.Duration
}

type joinDirection struct {
	// closed holds the peers whose pair is complete or excluded.
	closed      bitset
	completedAt time.Duration
	serverTimes serverTimes
	// isFailing is set from a decryption that failed with its key at hand until one succeeds.
	isFailing bool
}

func newJoinProgress(scheduledAt time.Duration, peers []*membership) *joinProgress {
	return &joinProgress{scheduledAt: scheduledAt, peers: peers, selfListedAt: never}
}

// completePair needs p.mutex.
func (p *joinProgress) completePair(direction *joinDirection, joiner, peer *membership, at time.Duration) {
	direction.completedAt = max(direction.completedAt, at)
	direction.serverTimes.addCompletion(peer.home, at)
	// A pair is late only if its servers were settled at some time since its deadline.
	settled := &joiner.device.call.timeline.getPath(joiner.home, peer.home).settled
	if _, isRequired := settled.findFirst(joiner.device.startedAt+decryptabilityLimit, at+1); isRequired {
		p.requiredCompletedAt = max(p.requiredCompletedAt, min(joiner.device.findLastRequiredTime(at), peer.device.findLastRequiredTime(at)))
	}
}

// isPeer reports whether m was present at the joiner's request.
func isPeer(joiner, m *membership) bool {
	return m.index < joiner.index && m.endedAt.load() > joiner.requestedAt
}

// isPeerAvailable reports whether neither a fault nor the generator has kept the peer from
// completing the pair by now. The joiner's own outages exclude nobody: they count as latency. A peer
// that was shed until after the joiner's admission was not present.
func (c *Call) isPeerAvailable(joiner, peer *membership, now time.Duration) bool {
	if peer.admittedAt.load() > max(joiner.admittedAt.load(), peer.requestedAt) {
		return false
	}
	connected := c.timeline.getPath(joiner.home, peer.home).connected
	for _, reachable := range c.timeline.servers[joiner.home].reachable {
		start, end := max(joiner.requestedAt, reachable.start), min(now, reachable.end-1)
		if start <= end && (!connected.covers(start, end) || !c.timeline.servers[peer.home].reachable.covers(start, end)) {
			return false
		}
	}
	return !peer.device.wasInterrupted(joiner.requestedAt, min(now, peer.device.stoppedAt.load()-1))
}

// recordRosterProgress notes that m is on the joiner's roster.
func (c *Call) recordRosterProgress(now time.Duration, joiner, m *membership) {
	progress := joiner.join.Load()
	if progress == nil || m.index > joiner.index {
		return
	}
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	switch {
	case m == joiner:
		progress.selfListedAt = min(progress.selfListedAt, now)
	case !progress.listed.contains(m.index):
		progress.listed.add(m.index)
		if now > progress.rosterAt && isPeer(joiner, m) && c.isPeerAvailable(joiner, m, now) {
			progress.rosterAt = now
		}
	}
}

// findPairProgress returns the later of two joins, its peer and the pair's direction. progress is nil unless
// that join measures the pair.
func findPairProgress(sender, receiver *membership) (joiner, peer *membership, progress *joinProgress, direction *joinDirection) {
	joiner, peer = sender, receiver
	if joiner.index < peer.index {
		joiner, peer = peer, joiner
	}
	progress = joiner.join.Load()
	switch {
	case progress == nil || !isPeer(joiner, peer) || sender.findSendingEnd(joiner.requestedAt) == always:
		return nil, nil, nil, nil
	case joiner == sender:
		return joiner, peer, progress, &progress.outbound
	}
	return joiner, peer, progress, &progress.inbound
}

// recordPairDecryption makes a join last until a real decryption succeeds, if one has failed although the key had arrived.
func (c *Call) recordPairDecryption(now time.Duration, sender, receiver *membership, isDecrypted bool) {
	joiner, peer, progress, direction := findPairProgress(sender, receiver)
	if progress == nil {
		return
	}
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	if direction.isFailing {
		progress.completePair(direction, joiner, peer, now)
	}
	direction.isFailing = !isDecrypted
}

// recordPairProgress notes that the receiver holds the sender's key in use for the first time.
func (c *Call) recordPairProgress(now time.Duration, sender, receiver *membership) {
	joiner, peer, progress, direction := findPairProgress(sender, receiver)
	if progress == nil {
		return
	}
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	direction.closed.add(peer.index)
	if completedAt := min(now, peer.endedAt.load(), sender.findSendingEnd(joiner.requestedAt)); c.isPeerAvailable(joiner, peer, completedAt) {
		progress.completePair(direction, joiner, peer, completedAt)
	} else {
		progress.excludedPairCount++
	}
}

// closePairs decides the pairs that are still open at end, and reports whether the join is
// complete. The joiner has waited for a peer that left until it left. overduePeer is one of an open pair to
// which P5 applies.
func (c *Call) closePairs(joiner *membership, progress *joinProgress, end time.Duration) (isComplete bool, overduePeer *membership) {
	isComplete = progress.selfListedAt != never && !progress.inbound.isFailing && !progress.outbound.isFailing
	closePair := func(direction *joinDirection, peer *membership, sendingEnd time.Duration) {
		switch peerEndedAt := min(peer.endedAt.load(), sendingEnd); {
		case direction.closed.contains(peer.index):
		case !c.isPeerAvailable(joiner, peer, min(end, peerEndedAt)):
			progress.excludedPairCount++
		case peerEndedAt <= end:
			progress.completePair(direction, joiner, peer, peerEndedAt)
		default:
			isComplete = false
			if joiner.isSettled(c.timeline, end-1) && c.isRequired(joiner, peer, end-1) && !c.isCapped(joiner, peer, end-1) {
				overduePeer = peer
			}
		}
	}
	peers := progress.peers
	if senders := *c.senders.Load(); !joiner.isSender && len(senders) < len(peers) {
		peers = senders
	}
	for _, peer := range peers {
		if !isPeer(joiner, peer) {
			continue
		}
		if joiner.isSender {
			closePair(&progress.outbound, peer, never)
		}
		if sendingEnd := peer.findSendingEnd(joiner.requestedAt); sendingEnd != always {
			closePair(&progress.inbound, peer, sendingEnd)
		}
	}
	return isComplete, overduePeer
}

// measureJoin adds the join to the figures, once, and frees its progress.
func (c *Call) measureJoin(joiner *membership, now time.Duration) {
	progress := joiner.join.Swap(nil)
	if progress == nil {
		return
	}
	progress.mutex.Lock()
	end, hasRoster := min(now, joiner.endedAt.load()), progress.selfListedAt != never
	isComplete, overduePeer := c.closePairs(joiner, progress, end)
	start, excludedPairCount := progress.scheduledAt, progress.excludedPairCount
	roster := max(progress.selfListedAt, progress.rosterAt) - start
	outbound := max(progress.selfListedAt, progress.outbound.completedAt) - start
	inbound := max(progress.selfListedAt, progress.inbound.completedAt) - start
	requiredCompletedAt := max(progress.selfListedAt, progress.requiredCompletedAt)
	trace := JoinTrace{
		Server: joiner.home, ScheduledAt: start, Requested: joiner.requestedAt - start, Roster: roster,
		KeysReceived: progress.inbound.serverTimes.buildTrace(start), OwnKeyDelivered: progress.outbound.serverTimes.buildTrace(start),
	}
	progress.mutex.Unlock()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	sample := joinSample{start, never}
	switch {
	case isComplete:
		sample.completedAt = start + max(outbound, inbound)
		c.checkJoinDuringNodeLoss(joiner, requiredCompletedAt)
	case progress.isRefused.Load(): // RecordJoinRefusal has judged it.
	case !hasRoster:
		joiner.device.checkMissingRoster(joiner, start, end, joiner.endedAt.load() == never)
	case overduePeer != nil:
		c.violations.add(RuleJoinIncomplete, end, joiner, "%v and %v never had each other's keys", joiner, overduePeer)
	}
	c.joinSamples = append(c.joinSamples, sample)
	if !c.isMeasured(start) {
		return
	}
	c.report.ExcludedPairCount += excludedPairCount
	if !isComplete {
		abandonedAt := min(joiner.dismissedAt, joiner.device.stoppedAt.load())
		if progress.isRefused.Load() || joiner.leftAt.load() < abandonedAt {
			abandonedAt = never
		}
		c.countFailedJoin(start, abandonedAt)
		return
	}
	c.addLatency(selectJoinToDecrypt, start, max(outbound, inbound))
	if c.options.ObserveJoin != nil {
		c.options.ObserveJoin(trace)
	}
	c.report.JoinToRoster.Add(roster)
	c.report.JoinToKeysReceived.Add(inbound)
	if joiner.isSender {
		c.report.JoinToOwnKeyDelivered.Add(outbound)
	}
}

// countUnrequestedJoin counts a scheduled join that never got as far as its request. It needs
// Call.mutex.
func (d *Device) countUnrequestedJoin(now, abandonedAt time.Duration) {
	c := d.call
	if d.scheduledAt == never {
		return
	}
	d.checkMissingRoster(nil, d.scheduledAt, now, abandonedAt == never)
	c.joinSamples = append(c.joinSamples, joinSample{d.scheduledAt, never})
	if c.isMeasured(d.scheduledAt) {
		c.countFailedJoin(d.scheduledAt, abandonedAt)
	}
	d.scheduledAt = never
}

// checkMissingRoster judges a join that has had no roster until end, when the run ends or else the device departs.
// A device that departs while an overload sheds it, or that the generator started late, has not shown that the join
// would never have completed, so only checkShedJoin judges it. It needs Call.mutex.
func (d *Device) checkMissingRoster(m *membership, scheduledAt, end time.Duration, isRunOver bool) {
	c, start := d.call, d.startedAt
	if isRunOver {
		start = scheduledAt
	}
	isBanned := c.getUser(d.userID).banRequestedAt < end
	isOverdue := end >= start+decryptabilityLimit && (isRunOver || !d.wasShed) && !d.wasInterrupted(end-catchUpAllowance, end-1)
	if isOverdue && !isBanned && c.canEnterRoom(d.home, end-1) {
		c.violations.add(RuleJoinIncomplete, end, m, "the join of %q on server %d, scheduled at %v, never got a roster (started: %t, shed: %t)",
			d.userID, d.home, seconds(scheduledAt), d.startedAt != never, d.wasShed)
	}
}

func (c *Call) countFailedJoin(scheduledAt, abandonedAt time.Duration) {
	if abandonedAt <= scheduledAt+decryptabilityLimit {
		c.report.AbandonedJoinCount++
	} else {
		c.report.IncompleteJoinCount++
	}
}
