Superseded in part by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md): servers no longer repeat events.

# A heal dropped earlier joins and bans

**Found** in earlier reviews of the threat model, and shown by a model tester on four honest servers. One server was cut off while a user joined there. On the other side users joined, a moderator banned one, and the
owner then locked the room and demoted that moderator. The heal dropped the joins and the ban. Also, a concurrent kick lifted a ban, a change of one user's level undid another's demotion,
and an event at old parents did all this without a cut.

**Cause.** State resolution v2.1 replays everything since the fork with the restrictions first, whatever their causal order. It lets the later of two member events win, and chooses one whole power
levels event.

**Fix.** [Room version 3](../upgrades/room-version-3.md). In a room of version 2, the origin repeats a ban that lost to a kick, and a level that lost to another user's.

**In version 2** the heal still drops the earlier joins, and the ban of the demoted moderator, because a changed resolution would disagree with release 0.2. Upgraded servers
[repeat both](../upgrades/heal-of-a-version-2-room.md).

**Leads.**

- *A moderator's ban and unban at old parents lift the creator's ban (S15).* Confirmed for version 2. In version 3 the creator's ban has no descendant, and wins.
- *Two moderators remove each other across a cut.* Equals cannot remove each other, so this needs a concurrent change of level. That change then revokes one of the two events, and a remaining
  cycle drops the event of the lower sender. `TestConcurrentEventsOfVersion3` has both moderators' bans.

**Tests.** `TestConcurrentEventsOfVersion3` and `TestUncontestedEventsHold` in `internal/room`, and `TestForkFromBeforeTheUpgradeDropsNoEarlierJoinOrBan` in `internal/core`.
