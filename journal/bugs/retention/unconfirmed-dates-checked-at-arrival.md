Superseded by [unconfirmed dates](../../decisions/roster/unconfirmed-dates.md).

# A stay that no mirror had dated was deleted early or late

**Found by** a model developer, as the rest of [two](retention-origin-clock.md) [fixes](future-dated-stay-blocks-retention.md).

**How it showed.** On real processes, a server of release 0.2 restarted with its clock 100 days behind. Its peer, with a period of 90 days, deleted the next stay at once. So did a server
without peers with its own. After a clock that was ahead, later stays outlasted the period.

**Cause.** Such an event has only its origin's date, and a server ignored what it knew at the arrival.

**Fix.** A server compares each unconfirmed date with the latest of its wall clock, its counted time and its mirrors' time.

| The date is | If | Result |
| --- | --- | --- |
| Over a minute early | The server signed the event, or the origin pushed it after its summary | The period counts from the arrival, also for the later events of the stream. |
| Over a minute ahead | A mirror has answered in this run | The event keeps later ones only for one period from its arrival. |

**Cost.** One or two small rows for each such event, and up to two point reads for each unconfirmed event in a sweep. A server without peers whose clock was ahead at its first start
keeps later stays for a period of running time. The copy that an erasure makes of an unconfirmed, forked stay lasts one period from then.

**What no rule can decide.**

- Early. A server misses a time of length T. In one run the origin records a stay at its start, under a right clock. In another it does so at its end, under a clock that is T behind
  and then corrected. Both can sign the same bytes. With T over the period, D2 requires the deletion in the first run, and forbids it in the second. For a new or wiped store, T is unbounded.
- Late. A server without peers sees its clock step forward, and later back. Either it was ahead in between, or it was right only then. The later stays are due in the first case alone. A deletion is final, so they stay.

If the error exceeds the missed time, [the last exchange with the origin](fetched-stay-predates-the-last-exchange.md) proves the date wrong.
Taking the dates of the control parents as a lower bound was rejected by reasoning: any server's fast clock would then delay deletions, and an old room gains nothing.

**Tests.** `TestPeerKeepsAStayThatRelease02DatedUnderAResetClock` and `TestServerWithoutPeersKeepsAStayFromARunWithAResetClock` on real processes, and those in `internal/core/retention_test.go`.
