Superseded in part by [key-rotation](../../decisions/keys/key-rotation.md#sooner-where-it-is-cheap), which keeps a rule like the second attempt at late keys.

# Two attempts at late keys and late joiners

The developers had listed both as known limits. A model developer tried a fix for each, in the simulation, and kept neither.

## A key arrives after the old one has expired (K26, K30)

**Cause.** The senders of a large call rotate 4 to 9 s after a leave, so that further leaves share the rotation. A receiver that needs 11 s for their keys then misses the switch at 13.75 s.

**Attempt.** With rotations from 0 to 9 s after the leave, that receiver missed no frame in 5 of 5 runs. But early senders rotate before a leave storm is recognised. The modelled storm
took 718,500 deliveries, where `TestLeaveStormIsBatched` allows 500,000, and churn exceeded the bandwidth that the manual states. Late keys on real machines came from overload, which more keys make worse.

**A second attempt.** A call of any size rotated at once after a leave, if its last rotation was older than the spacing of small calls, which is 8.6 s for this one. The storm and the churn stayed within their limits, and the test passed in 3 of 3 runs.
With a second hang-up 1 s after the first, it failed in 3 of 3. The spacing is 2 minutes at 500 senders, so it would help only lone leaves in calls just above 128 members. It was not kept.

No policy removes the limit. P4 ends a key 15 s after a leave, and under constant churn each generation has to be delivered within about half of that.

**Test.** `test/known-issues/key-arrives-after-its-switch`.

## A joiner waits for a minute after an overload (K28)

**Cause.** The SDKs' backoff between unanswered first dials grows to 60 s.

**Attempt.** With a limit of 8 s, every joiner dialed within 10 s of the overload's end. One run each, with 200 members, 1,500 joiners, a budget of 200 packets a second and a host that drops above 600:

| Longest backoff | Packets in about 140 s | Dropped | Joiners admitted |
| --- | --- | --- | --- |
| 60 s | 41,565 | 0 | 344 |
| 8 s | 72,498 | 1,846 | 344 |

Those packets are outside the budget, and compete with the running calls, which take priority.

A server could instead keep each refused socket open, and write to it when it has capacity. That costs no packet while the joiner waits, but a browser's script cannot read it.
A script does see its dial complete, so the server could hold a repeated dial in the queue in place of the SDK's backoff. It would need a sign before TLS that this client accepts the wait, and
a descriptor for each joiner. Only [the first](../overload/joiner-waits-after-an-overload.md) was built.

**Test.** `test/known-issues/joiner-backoff-after-an-overload`.
