package mirror

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/rollcall/rollcall/internal/platform/scrape"
)

type metrics struct {
	unmirroredAcknowledgements prometheus.Counter
	recoveredRecords           prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, m *Mirror) *metrics {
	if registerer != nil {
		registerer.MustRegister(scrape.Collector(m.collectGauges))
	}
	factory := promauto.With(registerer)
	return &metrics{
		unmirroredAcknowledgements: factory.NewCounter(prometheus.CounterOpts{
			Name: "rollcall_mirror_unmirrored_acknowledgements_total", Help: "Acknowledgements sent before any mirror had their record.",
		}),
		recoveredRecords: factory.NewCounter(prometheus.CounterOpts{
			Name: "rollcall_mirror_recovered_records_total", Help: "Log records that this server's disk lacked and a mirror served.",
		}),
	}
}

func (m *Mirror) collectGauges(sink scrape.Sink) {
	for _, status := range m.ListMirrors() {
		peerSink := sink.WithLabel("peer", status.ServerName)
		peerSink.EmitGauge("rollcall_mirror_lag_records", float64(status.LagRecordCount), "Log records that a mirror has not acknowledged.")
		peerSink.EmitFlag("rollcall_mirror_connected", status.IsConnected, "1 if a mirror is linked and accepts records.")
	}
	heldSize := uint64(0)
	m.mutex.Lock()
	for _, held := range m.held {
		heldSize += held.size
	}
	m.mutex.Unlock()
	sink.EmitGauge("rollcall_mirror_held_bytes", float64(heldSize), "Size of the logs that this server holds for its peers.")
}
