package edge

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/rollcall/rollcall/internal/budget"
)

// dropReason is a value of the reason label of rollcall_key_drops_total.
type dropReason string

const (
	dropAuthorAbsent     dropReason = "author_absent"
	dropHoldFull         dropReason = "hold_full"
	dropHoldTimeout      dropReason = "hold_timeout"
	dropOutboxFull       dropReason = "outbox_full"
	dropPeerBacklogged   dropReason = "peer_backlogged"
	dropPeerUnavailable  dropReason = "peer_unavailable"
	dropRateLimited      dropReason = "rate_limited"
	dropRecipientAbsent  dropReason = "recipient_absent"
	dropUnexpectedReport dropReason = "unexpected_report"
	dropUnknownCall      dropReason = "unknown_call"
	dropWrongOrigin      dropReason = "wrong_origin"
)

// writeKind labels a write in the metrics, by the most important thing that it contains.
type writeKind int

const (
	writeAnswer writeKind = iota
	writeReport
	writeKeyRequest
	writeKeys
	writeDelta
	writeResume
	writeSnapshot
	writeKeepAlive
	writeKindCount
)

var writeKindNames = [writeKindCount]string{"answer", "report", "key_request", "keys", "delta", "resume", "snapshot", "keep_alive"}

type metrics struct {
	writes, packets        [writeKindCount]prometheus.Counter
	acknowledgementPackets prometheus.Counter
	receivedMessages       struct{ keepAlives, bundles, keyRequests, acknowledgements, requests prometheus.Counter }
	shedJoins              prometheus.Counter

	deliveredKeys, keyRequests, reportTimeouts prometheus.Counter
	drops                                      *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer, e *Edge) *metrics {
	factory := promauto.With(registerer)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	writes := newCounters("rollcall_device_writes_total", "Writes to devices, by their main content.", "kind")
	packets := newCounters("rollcall_device_packets_total", "Packets to devices as the budget estimates them, without handshakes.", "kind")
	received := newCounters("rollcall_device_messages_total", "Messages from devices.", "kind")
	m := &metrics{
		acknowledgementPackets: packets.WithLabelValues("tcp_acknowledgement"),
		shedJoins:              newCounters("rollcall_edge_shed_joins_total", "Joins, updates and lobby requests that were told to retry because of an overload.").WithLabelValues(),
		deliveredKeys:          newCounters("rollcall_key_deliveries_total", "Key records queued for local devices.").WithLabelValues(),
		keyRequests:            newCounters("rollcall_key_requests_total", "Key requests passed to local senders, one for each requester and sender.").WithLabelValues(),
		reportTimeouts:         newCounters("rollcall_key_acknowledgement_timeouts_total", "Delivery reports sent before every recipient acknowledged.").WithLabelValues(),
		drops:                  newCounters("rollcall_key_drops_total", "Keys and key messages that were not routed.", "reason"),
	}
	for kind, name := range writeKindNames {
		m.writes[kind], m.packets[kind] = writes.WithLabelValues(name), packets.WithLabelValues(name)
	}
	counters := &m.receivedMessages
	counters.keepAlives, counters.bundles = received.WithLabelValues("keep_alive"), received.WithLabelValues("key_bundle")
	counters.keyRequests, counters.acknowledgements = received.WithLabelValues("key_request"), received.WithLabelValues("key_acknowledgement")
	counters.requests = received.WithLabelValues("request")
	// A series that starts at 0 lets an alert see its first increment.
	for _, reason := range []dropReason{
		dropAuthorAbsent, dropHoldFull, dropHoldTimeout, dropOutboxFull, dropPeerBacklogged, dropPeerUnavailable,
		dropRateLimited, dropRecipientAbsent, dropUnexpectedReport, dropUnknownCall, dropWrongOrigin,
	} {
		m.drops.WithLabelValues(string(reason))
	}
	for shortage, name := range map[budget.Shortage]string{budget.PacketShortage: "packets", budget.CPUShortage: "cpu"} {
		options := prometheus.CounterOpts{Name: "rollcall_edge_budget_decreases_total", Help: "Decreases of the packet budget.", ConstLabels: prometheus.Labels{"shortage": name}}
		factory.NewCounterFunc(options, func() float64 { return float64(e.options.Budget.CountDecreases(shortage)) })
	}
	addGauge("rollcall_edge_packet_budget", "Packets a second that devices may be sent.", func() float64 { return e.options.Budget.GetStatus().Rate })
	addGauge("rollcall_edge_pace_seconds", "How long writes to devices wait for the budget.", func() float64 { return e.options.Budget.GetStatus().Pace.Seconds() })
	addGauge("rollcall_edge_overloaded", "1 while new joins are shed or writes wait for most of a second.", func() float64 {
		if e.overload.isOverloaded.Load() {
			return 1
		}
		return 0
	})
	return m
}

func (m *metrics) countWrite(kind writeKind, packetCount int) {
	m.writes[kind].Inc()
	m.packets[kind].Add(float64(packetCount))
}

func (m *metrics) countDrop(reason dropReason) { m.countDrops(reason, 1) }

func (m *metrics) countDrops(reason dropReason, count int) {
	m.drops.WithLabelValues(string(reason)).Add(float64(count))
}
