# Two full mirrors waited for each other

**Found by** a model acting as tester.

**How it showed.** One mirror was down during a compaction under load. Afterwards both refused every record and the erasure never completed, although the new log fitted each quota.

**Cause.** One had more of the current segment, and the other more of the snapshot, so `isCovered` was false both ways. [An earlier fix](last-copy-released.md) had wrongly assumed that one copy is always the shorter.

**Fix.** A snapshot's records are also covered by the segments from which they were copied. It costs nothing.

**Not fixed.** By the code, two full mirrors can still each have records that the other lacks, if neither has the whole old log, as after a second compaction during the outage.
Neither is then emptied, and `own_log_quota` fails until a quota is raised.

**Test.** `TestFullMirrorsWithDifferentPartsOfASnapshotAreRefilled`.
