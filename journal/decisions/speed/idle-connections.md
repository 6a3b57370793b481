Superseded in part by [device-memory](device-memory.md): the number of workers and the garbage allowance.

# Idle connections without goroutines

## Problem

In one run of `peak` on separate machines, 312 of the 322 town-hall joins over 300 ms waited for a server of 4 cores that was collecting garbage. A mark took 400 to 600 ms,
with 700 to 1,100 ms of assists. The runtime rounds each goroutine's first assist in a collection up to 64 KB of scanning, about 0.5 ms there, and `crypto/tls`
allocates in every read. So 3,000 keep-alives a second, each on its own goroutine, took every thread. The stacks also had 8 KiB each.

## Options

One server with 10,500 devices in meetings under churn, and 4 threads. The variants of a table ran side by side, once, at a load average of 80 to 110.

| Variant | Stacks | Resident | Cores | Assists in the last two collections of the ramp |
| --- | --- | --- | --- | --- |
| A goroutine for each connection | 84 MiB | 365 MiB | 0.29 | 14 and 39 ms |
| 4 workers | 2 MiB | 278 MiB | 0.31 | 12 and 6 ms |
| 1 worker | 2 MiB | 278 MiB | 0.26 | 1 ms, in the one that was recorded |

That machine marks five times faster than the ones with the problem, so it shows little of the assists. There is a worker for every two threads, since one would cap all
frames at one core. With that, five servers with 11,000 devices and a hall of 450 used 0.89 cores before and after.

**I expected a tenth less CPU time, and there was none.** A socket stays in the runtime's poller too, and a burst still wakes each worker.

On separate machines, one run of `peak` with the workers and [shorter waits](join-latency.md) had a town-hall p99 of 285 ms, 13.8 cores and 680 MiB. The two before it had 1,204 and 959 ms,
14.6 and 14.4 cores, and 818 and 742 MiB. The hosts of those runs had different sizes.

| Other option | Outcome |
| --- | --- |
| A new goroutine after each request, so that its stack stays at 4 KiB | 360 MiB became 319 at equal CPU time. It leaves the assists. |
| A goroutine for each event | Not built. An exiting goroutine returns its assist credit, but each start wakes a thread. |
| A reader that is a state machine | Not built. Instead, a reader that must block keeps the worker's goroutine and starts another, so one reader serves sockets, the simulation and other systems. |

## Buffered frames

At first a worker handled one frame, and left further ones to a goroutine that queued for each. It now takes up to 64. Over a pause of 45 s and the 24 s after it, a server
with 7,500 devices used 0.12 cores where goroutines had used 0.20. That figure includes the next change.

## Garbage

The allowance grew from three eighths of the live heap to half, and to all of it after three collections within 6 s. One short interval was the first rule, but `peak`'s rotations
have those, and by calculation it would have taken the largest server past 800 MiB. The runtime's own limit is now twice that, not 1.5 times,
because it could start a collection just before the governor's. Neither was timed alone.

## Huge pages

Many systems give huge pages only on request. [An earlier trial](thread-wake-ups.md#one-thread-between-collections) was dropped because it advised the runtime's own mappings. The server now
allocates 1 GiB at its start without touching it, advises that and frees it, in 20 ms. Side by side:

| Scenario | CPU time | Resident |
| --- | --- | --- |
| 8 servers with meetings and a hall, three seeds | −4.5, −4.9 and −6.2% | 3 to 10 MiB more on each |
| One server with 10,500 devices, once | −14% | 321 MiB became 342 |

A single allocation would be simpler, but the runtime clears all of one that overlaps used memory.
