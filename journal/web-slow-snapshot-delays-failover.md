# One slow snapshot disabled the TypeScript SDK's failover

**Found by** a model tester, who delayed one snapshot by 9 s and stopped the device's node 40 s later.

**Symptom.** The device reported "joined" for 23 s, was muted for 10 s and lost its membership.

**Cause.** Twice the transfer time of the last large frame was added to every silence timeout, without a bound, until the next large frame.

**Fix.** The sum is capped at 5 s. The whole transfer time counts only once a silent connection has been replaced, and for as long as large frames
then follow within 30 s. Letting it merely expire would have left the fault for a node that hangs soon after the stall. The Go SDK sees bytes, and has no such estimate.

**Cost.** On a link so slow that a frame takes more than 5 s, the first such frame after 30 s costs a reconnection. A node that hangs while
its device's link counts as slow is still left late, because a script cannot tell the two apart.

**Test.** `web/test/unit/failover.test.ts`.
