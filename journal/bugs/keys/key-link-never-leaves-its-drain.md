# A busy key link never left its drain

**Found by** a model acting as tester, in runs of `city-cut` and `city-restarts` on separate machines.

**How it showed.** Keys from one server to another were missing for about 20 s, without any fault. On one machine, three links of 110 KB/s fell to 25 KB/s after one late probe, and stayed there until the load ended: about 100,000 violations of P5.

**Cause.** A late probe starts a drain, which allows 4,096 bytes in flight. The drain ended at a probe with at most `minWindowSize` divided by the number of nodes in flight, which is also 4,096 for two or more nodes. A backlogged lane fills its allowance and then adds a frame header, so it was always a few bytes above that.

**Fix.** The limit that ends a drain is no longer divided, since the allowance during a drain is not divided either.

**Test.** `TestBackloggedLinkEndsItsDrainWithinThreeRoundTrips`, with the real framing and 1 to 32 shares.
