Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A lock had no effect during a join storm, or while its server was down

**Found by** a model tester, on real servers, in rooms of version 2. At 33 joins a second on another server, all 564 uninvited joins from over 10 s after a lock were admitted, and its server signed it 898 times.
In a second case a heal undid a lock while its server was down, and an uninvited user joined.

**Cause.** The lock lost to an older unlock in each merge with a concurrent join. Only its origin reacted, by a repetition that was concurrent with the next join.

**Fix.** The [search for reverted events](repetition-from-transient-state.md) also finds other servers' locks and bans. While there is one, a server refuses the joins that it forbids, of its own users and of entering
servers, and keeps its baseline. That changes no shared state. The storm's joins end, so the repetition wins.

**Cost.** If nobody repeats the event, as under release 0.2, the room shows no lock or ban and still refuses those users, until a moderator sets that value again. The error says so.

**Tests.** `TestRevertedLockEndsAJoinStormOnAnotherServer` and `TestRevertedLockAdmitsNobodyWhileItsServerIsDown` in `internal/core`.
