# An upgrade ejected a device for a kick that preceded its join

**Found by** a model tester, on real servers, in 6 of 6 rooms. A heal undid a kick, and its target joined again on a server of release 0.2. After that server's upgrade, the device ended with `REMOVED_FROM_ROOM` and the user's reads were refused (P6).

**Cause.** Release 0.2 writes no event for the join of a joined user, so nothing replaced the kick. [An earlier fix](reverted-ban-target-moderates.md) then enforced it.

**Fix.** Such a join is possible if the kick comes from the store, the server has no baseline of its own, and the user may join. The server then serves the user, and ends only the entries that do not descend from the kick.

**Cost.** An upgraded server that has written no baseline behaves so after a restart too. A device that rejoined or updated its entry under release 0.2 after the kick stays, as it did under that release.

**What remains.** The server cannot tell whether [an automatic rejoin](../test/known-issues/rejoin-after-an-unrecorded-join) continues a kicked membership, and refuses it. It also enforces the kick if the room has been locked since.

**Tests.** `TestRevertedKickSparesAJoinThatRelease02DidNotRecord`, `TestRevertedBanEndsAJoinThatRelease02DidNotRecord` and `TestStoredRevertedKickEndsAnEarlierMembership`.
