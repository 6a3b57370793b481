# A late node sent its last records first, and the leader dropped them

**Found by** a model acting as developer, in the simulation, while writing a test for [another bug](../recovery/rollback-replays-an-uncommitted-ban.md). It then showed on real nodes with 40 ms between them, in 3 of 3 runs.

**How it showed.** Two nodes acknowledged two mirrored bans and lost power, as did the mirrors. One was rolled back, and served with the third node. When the other returned, only the first ban took effect.

**Cause.** A [late node](late-node-records.md) keeps the records of its unapplied entries when it leaves the group, and the earlier, applied ones only when it installs the leader's store.
If it sent the former in between, the leader dropped their events because of the gap in the stream, and the node deleted them.

**Fix.** A node sends its records only once it has applied an entry of the leader's term, which is after that installation.

**Cost.** The records of unapplied entries wait for the copy of the store, as the others always did.

**Test.** `TestAcknowledgedBanBeyondTheCommitIndexOfALateNodeIsReplayed`.
