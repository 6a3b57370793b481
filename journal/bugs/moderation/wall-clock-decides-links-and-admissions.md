# A wrong wall clock returned or deleted links and admissions

**Found by** a model acting as tester, on real processes with skewed clocks.

**How it showed.** After a failover to a node with a slow clock, an expired link admitted guests, and a banned and unbanned guest joined without a knock. A clock that was days ahead during a sweep deleted live links and admissions.

**Cause.** Their lifetimes, and the order of an admission and an unban, were compared with the wall clock of the present leader.

**Fix.** [Both run on the elapsed clock](../../decisions/roster/ended-rights.md). A link that is reported as expired by the wall clock is stored as expired.

**Cost.** About 10 bytes for each decision, and 50 for each link.

**Tests.** `TestWallClockNeitherEndsNorReturnsALinkOrAnAdmission`, `TestExpiredLinksAndDecisionsAreDeleted`.
