package core

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func countObservations(t *testing.T, histogram prometheus.Metric) uint64 {
	var metric dto.Metric
	if err := histogram.Write(&metric); err != nil {
		t.Fatal(err)
	}
	return metric.GetHistogram().GetSampleCount()
}

func TestOnlyAnOverloadedServerDelaysFsyncs(t *testing.T) {
	const intervalCount, joinsPerInterval = 10, 8
	for isOverloaded, expectedCount := range map[bool]uint64{false: intervalCount * joinsPerInterval, true: intervalCount + 1} {
		t.Run(fmt.Sprint("isOverloaded=", isOverloaded), func(t *testing.T) {
			runFederation(t, abc[:1], func(f *testFederation) {
				a := f.servers["a"]
				roomID := a.createRoom()
				otherEdge := a.engine.AttachEdge(nil, func(*pb.CoreBatch) {})
				if err := otherEdge.ApplyBatch(&pb.EdgeBatch{IsOverloaded: isOverloaded}, func(at clock.Time) clock.Time { return at }); err != nil {
					t.Fatal(err)
				}
				initialCount := countObservations(t, a.engine.options.Metrics.commitDuration)
				var last *testDevice
				for index := range intervalCount * joinsPerInterval {
					last = a.join(fmt.Sprint("u", index), roomID)
					time.Sleep(commit.OverloadSyncInterval / joinsPerInterval)
				}
				synctest.Wait()
				if count := len(last.getView().userIDs); count != intervalCount*joinsPerInterval {
					t.Errorf("the roster has %d members, expected %d", count, intervalCount*joinsPerInterval)
				}
				if count := countObservations(t, a.engine.options.Metrics.commitDuration) - initialCount; count != expectedCount {
					t.Errorf("the joins took %d fsyncs, expected %d", count, expectedCount)
				}
			})
		})
	}
}
