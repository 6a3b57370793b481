# Threads that follow the load, and cheaper messages

## Problem

With 79,000 settled devices, a keep-alive and its answer cost about 130 µs on the largest server. The scheduler and the runtime's monitor thread were 30% of all server time.

Two causes stood out. With a spare thread, Go wakes it whenever a goroutine becomes runnable, and every ordinary system call wakes the monitor thread. And on this
virtual machine a load from a page that is not in the TLB takes 415 ns, or 350 ns with huge pages in a large heap. A connection is touched every 4 s, so all of its state, in the kernel too, is cold: a TCP write takes 18 to 24 µs.

## Changes

| Change | Evidence |
| --- | --- |
| Socket reads, socket writes and the clock use raw system calls (`internal/tcp`). | Profile only: the monitor thread was 9% of server time. |
| A keep-alive is answered at once, while its connection is in the cache, and not 8 ms later. | Profile only |
| Only a connection that has been idle for 30 s has a read deadline. | Profile only: moving deadlines and scanning the timer heap were 3%. |
| Confirmations are encoded directly, and a keep-alive is not decoded. | Profile only: the two were 7% |
| A small heap is collected after 48 MiB of garbage, not after half its size. | Profile only |
| In a small call, an entry waits 32 ms for its key, a rotation's keys and reports wait 64 ms, and acknowledgements go with keep-alives. | The median lockout rose from 92 to 152 ms. Joins did not change. |
| The SDK has a timer and no sleeping goroutine for each call. | That goroutine was 0.78 cores for 145,000 devices, and the timer is 0.34 for 186,000. |
| `GOMAXPROCS` follows the delay of a probe (`internal/governor`). | See below. |

The scenario had 25 servers, 26,000 devices in meetings, and a hall filling to 1,100 senders. One run each, beside other work.

| Variant | Server cores | Join p99, meetings | Join p99, hall |
| --- | --- | --- | --- |
| Before | 8.05 | 112 ms | 197 ms |
| All changes but the last | 7.08 | 113 ms | 169 ms |
| Threads follow the probe alone | 5.01 and 5.44 | 352 and 391 ms | 393 and 549 ms |
| The same, with one more thread for each 32 MiB of live heap (kept) | 5.78 | 107 ms | 175 ms |

The third row's tail was the garbage collector: on one thread it marked 147 MB in 429 ms.

## What failed

- **Resetting one timer for each call** made the runtime scan its whole timer heap, for 0.5 to 1.1 cores in the generator. Stopping it and starting another does not.
- **Coalescing key messages between servers for 8 ms** instead of 2 gave 5.16 cores against 5.25, and added 10 to 20 ms to the median join.
- **Fitting `peak` on 32 cores.** I estimated that 25% would do. A quiet machine now holds all 200,000 devices, but saturates while a hall fills.

## Not built

- X25519 for eight members at once with AVX-512. It might save the generator 4 cores, but it would be our own assembly for a primitive, and no phone has those instructions.
- An event loop in place of a goroutine for each connection. It would remove the stacks, but not the cold TLS and kernel state.
