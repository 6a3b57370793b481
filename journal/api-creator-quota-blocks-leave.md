# A room's creator could use up the reserve for leaves

**Found by** a model tester, on a real server.

**Symptom.** After 1,400 changes of levels and join rules by the creator, nobody could leave the room, and the creator could not ban.

**Cause.** All of the creator's moderation and everyone's leaves had one limit.

**Fix.** They have three. The creator's settings stop 8,192 units before the creator's bans and removals, and those as many before leaves.
The limits are local, so servers of both releases agree. A room that has reached the old limit can be left again.

**Cost.** The margin below the quota, which covers what a restored disk has forgotten, falls from 16,384 to 8,192 units, for leaves only.
Once the creator has used all of its part, 8,192 users of that server can leave. A unit for every member would have stopped all moderation in
a room with 57,344 members.

**Test.** `TestCreatorCannotUseUpTheReserveForBansOrLeaves` in `internal/core`.
