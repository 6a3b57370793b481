package memnet

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/tcp"
)

// These are Linux's values on Ethernet.
const (
	maxSegmentSize           = 1448
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 120 * time.Second
	acknowledgementDelay     = 40 * time.Millisecond
)

// PacketCounts describes what a host has sent since SetPacketLimit. SentCount includes DroppedCount.
type PacketCounts struct{ SentCount, DroppedCount int }

// packetLimit is a token bucket.
type packetLimit struct {
	rate, burst, tokens float64
	refilledAt          time.Time
	counts              PacketCounts
}

// SetPacketLimit drops the host's outbound packets above packetsPerSecond, after a burst of burstCount. Data,
// acknowledgements, handshakes and closes all count. A dropped segment is retransmitted after 200 ms and then at
// doubling intervals, and those behind it cannot be read until it arrives.
func (h *Host) SetPacketLimit(packetsPerSecond, burstCount int) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.limit = &packetLimit{rate: float64(packetsPerSecond), burst: float64(burstCount), tokens: float64(burstCount), refilledAt: time.Now()}
}

// CountPackets needs an earlier SetPacketLimit.
func (h *Host) CountPackets() PacketCounts {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return h.limit.counts
}

// sendPacket reports whether the packet passed the host's limit.
func (h *Host) sendPacket() (isSent bool) {
	limit, now := h.limit, time.Now()
	if limit == nil {
		return true
	}
	limit.tokens, limit.refilledAt = min(limit.tokens+limit.rate*now.Sub(limit.refilledAt).Seconds(), limit.burst), now
	limit.counts.SentCount++
	if limit.tokens < 1 {
		limit.counts.DroppedCount++
		return false
	}
	limit.tokens--
	return true
}

// startTimer runs handle under Network.mutex after delay, unless the reader of p has closed or p is aborted.
func (p *pipe) startTimer(delay time.Duration, handle func()) {
	n := p.writer.network
	time.AfterFunc(max(delay, time.Nanosecond), func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if _, isOpen := p.path.pipes[p]; isOpen && !p.isAborted {
			handle()
		}
	})
}

// appendSegment sends a new segment.
func (p *pipe) appendSegment(added segment) {
	isSent := p.transmitPacket()
	added.isDropped = !isSent
	if isSent {
		p.deliverSegment(&added)
	} else if p.isAborted {
		// A reset is never retransmitted, but the peer's next segment causes another.
		p.reverse.isResetOnWrite = true
		return
	}
	p.segments = append(p.segments, added)
	if !isSent && !p.isRetransmitting {
		p.scheduleRetransmission(minRetransmissionTimeout)
	}
}

func (p *pipe) transmitPacket() (isSent bool) {
	p.counters.SegmentCount++
	return p.writer.sendPacket()
}

func (p *pipe) deliverSegment(sent *segment) {
	sent.isDropped, sent.arrivesAt, p.sentAt = false, p.path.scheduleArrival(len(sent.data)), time.Now()
	p.reverse.scheduleAcknowledgement(sent.arrivesAt, len(sent.data))
}

// scheduleRetransmission retransmits the dropped segments in order after timeout, until one is dropped again.
// Small ones share a packet, as with Linux's tcp_retrans_collapse.
func (p *pipe) scheduleRetransmission(timeout time.Duration) {
	p.isRetransmitting = true
	p.startTimer(timeout, func() {
		defer p.changed.wakeAll()
		defer p.reverse.changed.wakeAll()
		nextTimeout, freeSize := min(2*timeout, maxRetransmissionTimeout), -1
		for index := range p.segments {
			dropped := &p.segments[index]
			if !dropped.isDropped {
				continue
			}
			if len(dropped.data) > freeSize {
				p.counters.RetransmissionCount++
				if !p.transmitPacket() {
					p.scheduleRetransmission(nextTimeout)
					return
				}
				nextTimeout, freeSize = minRetransmissionTimeout, maxSegmentSize
			}
			freeSize -= len(dropped.data)
			p.deliverSegment(dropped)
		}
		p.isRetransmitting = false
	})
}

// scheduleAcknowledgement has the writer of p acknowledge size bytes that reach it at arrivesAt: every second full
// segment at once, and the rest with its next segment or after acknowledgementDelay.
func (p *pipe) scheduleAcknowledgement(arrivesAt time.Time, size int) {
	if p.writer.limit == nil || arrivesAt.IsZero() {
		return
	}
	for range size / (2 * maxSegmentSize) {
		p.startTimer(time.Until(arrivesAt), func() { p.writer.sendPacket() })
	}
	p.startTimer(time.Until(arrivesAt)+acknowledgementDelay, func() { p.sendAcknowledgement(arrivesAt, minRetransmissionTimeout) })
}

// sendAcknowledgement repeats a dropped one after timeout, when the peer's retransmission would cause another.
func (p *pipe) sendAcknowledgement(arrivedAt time.Time, timeout time.Duration) {
	switch {
	case !p.sentAt.Before(arrivedAt):
	case p.writer.sendPacket():
		p.sentAt = time.Now()
	default:
		p.startTimer(timeout, func() { p.sendAcknowledgement(arrivedAt, min(2*timeout, maxRetransmissionTimeout)) })
	}
}

// ReadCounters is tcp.Conn's.
func (c *conn) ReadCounters() tcp.Counters {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	if c.isClosed {
		return tcp.Counters{}
	}
	counters := c.outbound.counters
	counters.SegmentSize = maxSegmentSize
	return counters
}

// HasPacketLimit reports whether SetPacketLimit has been called.
func (h *Host) HasPacketLimit() bool {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return h.limit != nil
}
