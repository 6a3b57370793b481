# An earlier reinstatement undid a saved suspension

**Found by** a model acting as tester, on real processes.

**How it showed.** A backup had a reinstatement that no mirror had. After a rollback the operator suspended the user, which succeeded. The restore of that backup fetched the suspension and overrode it (P1).
A reinstatement on a rehearsal's isolated copy did the same when that copy took over.

**Cause.** Two guesses ordered concurrent rules: the store's own last request counted as the later one, and so did any rule after a restore.

**Fix.** [Each guess now needs the mirrors' evidence](../../decisions/failures/endings-in-old-copies.md#suspensions). Without it the suspension stays.

**Cost.** A reinstatement waits for one more fsync. One that was not mirrored must be repeated if a lost suspension returns.

**Test.** `TestEarlierReinstatementUndoesNoSavedSuspension`.
