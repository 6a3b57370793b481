# The checker had excuses that the promises do not grant

**Found by** a model that reviewed the code, and by a second that read the rest of the checker.

**How it showed.** Planted faults passed, such as a join of 300 s on an idle server.

**Cause.** Most excuses were added for one failing seed, and covered more than that case. One was a mistake: the test for an earlier disk loss was false for every rollback, so a membership that a rollback had cost was neither a violation nor counted.

**Fix.** The tests are in `internal/bench/check`, unless the row names a schedule. [The decision](../../decisions/checking/excuses.md) has the options, and what stays.

| Excuse | Now | Test |
| --- | --- | --- |
| Any hint with the word "overloaded" | It needs a load or a slowed machine, and the join must complete afterwards | `TestOnlyARealOverloadExcusesAShedJoinAndOnlyUntilItEnds`, `TestShedRejoinMustCompleteAfterTheOverload` |
| A shed join had no deadline during a node's loss | 10 s from its admission | `TestShedJoinDuringTheLossOfANodeHasTenSecondsFromItsAdmission` |
| A restarted node was absent for 10 s more | It counts at once | `TestRollingRestartBeginsNoAllowance` |
| Requests on two servers within 10 s were concurrent for good | Within 1 s, and receivers must then agree | `TestStageRules`, `TestReceiversMustAgreeOnTheResultOfConcurrentRequests` |
| A cap lifted mirroring and the rules of joins | It lifts only keys | `TestCapExcusesOnlyMissingKeys` |
| The busiest link's need applied to every capped link | Each has its own | `TestCapExcusesNoKeyOnALinkThatNeedsLess` |
| One capped relay capped the path | All must be | `TestPathIsCappedOnlyIfEveryRelayIs` |
| Around a wipe of nodes, most rules were waived for all servers, and errors always | That server counts as down until its nodes run | `TestWipedServerIsDownUntilAllItsNodesRun`, `TestOverlappingNodeSchedules` |
| A ban that might be lost bound no later join | It does if a copy has survived | `TestBanThatSurvivedADiskLossBindsALaterJoin` |
| No rule said that a ban holds | `ban_undone` | `TestBanThatHasSucceededIsNeverUndone` |
| Only the home server dated a ban | Any roster does | `TestBanIsDatedByItsFirstSightingOnAnyRoster` |
| A dropped member could return after a disk loss | Never | `TestLeaverMayNotReturnAfterDiskLosses`, `TestLostBanExcusesNoReturn` |
| A server that left the room could give any reason | Only one that is not final | `TestServerThatLeavesTheRoomGivesNoFinalReasonForLiveMembers` |
| Outages under 10 s apart were summed | Only without service in between | `TestOutagesWithServiceInBetweenAreNotSummed` |
| A rollback, or a missing receipt, excused a rejoin | Only an outage of over 12 s does | `TestJoinWithoutAReceiptMustSurviveAShortOutage`, `TestRollbackCanLoseAJoinOnlyWithoutMirrors` |
| One external fault disabled `falsely_mirrored` | Only that fault proves nothing | `TestApproximateFaultExcusesNoFalseReceiptInAnExactOne` |
| P2 was not judged in a crash loop | From each start's first roster on | `TestCrashLoopDoesNotExtendTheStayOfASilentMember` |
| No `ghost` on a disconnected server | If it holds the leave | `TestGhostOnADisconnectedServerThatHoldsTheLeave` |
| `UNSPECIFIED` was no final reason on a device | It is | `TestRemovalWithoutAReasonIsFinalOnADevice` |
| `ACCESS_REVOKED` needed no rejoin, although no scenario revokes anything | It does | `TestDeviceMustRejoinAfterARevocationThatNobodyRequested` |
| The town halls discarded the report of P1 to P8 | It is asserted | `TestTownHallSchedules` |
| An operator's removal did not bind a pending join across a disk loss | It does | `TestTownHallSchedules` |
| Load delays were capped at 6 s, and a server never lost its disk with two of three mirrors | The schedules draw both | `TestLowThresholdSchedules`, `TestMultiDiskSchedules` |

One rule became more exact: a page that lists a member which the device's roster still has is no `ghost`, since it adds nothing. `departed_member_kept` judges that roster (`TestPageAddsNoMemberThatTheRosterHas`).
A second was stricter than the promises, which allow a rejoin after a disk loss with an outage of over 12 s: in seed 810011 of `TestOverlappingNodeSchedules`, that disk was a voter's on which the next majority relied (`TestRollbackOfAVoterExcusesARejoinOnlyInALongOutage`).

**Cost.** The benchmark of a call of 2,000 under faults takes 5.5 instead of 5.0 s of CPU time. A small run on a starved machine fails if a shed join takes over 10 s. The SDK of release 0.4 breaks `member_returned` where it gives `UNSPECIFIED` for a live member.
