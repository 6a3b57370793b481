# A server of release 0.4 disagreed on a silence that a demotion had restored

**Found by** a model acting as tester, on real processes, in a [review](../../decisions/checking/restrictions-review.md).

**How it showed.** A deputy silenced a user, lifted that, and was demoted. 11 s later this release showed the user as silenced, and release 0.4 as a speaker (P3).

**Cause.** Release 0.4 obeys the latest grant of anyone who has been a moderator.

**Fix.** While such a server is in the room, the silence's server signs it again for its remaining time, stamped just after the lifting. Obeying the lifting instead would make the role depend on who is in the room.

**Cost.** Beside release 0.4, each finalisation reads the room's silences. The repetition also hides a floor, or overrides an unseen lifting, from before the void one.

**What remains.** [A silence that release 0.4 has signed](../../../test/known-issues/previous-release-keeps-a-lifting).

**Test.** `TestRelease04AppliesASilenceThatADemotedModeratorLifted`.
