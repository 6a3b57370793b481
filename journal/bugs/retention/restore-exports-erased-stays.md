# A restored server exported an erased user's stays

**Found by** a model tester, on real processes.

**How it showed.** A server restored a backup from before another server's erasure. For 0.4 s after it was ready, `user export` and `ListEvents` had the stay (D5, D7).

**Cause.** The replay leaves the erasure pending, and reads ignored it until the sweep had reached the room.

**Fix.** Both reads omit what a pending erasure covers. Waiting for the sweep before readiness was rejected, since it scans the whole store.

**Cost.** One lookup for each sender of a page.

**Test.** `TestExportsOmitTheStaysOfAPendingErasure`.
