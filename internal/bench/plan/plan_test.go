package plan

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

func parseScenario(t rapid.TB, seed int64, servers, groups string) *scenario.Scenario {
	s, err := scenario.Parse(fmt.Appendf(nil, `{"seed": %d, "duration_s": 100, "servers": {%s}, "call_groups": [%s]}`, seed, servers, groups))
	if err != nil {
		t.Fatalf("%v", err)
	}
	return s
}

func buildPlan(t rapid.TB, seed int64, servers, groups string) *Plan {
	p, err := New(parseScenario(t, seed, servers, groups))
	if err != nil {
		t.Fatalf("%v", err)
	}
	return p
}

func countSteps(p *Plan, operation Operation, before time.Duration) int {
	stepCount := 0
	for _, call := range p.Calls {
		for _, step := range p.BuildScript(call).Steps {
			if step.Operation == operation && step.At < before {
				stepCount++
			}
		}
	}
	return stepCount
}

func assertNear(t *testing.T, name string, actual int, expected, tolerance float64) {
	t.Helper()
	if math.Abs(float64(actual)-expected) > tolerance*expected {
		t.Errorf("%s is %d, expected %.0f within %.0f%%", name, actual, expected, 100*tolerance)
	}
}

func countDevicesByServer(p *Plan) []int {
	deviceCounts := make([]int, p.Scenario.Servers.Count)
	for _, call := range p.Calls {
		for _, slot := range call.Slots {
			deviceCounts[slot.Server]++
		}
	}
	return deviceCounts
}

func TestCallSizesHaveTheStatedMean(t *testing.T) {
	for _, mean := range []float64{2, 2.1, 6.6, 26, 45, 50} {
		p := buildPlan(t, 1, `"count": 1, "max_devices": 1000000`, fmt.Sprintf(`{"count": 10000, "devices": {"min": 2, "max": 50, "mean": %g}}`, mean))
		assertNear(t, "device count", countDevicesByServer(p)[0], 10000*mean, 0.04)
	}
}

func TestDevicesFollowZipfWeights(t *testing.T) {
	p := buildPlan(t, 1, `"count": 3, "zipf_s": 1`, `{"count": 1, "devices": 11000, "servers": [2, 0, 1]}`)
	for server, expected := range []float64{6000, 3000, 2000} {
		assertNear(t, "device count", countDevicesByServer(p)[server], expected, 0.06)
	}
	if p.Calls[0].Servers[0] != 2 || slices.Max(p.RedrawCounts) != 0 {
		t.Errorf("servers are %v and redraw counts %v, expected server 2 first and no redraw", p.Calls[0].Servers, p.RedrawCounts)
	}
}

func TestDevicesOfSmallCallsFollowZipfWeights(t *testing.T) {
	const meetings = `{"count": 30000, "devices": {"min": 2, "max": 50, "mean": 6.6}, "servers_per_call": {"min": 1, "max": 4}}`
	deviceCounts := countDevicesByServer(buildPlan(t, 1, `"count": 40, "zipf_s": 1, "max_devices": 100000`, meetings))
	const harmonicNumber = 4.2785
	for server, deviceCount := range deviceCounts[:4] {
		assertNear(t, "device count", deviceCount, 30000*6.6/harmonicNumber/float64(server+1), 0.06)
	}
}

func TestShareLeavesACallItsServerCount(t *testing.T) {
	p := buildPlan(t, 1, `"count": 3, "zipf_s": 2`, `{"count": 3000, "devices": 3, "servers_per_call": 3}`)
	if deviceCounts := countDevicesByServer(p); !slices.Equal(deviceCounts, []int{3000, 3000, 3000}) {
		t.Errorf("device counts are %v, expected 3000 each", deviceCounts)
	}
}

func TestFullServersAreDrawnAgain(t *testing.T) {
	const groups = `{"count": %d, "devices": 4, "servers_per_call": {"min": 1, "max": 3}}, {"count": 1, "devices": 60, "servers": [0]}`
	p := buildPlan(t, 1, `"count": 4, "zipf_s": 2, "max_devices": 100`, fmt.Sprintf(groups, 80))
	if deviceCounts := countDevicesByServer(p); slices.Max(deviceCounts) > 100 || deviceCounts[0] < 97 || p.RedrawCounts[0] == 0 {
		t.Errorf("device counts are %v and redraw counts %v, expected server 0 full at 100", deviceCounts, p.RedrawCounts)
	}
	_, err := New(parseScenario(t, 1, `"count": 4, "max_devices": 100`, fmt.Sprintf(groups, 86)))
	if err == nil || !strings.Contains(err.Error(), "max_devices") {
		t.Errorf("404 devices: got error %v, expected one that names max_devices", err)
	}
}

func TestFractionHasAnExactMean(t *testing.T) {
	p := buildPlan(t, 1, `"count": 1`, `{"count": 5000, "devices": 2, "phases": [{"at_s": 0, "action": "join"}, {"at_s": 0, "action": "leave", "fraction": 0.2}]}`)
	assertNear(t, "leave count", countSteps(p, OperationLeave, time.Hour), 2000, 0.05)
}

func TestArrivalsSpreadOverTheInterval(t *testing.T) {
	for arrival, expected := range map[string]float64{"uniform": 1000, "poisson": 1000, "front_loaded": 5000} {
		p := buildPlan(t, 1, `"count": 1`, `{"count": 1, "devices": 10000, "phases": [{"at_s": 10, "action": "join", "over_s": 50, "arrival": "`+arrival+`"}]}`)
		assertNear(t, arrival+" joins in the first tenth", countSteps(p, OperationJoin, 15*time.Second), expected, 0.1)
		assertNear(t, arrival+" joins", countSteps(p, OperationJoin, 60*time.Second), 10000, 0)
	}
}

func TestChurnCoversLaterJoinersAndReplacements(t *testing.T) {
	p := buildPlan(t, 1, `"count": 1`, `{"count": 1, "devices": 1000, "phases": [
		{"at_s": 0, "action": "churn", "mean_stay_s": 10, "vanish_fraction": 0.25, "over_s": 60}, {"at_s": 20, "action": "join"}]}`)
	assertNear(t, "leave count", countSteps(p, OperationLeave, time.Hour), 3000, 0.07)
	assertNear(t, "vanish count", countSteps(p, OperationVanish, time.Hour), 1000, 0.1)
	devices := p.BuildScript(p.Calls[0]).Devices
	if lastUser := devices[len(devices)-1].User; lastUser != len(devices)-1 {
		t.Errorf("the last of %d devices has user %d, expected a user for each", len(devices), lastUser)
	}
}

func TestEstimateKeyBandwidthTakesTheBusiestLink(t *testing.T) {
	p := buildPlan(t, 1, `"count": 3`, `{"count": 1000, "devices": 2, "servers": [0, 1]}, {"count": 5000, "devices": 2, "servers": [1, 2]}`)
	for server, expected := range []float64{0.73, 2.65, 2.65} {
		if actual, _ := p.EstimateKeyBandwidth([]int{server}); math.Abs(actual-expected) > 1e-9 {
			t.Errorf("server %d needs %g Mbit/s, expected %g", server, actual, expected)
		}
	}
}

func drawPhase(t *rapid.T) string {
	action := rapid.SampledFrom([]string{
		`"join"`, `"join"`, `"leave"`, `"vanish"`, `"kick"`, `"rejoin", "gap_s": 7`, `"restart"`, `"reconnect", "gap_s": 3`,
		`"stall", "gap_s": 9`, `"churn", "mean_stay_s": 15, "vanish_fraction": 0.5`,
	}).Draw(t, "action")
	selection := rapid.SampledFrom([]string{``, `"count": 3,`, `"fraction": 0.4,`, `"servers": [1],`}).Draw(t, "selection")
	return fmt.Sprintf(`{%s "action": %s, "at_s": %d, "over_s": %d}`, selection, action, rapid.IntRange(0, 60).Draw(t, "at"), rapid.IntRange(0, 60).Draw(t, "over"))
}

func TestScriptsAreDeterministicAndEveryStepIsEligible(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed, devicesPerUser := rapid.Int64().Draw(t, "seed"), rapid.IntRange(1, 3).Draw(t, "devicesPerUser")
		groups := fmt.Sprintf(`{"count": 2, "devices": 12, "servers_per_call": 3, "sender_fraction": 0, "devices_per_user": %d, "phases": [%s]}`,
			devicesPerUser, strings.Join(rapid.SliceOfN(rapid.Custom(drawPhase), 1, 12).Draw(t, "phases"), ","))
		p, twin := buildPlan(t, seed, `"count": 4`, groups), buildPlan(t, seed, `"count": 4`, groups)
		twin.BuildScript(twin.Calls[0])
		call, script := p.Calls[1], p.BuildScript(p.Calls[1])
		if !reflect.DeepEqual(script, twin.BuildScript(twin.Calls[1])) || call.CountSenders() != 1 {
			t.Fatalf("the scripts of one seed differ, or the call has %d senders", call.CountSenders())
		}

		occupants, isBanned, homes := map[int]int{}, map[int]bool{}, map[int]int{}
		var previous time.Duration
		for _, step := range script.Steps {
			device := script.Devices[step.Device]
			occupant, isOccupied := occupants[device.Slot]
			isEligible := isOccupied && occupant == step.Device
			if step.Operation == OperationJoin {
				isEligible = !isOccupied
			}
			home, hasHome := homes[device.User]
			if !isEligible || isBanned[device.User] || step.At < previous || step.At >= 100*time.Second || hasHome && home != call.Slots[device.Slot].Server {
				t.Fatalf("step %+v of device %+v is invalid", step, device)
			}
			previous, homes[device.User] = step.At, call.Slots[device.Slot].Server
			switch step.Operation {
			case OperationJoin:
				occupants[device.Slot] = step.Device
			case OperationLeave, OperationVanish, OperationCrash:
				delete(occupants, device.Slot)
			case OperationBan:
				isBanned[device.User] = true
			}
		}
	})
}
