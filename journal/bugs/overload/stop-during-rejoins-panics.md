# A server panics when it stops during a storm of rejoins

**Found by** a model acting as tester, in the simulation, while it wrote the test of [that storm](keep-alives-behind-joins.md).

**How it showed.** The process ended with `pebble: closed` when a run stopped while its edge had a long batch of rejoins.

**Cause.** The edge's sender can outlast the run, and prefetches the rows of its joins. Each of those reads is registered with the store, and fails once it is closed, except that of `addMissingBaseline`.

**Fix.** That read uses `Store.RunRead` too, at the cost of one mutex operation for each rejoin.

**Test.** `TestStopDuringARejoinStormDoesNotPanic`.
