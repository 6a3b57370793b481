Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# In a room of version 2, a lock was lost if its sender then left

**Found by** a model tester, on real servers, in 2 of 2 runs. The creator locked a room and left it during a short cut, while an invited user joined elsewhere. The room was public for good, and nothing was logged.

**Cause.** The [repetition](../moderation/core-lock-reverted.md) was skipped whenever its sender lacked the permission, on the assumption that a concurrent event had revoked it. The sender's own later leave also takes it.

**Fix.** The server joins such a sender, repeats the event and writes the leave again, in one commit. A lost lock leaves the room public, so the join is permitted. Every other failed repetition is logged.

**Cost.** The room's history has a join and a leave that the user did not request, with a reason that says so. A sender who was removed or demoted, or a server without a member in the room, still repeats nothing:
the known issue.

**Test.** `TestLockIsRepeatedAfterItsSenderHasLeft` in `internal/core`.
