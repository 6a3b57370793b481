package core

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/prometheus/client_golang/prometheus"
)

// Metrics are the counters of an Engine.
type Metrics struct {
	storedEvents        prometheus.Counter
	refusedEvents       *prometheus.CounterVec
	firedLeases         prometheus.Counter
	shedJoins           prometheus.Counter
	rosterDisagreements prometheus.Counter
	replicationLag      *prometheus.GaugeVec
	commitDuration      prometheus.Histogram
	// laneDurations has the time.Duration for which the tasks of each lane have occupied the event loop.
	laneDurations [laneCount]atomic.Int64
	progressCount atomic.Uint64
}

// describeLaneDurations returns an attribute for a log record.
func (m *Metrics) describeLaneDurations() slog.Attr {
	attributes := make([]slog.Attr, laneCount)
	for index, name := range laneNames {
		attributes[index] = slog.Duration(name, time.Duration(m.laneDurations[index].Load()).Round(time.Millisecond))
	}
	return slog.GroupAttrs("loop_time", attributes...)
}

// NewMetrics registers the metrics with registerer, which may be nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &Metrics{
		storedEvents: newCounter("rollcall_events_stored_total", "Events added to the log, from any origin."),
		refusedEvents: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "rollcall_events_refused_total", Help: "Events that exceeded their origin's quota.",
		}, []string{"origin"}),
		firedLeases:         newCounter("rollcall_leases_fired_total", "Leaves published for devices whose keep-alives stopped."),
		shedJoins:           newCounter("rollcall_joins_shed_total", "Joins and updates refused with a retry hint because of overload."),
		rosterDisagreements: newCounter("rollcall_roster_disagreements_total", "Comparisons in which a peer had the same events but another roster."),
		replicationLag: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "rollcall_replication_lag_seconds", Help: "Upper bound of the time from a peer's last batch to its arrival here.",
		}, []string{"peer"}),
		commitDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "rollcall_commit_duration_seconds", Help: "Time that a group commit waits for its fsync.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
	}
}
