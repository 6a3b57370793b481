package core

import (
	"strings"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
)

// selectTestRoomVersion returns the directory's minimum room version for the federations of t.
func selectTestRoomVersion(t *testing.T) uint32 {
	if strings.HasPrefix(t.Name(), "TestModerationAndMisbehaviourInRoomVersion4/") {
		return event.RoomVersion4
	}
	return event.RoomVersion3
}

// needsExplicitRoomJoin reports whether the users of startCall must be members of a room of version 4.
func needsExplicitRoomJoin(t *testing.T) bool {
	return strings.HasPrefix(t.Name(), "TestModerationAndMisbehaviourInRoomVersion4/members/")
}

// Each test runs with the users of startCall as members, and as attendees. Its other users are attendees in both runs.
func TestModerationAndMisbehaviourInRoomVersion4(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"EntrantAdmitsNobodyWhomAWaitingModerationEventExcludes":        TestEntrantAdmitsNobodyWhomAWaitingModerationEventExcludes,
		"RestoredServerAdmitsNobodyWhomAWaitingModerationEventExcludes": TestRestoredServerAdmitsNobodyWhomAWaitingModerationEventExcludes,
		"ModerationEventOfAServerWithoutAModeratorDelaysNoEntrant":      TestModerationEventOfAServerWithoutAModeratorDelaysNoEntrant,
		"ForgedEventsAreRefusedWithTheirCause":                          TestForgedEventsAreRefusedWithTheirCause,
		"ReplayedEventsReviveNobody":                                    TestReplayedEventsReviveNobody,
		"TwoEventsUnderOneNumberDoNotSplitTheRoster":                    TestTwoEventsUnderOneNumberDoNotSplitTheRoster,
		"BackdatedJoinOfABannedUserIsNeverShown":                        TestBackdatedJoinOfABannedUserIsNeverShown,
		"ForwarderCannotKeepADeadServersMembers":                        TestForwarderCannotKeepADeadServersMembers,
		"EndlessGraphIsBoundedAndHarmsOnlyItsOrigin":                    TestEndlessGraphIsBoundedAndHarmsOnlyItsOrigin,
		"FloodSlowsOnlyItsSender":                                       TestFloodSlowsOnlyItsSender,
		"AnyDeliveryOrderGivesTheSameStateAndRoster":                    TestAnyDeliveryOrderGivesTheSameStateAndRoster,
		"AnswersToANonModeratorRevealNoAttendance":                      TestAnswersToANonModeratorRevealNoAttendance,
		"OwnIDIsNotResolvedToItsEscapedForm":                            TestOwnIDIsNotResolvedToItsEscapedForm,
		"RefusalForOneLoginIDChangesNeither":                            TestRefusalForOneLoginIDChangesNeither,
		"RemovalSkipsALoginIDThatIsNotInTheCall":                        TestRemovalSkipsALoginIDThatIsNotInTheCall,
		"ClaimThatResemblesAnEscapeSequenceIsExcludedOrNamed":           TestClaimThatResemblesAnEscapeSequenceIsExcludedOrNamed,
		"EveryRoomViewSaysWhetherItIsRestricted":                        TestEveryRoomViewSaysWhetherItIsRestricted,
		"LevelThatCannotBeSetIsRefusedWithItsCause":                     TestLevelThatCannotBeSetIsRefusedWithItsCause,
	} {
		t.Run("members/"+name, test)
		if !strings.HasSuffix(name, "ModerationEventExcludes") { // Those sign a ban by a user of startCall, which needs a join.
			t.Run("attendees/"+name, test)
		}
	}
}
