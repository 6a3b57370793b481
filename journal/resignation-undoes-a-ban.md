# A fork undoes the ban of a moderator who then resigned

**Found by** a model acting as tester, on real servers of this release. The directory listed one server that had not started, so new rooms had version 2.

**How it showed.** During a cut of 5 s, a user joined, and a moderator banned that user and set their own level to 0. For the remaining 200 s of the run, the moderators' server listed the user as joined, while the user's
server refused the user. Starting the missing server changed nothing. A script repeats it. The ban holds without the resignation, and in a room of version 3.

**Cause.** Version 2 replays an event after its auth events, and otherwise the highest level first. The ban depends on its target's join, whose level is low, so the resignation comes first and the ban fails.
The sender cannot repeat it, and no other user [took the permission](heal-of-a-version-2-room.md).

**Open.** This is a further trigger of [what remains](heal-of-a-version-2-room.md#what-remains) of that bug, whose failed attempt does not apply here: no promotion is lost. Three fixes were considered, and none was built.

- Another order. Release 0.2 computes the same resolution, and a server that has not been reached may run it.
- A repetition in the name of another local moderator. That user has made no such decision, and need not exist.
- A repetition at the parents from before the join, dated before the resignation. It needs a false date, and events at other parents than the heads.

**The README was wrong.** Four known issues began "until every server has left release 0.2", but depend only on the room's version. A server that was never reached keeps new rooms at version 2,
and a room without moderation or invites is never upgraded. The lines now say so.

**Test.** `TestBanSurvivesItsSendersResignationInARoomOfVersion2`, which is expected to fail.
