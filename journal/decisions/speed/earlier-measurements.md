# Measurements of version 0.1 and before

These predate the [edge](../interfaces/edge.md). `million` and `soak` have not run since. On 46 machines, `peak` had a town hall p99 of 279, 410 and 234 ms at 18.5 to 18.9 server cores at commit 21ef388,
and 1,589 ms at 9.5 cores at version 0.1.

## On one machine

`bin/rollcall-bench run scenarios/peak.json --seed N` on 32 cores that ran nothing else. Servers and devices saturate them at the end of the ramp and of the
hall's fill, so the latency tails are mostly the generator's lag.

| Commit 86a7984; bold misses its target | Seed 3121 | Seed 3122 | Seed 3123 | Target |
| --- | --- | --- | --- | --- |
| Promise violations | **6** | 0 | 0 | 0 |
| Town hall: join to decrypt, p50 ms | Failed | 205 | 199 | |
| p99 ms | Failed | **1,147** | **1,278** | 300 |
| max ms | Failed | **1,777** | **1,617** | 1,000 |
| Meetings: join to decrypt, p99 ms | Failed | **500** | **428** | 200 |
| Replication, worst group, p99 ms | Failed | **627** | **647** | 100 |
| Meetings: leave to lockout, p99 ms | Failed | 922 | **1,237** | 1,000 |
| Ban to lockout, max ms | Failed | 695 | 701 | 3,000 |
| Frames lost between settled members | 0 | 0 | 0 | 0 |
| Town hall: traffic of a device, KB/s | Failed | 27.2 | 26.3 | 30 |
| Server CPU, cores in all | 7.8 | 7.4 | 7.3 | 8 |
| Busiest server, cores | 0.83 | 0.75 | 0.72 | 1 |
| Largest server, MiB | 742 | 753 | 728 | 768 |
| Generator, cores | 12.2 | 11.1 | 11.2 | |

One machine has no margin. Seed 3121 was the first run on a newly started one. Its violations are joins that a server showed over 5 s late (P1), the first of them in the ramp. A [starved worker](../failures/overload.md#a-starved-worker) is the likely cause.

Commit 02835ba has run only on a contended host, twice, without a violation. The hall's p99 was 1.8 and 4.2 s, and the servers took 9.2 and 8.7 cores. A run of 5e4fcea between those had 0.8 s and 7.2 cores.
Side by side on 27,000 devices, twice, the two commits differ by under 2% in CPU time, so the host probably explains the gap.

## Other scenarios

| Scenario | Where; commit | Result | Target |
| --- | --- | --- | --- |
| `join-storm` | One machine on a contended host, 3 runs; 1f57360 | Join p50 139, 132 and 128 ms; p99 524, 485 and 451 ms; 4.2, 3.9 and 3.8 server cores | |
| `leave-storm` | The same | 335,624, 249,500 and 249,500 key deliveries; lockout within 11.0 s | 500,000 |
| `partition` | One machine, beside a run of the next row, 3 seeds; 02835ba | No violation. Identical rosters at most 0.76, 0.74 and 0.68 s after a cut of 90 s. | 3 s |
| `faults` | The same | No violation | |
| `peak-faults` | One machine on a contended host, 1 run; c87969a | **Fails**: 529,931 violations of P1, P3 and P5. Settled senders withheld 3 frames. | No frame withheld |
| A crash of 3 s of a server with 17,800 of 69,000 devices | One machine, 1 run; 1727da0 | No violation and no frame withheld. All devices had resumed 3.7 s after the start, and had their rosters after 4.8 s. | No frame withheld |
| A wipe of that server | The same | No violation. All devices had their rosters 9.2 s after the start. | |
| 15 power cuts and 5 partitions, 2,000 devices | 5 machines of one core for servers, and one for devices; c907563 | No violation | |
| `soak` | 14 cores of one machine, beside other work; 23ae62f | No violation. From minute 5 to 59, each server's memory grew by 3 to 5%, and join p99 went from 140 to 114 ms in meetings and from 181 to 168 ms in the hearing. | Within 10% |
| `broadcast` | One machine, beside other work, 1 run; e9943c4 | No violation. Join p50 228 ms, **p99 2.5 s**, with the generator 6.0 s late at p99. | p99 500 ms |
| `million` | 97 machines; 21ef388 | **Fails**: 2,871 violations, on two machines that the final comparison's reads overloaded. None of the examples dates from the 330 s of load. Town hall p99 770 ms, meetings 223 ms. | Twice `peak`'s |
| Key routing: `go test ./internal/keyroute -run '^$' -bench Rotation -cpu 4` | One machine, 3 runs; 21ef388 | 1.21–1.28 million deliveries a CPU-second, without TLS and system calls | 1 million |

**`peak-faults`.** The crashed server was ready after 14.5 s, where P3 allows 10, and the wiped one after 7.3 s. Their handshakes share the machine with both halls'
rotations, and the generator's frames were up to 29 s late. The result varies with the host's speed: [runs of nearby commits](../failures/resume-storm.md#ready-4-s-too-late) had 42,000 to 8 million violations. On 46 machines, 21ef388 failed too, with 154,086 violations, because that network drops packets when 15,000 devices reconnect at once. Later commits
[make a restart cheaper](../failures/resume-storm.md), but have not run on separate machines.

**`partition` and `faults`.** The same six runs at once, beside fuzzers, all failed at 1f57360, with the generator 6 to 24 s late at most.

**`soak`.** Minutes 6 to 12 shared the machine with compilers and fuzzers, and had a join p99 of up to 436 ms in meetings and 766 ms in the hearing.

## Growth with the federation

On separate machines, at 21ef388 (`soak`: ebc3b2f).

| Scenario | Servers | Devices | Cores in all | A server of about 7,500 devices | One of 18,000 |
| --- | --- | --- | --- | --- | --- |
| `soak` | 10 | 20,000 | 4.0 | 0.86 cores, 306 MiB at minute 5 | |
| `peak` | 40 | 200,000 | 18.5 | 0.65 cores, 347 MiB | 1.49 cores, 699 MiB |
| `million` | 100 | 1,000,000 | 64.1 | 0.45 cores, 339 MiB | 1.23 cores, 697 MiB |

A server's cost follows its own devices and their churn, and does not grow with the federation up to 100 servers. `soak` has
several times the churn of the others. What broke first was a machine's packet rate, in bursts. Past that, a server has one link and one
renewal a second for each peer with which it shares a room, so the federation's total grows with the square of its size.

## `peak` before idle connections lost their goroutines

The town hall's join p99 was 228, 573, 774 and 545 ms (seeds 266, 296, 298 and 302), at 14.6 to 15.4 cores. With servers 4 to 9 on machines of 4 cores it was 1,204 and 959 ms
(seeds 402 and 404), and nearly every slow join waited for a garbage collection on one of those servers.

## Release 0.2

These runs are of release 0.2. [Reports](../../reports/) has those of `peak-faults`.

| Scenario | Runs | Result |
| --- | --- | --- |
| `busy-hour`, 11 machines | 3 | No violation and no shed join. Join p99 of assemblies 1.1 to 1.6 s. |
| At twice its arrival rate, on one machine | 3 | No violation and no shed join. The slowest join took 2.1 s. |
| With server 0 held to a quarter of its 1.44 cores until 105 s, on one machine | 3 | No violation. New joins were back to normal after 10 s. Those that had backed off needed up to a minute, and about 630 left before their turn. |
| `busy-hour-crash`, 11 machines | 3 | No violation, no frame withheld, and every join complete. Rosters agreed 3.2 to 3.3 s after the restart. |
| `busy-hour-small` and its crash, at 10,000 packets a second | 3 each | No violation, and every join complete. |
| The same at 5,000 | 3 each | No violation. Up to 660 joins were shed, and up to 7 of those devices left before their turn. |
| `peak-faults`, 48 machines | 3 | No violation, and no settled sender muted. Rosters agreed at most 6.1 to 8.4 s after a fault. 2 to 6 devices left before their join completed. On machines of 4 cores, an earlier commit failed by far. |
| `partition`, 4 machines | 3 | No violation. Rosters agreed at most 0.9 to 1.5 s after a cut of 90 s. |
| 16 power cuts and 8 partitions of single nodes | 1 | No violation, with 4,300 devices on two servers of three nodes and one of one. |

The runs below are of release 0.2, and `join-storm` [of a build of 0.3](cost-of-the-fixes.md).

| Scenario | Result | Target |
| --- | --- | --- |
| `peak-mobile`, 48 machines, 1 run before the final join path | No violation. Town hall join p50 473 ms, **p99 1,172 ms** | 550 ms |
| `broadcast`, 48 machines, 1 run before the final join path | **Fails**: 2 missing keys (P5). Join p50 127 ms, p99 1,393 ms. On 12 machines the generator was 17 s late, and failed it too. | p99 500 ms |
| `join-storm`, one machine, 3 runs | No violation. Join p50 86, 81 and 80 ms, p99 610, 418 and 430 ms | |
| `one-server`, 3 machines of 8 cores, one run each | Join p50 2.9, **7.7 and 10.6 ms**; p99 7.4, **17.9 and 25.5 ms** | 4 and 15 ms |
| `busy-hour-small` without a limit, 1 run | Server 0 sent **1.21 million** packets | 1 million |
| `go test ./internal/edge -run '^$' -bench Rotation -cpu 4`, 3 runs | 2.1 to 2.2 million deliveries a CPU-second, without TLS and system calls | 1 million |

`million` and `soak` have [last run](earlier-measurements.md) before version 0.1. A server's cost then followed its own devices, and did not grow with the federation up to 100 servers.
