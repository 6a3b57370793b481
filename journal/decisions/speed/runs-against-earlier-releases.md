# Runs against earlier releases

The question was whether a release is slower than its predecessors. Every run is listed. They ran on a separate, otherwise idle machine of 32 cores (AMD EPYC), which is virtual and shares its host.

## Storms: candidate f5d95ad3, release 0.3 (5db3917), baseline 5553f36

Three rounds, seeds 390101 to 390103, the three versions in turns, each with its own `rollcall-bench` and defaults
(the baseline gives a server 4 threads, the others 8). The scenario files are identical. No warm-up. No run had a violation or an incomplete join.

| `join-storm` | f5d95ad3 | 5db3917 | 5553f36 |
| --- | --- | --- | --- |
| Join to decrypt, p50 ms | 76, 74, 76 | 81, 80, 80 | No figure, no figure, 90 |
| p99 ms | 138, 124, 135 | 182, 183, 185 | No figure, no figure, 954 |
| Key deliveries, thousands | 3,998 each | 3,998 each | No figure, no figure, 3,999 |
| Server CPU, cores | 4.03, 3.65, 4.13 | 4.19, 4.13, 4.16 | No figure, no figure, 6.49 |
| A device's traffic, KB/s | 12.0 each | 11.8 each | No figure, no figure, 11.2 |
| Generator's schedule lag, p99 ms | 4.4, 3.0, 4.0 | 2.5, 3.1, 3.2 | 148, 33, 34 |
| Its frame lag, p99 ms | 6.7, 5.4, 5.5 | 4.0, 3.8, 4.2 | 4,456, 492, 53 |

The baseline's generator lagged in its first two runs: its frame lag was 172% and 37% of the join p99 that it printed (2,589 and 1,311 ms). In the third it was 6%, with a maximum of 803 ms, so that figure is an upper bound.
In the first round of the two old versions, the machine's CPUs waited 290 s for the host's, against 41 and 45 s later.

| `leave-storm` | f5d95ad3 | 5db3917 | 5553f36 |
| --- | --- | --- | --- |
| Key deliveries | 249,500 each | 435,740, 431,582, 389,030 | 265,088, 270,711, 272,340 |
| Leave to lockout, p50 s | 8.0, 7.9, 7.9 | 7.7, 7.7, 7.4 | 5.9 each |
| p99 s | **12.91, 12.85, 12.85** | 12.19 each | 10.75 each |
| Server CPU, cores | 1.56, 1.67, 1.57 | 1.76, 1.75, 1.53 | 2.73, 2.67, 2.62 |
| A device's traffic, KB/s | 1.7 each | 2.4, 2.4, 2.2 | 2.8, 2.9, 2.9 |
| Generator's schedule lag, p99 ms | 1.3, 1.5, 1.8 | 1.3, 1.4, 1.4 | 2.8, 1.7, 2.2 |

The lockout is **worse**: its p99 is 0.7 s later than in 0.3, and 2.1 s later than in the baseline. `leave-storm` measures no join.

## Other runs: candidate 76ff5550

`go test ./test -run '^$' -bench 'JoinRate/servers=1,nodes=1,index=false' -benchtime 5x`, with nothing beside it, gave **7,068, 7,205 and 7,476 joins a second**, none shed. The target of 12,000 is missed.
An earlier build gave 10,409 to 11,760 on another machine of the same size. It did not run here, so whether the code or the machine differs is unknown. The CPUs waited 23, 13 and 11 s for the host's, beside about 250 s of CPU time a run.

The scenarios below shared the machine and its disk, at 12 busy cores on average, with seeds 390201 to 390203. `one-server` had 10 cores, and its two versions ran in turns. The two versions of `late-media` ran at the same time, on 4 cores each.
None of these 12 runs had a violation, or an incomplete or shed join.

| Figure | 76ff5550 | 5db3917 |
| --- | --- | --- |
| `one-server`: join to decrypt, p50 ms | 7.4, 6.5, 7.0 | 7.8, 7.2, 6.5 |
| p99 ms | 32, 26, 37 | 38, 38, 33 |
| Server CPU, cores | 0.52, 0.49, 0.53 | 0.60, 0.55, 0.53 |
| Generator's schedule lag, p99 ms | 2.9, 2.0, 2.6 | 2.8, 2.2, 1.8 |
| `late-media`: join to decrypt, p50 ms | No figure, 328, 324 | No figure, 330, 326 |
| p99 ms | No figure, 365, 375 | No figure, 375, 369 |
| Leave to lockout, p99 ms | No figure, 610, 614 | No figure, 610, 614 |
| Undecryptable frames, thousands | No figure, 333, 340 | No figure, 334, 341 |
| Server CPU, cores | No figure, 0.62, 0.55 | No figure, 0.63, 0.57 |
| Generator's schedule lag, p99 ms | 12.3, 5.9, 3.6 | 13.8, 5.6, 4.6 |
| Its frame lag, p99 ms | 79, 27, 24 | 97, 23, 27 |

Neither scenario shows a difference beyond the spread of its runs. `one-server` misses its targets of 4 and 15 ms on this shared disk, in both versions.
In the first pair of `late-media`, the frame lag was a fifth of the join p99 that the runs printed (408 and 418 ms).

**What failed.** `moderated-hall` ran beside them on 14 cores, and has **no figure** and no verdict. My script's timeout of 200 s ended it after about 100 of its 165 s, since I had not allowed for its set-up. It was not repeated.

## `one-server`: commit 12ec1685 and release 0.4

The two versions ran in turns on an otherwise idle virtual machine of 32 cores. No run had a violation.

| Figure | 12ec1685 | Release 0.4 |
| --- | --- | --- |
| Join to decrypt, p50 ms | 6.1, 8.6, 20.7 | 6.2, 6.0, 19.7 |
| p99 ms | 30.6, 36.1, 87.6 | 30.2, 28.9, 71.2 |
| The CPUs' wait for their host, s | 0.03, 37, 122 | 0.06, 4.6, 115 |

Only the first pair compares equal conditions, and its figures differ by under 2%. In the other two, 12ec1685 was slower, but its CPUs also waited longer, so they cannot separate the code from the host.

## `join-storm`: commit 43cdc1d1 and release 0.4

The same method, on another such machine, whose CPUs waited for their host for under 7 s in each run. No run had a violation.

| Figure | 43cdc1d1 | Release 0.4 |
| --- | --- | --- |
| Join to decrypt, p50 ms | 74.2, 74.2, 75.3 | 75.3, 74.8, 73.7 |
| p99 ms | 128, 132, 136 | 134, 127, 124 |
| Slowest, ms | 230, 228, 264 | 220, 206, 188 |

The median p99 is 4% higher, within the range of release 0.4. The slowest join was slower in all three pairs, which is not traced.
