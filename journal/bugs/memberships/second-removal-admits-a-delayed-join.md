# A second removal admitted a delayed first join

**Found by** a model tester, on real servers.

**How it showed.** While a user's server was down and his laptop was joining, a moderator removed him from the call, and then his phone. After the start, the laptop was admitted.

**Cause.** Both events arrived in one batch. The second replaced the first in the resolved state, so the first counted as rejected and [got no date](delayed-first-join.md).

**Fix.** A replaced removal counts unless it was revoked. The removal of one device now gets a date too, since it [needs no entry any more](removal-misses-an-expired-device.md).

**Cost.** A third point read for each first join, and one row for each removed device.

**Test.** `TestRemovalDuringADelayedJoinSurvivesASecondRemovalAndARestart`.
