Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A repeated room join forbade a device's automatic rejoin

**Found by** a model tester, on real servers, in 2 of 2 runs, in a room of version 2. A device's lease fired, a heal made its server [repeat its user's join](../upgrades/heal-of-a-version-2-room.md), and the rejoin failed as `REMOVED_FROM_ROOM`.

**Cause.** An expiry records the ID of the user's join, and any other ID counts as a removal since then.

**Fix.** A repeated join stands for the last one that the user requested.

**Cost.** None. By the code, a repeated end of the call still forbids the rejoin of a device whose lease fired between it and its repetition. The tester could not show that.

**Test.** `TestRepeatedJoinContinuesTheUsersStayInTheRoom` in `internal/core`.
