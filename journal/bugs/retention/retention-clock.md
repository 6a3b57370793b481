# A clock that was ahead made retention delete stays early

**Found by** the documents, which stated it as a limit.

**How it showed.** A server with a period of 90 days, started with its clock 100 days ahead, deleted a stay that had just ended.

**Cause.** The sweep trusted the wall clock alone.

**Fix.** Each server counts on from a stored time with its monotonic clock. When the wall clock differs by over a minute, it probes its mirrors, and takes the
median of the count, its wall clock and theirs. Stays expire by the earlier of that and the wall clock.

**Wrong guesses.** A time in the hello of the standing link is not enough, because clocks change while a link is up. The count alone falls behind by every
downtime, for good. Lowering the count to the wall clock would let one start in 1970 stop retention.

**Cost.** Without a mirror that states its time, a downtime delays deletions by its length, which is made up at 1/16 of the running time. At that rate a
clock that stays wrong also gains on such a server. Its first start under this release trusts the wall clock. One small write an hour.

[An origin whose clock is behind](retention-origin-clock.md) was fixed later.

**Test.** `TestStaysExpireOnlyByAConfirmedClock`.
