# A late replay undid a suspension if the lost rule's clock was ahead

**Found by** a model tester, as a lead from the code. It was reproduced on three real servers, of which one lost its disk twice.

**Cause.** The highest revision of an access rule won, and a revision is at least its writer's wall time. A lost reinstatement from a node whose clock was ahead thus outranked a later suspension, and the other way round.

**First attempt.** Each rule named one revision that it replaced. That protected a stored suspension, but the clocks still decided if the server replayed both rules.

**Fix.** Each suspension has an ID, and each rule lists the IDs that it or its predecessors replaced. A replay merges the lists, so in any order a suspension ends only by a rule whose writer knew it.
A rule that the present run has committed is later than any replayed one, and is written again to replace that. Where the highest revision would give another result, the merged rule gets a higher one, so a node of release 0.2 keeps it.
During a start the server only stores that rule, since it may not log yet.

**Cost.** Of two rules whose writers did not know each other's, the suspension wins, also with correct clocks. So a lost suspension that returns after a reinstatement and then a restart or failover is [in force again](../test/known-issues/lost-suspension-undoes-a-reinstatement).
`user suspensions` lists it, and one more reinstatement ends it for good. A rule grows by 6 bytes for each earlier suspension of its user or device, up to 1,024. Beyond that, every ID below the kept ones counts as replaced.

**What remains.** A rule of release 0.2 does not say what its writer knew, so it replaces every suspension below its revision. Otherwise each restore would undo that release's reinstatements.

**Tests.** `TestRestoreKeepsASuspensionDespiteAReinstatementUnderAWrongClock`, `TestReplayOfTwoConcurrentRulesUndoesNoSuspension`, `TestLateReplayFromAClockThatWasAheadUndoesNoAccessRule`,
`TestAccessHistoryMatchesTheCausalModel`, and the expected failure `clock-ahead-undoes-a-suspension`.
