# Two full mirrors waited for each other

**Found by** a model acting as tester.

**How it showed.** One mirror was down during a compaction under load. Afterwards both refused every record and the erasure never completed, although the new log fitted each quota.

**Cause.** One had more of the current segment, and the other more of the snapshot, so `isCovered` was false both ways. [An earlier fix](last-copy-released.md) had wrongly assumed that one copy is always the shorter.

**Fix.** A snapshot's records are also covered by the segments from which they were copied.
That alone left both stuck after a second compaction during the outage, since neither then had all of its inputs. So a compaction now waits while a mirror needs a refill.

**Cost.** While one mirror is full and the other down, a further erasure waits, and `log_compaction` says why. By the code, mirrors can still be stuck if one was full and the other behind before the first
compaction. `own_log_quota` then fails until a quota is raised.

**Test.** `TestFullMirrorsWithDifferentPartsOfASnapshotAreRefilled`.
