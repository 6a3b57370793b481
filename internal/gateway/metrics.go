package gateway

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// closeReason says why a connection ended. It is a metric label.
type closeReason string

const (
	reasonDevice   closeReason = "device"
	reasonNetwork  closeReason = "network"
	reasonTimeout  closeReason = "timeout"
	reasonRefused  closeReason = "refused"
	reasonBackend  closeReason = "backend"
	reasonShutdown closeReason = "shutdown"
)

type metrics struct {
	connections                prometheus.Gauge
	closes, refusals           *prometheus.CounterVec
	framesReceived, framesSent prometheus.Counter
	bytesReceived, bytesSent   prometheus.Counter
	heartbeats                 prometheus.Counter
	markedConnections          prometheus.Counter
	throttledSeconds           prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	frames := newCounters("rollcall_gateway_frames_total", "Frames on device WebSockets.", "direction")
	bytes := newCounters("rollcall_gateway_bytes_total", "Bytes of frames on device WebSockets.", "direction")
	m := &metrics{
		connections:       factory.NewGauge(prometheus.GaugeOpts{Name: "rollcall_gateway_connections", Help: "Open device WebSockets."}),
		closes:            newCounters("rollcall_gateway_connections_closed_total", "Device WebSockets that ended.", "reason"),
		refusals:          newCounters("rollcall_gateway_refusals_total", "Device messages and API calls that were answered with an error.", "code"),
		throttledSeconds:  newCounters("rollcall_gateway_throttled_seconds_total", "Time for which flooding WebSockets were not read.").WithLabelValues(),
		markedConnections: newCounters("rollcall_gateway_marked_connections_total", "Connections that got priority by a resume mark.").WithLabelValues(),
		heartbeats:        newCounters("rollcall_gateway_heartbeats_total", "Heartbeats that were written to devices.").WithLabelValues(),
		framesReceived:    frames.WithLabelValues("received"),
		framesSent:        frames.WithLabelValues("sent"),
		bytesReceived:     bytes.WithLabelValues("received"),
		bytesSent:         bytes.WithLabelValues("sent"),
	}
	// A series that starts at zero lets an alert see its first increase.
	for _, reason := range []closeReason{reasonDevice, reasonNetwork, reasonTimeout, reasonRefused, reasonBackend, reasonShutdown} {
		m.closes.WithLabelValues(string(reason))
	}
	return m
}

func (m *metrics) countRefusal(code pb.ErrorCode) {
	m.refusals.WithLabelValues(strings.ToLower(strings.TrimPrefix(code.String(), "ERROR_CODE_"))).Inc()
}
