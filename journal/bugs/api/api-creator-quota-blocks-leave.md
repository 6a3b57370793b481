# A room's creator could use up the reserve for leaves

**Found by** a model tester, on a real server.

**Symptom.** After 1,400 changes of levels and join rules by the creator, nobody could leave the room, and the creator could not ban.

**Cause.** All of the creator's moderation and everyone's leaves had one limit.

**Fix.** They have three. The creator's settings stop 8,192 units before the creator's bans and removals, and those as many before leaves.
The limits are local, so servers of both releases agree. A room that has reached the old limit can be left again.

**Cost.** The margin below the quota, which covers what a restored disk has forgotten, falls from 16,384 to 8,192 units, for leaves only.

**Second fix.** That reserve let only 8,192 users leave. Now each joined user of the server has a unit. This was first rejected, because it would stop all moderation in a room
with 57,344 members. So joins pay for it too: they stop once usage and reserve together reach 98,304 units, which leaves 8,192 for each kind of moderation.

**Its cost.** A server admits 49,152 users to a room instead of 65,536, whose joins and leaves alone would be the whole quota. A room that release 0.2 has filled further
reserves for 49,152 of them, so that its creator can still ban, but its other moderators may be refused.

**Tests.** `internal/core/limits_test.go`. `TestHonestServerStopsBelowItsQuota` now writes its joins for 30 users in turn, and expects the same limits.
