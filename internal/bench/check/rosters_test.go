package check

import (
	"slices"
	"strings"
	"testing"
)

// detachDevices detaches every device, so that a history tests the servers' rosters alone.
func (h *history) detachDevices() {
	for _, p := range h.participants {
		p.RecordInterruption(h.now)
	}
}

func TestReplication(t *testing.T) {
	replicateJoin := func(h *history, seconds float64) {
		h.advanceTo(20)
		dave := h.join("dave", 0, 0, 1)
		h.exchangeKeys(dave)
		h.advanceTo(seconds)
		h.changeRosters(dave, added, 2)
	}
	runBoundaryTests(t, []boundaryTest{
		{name: "join", script: replicateJoin, allowed: 25, forbidden: 25.001, expected: []Rule{RuleJoinNotReplicated}},
		{
			name: "join after a heal", faults: []Fault{newFault(Partition, 15, 40, 2)}, script: replicateJoin,
			allowed: 50, forbidden: 50.001, expected: []Rule{RuleJoinNotReplicated, RuleMemberMissing},
		},
		{
			name:   "join over a relay",
			faults: []Fault{{Kind: Partition, Start: toDuration(1), End: toDuration(90), Servers: []int{0}, From: []int{2}}},
			script: replicateJoin, allowed: 25, forbidden: 25.001, expected: []Rule{RuleJoinNotReplicated},
		},
		{
			name: "leave", allowed: 25, forbidden: 25.001, expected: []Rule{RuleLeaveNotReplicated},
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				h.leave(h.bob, 0, 1)
				h.advanceTo(seconds)
				h.changeRosters(h.bob, hangUp, 2)
			},
		},
		{
			name: "join after a crash of its home server", faults: []Fault{newFault(Kill, 20, 23, 1)},
			allowed: 33, forbidden: 33.001, expected: []Rule{RuleJoinNotReplicated},
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				h.RecordServerStreamBreak(h.now, 1)
				h.advanceTo(24)
				h.RecordServerSnapshot(h.now, 0, 1, []MembershipID{h.alice.id, h.carol.id})
				h.advanceTo(seconds)
				h.changeRosters(h.bob, added, 1)
			},
		},
	})
}

func TestLostEvent(t *testing.T) {
	wipe, otherWipe, laterWipe := newFault(Wipe, 5, 6, 1), newFault(Wipe, 15, 16, 2), newFault(Wipe, 16, 17, 2)
	everywhere := []Rule{RuleEventNotDurable, RuleEventMissing}
	tests := []struct {
		name       string
		faults     []Fault
		isMirrored bool
		lostOn     []int
		expected   []Rule
	}{
		{"on its home server", nil, true, []int{1}, []Rule{RuleEventNotDurable}},
		{"on another server", nil, true, []int{2}, []Rule{RuleEventMissing}},
		{"unmirrored, in a crash", []Fault{newFault(Kill, 5, 6, 1)}, false, []int{0, 1, 2}, everywhere},
		{"mirrored, in a wipe", []Fault{wipe}, true, []int{0, 1, 2}, everywhere},
		{"unmirrored, in a wipe", []Fault{wipe}, false, []int{0, 1, 2}, nil},
		{"unmirrored, in a wipe that a copy survives", []Fault{wipe}, false, []int{1}, []Rule{RuleEventNotDurable}},
		{"mirrored, in two concurrent wipes", []Fault{wipe, otherWipe}, true, []int{0, 1, 2}, nil},
		{"mirrored, in two separate wipes", []Fault{wipe, laterWipe}, true, []int{0, 1, 2}, everywhere},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			h := newHistory(t, test.faults...)
			receipt := h.newReceipt()
			receipt.IsMirrored = test.isMirrored
			h.RecordReceipt(h.now, 1, receipt)
			h.editFinalStates = func(states map[int]FinalState) {
				for _, server := range test.lostOn {
					states[server] = FinalState{states[server].Members, h.eventIDs, h.eventIDs[:len(h.eventIDs)-1]}
				}
			}
			h.advanceTo(40)
			report := h.finish()
			expectRules(t, report, test.expected...)
			if isExcused := report.ExcusedLostEventCount == 1; isExcused != (test.expected == nil) {
				t.Errorf("ExcusedLostEventCount is %d", report.ExcusedLostEventCount)
			}
		})
	}
}

func TestSilentDevice(t *testing.T) {
	// Bob's last keep-alive is at 20 s.
	removeVanished := func(h *history, seconds float64) {
		h.advanceTo(21)
		h.vanish(h.bob)
		h.advanceTo(seconds)
		h.changeRosters(h.bob, leaseExpired)
	}
	runBoundaryTests(t, []boundaryTest{
		{name: "connected", script: removeVanished, allowed: 50, forbidden: 50.001, expected: []Rule{RuleSilentMemberKept}},
		{
			name: "crash loop of the home server", script: removeVanished,
			faults:  []Fault{newFault(Kill, 30, 35, 1), newFault(Kill, 50, 55, 1), newFault(Kill, 70, 79, 1)},
			allowed: 80, forbidden: 80.001, expected: []Rule{RuleExpiredMemberKept},
		},
		{
			name: "cut-off server", faults: []Fault{newFault(Partition, 20, 200, 1)},
			allowed: 80, forbidden: 80.001, expected: []Rule{RuleCutOffMemberKept},
			script: func(h *history, seconds float64) {
				h.advanceTo(55)
				h.changeRosters(h.alice, entryExpired, 1)
				h.changeRosters(h.carol, entryExpired, 1)
				h.advanceTo(seconds)
				h.changeRosters(h.bob, entryExpired, 0, 2)
				h.advanceTo(205)
				for _, p := range h.participants {
					h.changeRosters(p, added)
				}
			},
		},
		{
			name: "on a device's roster", allowed: 50, forbidden: 50.001, expected: []Rule{RuleSilentMemberKept},
			script: func(h *history, seconds float64) {
				h.alice.isListening = false
				removeVanished(h, 45)
				h.advanceTo(seconds)
				h.alice.RecordRosterRemoval(h.now, h.bob.id, leaseExpired)
			},
		},
	})
}

func TestConvergence(t *testing.T) {
	runBoundaryTests(t, []boundaryTest{
		{
			name: "change by a server that has died", faults: []Fault{newFault(Kill, 21, 45, 1)},
			allowed: 30, forbidden: 30.001, expected: []Rule{RuleRostersDisagree},
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				dave := h.join("dave", 1, 0, 1)
				h.advanceTo(seconds)
				h.changeRosters(dave, added, 2)
			},
		},
		{
			name: "device misses a join", allowed: 30, forbidden: 30.001, expected: []Rule{RuleMemberMissing},
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				h.alice.isListening = false
				dave := h.join("dave", 1)
				h.exchangeKeys(dave)
				h.advanceTo(seconds)
				h.alice.RecordRosterAddition(h.now, dave.id)
			},
		},
		{
			name: "device never sees a leave", allowed: 30, forbidden: 30.001, expected: []Rule{RuleDepartedMemberKept},
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				h.alice.isListening = false
				h.leave(h.bob)
				h.advanceTo(seconds)
			},
		},
		{
			name: "stalled device catches up", allowed: 70, forbidden: 70.001, expected: []Rule{RuleMemberMissing},
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				h.alice.RecordInterruption(h.now)
				h.alice.isListening = false
				h.exchangeKeys(h.join("dave", 1))
				h.advanceTo(60)
				h.alice.RecordResumption(h.now)
				h.advanceTo(seconds)
			},
		},
		{
			name: "device misses an expiry", faults: []Fault{newFault(Kill, 20, 200, 1)},
			allowed: 65, forbidden: 65.001, expected: []Rule{RuleRostersDisagree},
			script: func(h *history, seconds float64) {
				h.advanceTo(55)
				h.alice.isListening = false
				h.changeRosters(h.bob, entryExpired)
				h.advanceTo(seconds)
			},
		},
		{
			name: "expired member returns", faults: []Fault{newFault(Partition, 20, 70, 1)},
			allowed: 80, forbidden: 80.001, expected: []Rule{RuleMemberMissing},
			script: func(h *history, seconds float64) {
				h.detachDevices()
				h.advanceTo(55)
				h.changeRosters(h.bob, entryExpired, 0, 2)
				h.advanceTo(seconds)
				h.changeRosters(h.bob, added)
			},
		},
		{
			name: "restarted server serves its roster", faults: []Fault{newFault(Kill, 20, 25, 1)},
			allowed: 35, forbidden: 35.001, expected: []Rule{RuleRosterUnavailable},
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				h.RecordServerStreamBreak(h.now, 1)
				h.advanceTo(seconds)
				h.restoreStream(1)
			},
		},
		{
			name: "ghost after a heal", faults: []Fault{newFault(Partition, 15, 24, 2)},
			allowed: 25, forbidden: 25.001, expected: []Rule{RuleGhost},
			script: func(h *history, seconds float64) {
				h.advanceTo(18)
				dave := h.join("dave", 0, 0, 1)
				h.advanceTo(20)
				h.leave(dave, 0, 1)
				h.advanceTo(seconds)
				h.changeRosters(dave, added, 2)
				h.changeRosters(dave, hangUp, 2)
			},
		},
	})
}

func TestSingleChanges(t *testing.T) {
	editState := func(edit func(*FinalState)) func(*history) {
		return func(h *history) {
			h.editFinalStates = func(states map[int]FinalState) {
				state := states[2]
				edit(&state)
				states[2] = state
			}
		}
	}
	tests := []struct {
		name     string
		script   func(*history)
		expected []Rule
	}{
		{"nothing happens", func(*history) {}, nil},
		{"member returns to a server", func(h *history) {
			h.leave(h.bob)
			h.changeRosters(h.bob, added, 1)
			h.changeRosters(h.bob, hangUp, 1)
		}, []Rule{RuleMemberReturned}},
		{"member returns to a device", func(h *history) {
			h.leave(h.bob)
			h.alice.RecordRosterAddition(h.now, h.bob.id)
		}, []Rule{RuleMemberReturned}},
		{"unknown member", func(h *history) { h.RecordServerChange(h.now, 0, 0, MembershipID{1}, added) }, []Rule{RuleUnknownMember}},
		{"final rosters differ", editState(func(s *FinalState) { s.Members = s.Members[1:] }), []Rule{RuleFinalRostersDiffer}},
		{"final rosters differ in order", editState(func(s *FinalState) { slices.Reverse(s.Members) }), nil},
		{"final heads differ", editState(func(s *FinalState) { s.Heads = s.Heads[1:] }), []Rule{RuleFinalHeadsDiffer}},
		{"final state is missing", func(h *history) {
			h.editFinalStates = func(states map[int]FinalState) { delete(states, 1) }
		}, []Rule{RuleRosterUnavailable}},
		{"server leaves the room with its last user", func(h *history) {
			h.ban(h.carol)
			h.changeRosters(h.alice, entryExpired, 2)
			h.changeRosters(h.bob, entryExpired, 2)
			h.advanceTo(60)
		}, nil},
		{"removal that no moderator requested", func(h *history) { h.changeRosters(h.bob, banned) }, []Rule{RuleWrongfulLeave}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			h := newHistory(t)
			h.advanceTo(20)
			test.script(h)
			expectRules(t, h.finish(), test.expected...)
		})
	}
}

func TestWrongfulRemoval(t *testing.T) {
	wrongfulLeave := []Rule{RuleWrongfulLeave}
	runBoundaryTests(t, []boundaryTest{
		{
			name: "keep-alive gap", allowed: 35, forbidden: 34.999, expected: wrongfulLeave,
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				h.bob.silence()
				h.advanceTo(seconds)
				h.expireLease(h.bob)
			},
		},
		{
			name: "gap that ended long ago", allowed: 49.999, forbidden: 50, expected: wrongfulLeave,
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				h.bob.nextKeepAliveAt = toDuration(40)
				h.advanceTo(seconds)
				h.expireLease(h.bob)
			},
		},
		{
			name: "keep-alives that an isolation dropped", faults: []Fault{newFault(Isolate, 21, 60, 1)},
			allowed: 35, forbidden: 34.999, expected: wrongfulLeave,
			script: func(h *history, seconds float64) {
				h.advanceTo(seconds)
				h.expireLease(h.bob)
			},
		},
		{
			name: "restart of the home server", faults: []Fault{newFault(Kill, 21, 45, 1)},
			allowed: 50.001, forbidden: 50, expected: wrongfulLeave,
			script: func(h *history, seconds float64) {
				h.advanceTo(21)
				h.bob.silence()
				h.bob.RecordInterruption(h.now)
				h.advanceTo(seconds)
				h.bob.RecordResumption(h.now)
				h.advanceTo(51)
				h.expireLease(h.bob)
			},
		},
		{
			name: "expiry on a connected server", faults: []Fault{newFault(Partition, 20, 40, 2)},
			allowed: 49.999, forbidden: 50, expected: []Rule{RuleWrongfulExpiry},
			script: func(h *history, seconds float64) {
				h.advanceTo(seconds)
				h.changeRosters(h.bob, entryExpired, 2)
				h.changeRosters(h.bob, added, 2)
			},
		},
		{
			name: "rejoin", faults: []Fault{newFault(Isolate, 21, 60, 1)},
			allowed: 70, forbidden: 70.001, expected: []Rule{RuleRejoinMissing},
			script: func(h *history, seconds float64) {
				h.advanceTo(41)
				h.expireLease(h.bob)
				h.advanceTo(seconds)
				h.requestJoin(h.bob)
				h.changeRosters(h.bob, added)
			},
		},
		{
			name: "no rejoin by the end of the run", allowed: 50, forbidden: 50.001, expected: []Rule{RuleRejoinMissing},
			script: func(h *history, seconds float64) {
				h.advanceTo(20)
				h.bob.silence()
				h.advanceTo(40)
				h.expireLease(h.bob)
				h.advanceTo(seconds)
			},
		},
	})
}

func TestExampleExplainsTheViolation(t *testing.T) {
	h := newHistory(t, newFault(Pause, 1, 2, 0))
	h.advanceTo(20)
	h.leave(h.bob, 0, 1)
	h.advanceTo(27)
	h.changeRosters(h.bob, hangUp, 2)
	example := h.finish().Examples[0]
	text := example.Message + "\n" + strings.Join(example.Timeline, "\n")
	for _, expected := range []string{
		`server 2 still has`, `"bob"`, "1.000 s: fault pause of servers [0] until 2.000 s",
		"20.000 s: leave acknowledged", "27.000 s: server 2 removed it (LEAVE_REASON_HANG_UP)",
	} {
		if !strings.Contains(text, expected) {
			t.Errorf("the example lacks %q:\n%s", expected, text)
		}
	}
	if example.Promise != P1 || example.AtS != 25 || example.Call != "call" {
		t.Errorf("example is %+v, expected P1 at 25 s in the call", example)
	}
}

func TestGhostIsDatedByTheServerIfItsStreamIsLate(t *testing.T) {
	for delay, expected := range map[float64]int64{2: 0, 1.999: 1} {
		h := newMeasuredHistory(t)
		dave := h.join("dave", 0, 0, 1)
		h.leave(dave, 0, 1)
		h.advanceTo(27)
		h.RecordServerChange(h.now, toDuration(delay), 2, dave.id, added)
		h.RecordServerChange(h.now, toDuration(delay), 2, dave.id, hangUp)
		if actual := h.finish().ViolationsByRule[RuleGhost]; actual != expected {
			t.Errorf("a stream that was %v s late gave %d ghosts, expected %d", delay, actual, expected)
		}
	}
}

func TestOnlyAServerWithoutADatabaseMayWaitForAMirror(t *testing.T) {
	for kind, expected := range map[FaultKind][]Rule{Wipe: nil, Kill: {RuleRosterUnavailable}} {
		h := newHistory(t, newFault(Kill, 20, 90, 1, 2), newFault(kind, 22, 24, 0))
		h.advanceTo(22)
		h.detachDevices()
		for server := range serverCount {
			h.RecordServerStreamBreak(h.now, server)
		}
		h.advanceTo(92)
		for server := range serverCount {
			h.restoreStream(server)
		}
		report := h.finish()
		expectRules(t, report, expected...)
		if unreadyTimes := report.ExcusedUnreadyTimes; kind == Wipe && (len(unreadyTimes) != 1 || unreadyTimes[0] != toDuration(70)) {
			t.Errorf("the excused times are %v, expected 70 s for server 0", unreadyTimes)
		}
	}
}

func TestRejoinAfterALongDiskLossIsCounted(t *testing.T) {
	h := newHistory(t, newFault(Wipe, 20, 40, 1))
	h.advanceTo(41)
	h.expireLease(h.bob)
	if report := h.finish(); report.ExcusedRejoinCount != 1 || report.Violations[P6] != 0 {
		t.Errorf("got %d excused rejoins and the violations %v, expected 1 and none of P6", report.ExcusedRejoinCount, report.ViolationsByRule)
	}
}
