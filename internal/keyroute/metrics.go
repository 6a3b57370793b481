package keyroute

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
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

type metrics struct {
	deliveredKeys  prometheus.Counter
	keyRequests    prometheus.Counter
	reportTimeouts prometheus.Counter
	drops          *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	created := &metrics{
		deliveredKeys: factory.NewCounter(prometheus.CounterOpts{
			Name: "rollcall_key_deliveries_total", Help: "Key records queued for local devices.",
		}),
		keyRequests: factory.NewCounter(prometheus.CounterOpts{
			Name: "rollcall_key_requests_total", Help: "Key requests passed to local senders, one for each requester and sender.",
		}),
		reportTimeouts: factory.NewCounter(prometheus.CounterOpts{
			Name: "rollcall_key_acknowledgement_timeouts_total", Help: "Delivery reports sent before every recipient acknowledged.",
		}),
		drops: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "rollcall_key_drops_total", Help: "Keys and key messages that were not routed.",
		}, []string{"reason"}),
	}
	// A series that starts at 0 lets an alert see its first increment.
	for _, reason := range []dropReason{
		dropAuthorAbsent, dropHoldFull, dropHoldTimeout, dropOutboxFull, dropPeerBacklogged, dropPeerUnavailable,
		dropRateLimited, dropRecipientAbsent, dropUnexpectedReport, dropUnknownCall, dropWrongOrigin,
	} {
		created.drops.WithLabelValues(string(reason))
	}
	return created
}

func (m *metrics) countDrop(reason dropReason) { m.countDrops(reason, 1) }

func (m *metrics) countDrops(reason dropReason, count int) {
	m.drops.WithLabelValues(string(reason)).Add(float64(count))
}
