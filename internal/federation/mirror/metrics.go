package mirror

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	unmirroredAcknowledgements prometheus.Counter
	recoveredRecords           prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, m *Mirror) *metrics {
	if registerer != nil {
		registerer.MustRegister(prometheus.CollectorFunc(m.collectGauges))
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

var (
	lagDescription       = prometheus.NewDesc("rollcall_mirror_lag_records", "Log records that a mirror has not acknowledged.", []string{"peer"}, nil)
	connectedDescription = prometheus.NewDesc("rollcall_mirror_connected", "1 if a mirror is linked and accepts records.", []string{"peer"}, nil)
	heldDescription      = prometheus.NewDesc("rollcall_mirror_held_bytes", "Size of the logs that this server holds for its peers.", nil, nil)
)

func (m *Mirror) collectGauges(output chan<- prometheus.Metric) {
	for _, status := range m.ListMirrors() {
		connected := 0.0
		if status.GetIsConnected() {
			connected = 1
		}
		output <- prometheus.MustNewConstMetric(lagDescription, prometheus.GaugeValue, float64(status.GetLagRecordCount()), status.GetServerName())
		output <- prometheus.MustNewConstMetric(connectedDescription, prometheus.GaugeValue, connected, status.GetServerName())
	}
	heldSize := uint64(0)
	m.mutex.Lock()
	for _, held := range m.held {
		heldSize += held.size
	}
	m.mutex.Unlock()
	output <- prometheus.MustNewConstMetric(heldDescription, prometheus.GaugeValue, float64(heldSize))
}
