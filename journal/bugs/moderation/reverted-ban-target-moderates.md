Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A user whose ban awaited its repetition was served as a member

**Found by** a model tester, on real servers, in a room of version 2. A heal undid a ban while the ban's server was down for 13 s.

**How it showed.** The banned moderator read the room, invited a user, unlocked the room, and banned the ban's sender, which cancelled the ban for good (R1, R7, R10).
A kicked user's device that had never seen the kick stayed in the call, and after a `JoinRoom` it stayed for good (R11).

**Cause.** Only joins, invites and unbans consulted [the reverted restrictions](reverted-lock-admits-users.md), and only for their target.

**Fix.** The user's own server treats a reverted ban, kick or demotion as in force.

- It refuses the user's reads and writes, or after a demotion those that the lower level forbids. The user can still leave, since the repetition may never come.
- It ends the user's memberships with ordinary leaves, which release 0.2 applies too, and refuses automatic rejoins. That waits for the end of a heal or a restore, in which a part of the history can mislead.
- A moderator's invite first repeats a reverted kick. Its target could otherwise be neither invited nor admitted to a locked room.

**Cost.** In a large room of version 2, each request after a merge waits for the search, as joins did. A reverted demotion holds the baseline as a ban does.
Such a membership ends without the moderator's name and reason.

**Not covered.** A user of a server of release 0.2.

**Tests.** `TestTargetOfARevertedExclusionIsNotServed`, `TestTargetOfARevertedDemotionDoesNotModerate`, `TestJoinOverARevertedKickStartsANewMembership` and `TestModeratorInvitesTheTargetOfARevertedKick`.
The demotion and the invite were not run on real servers.
