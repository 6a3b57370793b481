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
  [split calls](../docs/benchmark.md#split-calls).
- **Running out of file descriptors** in such a collapse made a Pebble compaction panic. The device listener now
  leaves 768 to the store and the links.

## What remains

Server CPU is twice its target. The largest share is the kernel and the Go scheduler: a read, a write and usually a thread
wake-up for each message of each connection. An event loop that serves many sockets in one system call would attack
that, at the price of leaving `net/http` and `crypto/tls`'s blocking interface.

[thread-wake-ups](thread-wake-ups.md) continues from here.
