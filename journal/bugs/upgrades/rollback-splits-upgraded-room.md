Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A room was upgraded while one of its servers was stopped for a rollback

**Found by** a model tester, on two real servers, in 2 of 2 runs. One stopped to go back to release 0.2, and an invite on the other upgraded their room meanwhile. The call split, and a ban did not cross.

**Cause.** A peer's support for room version 3 was remembered after its link had ended, although its store still permitted a rollback.

**Fix.** A room is upgraded only while each server with a member in it has a link. That server then stores the upgrade at once, which raises its store's format.

**Rejected.** Raising the format before announcing support would end every rollback at the first start.

**Cost.** A room keeps version 2 while one of its servers is down. A window remains if a server fails, or stops, between an upgrade's commit and its arrival, and then starts with release 0.2. Its peers
log that they refuse it the room, and upgrading it again ends the split.

**Test.** `TestRoomIsNotUpgradedWhileAParticipantHasNoLink` in `internal/core`.
