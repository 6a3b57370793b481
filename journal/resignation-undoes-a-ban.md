# A fork undoes the ban of a moderator who then resigned

**Found by** a model acting as tester, on real servers of this release. The directory listed one server that had not started, so new rooms had version 2.

**How it showed.** During a cut of 5 s, a user joined, and a moderator banned that user and set their own level to 0. For the remaining 200 s of the run, the moderators' server listed the user as joined, while the user's
server refused the user. Starting the missing server changed nothing. A script repeats it. The ban holds without the resignation, and in a room of version 3.

**Cause.** Version 2 replays an event after its auth events, and otherwise the highest level first. The ban depends on its target's join, whose level is low, so the resignation comes first and the ban fails.
The sender cannot repeat it, and no other user [took the permission](heal-of-a-version-2-room.md).

**Fix.** The sender's server repeats the ban, kick or lock in the name of another of its members who could request it now: the room's creator, or else the first by user ID. It does so only for an event that version 3 keeps,
and only if its sender has since lowered their own level. Release 0.2 accepts the repetition as an ordinary event.

**Cost.** The history has a ban, kick or lock that its sender did not request, as it has after a demotion by another user. The event names the original, and a ban or kick without a reason gets one that says so.
It has the substitute's rank, so a concurrent demotion of the original sender that arrives after the repetition does not lift it.

**The README was wrong.** Four known issues began "until every server has left release 0.2", but depend only on the room's version. A server that was never reached keeps new rooms at version 2,
and a room without moderation or invites is never upgraded. The lines now say so.

**Tests.** `TestBanSurvivesItsSendersResignationInARoomOfVersion2`, `TestSubstituteAfterResignationIsJoinedAndPermitted` and `TestLockSurvivesItsSendersResignationAndLostPromotion` in `internal/core`.
A temporary variant of `TestRandomForksOfVersion2KeepTheLastDecisions`, whose moderators resign after a ban or kick, failed 24 of 300 seeds without the fix, and none with it. On three real servers, the ban now holds on each.

## What remains

The server may have no other member with the permission. `TestBanSurvivesTheResignationOfItsServersLastModerator` shows that, and is expected to fail. An unban is never repeated in another name.

**A failed attempt.** A prototype refused a resignation as `UNAVAILABLE` until every other server of the room had sent a summary, had no unfetched control events, and had renewed 1 s after the sender's last moderation.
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
