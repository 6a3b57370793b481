Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A restart repeated an old kick, and ejected a member who had been invited back

**Found by** a model tester, on real servers, in 3 of 3 runs, in a room of version 2. A newcomer had joined concurrently with a lock and stayed. It invited a kicked guest, and a later restart of the kick's server kicked that guest again.

**Cause.** The [search for reverted events](repetition-from-transient-state.md) resolves by version 3, which drops the newcomer's join, and with it the invite and the guest's join. So it selected the kick.

**Fix.** An event is never reverted while the resolved state has a successor that was written to replace it.

**Cost.** Such a successor also stands if version 3 would revoke it, as it did before the search existed.

**Test.** `TestKickIsNotRepeatedAfterItsTargetWasInvitedBack` in `internal/core`.
