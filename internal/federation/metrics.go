package federation

import (
	"errors"
	"sync/atomic"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/scrape"
)

type dropReason uint8

const (
	dropClosed dropReason = iota
	dropQueueFull
	dropTooLarge
	dropExpired
	dropReasonCount
)

// Label values, by index.
var (
	laneNames       = [laneCount]string{"events", "mirror", "keys", "history", "mirror_backlog", "sealed", "restrictions"}
	dropReasonNames = [dropReasonCount]string{"link_closed", "queue_full", "too_large", "expired"}
	pathNames       = [...]string{"direct", "relayed"}
	closeClasses    = [...]struct {
		name  string
		cause error
	}{
		{"other", nil}, {"silent", errSilent}, {"idle", errIdle}, {"replaced", errReplaced}, {"closed_by_peer", errClosedByPeer},
		{"queue_full", errQueueFull}, {"congested", errCongested}, {"protocol", errProtocol}, {"backlog", ErrBacklog},
		{"revoked", directory.ErrRevoked}, {"retired_key", directory.ErrKeyNotCurrent},
	}
)

func classifyPath(relayName string) int { return min(len(relayName), 1) }

func classifyClose(cause error) int {
	for index, class := range closeClasses {
		if errors.Is(cause, class.cause) {
			return index
		}
	}
	return 0
}

type peerCounters struct {
	sentSizes, receivedSizes [laneCount]atomic.Int64
	dropCounts               [laneCount][dropReasonCount]atomic.Int64
	dialCounts               [len(pathNames)]atomic.Int64
	closeCounts              [len(closeClasses)]atomic.Int64
}

type networkCounters struct{ failedHandshakeCount, relayedSize atomic.Int64 }

// collectMetrics reads the counters at scrape time, so the send path pays one atomic add per write.
func (n *Network) collectMetrics(sink scrape.Sink) {
	type peerSnapshot struct {
		peer       *peer
		session    *session
		isRequired bool
	}
	var snapshots []peerSnapshot
	current := n.options.Directory.Get()
	n.mutex.Lock()
	relayCount := len(n.relays)
	for _, p := range n.peers {
		if _, isListed := current.GetServer(p.name); isListed {
			snapshots = append(snapshots, peerSnapshot{p, p.getOpenSession(), p.requireCount > 0 && p.directoryErr == nil})
		}
	}
	n.mutex.Unlock()

	sink.EmitGauge("rollcall_federation_relay_connections", float64(relayCount), "Connections that this server forwards for others.")
	sink.EmitCounter("rollcall_federation_failed_handshakes_total", n.counters.failedHandshakeCount.Load(), "Inbound connections that failed or were refused.")
	sink.EmitCounter("rollcall_federation_relay_bytes_total", n.counters.relayedSize.Load(), "Bytes that this server forwarded for others.")
	for _, snapshot := range snapshots {
		peerSink := sink.WithLabel("peer", snapshot.peer.name)
		peerSink.EmitFlag("rollcall_federation_link_required", snapshot.isRequired, "1 if this server requires a link with the peer.")
		peerSink.EmitFlag("rollcall_federation_link_up", snapshot.session != nil, "1 if the link with the peer is up, on any path.")
		snapshot.peer.counters.emitMetrics(peerSink)
		if snapshot.session != nil {
			snapshot.session.getState(n.options.Clock.Now()).emitMetrics(peerSink)
		}
	}
}

func (state sessionState) emitMetrics(sink scrape.Sink) {
	sink.EmitFlag("rollcall_federation_link_relayed", state.newest.relayName != "", "1 if the link with the peer runs through a third server.")
	sink.EmitGauge("rollcall_federation_round_trip_seconds", state.roundTrip.Seconds(), "Latest round trip of the link.")
	sink.EmitGauge("rollcall_federation_window_bytes", float64(state.windowSize), "Bytes that the lanes below events may have in flight.")
	for lane, laneName := range laneNames {
		sink.WithLabel("lane", laneName).EmitGauge("rollcall_federation_queue_bytes", float64(state.queueSizes[lane]), "Size of a send queue.")
	}
}

// emitMetrics leaves out drops and closes that never happened, which are most of the series.
// Alerts watch full queues, so those series start at 0.
func (c *peerCounters) emitMetrics(sink scrape.Sink) {
	for lane, laneName := range laneNames {
		laneSink := sink.WithLabel("lane", laneName)
		laneSink.EmitCounter("rollcall_federation_sent_bytes_total", c.sentSizes[lane].Load(), "Bytes written, with chunk headers.")
		laneSink.EmitCounter("rollcall_federation_received_bytes_total", c.receivedSizes[lane].Load(), "Payload bytes read.")
		for reason, reasonName := range dropReasonNames {
			if count := c.dropCounts[lane][reason].Load(); count > 0 || dropReason(reason) == dropQueueFull {
				laneSink.WithLabel("reason", reasonName).EmitCounter("rollcall_federation_dropped_messages_total", count, "Messages that were not sent.")
			}
		}
	}
	for path, pathName := range pathNames {
		sink.WithLabel("path", pathName).EmitCounter("rollcall_federation_dials_total", c.dialCounts[path].Load(), "Dials for a link.")
	}
	for index, class := range closeClasses {
		if count := c.closeCounts[index].Load(); count > 0 {
			sink.WithLabel("reason", class.name).EmitCounter("rollcall_federation_link_closes_total", count, "Links that closed.")
		}
	}
}
