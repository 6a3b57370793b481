package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests, evictions              *prometheus.CounterVec
	permissionChanges, liveKitErrors prometheus.Counter
	participants                     *prometheus.GaugeVec
}

func newMetrics(registerer prometheus.Registerer, checkReady func() error) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("rollcall_livekit_", registerer))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "ready", Help: "1 while the gateway follows the rosters and reaches LiveKit."}, func() float64 {
		if checkReady() != nil {
			return 0
		}
		return 1
	})
	return &metrics{
		requests:          factory.NewCounterVec(prometheus.CounterOpts{Name: "requests_total", Help: "Ticket exchanges and signalling requests."}, []string{"endpoint", "result"}),
		evictions:         factory.NewCounterVec(prometheus.CounterOpts{Name: "evictions_total", Help: "Participants removed from LiveKit."}, []string{"reason"}),
		permissionChanges: factory.NewCounter(prometheus.CounterOpts{Name: "permission_changes_total", Help: "Changes of a participant's permission to publish."}),
		liveKitErrors:     factory.NewCounter(prometheus.CounterOpts{Name: "api_errors_total", Help: "Failed requests to LiveKit's API."}),
		participants:      factory.NewGaugeVec(prometheus.GaugeOpts{Name: "participants", Help: "LiveKit's participants by the status of their memberships."}, []string{"status"}),
	}
}
