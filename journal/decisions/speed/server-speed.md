# Queues, timers and wake-ups in the server

## Problem

The [baseline](baseline.md) passed `join-storm` with a p99 of 3.4 s, and used 3.35 cores for 30,000 settled devices.
The roofline counts cryptography and system calls. The profiles showed something else: waiting in the wrong
order, and waking a thread for each small piece of work, which is expensive in a virtual machine.

Other work loaded the machine throughout, so most changes below went in on the evidence of a profile, and have no
reliable timing of their own. Together with [the SDK's changes](generator-speed.md) they took `join-storm` on that machine from p99
3,375 to 453 ms, and its servers from 8.0 to 6.3 cores.

| Finding | Change |
| --- | --- |
| A peer's lane got one turn of the engine's mutex for thousands of devices, so replication fell behind without bound. | Devices queue at a gate before the mutex, and keep-alives at one of their own. A peer then competes with a few waiters. |
| Goroutines have no priorities, so keep-alives waited for a core behind a thousand TLS handshakes. | At most `GOMAXPROCS` − 1 key exchanges run at once. |
| Each device had its own flush timer, and a wake-up costs more than a write. | Flushes share a grid of 8 to 128 ms, in powers of two by call size. Keys for a joiner use 8 ms. |
| Keep-alives arrived evenly, one wake-up each. | The SDK aligns them to 100 ms on the server's clock. |
| Each commit was pushed to both mirrors at once, with two more fsyncs. | Records that no receipt waits for go every 250 ms. |
| Each join's bundles flushed the open rotation batch, so batches stayed small under a join storm. | A bundle flushes it only if it holds an earlier key of that sender for one of the recipients. |
| The busiest server of `peak` took 876 MiB, mostly idle connections. | `GOGC=50`: 710 MiB. |

## What failed

- **Pushing awaited records to one mirror only** saved an fsync for each join. It left the other mirror up to
  250 ms behind, and the simulation then found a restore from a rolled-back mirror that went unnoticed. Reverted.
- **Fewer threads.** I expected `GOMAXPROCS=1` to remove the cost of waking threads. With 1, 2 and 8 there was no clear difference.
- **One machine.** I expected 32 vCPUs to carry `peak`. The ramp collapsed at 35,000 to 55,000 devices, since devices and servers
  together need about 49 cores. One 8-core machine could not carry a town hall's devices either, hence
  [split calls](../../../internal/bench/README.md#split-calls).
- **Running out of file descriptors** in such a collapse made a Pebble compaction panic. The device listener now
  leaves 768 to the store and the links.

## What remains

Server CPU is twice its target. The largest share is the kernel and the Go scheduler: a read, a write and usually a thread
wake-up for each message of each connection. An event loop that serves many sockets in one system call would attack
that, at the price of leaving `net/http` and `crypto/tls`'s blocking interface.

[thread-wake-ups](thread-wake-ups.md) continues from here.

## Fewer fsyncs, reads and writes for each join

In the ramp of `peak`, a meeting join cost the federation about 6.5 ms of CPU. The profile was flat, so the changes remove
operations instead of shortening them. Other work starved four of five real runs, old and new builds alike, so there is **no CPU comparison**.

The counts are coverage counters of one simulated run for each row: 4,982 joins in 12 s, into 700 meetings on 12 servers. Each row adds to the one above.
The simulated fsync takes no time, which overstates what spacing saves on a real disk.

| Change | fsyncs | Store writes | Store reads | Link writes | Device writes | Join p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 23,470 | 37,035 | 46,471 | 70,133 | 130,696 | 168 / 332 |
| fsyncs begin 4 ms apart | 20,138 | 34,534 | 44,733 | 66,644 | 131,804 | 169 / 338 |
| Mirror pushes are 10 ms apart | 19,007 | 33,240 | 43,424 | 64,712 | 131,407 | 169 / 338 |
| Pushes come from memory (8,753 reads), and a Bloom filter precedes the read of a tombstone (the rest) | 19,057 | 21,024 | 12,873 | 64,549 | 130,289 | 169 / 338 |
| Comparisons go with the periodic renewal | 19,023 | 21,001 | 12,873 | 60,510 | 130,409 | 169 / 338 |
| Deferred key reports go with other traffic | 19,049 | 21,028 | 12,873 | 54,682 | 113,233 | 169 / 340 |

| Other change | Evidence |
| --- | --- |
| A report is first polled after 4.8 s if no recipient can be silent sooner. | 339,310 polls became 50,507 in the run above. |
| The clock caches the offset of `CLOCK_BOOTTIME` from Go's monotonic clock. | 640 ns became 146 (`BenchmarkUptime`). The system call was 0.39 cores of the ramp, spread over so many callers that no call tree showed it. |
| A hall's rotations are batched for 180 instead of 50 ms while nobody joins. | Calculated: 5.6 instead of 15.6 writes a second to each device during a rotation. A new link keeps the short batch, since a failover leaves a rotation only 250 ms. |
| A restart loads rooms in the order of their rows. | 1.16 CPU-seconds became 0.99 for 5,000 rooms with 30,000 entries, in one run each. Resynchronising them cost three servers 0.45 s together. |

The filter has 256 bits and is not stored, so it does not help a room that was loaded from the store or has had hundreds of leaves.
Deferred reports confirm a key up to 5 s later, so a fault repeats more keys. Only a server with over 10 such reports a second defers them.

### Not built

| Option | Cost that it addresses, in cores of the ramp | Why not |
| --- | --- | --- |
| Ed25519 with tables for each key | 0.70, of which decompressing the key is 0.04 | `curve25519-voi` offers that, but the module proxy's latest version is an untagged one of 2023. |
| The log's write and fsync through `io_uring` | Part of the monitor thread's 0.62: blocking calls wake it | It would be a second, unsafe path for durability, and accepting a connection wakes that thread too. |
| Delayed acknowledgements of link probes | They are 21% of the remaining link writes | The send window's round trip would need a correction. |
| Separate tables for mirror records, so that compactions skip them | Part of 0.48 | The number of files would grow faster with history. Compaction is not visible after the ramp. |
| A cached list of each room's confirmations | 0.10, and 0.21 after the ramp | One missed invalidation would break P4. |

## Profile-guided builds

Both programs were built with profiles of a ramp to 33,000 devices on ten servers, and ran beside the ordinary build on another seed, once. The servers used 4.72 cores instead of 4.78,
and the generator 4.20 instead of 4.07. Not kept: the time is in the kernel, in assembly and in cache misses.

## A longer time between fsyncs

In the same scenario, 14 ms instead of 4 took the servers from 4.18 to 4.01 cores, and the median join of a meeting from 107 to 126 ms, in one run side by side. Not kept.
