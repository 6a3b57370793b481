# The servers' CPU time and memory at `peak`

## Problem

On 44 machines, `peak` took 11.2 server cores against a target of 7, and 472 MiB for 17,965 devices against 308. The servers wrote 91,000 frames a second to devices and read 74,000, of which 51,500 each were keep-alives and their answers.

| Share of the CPU profile, after the hall had filled | All 40 servers | 17,800 devices | 3,800 devices |
| --- | --- | --- | --- |
| Devices' reads and answers | 32% | 35% | 40% |
| The scheduler | 19% | 11% | 18% |
| Links' readers, lanes and writers | 14% | 13% | 13% |
| Garbage collection | 8% | 19% | 4% |
| The loss samples' `TCP_INFO`, partly within the first row | 4% | 2% | 7% |

Go's profiler does not show the runtime's monitor thread. `perf` put that at 9% on 40 lightly loaded servers.

## CPU time

Six servers, about 7,300 devices in meetings under churn and a hall that grows from 150 to 300 senders, measured for 40 s. The variants ran side by side on five cores each, on three seeds. Each row adds to the one above.

| Variant | Cores | Mean change |
| --- | --- | --- |
| Before | 0.613, 0.699, 0.703 | |
| Periodic loops share ticks | 0.568, 0.655, 0.644 | −7.3% |
| `TCP_INFO` and the backlog marker use raw system calls | 0.524, 0.609, 0.609 | −6.7% |
| No goroutine for each timer, and no writer's wake-up for an idle acknowledgement | 0.521, 0.608, 0.602 | −0.6%, within the noise |
| An eighth of the writes are sampled until two accounts lose packets | 0.501, 0.583, 0.594 | −3.1% |

The median join changed by at most 1.5 ms. The p99 varied by up to a factor of 2, in no order. These servers are smaller than `peak`'s largest, which gain less.

**Ticks.** An idle server had about 90 timers a second, each at its own phase. They now end on multiples of their intervals. Forty idle servers went from 0.91, 0.76 and 0.79 cores to 0.71, 0.63 and 0.61, in alternating runs, before the packet budget joined the ticks.
The new phases made a simulation fail in 11 of 150 runs: a peer's [boot](../roster/reboot-downtime.md) was stored up to 1 s after its link had closed, and the test cuts the power in that second.
I first blamed that poll's own tick, but 20 of 300 runs failed without it. The close now starts the write, and none of 300 failed.

**Raw calls.** Reads and writes had bypassed the runtime to let the monitor thread sleep, but an ordinary `getsockopt` preceded every write of a small server.

**Samples.** A fixed 8 samples for each measurement had been [rejected](hand-written-code.md), because it delays the answer to an overload. An eighth of the writes gives a burst of 5,120 writes a second its 64 samples at once.
A host that loses packets at a lower rate can be noticed about 0.4 s later, by calculation. The first 10 s after a start are sampled in full.

## Memory

One server of three had 16,400 to 16,600 devices in meetings, and its share of a hall of 640. Side by side on eight cores each, on three seeds; each row adds to the one above.

| Variant | Greatest resident MiB | That server's cores | Kept |
| --- | --- | --- | --- |
| Before | 378, 376, 375 | 0.729, 0.744, 0.713 | |
| Outboxes keep keys in pooled chunks of 512 bytes | 373, 369, 373 | 0.700, 0.714, 0.716 | No |
| TLS 1.3 prefers ChaCha20-Poly1305 | 345, 342, 340 | 0.726, 0.711, 0.703 | No: commit 1a408483, reverted |
| Garbage of a sixth of the live heap and at least 36 MiB | 435, 451, 424 | 0.779, 0.757, 0.759 | No |

**Chunks.** Keys were 16 to 29% of that server's allocations, but pooling them saved under 3%. It also copies them under the room's mutex, and the hall's p99 was higher in all three runs: 222, 143 and 172 ms against 184, 121 and 121.

**ChaCha20.** The two AES-GCM ciphers were the largest part of a connection, 1.7 KB. `crypto/tls` has no setting for the order of TLS 1.3 suites, so that commit set a private variable of it by `go:linkname`. A saving of 8% does not justify depending on that.
It also applied to links between servers and nodes, whose bulk transfers were not timed. Reordering a client's list in `GetConfigForClient` would be local, but by the source it fails the comparison of two hellos after a HelloRetryRequest.

**Less garbage took more memory**, which I had not expected. The likely cause is that three collections then fit in 3 s, so the policy takes the load for a recovery.

That window is now 1 s for each 128 MiB of a large heap, because three collections of 1 GB never fit in 3 s. Its effect on a failover was not timed by itself.

## What stands in the way

**Both targets are still missed.** By the ratios above, `peak` needs about 9.5 to 10 cores and 25 KB for each device.

| Resident memory of a server with 11,300 devices | MiB |
| --- | --- |
| Live heap | 131 |
| Garbage allowance | 64 |
| Unused parts of spans, and free pages that the runtime keeps | 48 |
| The runtime's own structures | 22 |
| The mapped program | 34 |

The garbage allowance, the runtime and the program are 7 KB for each of 18,000 devices. So 18 KB needs a live heap of about 7 KB for each, and it is about 11. Its profile is flat: after the ciphers, no allocation site has over 7%.

The CPU profile is flat too. A message that finds the process idle wakes two threads, since the runtime starts a second to look for work. Six servers made 8,400 voluntary context switches a second for 0.48 cores.
At the roofline's 30 µs, the 91,000 frames alone take 2.7 cores.

| Other option | Outcome |
| --- | --- |
| Devices align keep-alives to 100 ms instead of 20 | 0.420, 0.466 and 0.434 cores against 0.449, 0.442 and 0.498, in alternating runs. Too uncertain for a grid that the server would have to state, and a join waits behind the longer bursts. |
| Sockets leave the runtime's poller | Not built. That poller is 4% of the largest server, and the connections would need their own deadlines and waits. |
| `SO_RCVLOWAT` hides keep-alives until a timer reads them | Not built. A leave is as small as a keep-alive. |
| A renewal that changes no room waits for the tick's commit | Not built. About 0.1 cores, by estimate. |
| Long-lived goroutines for rounds and flushes | Not built. Growing new stacks is 2% of a small server. |
