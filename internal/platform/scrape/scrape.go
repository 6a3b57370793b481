// Package scrape exports metrics whose values are read at each scrape, so that each is defined where it is emitted.
package scrape

import (
	"maps"

	"github.com/prometheus/client_golang/prometheus"
)

// Collector is a prometheus.Collector that emits its metrics to a Sink. It cannot be unregistered.
type Collector func(Sink)

// Describe sends nothing, so the registration does not call the Collector.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c Collector) Collect(output chan<- prometheus.Metric) { c(Sink{output: output}) }

// Sink takes the metrics of one scrape.
type Sink struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

// WithLabel returns a Sink that also adds this label to each metric.
func (s Sink) WithLabel(name, value string) Sink {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, s.labels)
	return Sink{s.output, labels}
}

// EmitGauge emits a gauge.
func (s Sink) EmitGauge(name string, value float64, help string) {
	s.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, s.labels), prometheus.GaugeValue, value)
}

// EmitFlag emits a gauge that is 1 if isSet, and otherwise 0.
func (s Sink) EmitFlag(name string, isSet bool, help string) {
	s.EmitGauge(name, map[bool]float64{true: 1}[isSet], help)
}

// EmitCounter emits a counter.
func (s Sink) EmitCounter(name string, value int64, help string) {
	s.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, s.labels), prometheus.CounterValue, float64(value))
}
