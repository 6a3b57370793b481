# The joiner's CPU time

## Problem

A joiner agrees a key with every member before it sends its own, and the members' keys wait for that too. In `peak` on [separate machines](../speed/where-the-time-goes.md), the hall's joins grew with the call.
These are medians, in ms from the `Join`:

| Members at the join | Roster | Keys from half of the servers | From the last | Own key on half of the servers | On the last |
| --- | --- | --- | --- | --- | --- |
| 330 to 670 | 14 | 70 | 112 | 51 | 76 |
| 1,000 to 1,330 | 25 | 77 | 104 | 81 | 96 |
| 1,670 to 2,000 | 40 | 90 | 122 | 120 | 139 |

So from about 1,300 members on the own key was last, and it was last in the slowest 1%. [An earlier entry](../speed/cold-join.md#not-changed) had concluded the opposite from the simulation, where CPU time is free.

## Changes

1. **Eight agreements at once** ([since deleted](#the-assembly-is-deleted)). All lanes share the private key, so one ladder serves them. The assembly has four field operations for AVX-512 IFMA, and the ladder is Go.
   Other processors, and a single agreement, use circl as before. The tests compare with `crypto/ecdh`, and check each operation at the bounds of its limbs.
2. **All threads** run the agreements, instead of four.
3. **A late first key gets a round of its own.** From two round intervals after its entry, it is the last part of the join. It uses at most half of the burst that entries have.

| Change | Method, three runs in turns | Before | After |
| --- | --- | --- | --- |
| 1 | `BenchmarkJoin`, one thread of a Xeon, ms | 106, 113, 105 | 29, 28, 28 |
| 2 and 3 | 2,000 senders join on 25 servers in 40 s, on one EPYC of 32 cores without IFMA. Own key delivered, p50 ms | 70, 68, 68 | 61, 60, 60 |
| | The whole join, p50 | 76, 73, 73 | 74, 73, 74 |
| | The whole join, p99 | 350, 260, 213 | 303, 297, 262 |

**The p99 did not improve there**, and two of three pairs were worse. All 2,000 devices share one process in that run, and connecting alone took 55 to 98 ms at p99. Six runs of a hall of 1,600 with equal code gave 154 to 239 ms.
Changes 2 and 3 were not measured apart.

## Not built

| Option | Reason |
| --- | --- |
| A round for every joiner's key | By calculation up to 70% more writes while a hall fills, on machines whose queues are the tail |
| A faster single agreement | The members' single agreements are 38% of a load generator's CPU time, but 50 µs for a real device |
| `Hello` behind the upgrade request, without waiting for its answer | It saves one of three round trips, but RFC 6455 forbids it, and a browser cannot do it. A client would need to know that no proxy ends TLS, and release 0.3 reads another ALPN name as an API request |
| A dedicated squaring | About 8% of the vector code's time, by its instruction count |

## What stands in the way

With free CPU time, meetings take 47 ms at p50 and 52 at p99, and a cold start of 100 servers with 1,700 phones takes 385 and 461 ms. The rest of the measured tail is waiting for a core, on the devices' machines as much as on the servers.

## The assembly is deleted

It was 330 lines of our own cryptography, for the Go SDK on processors with AVX-512 IFMA, and it made the load generator faster than any phone or browser. It stays only if it shortens a figure that users wait for.

| Method, three runs in turns | With it | Without |
| --- | --- | --- |
| `BenchmarkJoin`: 2,000 members on one thread of a busy EPYC with IFMA, ms | 18, 15, 15 | 63, 59, 61 |
| `join-storm` on an idle EPYC of 32 cores **without** IFMA: join to decrypt, p99 ms | 162, 129, 130 | 129, 128, 129 |

The second row ran circl on both sides: neither of the two idle machines that I could get had the instructions, so it does not time the assembly. It does show that the hall's p99 without it is within 4 ms of its floor of 125 ms,
which a server's first join sets. No faster agreement can gain more than that. The cost is 45 ms of CPU time for a Go joiner of 2,000, spread over its threads. Commit e3f2e4f2 has the code.
