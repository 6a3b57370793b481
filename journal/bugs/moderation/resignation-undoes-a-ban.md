Superseded by [the migration of room version 2](../../decisions/roster/room-version-2-migration.md).

# A fork undoes the ban of a moderator who then resigned

**Found by** a model acting as tester, on real servers of this release. The directory listed one server that had not started, so new rooms had version 2.

**How it showed.** During a cut of 5 s, a user joined, and a moderator banned that user and set their own level to 0. For the remaining 200 s of the run, the moderators' server listed the user as joined, while the user's
server refused the user. Starting the missing server changed nothing. A script repeats it. The ban holds without the resignation, and in a room of version 3.

**Cause.** Version 2 replays an event after its auth events, and otherwise the highest level first. The ban depends on its target's join, whose level is low, so the resignation comes first and the ban fails.
The sender cannot repeat it, and no other user [took the permission](../upgrades/heal-of-a-version-2-room.md).

**Open.** Two fixes were built, and both failed.

**The README was wrong.** Four known issues began "until every server has left release 0.2", but depend only on the room's version. A server that was never reached keeps new rooms at version 2,
and a room without moderation or invites is never upgraded. The lines now say so.

**Test.** `TestBanSurvivesItsSendersResignationInARoomOfVersion2`, which is expected to fail.

## Attempts

**A substitute, undone.** 28d5802b repeated the ban, kick or lock in the name of another local moderator. The ban then held on three real servers, and 300 fork seeds with resignations passed, of which 24 had failed.
But a tester showed on real servers that the repetition undid a later unban and join, in 6 of 6 rooms: it has other auth events, so version 2 replays it last, and neither release 0.2 nor a resigned moderator repeats an unban.
The history then blamed a user who had banned nobody. That is worse than the bug, under which upgraded servers still refuse the banned user.

**A wait.** A prototype refused a resignation as `UNAVAILABLE` until every other server of the room had sent a summary, had no unfetched control events, and had renewed 1 s after the sender's last moderation.
A demotion by another user did not wait. In the test federation, with one request a second:

| Case | Result |
| --- | --- |
| The cut heals after 5 s | The resignation is refused 6 times, and the ban holds |
| A server of the room stays unreachable | All 600 requests are refused, so the moderator keeps the level until that server returns or is revoked |
| A server enters the room, and is cut off before its join reaches the others | The resignation is accepted after 2 s, and **the ban is lost** |

The last case is inherent: a server acknowledges a join before its peers have it, so the resigning server cannot know every server that may fork. Waiting for the whole directory would block for as long as the
unreached server that keeps the room at version 2.

**Not built.**

- Another order. Release 0.2 computes the same resolution, and a server that has not been reached may run it.
- A repetition by a moderator of another server. It would attribute the decision to another operator's user, who need not exist either.
- A repetition at the parents from before the join, dated before the resignation. It needs a false date, and events at other parents than the heads.
