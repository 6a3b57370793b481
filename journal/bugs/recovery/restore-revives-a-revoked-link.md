# A restore returned a revoked link or an ended admission

**Found by** a model acting as tester, on real processes.

**How it showed.** A link was revoked after a backup. A day later the log was compacted, and the restore of the backup then let a guest in (P1, P9). A stale mirror that answered first did the same.
An admission returned too, if the restore ran under a clock that was 30 hours ahead. The simulation then showed a third case: an admission that a refused knock had replaced.

**Cause.** A compaction keeps only the records of stored rows. The sweep deleted a revoked link after a day, and a refusal after a minute, while the backup's row was still valid. The replay also skipped decisions by the wall clock.

**Fix.** [An ending outlasts every copy of its right](../../decisions/failures/endings-in-old-copies.md). A deleted link leaves a logged tombstone for 366 days, each decision stays for 12 hours, and the replay reads no clock.

**Cost.** About 100 bytes for each deleted link, in the store and in the log. A refusal is exported for 12 hours. Links that release 0.4 has deleted have no tombstone, and a compaction by that release drops the others from the log.

**Tests.** `TestRestoreAfterACompactionReturnsNoEndedLink` and `TestRestoreReturnsNoEndedAdmission`.
