Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A late repetition refused the rejoin of a later membership

**Found by** a model tester, on real servers, in 8 of 8 rooms of version 2. A heal undid an end of the call, or a removal, while its server was down. A device joined, and its lease fired. After the repetition, its rejoin was refused (P6).

**Cause.** The `Expiry` described the resolved state, which lacked the original.

**Fix.** In version 2, the digest of the ends includes each moderator's latest one, even if it is undone. A new end has another ID, and still stops the rejoin.

Removals are counted, and counting the undone ones is unsafe: release 0.2 reuses their markers for a new removal, which a rejoin would then pass. So a higher count is ignored only if each removal's original
[precedes the entry](../recovery/expiry-before-a-restored-join.md), or is among the undone ones whose IDs the `Expiry` has. Those cover a device that joined on the other side of the cut.

**Tests.** `TestRepeatedCallEndForbidsNoRejoinAfterAnExpiryInTheFork` and the two `TestRepeatedRemovalForbidsNoRejoin…`. On four real servers, one of release 0.2, the repeated removal refused the rejoin without the fix, and not with it.
