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

**A third fix.** A model developer refuted a part of the argument for the remaining case. It said that the stored time would prolong every stay if the clock had once been ahead. That is true of
the counted time, which trusts a store's first start, but not of a mirror's answer. The last answer is now stored too, and the next run counts on from it. So a clock that a reboot has reset
no longer gets a stay deleted at once.

**Cost.** One optional field, which the previous release ignores. Every server probes its mirrors at a start and after a step of its clock. If the only mirror that
answers is ahead by less than about two periods, stays last longer by that difference, until the next answer.

**A fourth fix.** The stored answer lacks the downtime, and a server that no mirror has ever answered has none. Until a mirror answers in its run, the origin now marks its call events. Each server keeps
a marked event for one period from its arrival too. If no mirror has answered that server either, the arrival times are provisional, and its first answer moves them up.

That costs one more optional field, and up to two small rows for each marked event. With every clock right, a server that fetches a marked stay late keeps it longer by that delay. This had been the reason against it,
but a deletion is final. Signing the leaves again at the first answer was rejected by reasoning: a peer can sweep before the copy arrives. A server of release 0.2 ignores both fields.

**Tests.** `TestOnlyATimeThatAPeerStatedOutlastsRestarts`, and `TestStaysOfAnOriginWhoseClockIsBehindLastTheirPeriod`,
`TestStayLastsItsPeriodIfTheClockMissedADowntime`, `TestStayLastsItsPeriodIfNoMirrorHasStatedItsTime` and `TestOnlyMirrorWhoseClockIsFarAheadDelaysNoDeletion` in `test/`.
