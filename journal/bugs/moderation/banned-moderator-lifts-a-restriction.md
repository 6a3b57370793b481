# A banned moderator lifted a guest's ban and a silence

**Found by** a model acting as tester, on real processes.

**How it showed.** On a cut-off server, a moderator whom the owner had banned unbanned a guest and lifted a silence. Both stayed lifted after the heal.

**Cause.** Any former moderator's revocation counted, on the theory that a revocation gives nobody a right. These two do.

**Fix.** State resolution revokes the unban. A lifting counts only while its sender is a moderator, so the table keeps the silence beside it. See the [design](../../decisions/roster/durable-restrictions.md).

**Cost.** Demoting a moderator also restores the unexpired silences that it lifted rightfully.

**Tests.** `TestBannedModeratorLiftsNoRestriction`, `TestSilenceDependsOnNoOrderAndSurvivesAReload`.
