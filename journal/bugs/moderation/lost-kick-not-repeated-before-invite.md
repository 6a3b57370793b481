Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A lost kick was not repeated if an invite had followed it

**Found by** a model tester, on real servers, in a room of version 2. A heal undid a kick and the invite after it, and the kicked device stayed in the call (R11).

**Cause.** Only the last event of a user was repeated, and a member cannot be invited. [Unbans](reverted-unban-is-not-repeated.md) had the same fault.

**Fix.** The kick, unban or leave that ended the join is repeated ahead of the invite. Until then the user counts as kicked and invited.

**Test.** `TestKickIsRepeatedAheadOfTheInviteThatFollowedIt`.
