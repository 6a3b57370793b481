# A join from a slow lobby was refused as `REPLACED`

**Found by** a model acting as tester, on real servers. It is a cost of [ordering joins on the monotonic clock](delayed-join-undoes-a-later-hang-up.md#after-a-step-of-a-wall-clock).

**How it showed.** One tab was connected at a one-way delay of 1.2 s. Another joined and hung up, and the first joined at once. It was refused. At 0.9 s it was admitted.

**Cause.** The server dates a `Join` by the last of its own times that the device had seen, plus at most 1 s. On a slower path that is too early.

**Not fixed.** The server gets the same inputs from a fast tab whose `Join` is the earlier one and stalls on its way, if the device's wall clock then steps back by seconds. Admitting that one would put a user who has hung up into the call.
A refusal is reported and a second attempt succeeds, so the refusal stays. A larger allowance only exchanges the two faults.

**Test.** [`slow-lobby-join-is-replaced`](../../../test/known-issues/slow-lobby-join-is-replaced), which is expected to fail.
