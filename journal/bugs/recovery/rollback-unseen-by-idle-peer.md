Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# Servers without a link missed a peer's rollback to release 0.2

**Found by** a model tester, on 16 real servers.

**How it showed.** One server was upgraded and rolled back before the last one was upgraded. Five or six others then created rooms of version 3, which refused its users, and could
no longer roll back themselves.

**Cause.** A server that had stated its support was never asked again, and release 0.2 announces nothing at its start. So statements from different times counted as simultaneous.

**Fix.** While any server is known to lack the support or is unreachable, the statement of each server without a link is outdated. Each is probed again once that has ended. A store that
already has a room of version 3 does not wait for that.

**Cost.** One more probe of each server, which delays the first room of version 3 by 0.1 s for each. A server that is down at the last upgrade delays it until its return.

**Tests.** `TestRoomSupportIsProbedAgainAfterTheLastUpgrade` and `TestOutdatedSupportDelaysOnlyTheFirstRoomOfTheLatestVersion`. `TestRoomSupportIsLearnedWithoutALink` now expects the outdated
value beside its unreachable server.
