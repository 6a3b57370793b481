Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A heal of a room of version 2 dropped earlier joins and bans

**Found** as the rest of [the bug of the heal](../recovery/known-K5.md). A model tester also showed it on three upgraded servers: the room's first moderation fell into the cut, so the room still had version 2 at the heal.

**Cause.** Only an event's own sender repeated it, and neither a user who was dropped from a locked room nor a demoted moderator has the permission.

**Fix.** The [search for reverted events](../moderation/repetition-from-transient-state.md) finds both.

- A dropped user's server writes an invite by one of its members and the join, in the commit that merges the fork, so the user's devices stay in the call. If that server has no member left or runs release 0.2, the
  lock's server writes the invite, and the user can enter again.
- A ban, kick, lock or demotion is repeated in the name of the user whose later event took the sender's permission. That user had seen it in force, had not reversed it, and outranks its sender. Nothing that grants a
  permission is repeated in another name.
- A lost invite, and a user's own lost leave, are repeated by their origins too. The simulation's model showed both.

**Rejected.**

- Upgrading a room once its own servers support version 3. Every user of a server of release 0.2 would be refused that room, public or not, for as long as one operator is late.
- A second join at the parents from before the heal, which needs no invite. It passes only for a user without an earlier leave, since the replay applies that first.

**A bug of the first version.** It took every invite that follows a join for half of a repetition, and so joined a user who had rightly been dropped and was invited later. The simulation's model of moderation
showed it, in one of 120 seeds that were run with every room kept at version 2. An invite now counts only if it is newer than the baseline.

**Cost.** The history has invites, joins and bans that no user has requested, with a reason that says so.

**Tests.** `TestHealOfAVersion2RoomKeepsEarlierJoinsAndBans` and `TestDroppedUserOfAServerWithoutMembersIsInvited` in `internal/core`.

## What remains

The known issue is an event that only a server of release 0.2, or one without a member, could repeat. The resolution cannot change while that release computes
it too, and only a server can sign for its users. Another server could write the value for one of its own moderators, but that user has made no such decision, and a room need not have one. Upgraded servers
[refuse the users](../moderation/reverted-lock-admits-users.md) whom the event forbids. A kick by release 0.2 can also lose to a concurrent repetition of its target's join, as it can to any concurrent join.

Among upgraded servers, a ban stays undone if its sender was its server's last member and has left, or if the cut also spans the sender's resignation, and its promotion or [the target's join](../moderation/resignation-undoes-a-ban.md). The target's server
[applies it all the same](../moderation/reverted-ban-target-moderates.md), as `TestBanThatNoServerCanRepeatAppliesOnItsTargetsServer` shows, but `GetRoom` lists the user as joined. Such a sender's unban, unlock or removal from the call is lost.

**A failed attempt.** The promoter's server repeated the lost promotion, so that the sender's server could repeat the ban and then the resignation. With both servers in the room, that restored the ban.
But the two steps are not atomic: if the sender's server was down or had left, the user who had resigned kept level 75 on the other servers. It did nothing for a server without a member.

Nothing removes an event that version 2 keeps and version 3 would revoke, such as a join that is concurrent with a lock which itself lost.
