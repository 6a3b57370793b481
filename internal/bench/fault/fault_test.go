package fault

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

func buildSchedule(t *testing.T, faults string) *Schedule {
	t.Helper()
	s, err := scenario.Parse([]byte(`{"seed": 1, "duration_s": 100, "servers": {"count": 4}, "network": {"round_trip_ms": 40, "jitter_ms": 10}, "faults": [` + faults + `]}`))
	if err != nil {
		t.Fatal(err)
	}
	return NewSchedule(s, s.Faults)
}

func TestCutsAffectTheStatedDirections(t *testing.T) {
	for fields, expected := range map[string]string{
		`"kind": "partition", "servers": [0, 1]`:                            "02 03 12 13 20 21 30 31",
		`"kind": "partition", "servers": [0], "from": [2]`:                  "02 20",
		`"kind": "partition", "servers": [0], "one_way": true`:              "01 02 03",
		`"kind": "partition", "servers": [0], "from": [2], "one_way": true`: "02",
		`"kind": "isolate", "servers": [0, 1]`:                              "02 03 12 13 20 21 30 31",
		`"kind": "kill", "servers": [0]`:                                    "",
	} {
		schedule := buildSchedule(t, `{"at_s": 10, "for_s": 5, `+fields+`}`)
		var cuts []string
		for pair := range 16 {
			if from, to := pair/4, pair%4; from != to && schedule.BuildLinkTimeline(from, to).GetState(10*time.Second).IsCut {
				cuts = append(cuts, fmt.Sprintf("%d%d", from, to))
			}
		}
		if actual := strings.Join(cuts, " "); actual != expected {
			t.Errorf("%s cuts %q, expected %q", fields, actual, expected)
		}
	}
}

func TestOverlappingLinkFaultsCombine(t *testing.T) {
	timeline := buildSchedule(t, `
		{"at_s": 10, "for_s": 20, "kind": "partition", "servers": [0]},
		{"at_s": 25, "for_s": 10, "kind": "isolate", "servers": [1]},
		{"at_s": 40, "for_s": 20, "kind": "slow_link", "servers": [0], "round_trip_ms": 600, "mbit_s": 8},
		{"at_s": 50, "for_s": 20, "kind": "slow_link", "servers": [1], "round_trip_ms": 200, "mbit_s": 0.8},
		{"at_s": 90, "for_s": 500, "kind": "partition", "servers": [0]}`).BuildLinkTimeline(0, 1)
	for at, expected := range map[time.Duration]time.Duration{-5: -5, 9: 9, 10: 35, 34: 35, 95: 100} {
		if actual := timeline.GetUncutTime(at * time.Second); actual != expected*time.Second {
			t.Errorf("at %d s the cut ends at %v, expected %d s", at, actual, expected)
		}
	}
	for at, expected := range map[time.Duration]string{45: "300ms 1e+06", 55: "300ms 100000", 65: "100ms 100000", 70: "20ms 0"} {
		if state := timeline.GetState(at * time.Second); fmt.Sprint(state.Delay, state.BytesPerSecond) != expected {
			t.Errorf("at %d s the state is %+v, expected %s", at, state, expected)
		}
	}
}

// recordingServer logs each command with its time.
type recordingServer struct {
	now      time.Duration
	commands []string
}

func (s *recordingServer) recordCommand(command string) error {
	s.commands = append(s.commands, fmt.Sprintf("%g:%s", s.now.Seconds(), command))
	return nil
}

func (s *recordingServer) Kill() error           { return s.recordCommand("kill") }
func (s *recordingServer) Start() error          { return s.recordCommand("start") }
func (s *recordingServer) Pause() error          { return s.recordCommand("pause") }
func (s *recordingServer) Resume() error         { return s.recordCommand("resume") }
func (s *recordingServer) WipeData() error       { return s.recordCommand("wipe") }
func (s *recordingServer) CopyData(id int) error { return s.recordCommand(fmt.Sprint("copy", id)) }
func (s *recordingServer) RestoreData(id int) error {
	return s.recordCommand(fmt.Sprint("restore", id))
}
func (s *recordingServer) SetClockOffset(offset time.Duration) error {
	return s.recordCommand(offset.String())
}

func TestOverlappingServerFaultsCombine(t *testing.T) {
	formatFault := func(kind string, at, duration int, extra ...string) string {
		return fmt.Sprintf(`{"kind": %q, "servers": [0], "at_s": %d, "for_s": %d%s}`, kind, at, duration, strings.Join(extra, ""))
	}
	for expected, faults := range map[string][]string{
		"5:kill 5:start":                     {formatFault("kill", 5, 0)},
		"5:kill 8:wipe 20:start":             {formatFault("kill", 5, 15), formatFault("wipe", 8, 1)},
		"5:pause 8:kill 20:start":            {formatFault("pause", 5, 15), formatFault("kill", 8, 1)},
		"5:pause 15:resume":                  {formatFault("pause", 5, 5), formatFault("pause", 10, 5)},
		"95:pause 100:resume":                {formatFault("pause", 95, 50), formatFault("kill", 100, 1)},
		"0:copy0 5:kill 5:restore0 6:start":  {formatFault("rollback", 5, 1, `, "age_s": 60`)},
		"7:copy0 9:kill 9:restore0 10:start": {formatFault("rollback", 9, 1, `, "age_s": 2`)},
		"1:2s 2:-1s 3:-3s 4:0s":              {formatFault("clock_skew", 1, 2, `, "offset_ms": 2000`), formatFault("clock_skew", 2, 2, `, "offset_ms": -3000`)},
	} {
		server := &recordingServer{}
		err := buildSchedule(t, strings.Join(faults, ",")).InjectFaults(t.Context(), 0, server, 0, func(_ context.Context, at time.Duration) error {
			server.now = at
			return nil
		})
		if actual := strings.Join(server.commands, " "); err != nil || actual != expected {
			t.Errorf("%v gives %q, %v; expected %q", faults, actual, err, expected)
		}
	}
}
