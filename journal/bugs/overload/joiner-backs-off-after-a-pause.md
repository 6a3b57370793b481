# A joiner of a paused server took its two pending dials for an overload

**Found by** the simulation: seed 61500020 of `TestMultiDiskSchedules` reported `P5.join_incomplete` in 2 of 5 runs. It was not shown on real processes.

**Symptom.** A device joins while its server is paused. The server restarts, or the device's network changes, and the device then waits for up to 47 s before it dials again.

**Cause.** Both SDKs [back off](../../decisions/failures/cpu-reserve.md) from the second first dial that ends late, since one alone is no evidence of an overload. But two dials can be pending, and one event ends both.

**Fix.** Dials that end within 1 s of the first such dial count as that one, in both SDKs.

**Cost.** A joiner whose first two dials an overloaded server ends within 1 s dials once more before it backs off. Two separate such events still cause a backoff.

**Tests.** `TestJoinersOfALongPausedServerJoinSoonAfterItsRestart`, and "first dials that end together do not back off" in `web/test/unit/connection.test.ts`.

**Failed attempt.** The first test restarted the server after 25 s, when only one dial is pending, and passed without the fix.
