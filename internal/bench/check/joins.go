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
}

type joinDirection struct {
	// closed holds the peers whose pair is complete or excluded.
	closed      bitset
	completedAt time.Duration
}

func newJoinProgress(scheduledAt time.Duration, peers []*membership) *joinProgress {
	return &joinProgress{scheduledAt: scheduledAt, peers: peers, selfListedAt: never}
}

// isPeer reports whether m was present at the joiner's request.
func isPeer(joiner, m *membership) bool {
	return m.index < joiner.index && m.endedAt.load() > joiner.requestedAt
}

// isPeerAvailable reports whether neither a fault nor the generator has kept the peer from
// completing the pair by now. The joiner's own outages exclude nobody: they count as latency.
func (c *Call) isPeerAvailable(joiner, peer *membership, now time.Duration) bool {
	connected := c.timeline.getPath(joiner.home, peer.home).connected
	for _, reachable := range c.timeline.servers[joiner.home].reachable {
		start, end := max(joiner.requestedAt, reachable.start), min(now, reachable.end-1)
		if start <= end && (!connected.covers(start, end) || !c.timeline.servers[peer.home].reachable.covers(start, end)) {
			return false
		}
	}
	return peer.device.isOnline(joiner.requestedAt, min(now, peer.device.stoppedAt.load()-1))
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

// recordPairProgress notes that the receiver can decrypt the sender for the first time.
func (c *Call) recordPairProgress(now time.Duration, sender, receiver *membership) {
	joiner, peer := sender, receiver
	if joiner.index < peer.index {
		joiner, peer = peer, joiner
	}
	progress := joiner.join.Load()
	if progress == nil || !isPeer(joiner, peer) {
		return
	}
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	direction := &progress.inbound
	if joiner == sender {
		direction = &progress.outbound
	}
	direction.closed.add(peer.index)
	if completedAt := min(now, peer.endedAt.load()); c.isPeerAvailable(joiner, peer, completedAt) {
		direction.completedAt = max(direction.completedAt, completedAt)
	} else {
		progress.excludedPairCount++
	}
}

// closePairs decides the pairs that are still open at end, and reports whether the join is
// complete. The joiner has waited for a peer that left until it left.
func (c *Call) closePairs(joiner *membership, progress *joinProgress, end time.Duration) bool {
	isComplete := progress.selfListedAt != never
	closePair := func(direction *joinDirection, peer *membership) {
		switch peerEndedAt := peer.endedAt.load(); {
		case direction.closed.contains(peer.index):
		case !c.isPeerAvailable(joiner, peer, min(end, peerEndedAt)):
			progress.excludedPairCount++
		case peerEndedAt <= end:
			direction.completedAt = max(direction.completedAt, peerEndedAt)
		default:
			isComplete = false
		}
	}
	for _, peer := range progress.peers {
		if !isPeer(joiner, peer) {
			continue
		}
		if joiner.isSender {
			closePair(&progress.outbound, peer)
		}
		if peer.isSender {
			closePair(&progress.inbound, peer)
		}
	}
	return isComplete
}

// measureJoin adds the join to the figures, once, and frees its progress.
func (c *Call) measureJoin(joiner *membership, now time.Duration) {
	progress := joiner.join.Swap(nil)
	if progress == nil {
		return
	}
	progress.mutex.Lock()
	isComplete := c.closePairs(joiner, progress, min(now, joiner.endedAt.load()))
	start, excludedPairCount := progress.scheduledAt, progress.excludedPairCount
	roster := max(progress.selfListedAt, progress.rosterAt) - start
	outbound := max(progress.selfListedAt, progress.outbound.completedAt) - start
	inbound := max(progress.selfListedAt, progress.inbound.completedAt) - start
	progress.mutex.Unlock()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isComplete {
		c.report.getMinuteHistogram(int(start / time.Minute)).Add(max(outbound, inbound))
	}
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
	c.report.JoinToDecrypt.Add(max(outbound, inbound))
	c.report.JoinToRoster.Add(roster)
	c.report.JoinToKeysReceived.Add(inbound)
	if joiner.isSender {
		c.report.JoinToOwnKeyDelivered.Add(outbound)
	}
}

// countUnrequestedJoin counts a scheduled join that never got as far as its request. It needs
// Call.mutex.
func (d *Device) countUnrequestedJoin(abandonedAt time.Duration) {
	if d.call.isMeasured(d.scheduledAt) {
		d.call.countFailedJoin(d.scheduledAt, abandonedAt)
	}
	d.scheduledAt = never
}

func (c *Call) countFailedJoin(scheduledAt, abandonedAt time.Duration) {
	if abandonedAt <= scheduledAt+decryptabilityLimit {
		c.report.AbandonedJoinCount++
	} else {
		c.report.IncompleteJoinCount++
	}
}
