# A lost suspension outlasted a reinstatement after a restore

**Found by** `TestDecisionAfterAnAcceptedLossOutlastsTheLostOnes`, which failed in 12 of 32 runs on a busy machine.

**How it showed.** After an accepted loss, the operator suspended and reinstated a user. After another disk loss, the lost branch's suspension was in force.

**Cause.** The new suspension was its run's first record, so it was [not acknowledged](../../decisions/failures/endings-in-old-copies.md#suspensions), and the replay kept both denials.
Their union had the newer depth, so the acknowledged reinstatement no longer recognised one of them as older than the restore.

**Fix.** A replay remembers such older branches, and applies each later rule to them too. A reinstatement that arrives in a later replay still leaves the suspension in force.

**A regression,** found by a model acting as reviewer. The first fix kept each older branch whole. With 600 decisions on one user on each side of a restore, the union had over 1,024 replaced IDs,
and its bound then lifted a concurrent suspension. A branch now keeps only its depth and its denials.

**Tests.** `TestLongOlderBranchReplacesNoConcurrentDenial`, `TestReplayedReinstatementReplacesASuspensionFromBeforeARestore` and `TestReinstatementAfterAnUnacknowledgedRuleReplacesOnlyOlderBranches`. The test that found the bug then passed 32 of 32 runs.
