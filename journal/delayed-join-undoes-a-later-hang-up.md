# A delayed join undid the hang-up of a later one

**Found by** two model testers.

**Symptom.** One tab's join stalled. A second tab with the same device ID joined and hung up. The first join was then admitted.
The same happened after the second tab's lease had fired.

**Cause.** A join's decision was compared only with the device's live membership, whose record is deleted with its leave.

**Fix.** Each admission also writes its decision time to one row for the device and room, which is mirrored. A first join that precedes it
by both the device's and the server's clock ends with `REPLACED`. Retention and erasure delete the row with its stay.

**Cost.** About 90 bytes of log, one row and one point read for each join.

**Open.** If either wall clock [steps back](../test/known-issues/clock-step-admits-a-delayed-join), the earlier join is still admitted: trusting one clock alone would refuse new joins after a step.
Keeping the monotonic bounds of each ended membership in memory would decide it, except after a restart or failover. That was not built.

**Test.** `TestDelayedJoinDoesNotFollowANewerOneThatHasEnded` in `simulation`, and `TestErasureDeletesTheTimeOfTheLastJoin` in `core`.
