package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const minimalFields = `"seed": 1, "duration_s": 10, "servers": {"count": 3}`

func wrapGroup(fields string) string {
	return `{` + minimalFields + `, "call_groups": [{"count": 1, ` + fields + `}]}`
}

func wrapPhase(fields string) string {
	return wrapGroup(`"devices": 2, "phases": [{"at_s": 0, ` + fields + `}]`)
}

func wrapFault(fields string) string {
	return `{` + minimalFields + `, "faults": [{"at_s": 0, "for_s": 1, ` + fields + `}]}`
}

func readRepositoryScenarios(t testing.TB) map[string][]byte {
	paths, _ := filepath.Glob("../../../scenarios/*.json")
	if len(paths) == 0 {
		t.Fatal("found no scenario files")
	}
	contents := map[string][]byte{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		contents[path] = content
	}
	return contents
}

func TestParseAcceptsRepositoryScenariosWithAnyLineEndAndByteOrderMark(t *testing.T) {
	for path, content := range readRepositoryScenarios(t) {
		expected, err := Parse(content)
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		actual, err := Parse([]byte("\ufeff  " + strings.ReplaceAll(string(content), "\n", " \r\n")))
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s with a BOM and CRLF: got %+v, %v; expected %+v", path, actual, err, expected)
		}
	}
}

func TestParseFillsDefaults(t *testing.T) {
	actual, err := Parse([]byte(wrapGroup(`"name": "Ратуша", "devices": 5, "phases": [{"at_s": 1.5, "action": "join"}]`)))
	expected := &Scenario{
		Seed: 1, Duration: 10, Servers: Servers{Count: 3, MaxDeviceCount: 18000},
		CallGroups: []CallGroup{{
			Name: "Ратуша", Count: 1, Devices: Distribution{5, 5, 5}, ServersPerCall: Distribution{1, 1, 1},
			DevicesPerUser: 1, SenderFraction: 1, FramesPerSecond: 1,
			Phases: []Phase{{At: 1.5, Action: ActionJoin, Fraction: 1, Arrival: ArrivalUniform}},
		}},
	}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("got %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for _, test := range []struct{ content, expected string }{
		{"{\n\n  \"seed\" 1}", "line 3"},
		{`[]`, "expected an object"},
		{`{` + minimalFields + `, "windows": [{"name": "rest", "from_s": 0, "to_s": 1}]}`, `windows[0].name: "rest" is reserved`},
		{`{` + minimalFields + `, "windows": [{"name": "a", "from_s": 2, "to_s": 1}]}`, "windows[0].to_s"},
		{`{` + minimalFields + `, "windows": [{"name": "a", "from_s": 0, "to_s": 1}, {"name": "a", "from_s": 1, "to_s": 2}]}`, "windows[1].name"},
		{`{` + minimalFields + `} {}`, "after top-level value"},
		{`{"duration_s": 1, "servers": {"count": 1}}`, "seed: required field is missing"},
		{`{` + minimalFields + `, "Name": "x"}`, `unknown field "Name"`},
		{`{` + minimalFields + `, "seed": 2}`, `duplicate field "seed"`},
		{`{` + minimalFields + `, "network": {"rtt": 1}}`, `network: unknown field "rtt"`},
		{`{` + minimalFields + `, "network": null}`, `network: expected an object`},
		{`{` + minimalFields + `, "measure_from_s": 11}`, "measure_from_s: 11 is outside the range 0 to 10"},
		{wrapGroup(`"devices": "5"`), "call_groups[0].devices: expected a number"},
		{wrapGroup(`"devices": 2.5`), "2.5 is not an integer"},
		{wrapGroup(`"devices": {"min": 2, "max": 5, "mean": 6}`), "devices.mean: 6 is outside the range 2 to 5"},
		{wrapGroup(`"devices": 2, "servers_per_call": {"min": 1, "max": 2, "mean": 1}`), `unknown field "mean"`},
		{wrapGroup(`"devices": 2, "servers": [0], "servers_per_call": 1`), "exclude each other"},
		{wrapGroup(`"devices": 9, "servers_per_call": 4`), "exceeds servers.count 3"},
		{wrapGroup(`"devices": 2, "servers": [1, 1]`), "server 1 is listed twice"},
		{wrapGroup(`"devices": 2, "listener_roster": "none"`), `listener_roster: unknown value "none"`},
		{wrapGroup(`"devices": 2, "room_version": 2`), "room_version: 2 is outside the range 3 to 4"},
		{`{"seed": 1, "duration_s": 1, "servers": {"count": 1, "edge_counts": [1, 1]}}`, "edge_counts: 2 elements exceed"},
		{wrapPhase(`"action": "stall", "prepare_s": 1`), `unknown field "prepare_s" for action "stall"`},
		{wrapPhase(`"action": "teleport"`), `phases[0].action: unknown value "teleport"`},
		{wrapPhase(`"action": "join", "arrival": "burst"`), `unknown value "burst"`},
		{wrapPhase(`"action": "join", "gap_s": 1`), `unknown field "gap_s" for action "join"`},
		{wrapPhase(`"action": "join", "count": 1, "fraction": 1`), "exclude each other"},
		{wrapPhase(`"action": "churn"`), "mean_stay_s: required field is missing"},
		{wrapFault(`"kind": "flood", "servers": [0]`), `unknown value "flood"`},
		{wrapFault(`"kind": "kill", "servers": [3]`), "server 3 is outside the range 0 to 2"},
		{wrapFault(`"kind": "kill", "servers": []`), "at least one server"},
		{wrapFault(`"kind": "kill", "servers": [0], "one_way": true`), `unknown field "one_way" for kind "kill"`},
		{wrapFault(`"kind": "rollback", "servers": [0]`), "age_s: required field is missing"},
		{wrapFault(`"kind": "slow_link", "servers": [0]`), "round_trip_ms"},
	} {
		if _, err := Parse([]byte(test.content)); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: got error %v, expected one with %q", test.content, err, test.expected)
		}
	}
}

func TestParseEnforcesLimits(t *testing.T) {
	for format, limit := range map[string]int{
		`{"seed": 1, "duration_s": 1, "servers": {"count": %d}}`:                   MaxServerCount,
		`{` + minimalFields + `, "call_groups": [{"count": %d, "devices": 1000}]}`: MaxDeviceCount / 1000,
		wrapGroup(`"devices": %d`):                                                 24_000,
	} {
		if _, err := Parse(fmt.Appendf(nil, format, limit)); err != nil {
			t.Errorf("%s at %d: %v", format, limit, err)
		}
		if _, err := Parse(fmt.Appendf(nil, format, limit+1)); err == nil {
			t.Errorf("%s at %d: expected an error", format, limit+1)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, content := range readRepositoryScenarios(f) {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		_, _ = ParseFaults(content, Servers{Count: 3})
		s, err := Parse(content)
		if err != nil {
			return
		}
		for _, fault := range s.Faults {
			for _, server := range append(fault.Servers, fault.From...) {
				if server < 0 || server >= s.Servers.Count {
					t.Fatalf("accepted server %d of %d", server, s.Servers.Count)
				}
			}
		}
	})
}
