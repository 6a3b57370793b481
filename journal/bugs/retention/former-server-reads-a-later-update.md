Superseded in part by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A former server read an update from after its exit

**Found by** a model, as a lead from reading [an earlier fix](../moderation/update-after-a-lock-ends-at-a-restart.md), which caused it.

**How it showed.** In the core's tests, not on real processes. A server's last user left under a clock that was an hour ahead. A device that an undone kick spares then sent an update. The former server lost its disk, and fetched
that update from a server that had entered the room later (R10).

**Cause.** The update kept the control parents of its join. A peer without a read limit compares parents and dates, so only the date hid it.

**Fix.** An update keeps its parents only if they already hide it from every former server. Otherwise it names the room's heads, like any other event.

**Rejected, by reasoning.** Adding the exit to the kept parents. An exit after the lock descends from it, so the entry looks like a join of the locked room all the same.

**Cost.** Each update of such a device scans the control graph once for each former server. After an exit, a restart ends the updated device again, because R10 outweighs a kept membership.

**Test.** `TestFormerServerFetchesNoLaterUpdateOfAnUnrecordedJoin`.
