# A heal spared a delayed first join after a second end, or a restart

**Found by** a model tester, on real servers.

**How it showed.** A cut-off moderator ended the call while a join was delayed. After its admission she ended the call again, or the joiner's server restarted. The device stayed after the heal.

**Cause.** A membership's [delay](delayed-first-join.md) was compared only with the last removal, and was kept only in memory.

**Fix.** Each removal is compared with the live memberships when it takes effect. The record of a first join has its delay. A removal that the server had at the admission is skipped, because a replay can give it another date.

**Cost.** About 12 bytes in that record. After a restart the delay depends on the server's own wall clock, as the stored dates of removals do.

**Test.** `TestRemovalDuringADelayedJoinSurvivesASecondRemovalAndARestart`.
