Superseded in part by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A concurrently banned moderator's promotion stays

**Found by** a model acting as tester, with random forks, and then on three real servers.

**How it showed.** In a room of version 2, the owner banned a moderator, who meanwhile promoted a user to 50. Another moderator on that side then set an unrelated level. After the heal, the user kept 50.
Without the second level, or in version 3, the promotion is revoked.

**Cause.** A level event carries the whole table, so the second moderator's event states the promotion again, and version 2 accepts it.
Repetitions restore events that lost, but [nothing removes one that version 2 keeps](../upgrades/heal-of-a-version-2-room.md#what-remains).

**Open.** No fix was tried, for lack of time. The resolution must match that of release 0.2, so a server would have to write a demotion that no user has requested.

**Test.** `TestBanRevokesAConcurrentPromotionThatALaterLevelChangeCopies`, expected to fail.
