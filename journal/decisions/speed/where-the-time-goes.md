# Where the time of a join goes

The main job at full size: `peak`, with 40 servers on 15 machines and 200,000 devices on 29. The machines are virtual, have 8 cores, and are joined by a tunnel
with a round trip of 2 ms. The scenario adds 40 to 50 ms between servers. The stages come from the benchmark's [log of each join](../../../internal/bench/README.md#each-join), the machines' time from
`/proc/stat` each second, and the servers' from CPU profiles of 20 s.

## The limit

| Step | Count | Milliseconds |
| --- | --- | --- |
| TCP, TLS and the WebSocket upgrade | 3 round trips of 2 ms, and 1 ms of cryptography | 7 |
| The request and its fsync | | 2 |
| The entry to the other servers, and their members' keys back | 1 round trip of up to 52 ms, an fsync, and 2 ms to a member and back | 55 |
| In the hall, 2,000 key agreements of the joiner | 35 µs each on 8 cores | 9 |
| **A typical join in a meeting; in the hall** | | **64; 73** |
| A server's first join fetches the room first. Over 1% of joins are such | 1 more round trip | 52 |
| **p99 in a meeting; in the hall** | | **116; 125** |

## Before the changes: commit 0b833afd, seed 9401

There was no violation, and the generator was 4.8 ms late at p99. Times are milliseconds from the scheduled join. A join's "machines" are the servers of its peers, 25 in the hall.

| Phase | Hall: typical | p99 | Median of the slowest 1% | Meetings: typical | p99 | Median of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| Connected, and the request sent | 13 | 70 | 61 | 14 | 83 | 78 |
| Roster received | 39 | 187 | 190 | 22 | 117 | 123 |
| Keys received from half of the servers | 92 | 218 | 236 | 66 | 176 | 195 |
| From 90% | 107 | 238 | 253 | 77 | 197 | 219 |
| From the last | 127 | 259 | 271 | 77 | 197 | 219 |
| Own key delivered on half of the servers | 93 | 274 | 287 | 44 | 156 | 169 |
| On 90% | 102 | 281 | 298 | 51 | 169 | 184 |
| On the last | 114 | 287 | 321 | 51 | 169 | 184 |
| **The whole join** | **133** | **289** | 332 | **78** | **197** | 220 |
| Times the limit | 1.8 | 2.3 | | 1.2 | 1.7 | |

The hall's long tail, from 90% of the servers to the last, is 20 ms of a typical join.

| Share of the machines' time, from 105 to 200 s | Computing | Kernel, mostly sending and receiving | Waiting for the disk | Runnable, but stolen by the host | Idle |
| --- | --- | --- | --- | --- | --- |
| Servers | 4 to 11% | 11 to 20% | 1 to 2% | 1 to 33% | 43 to 80% |
| Devices of the meetings | 6 to 11% | 10 to 15% | 0 | 3 to 39% | 40 to 79% |
| Devices of the filling hall | 10 to 12% | 7 to 10% | 0 | 3 to 23% | 58 to 78% |

Of the servers' own CPU time, 28% was system calls, 19% the Go scheduler, 7% garbage collection and 5% the event loop.

**The machines mostly wait:** for the scenario's delay, which is 47 of a typical hall join's 133 ms, and for their hosts. On half of them the stolen time was about as long as the time that they ran.
I infer that an idle virtual core is slow to wake: three round trips of 2 ms took 13 ms, and 70 at p99.

**Why the last were last.** In the meetings, a slower machine: the three servers with the most slow joins were on machines that lost 39 to 62% of their runnable time, and four load machines
of 15, which lost 53 to 65%, had 57% of those joins. In the hall, more work on such machines: 19 of the 21 slowest joins came after 150 s, with over 1,300 members, and their roster alone took 130 ms.
Only one was early enough to be a server's first join, which the limit takes for the worst case.

## After the changes

Commit 2e501a21, seed 9405, on 14 and 28 other machines. There was no violation, and the generator was 3.9 ms late at p99. Since the first table, a joiner's key agreements are vectorised and parallel,
a late first key gets its own write, and the servers wake less often.

| Phase | Hall: typical | p99 | Median of the slowest 1% | Meetings: typical | p99 | Median of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| Connected, and the request sent | 15 | 131 | 50 | 11 | 70 | 68 |
| Roster received | 41 | 285 | 155 | 16 | 108 | 125 |
| Keys received from half of the servers | 109 | 379 | 324 | 60 | 167 | 207 |
| From 90% | 127 | 459 | 512 | 70 | 213 | 260 |
| From the last | 148 | 552 | 624 | 70 | 213 | 260 |
| Own key delivered on half of the servers | 95 | 413 | 396 | 38 | 147 | 181 |
| On 90% | 108 | 460 | 511 | 44 | 170 | 214 |
| On the last | 124 | 520 | 599 | 44 | 170 | 214 |
| **The whole join** | **150** | **563** | 657 | **70** | **214** | 260 |
| Times the limit | 2.1 | 4.5 | | 1.1 | 1.8 | |

| Share of the machines' time, from 105 to 200 s | Computing | Kernel | Waiting for the disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- |
| Servers | 3 to 11% | 9 to 21% | 0 to 2% | 1 to 19% | 57 to 83% |
| Devices of the meetings | 6 to 9% | 10 to 13% | 0 | 3 to 28% | 53 to 80% |
| Devices of the filling hall | 8 to 10% | 9 to 11% | 0 | 4 to 39% | 43 to 78% |

Of the servers' own CPU time, 26% was system calls, 17% the Go scheduler, 8% garbage collection and 6% the event loop.

**The hall was slower than before.** Three of its six load machines lost 56 to 68% of their runnable time, against one above 35% in the first run, and a hall's join waits for all six. Even the time to connect, which no change touched, doubled at p99.
The slowest joins were bunched: 21 of 21 in the hall and 186 of 207 in the meetings began within three spans of 5 s, and two servers' machines stalled for 70 to 80 ms.
In a second run, on seed 9414, the hall's load machines lost 10 to 38%. Its joins took 118 ms at p50 and 315 at p99, and the meetings' 68 and 217. So the medians gained 10 to 15 ms, and **the tails nothing**.

## What stands in the way

- **The hall's tail** follows the slowest of the 20 or so machines that a join touches. On one idle machine, `join-storm` fills the same hall with a p99 of 124 to 138 ms, against 182 to 185 in release 0.3.
  So these machines cannot show whether the target of 170 ms is met, nor what a change of 20 ms gains.
- **Server CPU time and memory** have [flat profiles](server-cost.md).
- **A large server's failover** is bound by [one event loop's adoption](../failures/takeover.md#a-federation-of-120-servers) of 15,000 rooms, 6.2 s in `national`: 2.0 s of finalisations, 1.5 s for the edges and 1.2 s for the peers.
  Only followers that build the rosters themselves, or several loops, would remove that.
