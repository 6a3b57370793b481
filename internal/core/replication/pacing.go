package replication

import "slices"

// A full events lane closes its link, and the next link would be sent the same summaries and answers. So those wait
// while the lane's queue is long. Renewals never wait.

// exchangePriority orders the exchanges that wait for a link.
type exchangePriority uint8

const (
	// priorityActive is for a room with call entries or a bootstrap, and for an answer.
	priorityActive exchangePriority = iota
	priorityIdle
	priorityCount
)

// maxQueuedSizes has, for each priority, the queued bytes of a link from which an exchange waits. Idle rooms get
// little, because renewals queue behind them.
var maxQueuedSizes = [priorityCount]int{priorityActive: 8 << 20, priorityIdle: 256 << 10}

// maxResumedExchangeCount bounds the waiting exchanges of one peer and priority that a finalisation tries again.
const maxResumedExchangeCount = 1024

// pacer postpones the exchanges with peers whose links are congested.
type pacer struct {
	getQueuedSize func(*Peer) int
	// congestedPeers may have postponed exchanges.
	congestedPeers map[*Peer]struct{}
	// getEventAllowance is that of Options. deferringPeers may have deferred pushes; see deferral.go.
	getEventAllowance func(*Peer) int
	deferringPeers    map[*Peer]struct{}
}

func (c *pacer) isCongested(p *Peer, priority exchangePriority) bool {
	return c.getQueuedSize(p)+p.getFrameSize() >= maxQueuedSizes[priority] || priority == priorityIdle && !c.hasAllowance(p)
}

// getFrameSize returns the bytes that the open batch has for the events lane.
func (p *Peer) getFrameSize() (size int) {
	for _, frame := range p.frames {
		size += len(frame)
	}
	return size
}

// postponeIfCongested reports whether the exchange with o must wait for a later finalisation, and then schedules that.
func (c *pacer) postponeIfCongested(o *Origin) bool {
	priority, hasEntries := priorityIdle, func(writer *Origin) bool { return writer.Entries.CountEntries() > 0 }
	if o.request != nil || o.Room.bootstrap != nil || slices.ContainsFunc(o.Room.Origins, hasEntries) {
		priority = priorityActive
	}
	if !c.isCongested(o.Peer, priority) {
		return false
	}
	if !o.isPostponed[priority] {
		o.isPostponed[priority], o.Peer.postponed[priority] = true, append(o.Peer.postponed[priority], o)
		c.congestedPeers[o.Peer] = struct{}{}
	}
	return true
}

// ResumeExchanges marks the rooms whose exchanges have waited for a link as dirty, at the start of a finalisation.
func (m *Machine) ResumeExchanges() {
	for p := range m.pacer.congestedPeers {
		remainingCount := 0
		for priority := range priorityCount {
			if queue := p.postponed[priority]; len(queue) > 0 && !m.pacer.isCongested(p, priority) {
				count := min(len(queue), maxResumedExchangeCount)
				for _, o := range queue[:count] {
					if _, isLoaded := p.origins[o]; isLoaded {
						o.isPostponed[priority] = false
						m.MarkDirty(o.Room)
					}
				}
				p.postponed[priority] = slices.Delete(queue, 0, count)
			}
			remainingCount += len(p.postponed[priority])
		}
		if remainingCount == 0 {
			delete(m.pacer.congestedPeers, p)
		}
	}
}
