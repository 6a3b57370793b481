package server

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var (
	readyMetric      = prometheus.NewDesc("rollcall_ready", "1 while the server shows rosters and accepts joins.", nil, nil)
	storageMetric    = prometheus.NewDesc("rollcall_storage_failed", "1 while the store cannot be written.", nil, nil)
	devicesMetric    = prometheus.NewDesc("rollcall_devices", "Local devices that hold a lease.", nil, nil)
	callsMetric      = prometheus.NewDesc("rollcall_calls", "Calls that have members.", nil, nil)
	roomsMetric      = prometheus.NewDesc("rollcall_loaded_rooms", "Rooms in memory.", nil, nil)
	directoryMetric  = prometheus.NewDesc("rollcall_directory_version", "Version of the installed directory.", nil, nil)
	healthMetric     = prometheus.NewDesc("rollcall_health_check", "Level of each check of rollcall status: 0 is ok, 1 a warning and 2 a failure.", []string{"check"}, nil)
	renewalAgeMetric = prometheus.NewDesc("rollcall_renewal_age_seconds", "Age of the last renewal of each peer that shares a room.", []string{"peer"}, nil)
)

var toGauge = map[bool]float64{true: 1}

func emitGauge(metrics chan<- prometheus.Metric, description *prometheus.Desc, value float64, labels ...string) {
	metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
}

// statusCollector exports the server's status as gauges.
type statusCollector struct{ server *server }

// Describe implements prometheus.Collector.
func (statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{readyMetric, storageMetric, devicesMetric, callsMetric, roomsMetric, directoryMetric, healthMetric, renewalAgeMetric} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	emit := func(description *prometheus.Desc, value float64, labels ...string) {
		emitGauge(metrics, description, value, labels...)
	}
	c.server.mu.Lock()
	hasFailed := c.server.failure != nil && !errors.Is(c.server.failure, errNoLeader) && !c.server.health.isDuplicate.Load()
	c.server.mu.Unlock()
	status := c.server.getStatus()
	emit(readyMetric, toGauge[status.IsReady])
	emit(storageMetric, toGauge[hasFailed])
	emit(devicesMetric, float64(status.DeviceCount))
	emit(callsMetric, float64(status.CallCount))
	emit(roomsMetric, float64(status.LoadedRoomCount))
	emit(directoryMetric, float64(status.DirectoryVersion))
	for _, check := range status.Checks {
		emit(healthMetric, float64(check.Level-pb.HealthLevel_HEALTH_LEVEL_OK), check.Name)
	}
	for _, peer := range status.Peers {
		if peer.RenewalAgeMs != nil {
			emit(renewalAgeMetric, peer.GetRenewalAgeMs()/1000, peer.ServerName)
		}
	}
}

// gatherRunMetrics returns the metrics of the present run, whose counters start at zero with it.
func (s *server) gatherRunMetrics() ([]*dto.MetricFamily, error) {
	if current, _ := s.peekRun(); current != nil {
		return current.registry.Gather()
	}
	return nil, nil
}
