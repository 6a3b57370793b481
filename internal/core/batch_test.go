package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/rollcall/rollcall/internal/commit"
)

func countObservations(t *testing.T, histogram prometheus.Metric) uint64 {
	var metric dto.Metric
	if err := histogram.Write(&metric); err != nil {
		t.Fatal(err)
	}
	return metric.GetHistogram().GetSampleCount()
}

func TestBusyServerSharesFsyncsAndIdleServerAddsNoDelay(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		const intervalCount, joinsPerInterval = 10, 8
		a, startedAt := f.servers["a"], time.Now()
		roomID := a.createRoom()
		if elapsed := time.Since(startedAt); elapsed != 0 {
			t.Errorf("an idle server's commit took %v, expected 0", elapsed)
		}
		initialCount := countObservations(t, a.engine.options.Metrics.commitDuration)
		var last *testDevice
		for index := range intervalCount * joinsPerInterval {
			last = a.join(fmt.Sprint("u", index), roomID)
			time.Sleep(commit.MinSyncInterval / joinsPerInterval)
		}
		if count := len(last.getView().userIDs); count != intervalCount*joinsPerInterval {
			t.Errorf("the roster has %d members, expected %d", count, intervalCount*joinsPerInterval)
		}
		if count := countObservations(t, a.engine.options.Metrics.commitDuration) - initialCount; count != intervalCount {
			t.Errorf("the joins took %d fsyncs, expected %d", count, intervalCount)
		}
	})
}
