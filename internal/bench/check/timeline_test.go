package check

import (
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func cutLink(start, end float64, a, b int) Fault {
	fault := newFault(Partition, start, end, a)
	fault.From = []int{b}
	return fault
}

func TestPathFromServer0To1(t *testing.T) {
	type state struct{ isConnected, isSettled, isExpired bool }
	oneWay := func(server int) Fault {
		return Fault{Kind: Partition, End: toDuration(200), Servers: []int{server}, IsOneWay: true}
	}
	slowRelays := func(roundTrip time.Duration) []Fault {
		return []Fault{cutLink(0, 200, 0, 1), {Kind: SlowLink, End: toDuration(200), Servers: []int{2, 3}, RoundTrip: roundTrip}}
	}
	tests := []struct {
		name     string
		faults   []Fault
		expected state // at 100 s
	}{
		{"clock skew", []Fault{newFault(ClockSkew, 95, 200, 0)}, state{true, true, false}},
		{"new relay", []Fault{cutLink(95, 200, 0, 1)}, state{true, false, false}},
		{"old relay", []Fault{cutLink(90, 200, 0, 1)}, state{true, true, false}},
		{"back to direct", []Fault{cutLink(0, 95, 0, 1)}, state{true, false, false}},
		{"one relay dies", []Fault{cutLink(0, 200, 0, 1), newFault(Kill, 95, 200, 2)}, state{true, false, false}},
		{"one relay returns", []Fault{cutLink(0, 200, 0, 1), newFault(Kill, 5, 95, 2)}, state{true, true, false}},
		{"relay under 1 s", slowRelays(499 * time.Millisecond), state{true, true, false}},
		{"relay of 1 s", slowRelays(500 * time.Millisecond), state{}},
		{"chain of two relays", []Fault{cutLink(0, 200, 0, 1), cutLink(0, 200, 0, 3), cutLink(0, 200, 1, 2)}, state{}},
		{"source cannot send", []Fault{oneWay(0)}, state{isExpired: true}},
		{"target cannot send", []Fault{oneWay(1)}, state{}},
		{"both on one side", []Fault{newFault(Partition, 0, 200, 0, 1)}, state{true, true, false}},
		{"source is paused", []Fault{newFault(Pause, 40, 200, 0)}, state{isExpired: true}},
		{"target just started", []Fault{newFault(Pause, 0, 200, 0), newFault(Kill, 90, 95, 1)}, state{}},
		{"others heard the source later", []Fault{newFault(Kill, 0, 70, 1), newFault(Kill, 60, 200, 0)}, state{}},
	}
	for _, test := range tests {
		timeline, err := NewTimeline(TimelineOptions{ServerCount: 4, Faults: test.faults})
		if err != nil {
			t.Fatal(err)
		}
		path, at := timeline.getPath(0, 1), toDuration(100)
		if actual := (state{path.connected.contains(at), path.settled.contains(at), path.expired.contains(at)}); actual != test.expected {
			t.Errorf("%s: state is %+v, expected %+v", test.name, actual, test.expected)
		}
	}
}

func TestNewTimelineNamesInvalidOptions(t *testing.T) {
	for expected, options := range map[string]TimelineOptions{
		"ServerCount is 0":     {},
		`unknown kind "flood"`: {ServerCount: 2, Faults: []Fault{{Kind: "flood"}}},
		"before Start":         {ServerCount: 2, Faults: []Fault{newFault(Kill, 2, 1, 0)}},
		"server 2 is outside":  {ServerCount: 2, Faults: []Fault{cutLink(1, 2, 0, 2)}},
	} {
		if _, err := NewTimeline(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestIntervalSetMatchesBooleanArray(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		isMember := append(rapid.SliceOfN(rapid.Bool(), 20, 20).Draw(t, "isMember"), false)
		var set intervalSet
		for at := range time.Duration(len(isMember)) {
			if isMember[at] {
				set.add(at, at+1)
			}
		}
		start := time.Duration(rapid.IntRange(0, 20).Draw(t, "start"))
		end := time.Duration(rapid.IntRange(int(start), 20).Draw(t, "end"))
		first, isCovered := never, isMember[end]
		for at := start; at < end; at++ {
			if isCovered = isCovered && isMember[at]; isMember[at] {
				first = min(first, at)
			}
		}
		actual, isFound := set.findFirst(start, end)
		if isFound != (first != never) || isFound && actual != first || set.covers(start, end) != isCovered {
			t.Fatalf("%v: findFirst is %v, %t; expected %v, and covers %t", set, actual, isFound, first, isCovered)
		}
	})
}
