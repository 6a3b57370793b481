# A repeated restriction missed what another server had changed behind a cut

**Found by** a model acting as tester, with seed 702 of `TestModerationSchedules`, which passes in release 0.4. A review had noted the case of admissions.

**How it showed.** A kick was answered "not saved yet". Eleven minutes later, in a partition, the same kick lost to an invite on the other side. Scripted tests showed the same for an unban and an unlock.
A repeated removal or `EndCall` succeeded and left an admission that was made while its server was down or cut off, or directly.

**Cause.** The second request counted as a repetition, and wrote nothing, because its server's own state had nothing to change. The other server had the first write, so its change followed that write instead of losing to it.

**Fix.** A request is a repetition only if its server knows of every change since the write. [Each server that may have the write](../../decisions/failures/unsaved-restrictions.md#changes-on-other-servers) must have kept its link and answer a query.
Otherwise the request writes again. A direct admission counts as a change of the knocks. No message or record is new.

**Cost.** A repetition takes one more round trip to the room's servers, or 2 s if one has just gone silent. It writes once more after each broken link to such a server, and after each restart, failover or stall of its own server in a room of several.
A direct admission causes the write value and the update that a knock causes.

**What remains.** A server that gets the write, and is cut off before its next renewal arrives, counts as lacking it. That is at most 1 s, or a cut in one direction. If it lifts the restriction, a repetition during that cut [is ordered as the first request was](../../../test/known-issues/repetition-behind-a-one-way-cut), [unless it succeeds](repetition-succeeds-despite-a-lifting.md).

**Tests.** `TestUnsavedRestrictionIsWrittenAgainIfAPeerMayHaveLiftedIt` and `TestUnsavedRemovalEndsAnUnseenAdmission` fail without the fix, except for the latter's cut before the write. `TestRepetitionWritesNothingInARoomOfSeveralServers` guards the other direction.
