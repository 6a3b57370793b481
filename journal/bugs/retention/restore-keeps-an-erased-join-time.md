# A restore kept an erased stay's join time

**Found by** a model tester.

**Symptom.** After a restore from a backup that preceded an erasure, the stay's `last_join` row remained, even through another erasure.

**Cause.** Only a sweep deleted the row. A replayed deletion removed the events by range, so no sweep found the stay.

**Fix.** A replayed deletion first removes the [join times](erasure-keeps-an-expired-join-time.md) of the leaves and live entries in its ranges.
So does the replay of a record whose events are already deleted.

**Cost.** A replay decodes the stored events that it deletes, and makes three point reads for each such stay. This was not measured.

**Test.** `TestReplayedErasureDeletesJoinTimes` and `TestReplayedJoinOfAnErasedStayRestoresNoJoinTime` in `core`.
