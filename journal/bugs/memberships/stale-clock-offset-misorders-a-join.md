Superseded by [the order of joins on the elapsed clock](../../decisions/roster/join-order.md).

# A corrected clock misordered a delayed join for 30 s

**Found by** a model acting as tester, on real servers. It was a regression of [the correction of a peer's dates](wrong-clock-misorders-a-delayed-join.md).

**How it showed.** A server started with a wrong clock, which was corrected 4 s later. A server then entered a room for a delayed join, and admitted it although the call had been ended meanwhile. All clocks agreed by then.

**Cause.** The offset from the link's hello was applied to later events too.

**Fix.** A date that lies within the link's lifetime stays unchanged. Any other is corrected by the peer's time at the hello, counted on with the monotonic clock, so a step of the local clock has no effect.

**Cost.** A wrong clock's date that falls within the link's lifetime is believed. That is a part of the known issue.

**Test.** `TestClockThatIsCorrectedAfterTheStartMisordersNoDelayedJoin`.
