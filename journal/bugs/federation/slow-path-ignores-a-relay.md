# A slow direct path was preferred to a fast relay

**Found by** a model acting as tester, on three real servers. One direct path had a round trip of 2.84 s or 48 kbit/s, and the relay's 80 ms.

**How it showed.** Settled members failed to decrypt 240 to 701 frames in a minute (P5), and joins took over 5 s to arrive (P1). A cut of that path violated nothing.

**Cause.** Only silence began a search for a relay, and any direct connection replaced a relayed one.

**Fix.** [The arbiter compares round trips](../../decisions/failures/slow-paths.md).

**Cost.** Each move is a new link, which then depends on a third server for at least a minute. A slow link causes one query a second on each other link of its arbiter.

**Tests.** `TestLinkLeavesALongPathUntilThatIsShortAgain`, `TestLinkLeavesAThinPathAndReturnsEverMoreRarely` and `TestKeysLeaveALongPathToTheMainLink`.
`TestSlowLinkDialsNoRelayThatIsAsSlow` and `TestSlowLinkTakesNoRelayThatIsAsThin` guard against needless moves.
