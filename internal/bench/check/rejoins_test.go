package check

import "testing"

func TestDiskLossExcusesARejoinOnlyAfterAnOutageOfOverTwelveSeconds(t *testing.T) {
	for name, test := range map[string]struct {
		faults   []Fault
		expected []Rule
	}{
		"12 s":                   {[]Fault{newFault(Wipe, 20, 32, 1)}, []Rule{RuleRejoinAfterShortOutage}},
		"over 12 s":              {[]Fault{newFault(Wipe, 20, 32.001, 1)}, nil},
		"two outages in a row":   {[]Fault{newFault(Wipe, 20, 27, 1), newFault(Kill, 27.1, 32.5, 1)}, nil},
		"12 s with an isolation": {[]Fault{newFault(Isolate, 20, 25, 1), newFault(Wipe, 24, 32, 1)}, []Rule{RuleRejoinAfterShortOutage}},
		"more with an isolation": {[]Fault{newFault(Isolate, 19.999, 25, 1), newFault(Wipe, 24, 32, 1)}, nil},
		"a wait for its mirror":  {[]Fault{newFault(Wipe, 20, 32, 1), newFault(Kill, 19, 32.5, 2)}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, test.faults...)
			// With the outage, this gap exceeds the 15 s within which bob can prove his lease.
			h.advanceTo(14)
			h.bob.silence()
			h.advanceTo(33)
			h.expireLease(h.bob)
			expectRules(t, h.finish(), test.expected...)
		})
	}
}

func TestShedRejoinMustCompleteByTheEndOfTheRun(t *testing.T) {
	h := newHistory(t, newFault(Isolate, 21, 60, 1))
	h.advanceTo(41)
	h.expireLease(h.bob)
	h.advanceTo(61)
	h.bob.RecordJoinRequest(h.now, MembershipID{4}, true)
	h.bob.RecordJoinDeferral(h.now)
	h.bob.RecordJoinDeferral(h.now)
	h.advanceTo(80)
	report := h.finish()
	if expectRules(t, report, RuleJoinIncomplete); report.ShedJoinCount != 1 {
		t.Errorf("got %d shed joins, expected 1", report.ShedJoinCount)
	}
}
