# A restore lifted a guest's ban and a silence

**Found by** a model acting as tester, on real processes.

**How it showed.** A server lost its disk while the moderator's server was down. A banned guest joined and decrypted the call, and a silenced user was heard. A `TakeFloor` was undone likewise.

**Cause.** The mirrored log had other servers' control events, but not their grants.

**Fix.** It has each authorised grant that is current on arrival, and a replay applies those beyond a gap. A quarantined silence blocks the room's joins, as a quarantined ban does. See the [design](../../decisions/roster/durable-restrictions.md).

**Cost.** One log entry on each server of the room for each stage request.

**Tests.** `TestRestoreKeepsTheRestrictionsOfAStoppedServer`, `TestRestrictionSchedules`.
