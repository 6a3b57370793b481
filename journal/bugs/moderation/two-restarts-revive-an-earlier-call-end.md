# Two restarts made an earlier end of the call refuse a rejoin

**Found by** a model tester, as a regression of [the rejoin invariant](../memberships/rejoin-invariant.md).

**How it showed.** An end of the call arrived after a later join, and rightly spared it. The device went offline, and its server restarted twice before the lease fired. The rejoin was refused as `CALL_ENDED`.

**Cause.** The baseline of an unresumed membership has the heads that the first start loaded. They were only in memory, and the second start could not tell them from later events.

**Fix.** The `JoinRecord` stores those heads in the write that stores its used grace.

**Cost.** 34 bytes for each head in that write. An `Expiry` that commit 9e9b469 wrote has no heads, so such a decision still refuses its rejoin. Its digest cannot be trusted instead, since that may include decisions that followed a lost leave.

**Test.** `TestRestartsKeepTheBaselineOfAnUnresumedMembership`.
