# Stays of a server whose clock was behind were deleted early

**Found by** a model tester.

**How it showed.** As a lead, from the code. On real servers, a stay that a clock 100 days behind had dated was deleted by a period of 90 days within seconds.

**Cause.** The period counted from the origin's date alone.

**Fix.** The origin adds the [confirmed time](retention-clock.md) to a call event that its wall clock dates over a minute earlier, and the period counts from
that. Every server now keeps that time, with or without a period. It needs two clocks against the wall clock: two mirrors, or one and the server's own earlier
time. Counting from the arrival on each peer was rejected by reasoning: history that is fetched late would outlive its period, and the origin would still
delete early once its clock is corrected.

**Cost.** One optional field, which the previous release ignores. A server without a period also probes its mirrors at its first start and after a step of its
clock. With one mirror and a clock that was always behind, nothing says which of the two is wrong. A stay that ends before the mirrors have answered, about a
second after a start, has no confirmed time. Both are [still open](../test/known-issues/clock-behind-without-a-witness/README.md).

**Test.** `TestStaysOfAnOriginWhoseClockIsBehindLastTheirPeriod` in `test/`.
