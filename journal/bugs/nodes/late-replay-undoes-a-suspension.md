Superseded in part by [the end of support for release 0.2](../../decisions/roster/room-version-2-migration.md). The third fix is superseded: a rule of release 0.2 now lifts a suspension that has an ID only from after a restore. The cost is that a true reinstatement, written during a rollback to that release, must be repeated after a replay.

# A late replay undid a suspension if the lost rule's clock was ahead

**Found by** a model tester, as a lead from the code. It was reproduced on three real servers, of which one lost its disk twice.

**Cause.** The highest revision of an access rule won, and a revision is at least its writer's wall time. A lost reinstatement from a node whose clock was ahead thus outranked a later suspension, and the other way round.

**First attempt.** Each rule named one revision that it replaced. That protected a stored suspension, but the clocks still decided if the server replayed both rules.

**Fix.** Each suspension has an ID, and each rule lists the IDs that it or its predecessors replaced. A replay merges the lists, so in any order a suspension ends only by a rule whose writer knew it.
A rule that the present run has committed is later than any replayed one, and is written again to replace that. Where the highest revision would give another result, the merged rule gets a higher one, so a node of release 0.2 keeps it.
During a start the server only stores that rule, since it may not log yet.

**What that left.** After a restart or failover, a lost suspension undid a later reinstatement, with every clock right. And a rule of release 0.2 does not say what its writer knew, so it replaced every suspension below its revision.

**Second fix.** A restore skips depths in the log, and more of them after `accept-loss`. Each rule states its depth, and one that follows a restore replaces all that precede it. Release 0.2 continues from any depth, so its rules get that of their segment.
For a loss that nobody has noticed, the store remembers its last request for each user or device. A replayed rule reverses that request only if its writer knew it, or if it is a suspension from after a restore.

| Rejected, by reasoning | Why |
| --- | --- |
| Count the restores in the high bits of the revision | Release 0.2 shows the revision as a date. |
| The stored rule always wins | A backup would undo the decisions that followed it. |

**A regression.** The store's last request was logged too at first, though no replay reads it. With those larger records `TestRestoreAndKeysOvertakeARefillAt32Kilobits` failed in half of its runs, and without them in none of 200.

**Cost.** A stored rule grows by about 20 bytes, and by 6 for each earlier decision on its user or device, up to 1,024. Beyond that, every ID below the kept ones counts as replaced.

**Third fix.** With both branches lost and no restore between them, a rule of release 0.2 still replaced every suspension below its revision. But a segment is one run of one release, so that rule can have known a
suspension of this release only from a shallower segment. Any other now stays listed, below the revision, until a rule names it.

**What remains.** All of it needs a loss that the server did not notice, and then the loss of the later decision. Each case has a twin with the same rules and the opposite right answer:

| Case | Its twin |
| --- | --- |
| [A suspension outlasts a later reinstatement](../recovery/lost-suspension-undoes-a-reinstatement.md) on another branch, which is since fixed if the reinstatement was saved | The same two runs start from the snapshot in the other order, with the clock set back. Neither run heard of the other, and P4 prefers the suspension |
| Release 0.2's reinstatement in a deeper segment undoes a later suspension | The reinstatement truly follows the suspension, after a failover to a node of that release |

So no fix is possible for the first. In the second, the rules are the same, but the segments' headers name different predecessors. Using those was not built: a compaction by release 0.2 discards them, and the stored rule would need the ancestry of every segment.
The same holds for two rules of release 0.2 on different branches.

**Tests.** `TestRestoreKeepsASuspensionDespiteAReinstatementUnderAWrongClock` and `TestDecisionAfterAnAcceptedLossOutlastsTheLostOnes` on real processes, `TestReplayOfTwoConcurrentRulesUndoesNoSuspension`,
`TestLateReplayFromAClockThatWasAheadUndoesNoAccessRule`, `TestAccessHistoryMatchesTheCausalModel`, `TestReinstatementOfVersion02ReplacesOnlyDenialsThatItMayHaveKnown`, and those in `internal/core/recovery_replay_test.go`.
