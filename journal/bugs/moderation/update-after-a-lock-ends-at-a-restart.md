Superseded in part by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A device that was updated after its server's lock ended at the next start

**Found by** a model developer, as a lead in [an earlier fix](../upgrades/upgrade-enforces-an-old-kick.md).

**How it showed.** In the core's tests. A fork undid a kick, and its target joined again under release 0.2. The upgraded server locked the room, the device sent an update, and a restart ended it with `REMOVED_FROM_ROOM` (P6).

**Cause.** The entry's control parents are the only record that the join preceded the lock, and the update replaced them with the room's heads.

**Fix.** The update of an entry that such a kick spares keeps its parents, [unless a server has left since](../retention/former-server-reads-a-later-update.md). For every ordering, that equals a device that sent no update.

**Cost.** One read for each update of such a user. An update that release 0.2 wrote after the lock still ends the device.

**Test.** `TestRestartEndsNoUnrecordedJoinThatWasUpdatedAfterAnOwnLock`.
