package check

import "testing"

func TestFinalStatesNeedOnlyWhatPrecededTheirRead(t *testing.T) {
	// The read begins at 20 s, and no server returns the last event.
	readWithoutLastEvent := func(h *history) {
		h.RecordFinalRead(toDuration(20))
		h.eventIDs = h.eventIDs[:len(h.eventIDs)-1]
		h.advanceTo(21)
	}
	runBoundaryTests(t, []boundaryTest{
		{
			name: "receipt", allowed: 20.001, forbidden: 20, expected: []Rule{RuleEventNotDurable, RuleEventMissing},
			script: func(h *history, seconds float64) {
				h.advanceTo(seconds)
				h.RecordReceipt(h.now, 1, h.newReceipt())
				if readWithoutLastEvent(h); h.IsFinalReadOutdated() != (seconds > 20) {
					t.Errorf("IsFinalReadOutdated is %t after a receipt at %v s", h.IsFinalReadOutdated(), seconds)
				}
			},
		},
		{
			name: "sighting before a late receipt", allowed: 20.001, forbidden: 20, expected: []Rule{RuleEventNotDurable},
			script: func(h *history, seconds float64) {
				h.advanceTo(seconds)
				h.bob.RecordLeaveRequest(h.now)
				h.changeRosters(h.bob, hangUp)
				h.advanceTo(20.5)
				h.bob.RecordLeaveReceipt(h.now, h.newReceipt())
				readWithoutLastEvent(h)
			},
		},
	})
}

func TestServerThatEntersAfterTheFinalReadNeedsNoState(t *testing.T) {
	timeline, err := NewTimeline(TimelineOptions{ServerCount: serverCount})
	if err != nil {
		t.Fatal(err)
	}
	for seconds, expected := range map[float64][]Rule{20: {RuleRosterUnavailable}, 20.001: nil} {
		call := NewCall(CallOptions{Timeline: timeline})
		call.RecordFinalRead(toDuration(20))
		entrant := call.AddDevice("dave", "phone", 1)
		entrant.RecordJoinRequest(toDuration(seconds), MembershipID{1}, true)
		entrant.RecordJoinReceipt(toDuration(seconds), nil)
		expectRules(t, call.Finish(toDuration(21), map[int]FinalState{0: {}}), expected...)
	}
}

func TestFinalRosterDecidesAChangeThatTheStreamHasYetToShow(t *testing.T) {
	for isOnFinalRosters, expected := range map[bool][]Rule{true: {RuleRostersDisagree}, false: nil} {
		h := newHistory(t, newFault(Partition, 20, 200, 2))
		h.advanceTo(40)
		h.alice.RecordRosterRemoval(h.now, h.carol.id, entryExpired)
		h.advanceTo(41.001)
		for _, roster := range h.rosters {
			if !isOnFinalRosters {
				delete(roster, h.carol.id)
			}
		}
		expectRules(t, h.finish(), expected...)
	}
}
