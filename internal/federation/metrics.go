package federation

import (
	"errors"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rollcall/rollcall/internal/directory"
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
	laneNames       = [laneCount]string{"events", "mirror", "keys", "history", "mirror_backlog"}
	dropReasonNames = [dropReasonCount]string{"link_closed", "queue_full", "too_large", "expired"}
	pathNames       = [...]string{"direct", "relayed"}
	closeClasses    = [...]struct {
		name  string
		cause error
	}{
		{"other", nil}, {"silent", errSilent}, {"idle", errIdle}, {"replaced", errReplaced}, {"closed_by_peer", errClosedByPeer},
		{"queue_full", errQueueFull}, {"congested", errCongested}, {"protocol", errProtocol},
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

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("rollcall_federation_"+name, help, labels, nil)
}

var (
	requiredMetric  = describeMetric("link_required", "1 if this server requires a link with the peer.", "peer")
	upMetric        = describeMetric("link_up", "1 if the link with the peer is up, on any path.", "peer")
	relayedMetric   = describeMetric("link_relayed", "1 if the link with the peer runs through a third server.", "peer")
	roundTripMetric = describeMetric("round_trip_seconds", "Latest round trip of the link.", "peer")
	windowMetric    = describeMetric("window_bytes", "Bytes that the lanes below events may have in flight.", "peer")
	queueMetric     = describeMetric("queue_bytes", "Size of a send queue.", "peer", "lane")
	sentMetric      = describeMetric("sent_bytes_total", "Bytes written, with chunk headers.", "peer", "lane")
	receivedMetric  = describeMetric("received_bytes_total", "Payload bytes read.", "peer", "lane")
	dropMetric      = describeMetric("dropped_messages_total", "Messages that were not sent.", "peer", "lane", "reason")
	dialMetric      = describeMetric("dials_total", "Dials for a link.", "peer", "path")
	closeMetric     = describeMetric("link_closes_total", "Links that closed.", "peer", "reason")

	handshakeMetric    = describeMetric("failed_handshakes_total", "Inbound connections that failed or were refused.")
	relayCountMetric   = describeMetric("relay_connections", "Connections that this server forwards for others.")
	relayedBytesMetric = describeMetric("relay_bytes_total", "Bytes that this server forwarded for others.")
)

// collector reads the counters at scrape time, so the send path pays one atomic add per write.
type collector struct{ network *Network }

// Describe implements prometheus.Collector.
func (collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		requiredMetric, upMetric, relayedMetric, roundTripMetric, windowMetric, queueMetric, sentMetric, receivedMetric,
		dropMetric, dialMetric, closeMetric, handshakeMetric, relayCountMetric, relayedBytesMetric,
	} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (c collector) Collect(output chan<- prometheus.Metric) {
	n := c.network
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

	sink := metricSink(output)
	sink.emitGauge(relayCountMetric, float64(relayCount))
	sink.emitCounter(handshakeMetric, &n.counters.failedHandshakeCount)
	sink.emitCounter(relayedBytesMetric, &n.counters.relayedSize)
	for _, snapshot := range snapshots {
		sink.emitFlag(requiredMetric, snapshot.isRequired, snapshot.peer.name)
		sink.emitFlag(upMetric, snapshot.session != nil, snapshot.peer.name)
		sink.emitPeerCounters(snapshot.peer)
		if snapshot.session != nil {
			sink.emitSessionState(snapshot.peer.name, snapshot.session.getState(n.options.Clock.Now()))
		}
	}
}

type metricSink chan<- prometheus.Metric

func (s metricSink) emitSessionState(name string, state sessionState) {
	s.emitFlag(relayedMetric, state.newest.relayName != "", name)
	s.emitGauge(roundTripMetric, state.roundTrip.Seconds(), name)
	s.emitGauge(windowMetric, float64(state.windowSize), name)
	for lane, laneName := range laneNames {
		s.emitGauge(queueMetric, float64(state.queueSizes[lane]), name, laneName)
	}
}

// emitPeerCounters leaves out drops and closes that never happened, which are most of the series.
// Alerts watch full queues, so those series start at 0.
func (s metricSink) emitPeerCounters(p *peer) {
	for lane, laneName := range laneNames {
		s.emitCounter(sentMetric, &p.counters.sentSizes[lane], p.name, laneName)
		s.emitCounter(receivedMetric, &p.counters.receivedSizes[lane], p.name, laneName)
		for reason, reasonName := range dropReasonNames {
			if counter := &p.counters.dropCounts[lane][reason]; counter.Load() > 0 || dropReason(reason) == dropQueueFull {
				s.emitCounter(dropMetric, counter, p.name, laneName, reasonName)
			}
		}
	}
	for path, pathName := range pathNames {
		s.emitCounter(dialMetric, &p.counters.dialCounts[path], p.name, pathName)
	}
	for index, class := range closeClasses {
		if counter := &p.counters.closeCounts[index]; counter.Load() > 0 {
			s.emitCounter(closeMetric, counter, p.name, class.name)
		}
	}
}

func (s metricSink) emitGauge(description *prometheus.Desc, value float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
}

func (s metricSink) emitFlag(description *prometheus.Desc, isSet bool, labels ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.emitGauge(description, value, labels...)
}

func (s metricSink) emitCounter(description *prometheus.Desc, counter *atomic.Int64, labels ...string) {
	s <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(counter.Load()), labels...)
}
