# The server's cost for each delivered key

## Problem

A rotated key cost the servers 4.4 µs on real processes, and 0.45 µs in `BenchmarkRotation`.

## Profile

1,200 senders on 12 server processes, one leave and one join every 1.5 s, and about 210,000 deliveries a second. With buckets, 36 s of all servers took 28.9 s of CPU time:

| Part | CPU time, s | After the change |
| --- | --- | --- |
| Splitting bundles, decoding them and filling outboxes | 4.6 | 2.4 |
| Links' readers and writers | 5.9 | 1.8 |
| The scheduler | 7.4 | 3.7 |
| Writes to devices, mostly for joins and keep-alives | 3.5 | 3.1 |
| All | 28.9 | 16.4 |

The first column is from a busier machine, on which the same code took a fifth more than later. Routing was a sixth. Each bundle woke a timer, a writer for each peer, and at each peer a reader and a lane. The benchmark has no sockets, and its caches stay warm.

## Decision

A sender draws its key 5 to 6 s before the deadline and needs only 5, so its bundle states the difference as `slack_ms`, up to 0.5 s. A peer's queue is flushed when its first message is due, when
anything urgent arrives, or at 12 KiB. No key arrives later than it could before. Bundles that arrive together also find the outboxes in the cache.

| Servers' cores, runs in turns | |
| --- | --- |
| Release 0.3 | 0.97, 0.93, 1.00 |
| Buckets | 0.97, 0.81 |
| Buckets and slack | 0.61, 0.64 |
| The same call without churn, so without rotations | 0.40 |

Net of that idle cost, a delivery went from 2.7 to 1.1 µs, which includes the joins and leaves that cause the rotations. Routing itself is 0.3 µs, the benchmark's level. The machine was shared, so trust the ratios.

## Options that lost

- **A fixed delay for rotated keys** takes its time from the 0.25 s that is left after a link's failover to a relay. A delay of 8 ms for all keys [slowed joins](thread-wake-ups.md#what-failed).
- **Buckets that servers assign** would save [0.04 cores](../keys/bucket-keys.md#who-chooses-the-buckets).
- **A pool for the outboxes' buffers** could save 1.5% of the first profile, and a faster search for handles 2%. A buffer is still being written when an early acknowledgement could free it. Neither was built.
