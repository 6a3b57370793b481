# Restarts enlarged every summary until summaries filled a link

**Found by** a model tester, on three real servers that had restarted 30 times. Summaries alone used 500 kbit/s, and a call failed on a link of the documented 260 kbit/s.

**Cause.** Each run adds two streams to a room in which it writes, and a third server's event caused a summary of all streams every 2 s.

**Fix.** In a room with over four streams for each server, that comparison names only the streams that have changed. It states nothing for renewals, so the receiver keeps no base to apply it to. It has a digest of all
watermarks, so that two rosters with the same events are still compared.

**Rejected.** A digest alone differs whenever an event is in flight, so a busy room would go on sending whole summaries.

**Limit.** A new link, an answer, a forwarded renewal and a peer of the previous release still take whole summaries.

**Tests.** `TestPeriodicComparisonDoesNotGrowWithEarlierRuns` and `TestChangedWatermarksFillTheGapOfADeadOrigin` in `internal/core`.
