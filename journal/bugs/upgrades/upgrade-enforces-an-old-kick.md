Superseded in part by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# An upgrade ejected a device for a kick that preceded its join

**Found by** a model tester, on real servers, in 6 of 6 rooms. A heal undid a kick, and its target joined again on a server of release 0.2. After that server's upgrade, the device ended with `REMOVED_FROM_ROOM` and the user's reads were refused (P6).

**Cause.** Release 0.2 writes no event for the join of a joined user, so nothing replaced the kick. [An earlier fix](../moderation/reverted-ban-target-moderates.md) then enforced it.

**Fix.** Such a join is possible if the kick comes from the store, the server has no baseline of its own, and the user may join. The server then serves the user, and ends only the entries that do not descend from the kick.

**Cost.** An upgraded server that has written no baseline behaves so after a restart too. A device that rejoined or updated its entry under release 0.2 after the kick stays, as it did under that release.

**Rejoins.** The server at first refused every automatic rejoin of such a user. It now applies the same rule to [the control parents in the `Expiry`](../recovery/expiry-before-a-restored-join.md), and writes no join, which would undo the kick for good.
A real server that was upgraded from release 0.2 refused the rejoin without this, and admitted it with it. An `Expiry` that release 0.2 wrote has no parents, and is refused.

**Locks.** Any lock then ended the device. A lock of the entry's own server has a known order, so the entry now stays if the room was public at the kick, and each later lock is that server's and follows the entry. A new kick still ends it.

**What remains.** Another server's lock enforces the kick. It names no call event, so a join before it looks like one on the other side of a cut, which the lock must drop.
After any lock, the user's requests and rejoins are refused. An entry that [release 0.2 updated](../moderation/update-after-a-lock-ends-at-a-restart.md) after a lock ends at the upgrade, because it then looks like a join that release 0.2 admitted to the locked room.

**Tests.** `TestOwnLockEnforcesNoKickThatPrecedesAnUnrecordedJoin`, `TestRevertedKickEndsAnUnrecordedJoinOfALockedRoom`, `TestRevertedKickForbidsNoRejoinAfterAnUnrecordedJoin`, `TestStoredRevertedKickForbidsTheRejoinOfAnEarlierMembership`, `TestRevertedKickSparesAJoinThatRelease02DidNotRecord`, `TestRevertedBanEndsAJoinThatRelease02DidNotRecord` and `TestStoredRevertedKickEndsAnEarlierMembership`.
