package runner

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

func TestConfirmationGapsOmitTheSetupAndLostNodes(t *testing.T) {
	const log = `time=2030-01-01T00:00:01.000Z level=INFO msg="confirmations have resumed" gap=3s
time=2030-01-01T00:00:11.500Z level=INFO msg="confirmations have resumed" node=a gap=900ms
time=2030-01-01T00:00:12.000Z level=INFO msg="another line" gap=5s
time=2030-01-01T00:00:30.200Z level=INFO msg="confirmations have resumed" gap=10.2s
time=2030-01-01T00:00:45.200Z level=INFO msg="confirmations have resumed" gap=5.3s
`
	schedule := fault.NewSchedule(&scenario.Scenario{Duration: 60, Servers: scenario.Servers{Count: 1, NodeCounts: []int{3}}}, []scenario.Fault{
		{At: 11, For: 5, Kind: scenario.FaultKill, Servers: []int{0}, Node: scenario.NodeByIndex, NodeIndex: 0},
		{At: 20, For: 10, Kind: scenario.FaultPause, Servers: []int{0}, Node: scenario.NodeByIndex, NodeIndex: 1},
		{At: 40, For: 5, Kind: scenario.FaultPause, Servers: []int{0}},
	})
	var gaps check.Histogram
	addConfirmationGaps(&gaps, []byte(log), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), func(from, to time.Duration) bool {
		return isNodeLost(schedule, fault.Node{Index: 1}, from, to)
	})
	if actual := gaps.Summarize(); actual.Count != 1 || actual.Max != 900 {
		t.Errorf("got %+v, expected one gap of 900 ms", actual)
	}
}
