package runner

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/rollcall/rollcall/internal/bench/cluster"
)

const (
	// Counters are read rarely, because a scrape costs the server CPU time and packets: at both ends of the
	// measured window, scrapeLead before each fault of the server, and each scrapeInterval.
	scrapeInterval = 10 * time.Second
	scrapeLead     = 200 * time.Millisecond
	scrapeTimeout  = 5 * time.Second

	// deviceWritesName counts the writes to devices. A server without it writes once for each of sentFramesName.
	deviceWritesName = "rollcall_device_writes_total"
	sentFramesName   = `rollcall_gateway_frames_total{direction="sent"}`
)

// counterPrefixes select the counters that the report copies.
var counterPrefixes = []string{"rollcall_device_", "rollcall_edge_", "rollcall_gateway_", "rollcall_joins_", "rollcall_key_"}

// counterMeter follows a server's Prometheus counters across its restarts. Its maps are keyed by series,
// in the text format's notation.
type counterMeter struct {
	pid        int
	lastValues map[string]float64
	// increases covers the measured window.
	increases map[string]float64
}

// addScrape takes the values that process pid has reported. isMeasured applies to the time since the last scrape.
func (m *counterMeter) addScrape(pid int, values map[string]float64, isMeasured bool) {
	isReset := pid != m.pid
	for series, value := range m.lastValues {
		isReset = isReset || values[series] < value
	}
	if isReset {
		m.lastValues = nil
	}
	if isMeasured {
		if m.increases == nil {
			m.increases = map[string]float64{}
		}
		for series, value := range values {
			m.increases[series] += value - m.lastValues[series]
		}
	}
	m.pid, m.lastValues = pid, values
}

func (m *counterMeter) countDeviceWrites() int64 {
	var writeCount float64
	for series, increase := range m.increases {
		name, _, _ := strings.Cut(series, "{")
		if name == deviceWritesName {
			writeCount += increase
		}
	}
	if writeCount == 0 {
		writeCount = m.increases[sentFramesName]
	}
	return int64(writeCount)
}

// pollCounters returns at the end of the scenario. A scrape that fails is skipped.
func (s *localServer) pollCounters() {
	r := s.run
	measureFrom, duration := r.plan.Scenario.MeasureFrom.ToDuration(), r.plan.Scenario.Duration.ToDuration()
	times := []time.Duration{duration}
	for at := measureFrom; at < duration; at += scrapeInterval {
		times = append(times, at)
	}
	for _, f := range r.schedule.Faults {
		if slices.Contains(f.Servers, s.Index) {
			times = append(times, f.Start-scrapeLead)
		}
	}
	for _, f := range r.schedule.NodeFaults {
		if f.Server == s.Index {
			times = append(times, f.Start-scrapeLead)
		}
	}
	for _, at := range slices.Sorted(slices.Values(times)) {
		if r.clock.WaitUntil(r.ctx, at) != nil {
			return
		}
		pid := s.GetPID()
		values, err := scrapeCounters(r.ctx, s.Server)
		if err == nil {
			s.counters.addScrape(pid, values, at > measureFrom)
		}
	}
}

func scrapeCounters(ctx context.Context, server *cluster.Server) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := cluster.BearerClient{Client: server.HTTPClient, Token: server.Secrets.AdminToken}.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET /metrics: %s", response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	return selectCounters(families), err
}

func selectCounters(families map[string]*dto.MetricFamily) map[string]float64 {
	values := map[string]float64{}
	for name, family := range families {
		isSelected := slices.ContainsFunc(counterPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		if !isSelected || family.GetType() != dto.MetricType_COUNTER {
			continue
		}
		for _, metric := range family.GetMetric() {
			series := model.Metric{model.MetricNameLabel: model.LabelValue(name)}
			for _, label := range metric.GetLabel() {
				series[model.LabelName(label.GetName())] = model.LabelValue(label.GetValue())
			}
			values[series.String()] = metric.GetCounter().GetValue()
		}
	}
	return values
}
