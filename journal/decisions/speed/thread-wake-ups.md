Superseded in part by [edge](../interfaces/edge.md#threads). Threads no longer follow the load: on separate machines that cost most of the latency.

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

## One thread between collections

Keeping a thread for each 32 MiB cost a quarter of the servers' CPU, for collections that run a tenth of the time. To compare variants under the same
noise, one run of 100,000 devices and a hall of 1,000 switched between them every 10 s. Figures are cores, and ranges cover the repeats.

| Variant | Servers | Workers of meetings |
| --- | --- | --- |
| As above | 6.6 to 7.8 | 5.4 to 6.0 |
| Each process pinned to its own cores | 5.4 to 5.6 | 4.3 to 4.6 |
| One thread | 5.2 to 5.7 | 4.1 to 4.7 |
| One thread, pinned | 4.5 to 5.2 | 3.9 to 5.3 |
| One thread that sleeps 1, 2 or 4 ms whenever it is idle | 5.4, 5.0, 4.8 | 4.4, 4.5, 4.0 |

The runtime gives no notice of a collection, so the governor now starts each one itself, and adds threads just before. Workers use it too.
On a quiet machine that alone (240b0e9) took `peak`'s servers from 11.9 to 9.4 cores, on the one seed of three that did not collapse.

Not kept, each measured at `peak`'s load on top of that:

| Variant | Result |
| --- | --- |
| Pinning | No gain. It had only stood in for fewer threads. |
| The sleep of 2 ms | 8.0 cores against 8.7, but a join wakes servers about ten times. |
| Huge pages for the servers' heaps | 8.3 against 8.7 to 9.6. It needs `madvise` on the runtime's own mappings. |

Three mistakes made the first version worse than its predecessor, with up to 59 million violations:

- **The governor waited for its own probe.** Behind a backlog of seconds it neither added threads nor collected. A server stayed on one thread until leases fired, and a
  worker grew to 38 GB. The wait now ends after 100 ms.
- **A short delay does not prove that threads are spare.** A restarted server lost threads in the middle of its handshakes. They are now halved only if half of them can carry the load.
- **`runtime.GC` returns after the sweep**, which takes seconds in a busy process. The next collection no longer waits for that.

Key messages are now decoded in place in the gateway and the router, and a payload is allocated once. The routing benchmark went from 1.21–1.28 to 1.35–1.43 million
deliveries a CPU-second, not in alternating runs, and together with other changes to reports.

## Timer slack

Each fsync wakes the monitor thread, which then polls every 20 µs plus the kernel's timer slack of 50 µs. It took 0.96 of the servers' 15.3 cores in the ramp of `peak`. A slack of 300 µs
saved about 0.2 cores there. With 1 ms, ten servers used 3.56 cores instead of 3.80, in one run side by side. I first rejected it, because a process cannot set it for a thread that started
before `main`. Its parent can, so the systemd unit and local federations set 500 µs, which adds less to the 4 ms between two fsyncs. That value was not timed by itself.
