package runner

import "testing"

func TestCounterMeterAddsUpTheMeasuredWindowAcrossResets(t *testing.T) {
	const keys, deltas = deviceWritesName + `{kind="key"}`, deviceWritesName + `{kind="delta"}`
	var meter counterMeter
	meter.addScrape(1, map[string]float64{keys: 100, sentFramesName: 7}, false)
	meter.addScrape(1, map[string]float64{keys: 110, deltas: 1, sentFramesName: 8}, true)
	meter.addScrape(2, map[string]float64{keys: 200, deltas: 2, sentFramesName: 9}, true)
	meter.addScrape(2, map[string]float64{keys: 5, deltas: 4, sentFramesName: 9}, true)
	if meter.increases[keys] != 215 || meter.countDeviceWrites() != 222 {
		t.Errorf("got the increases %v and %d writes, expected 215 for keys and 222 writes", meter.increases, meter.countDeviceWrites())
	}
}
