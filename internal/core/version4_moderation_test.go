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

// The users who join a call in these tests are attendees here, and members elsewhere.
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
		t.Run(name, test)
	}
}
