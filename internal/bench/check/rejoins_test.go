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

// shedRejoin ends bob's lease in a cut, and has his rejoin shed at 61 s. The retry at 75 s has no answer yet.
func shedRejoin(h *history) {
	h.advanceTo(41)
	h.expireLease(h.bob)
	h.advanceTo(61)
	h.bob.id = MembershipID{4}
	h.bob.RecordJoinRequest(h.now, h.bob.id, true)
	h.bob.RecordJoinDeferral(h.now)
	h.advanceTo(75)
	h.bob.RecordJoinRequest(h.now, h.bob.id, true)
	h.bob.nextKeepAliveAt = h.now
}

func TestShedRejoinExcusesNoAdmittedMember(t *testing.T) {
	giveRoster := func(h *history) {
		h.bob.isListening = true
		for id := range h.rosters[1] {
			h.bob.RecordRosterAddition(h.now, id)
		}
		h.bob.RecordSnapshot(h.now)
	}
	admissions := map[string]func(*history){
		"receipt":      func(h *history) { h.bob.RecordJoinReceipt(h.now, h.newReceipt()) },
		"late receipt": func(*history) {},
		"shed again":   func(h *history) { h.bob.RecordJoinDeferral(h.now) },
		"repeated join": func(h *history) {
			h.advanceTo(80)
			h.bob.RecordJoinRequest(h.now, h.bob.id, true)
			h.bob.RecordJoinReceipt(h.now, h.newReceipt())
		},
	}
	faults := map[Rule]func(*history){
		RuleKeyMissing: func(h *history) {
			h.rotate(h.alice, newKeyIndex(3, 0), h.carol)
			h.alice.sendFrame(h.now, h.now, newKeyIndex(3, 0))
		},
		RuleFrameWithheld:  func(h *history) { h.bob.RecordFrameWithheld(h.now) },
		RuleWrongfulLeave:  func(h *history) { h.expireLease(h.bob) },
		RuleWrongfulExpiry: func(h *history) { h.changeRosters(h.bob, entryExpired, 2) },
		RuleMemberMissing: func(h *history) {
			h.bob.isListening = false
			h.join("dave", 1)
			h.advanceTo(96)
			h.bob.RecordRosterAddition(h.now, h.participants[3].id)
		},
		"": func(*history) {},
	}
	for name, admit := range admissions {
		for rule, plantFault := range faults {
			t.Run(name+"/"+string(rule), func(t *testing.T) {
				h := newHistory(t, newFault(Isolate, 21, 60, 1))
				shedRejoin(h)
				giveRoster(h)
				h.changeRosters(h.bob, added)
				admit(h)
				for _, sender := range h.participants {
					h.rotate(sender, newKeyIndex(2, 0), h.participants...)
				}
				h.advanceTo(85.5)
				plantFault(h)
				h.bob.RecordJoinReceipt(h.now, h.newReceipt())
				if report := h.finish(); rule == "" {
					expectRules(t, report)
				} else if report.ViolationsByRule[rule] == 0 {
					t.Errorf("the broken rules are %v, expected %s", report.ViolationsByRule, rule)
				}
			})
		}
	}
}

func TestRollbackOfAVoterExcusesARejoinOnlyInALongOutage(t *testing.T) {
	for name, test := range map[string]struct {
		faults     []NodeFault
		isWrongful bool
	}{
		"no outage":                   {[]NodeFault{newNodeFault(Rollback, 20, 33)}, true},
		"an outage of 12 s":           {[]NodeFault{newNodeFault(Kill, 15, 33), newNodeFault(Rollback, 21, 33)}, true},
		"a longer one":                {[]NodeFault{newNodeFault(Kill, 15, 33), newNodeFault(Rollback, 20, 33)}, false},
		"a longer one without a loss": {[]NodeFault{newNodeFault(Kill, 15, 33), newNodeFault(Kill, 20, 33)}, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistoryWith(t, TimelineOptions{NodeFaults: test.faults})
			h.advanceTo(34)
			h.expireLease(h.carol)
			expectViolation(t, h.finish(), "P8.wrongful_leave", test.isWrongful)
		})
	}
}
