# Stays of a server whose clock was behind were deleted early

**Found by** a model tester.

**How it showed.** As a lead, from the code. On real servers, a stay that a clock 100 days behind had dated was deleted by a period of 90 days within seconds.

**Cause.** The period counted from the origin's date alone.

**Fix.** The origin adds the [confirmed time](retention-clock.md) to a call event that its wall clock dates over a minute earlier, and the period counts from
that. Every server now keeps that time, with or without a period. It needs two clocks against the wall clock: two mirrors, or one and the server's own earlier
time. Counting from the arrival on each peer was rejected by reasoning: history that is fetched late would outlive its period, and the origin would still
delete early once its clock is corrected.

**A second fix.** With one mirror and a clock that was always behind, nothing says which of the two is wrong. That is no reason to trust the earlier one: a deletion is final,
so the stay now gets the mirror's time too. A server asks at every start, and again until a mirror has answered and agrees. A date over one period in the future is ignored, so
that a wrong mirror cannot end retention.

**A gap in that fix.** A model tester stopped both mirrors for 16 s, and later stays lost their confirmed time: one unanswered query discarded the last answer. That answer now lasts for
the run. Until the first one, the server asks every minute instead of every hour (`TestClockThatIsBehindIsCorrectedAcrossOutagesOfItsPeers`).

**Cost.** One optional field, which the previous release ignores. Every server probes its mirrors at a start and after a step of its clock. If the only mirror that
answers is ahead by less than about two periods, stays last longer by that difference.

**What remains.** A stay that ends before any mirror has answered has [no confirmed time](../test/known-issues/clock-behind-without-a-witness/README.md). A peer that gets it later cannot tell it
from a stay that ended that long ago, which it must delete. The stored time would help only if the clock had once been right, and would prolong every stay if it had been ahead.

**Tests.** `TestStaysOfAnOriginWhoseClockIsBehindLastTheirPeriod` and `TestOnlyMirrorWhoseClockIsFarAheadDelaysNoDeletion` in `test/`.
