# The recovery of a large server

## The questions

One machine of 32 cores cannot hold the 200,000 devices of `city-cut` and `city-restarts`, nor the ten nodes of `site-loss` with their devices. A scaled run has other bottlenecks:
its nodes share their cores with the generator, and its packets cost nothing.

1. Where does the time go when 47,000 devices rejoin, when all five nodes restart, and when a leader adopts 15,000 rooms, now that keep-alives pass the joins?
2. Do the changes that were made on one machine carry over, beside release 0.4 on the same machines?

## The runs

Each ran once on 40 virtual machines of 8 cores, 16 of them for servers, and none was selected for its speed. A *set* is the same machines. The generator's lag is its p99.
The *short run* has the load of `city-cut` for 215 s. All five nodes are killed from 100 to 103 s, and the uplink is lost from 135 to 175 s. Release 0.4 ran as the servers, under the newer SDK and checker.

| Set, build | Scenario, seed | Lag, ms | Violations |
| --- | --- | --- | --- |
| 1, fcfc1a2c | Short, 20101 | 19 | **5.2 million** after the return, with 34 wrongful leaves; 10 after the restart |
| | `site-loss`, 20102 | 6 | **14,726**: no roster stream for 10.1 s |
| 2, f5180975 | Short, 20103 | 22 | **6.8 million**, also after the restart. The server fell 10 to 15 s behind six peers |
| | `site-loss`, 20104 | 3 | 0 |
| 3, 83fd5607 with more logging | Short, 20105 | 4 | **299**: 87 `not_mirrored`, and 212 moved joiners without a cut-off peer's members |
| | `site-loss`, 20106 | 3 | 0 |
| 4, 40bbf7f9 | `city-cut`, 20107 | 4 | **10** of that second kind, after reconnections |
| | `city-restarts`, 20108 | 3 | **1,564**: [a stream after a failover lacked members](../../bugs/nodes/stream-after-a-failover-lacks-members.md) |
| | `peak`, 20109 | 2 | 0 |
| 4, release 0.4 | Short, 20110 | 4 | **5.9 million** after the return, and at least 15 after the restart |
| 5, 787582b9 | `city-restarts`, 20111 | 10 | **2,515** missing keys and frames, 10 to 15 s after the restart of all nodes. [Traced later](resume-window.md) |
| | `city-cut`, 20112 | 4 | 0 |

Unplanned reconnections were 4,331 and 3,775 in `city-cut`, and 60 and 5,480 in `city-restarts`. About half [coincided with lost packets](../../bugs/overload/unplanned-reconnections.md#the-city-scenarios).

## The return after a lost uplink

The limit is 2.4 s: a connection and a join cost 2 ms, on 40 cores. Times are the whole seconds from the end of the outage by which that share of about 46,000 devices had rejoined.

| Build | Half | 90% | Last | The leader's machine: computing; kernel; disk; stolen; idle, % |
| --- | --- | --- | --- | --- |
| Release 0.4 | 20 | 28 | 30 | 38; 26; 0; 3; 30 |
| fcfc1a2c | 17 | 25 | 27 | 40; 26; 1; 1; 30 |
| f5180975: the window, and no reads for a rejoin | 18 | 27 | 31 | 43; 31; 1; 3; 20 |
| 83fd5607: peers first, recent events in memory, no second fetch, queued tasks | 8 | 12 | 14 | Not summed |
| 40bbf7f9: the mirrors keep up | 8 | 12 | 15 | 43; 30; 1; 3; 22 |
| 787582b9, without a violation | 11 | 15 | 18.5 | 48; 32; 0; 2; 15 |

The four changes of the fourth row were not timed apart there; [the rejoins' entry](rejoin-rate.md) has single gains on one machine. The second fetch was 1.2 of the loop's 5.7 s in a profile of f5180975.

The first 4 s go to the peers' catch-up and the handshakes, at under 1,000 rejoins a second. Then 4,000 to 7,700 pass each second. The last are last because they were shed, and waited for their retry hints.
**The target of 5 s is missed by a factor of three.** The leader's machine is 75 to 80% busy, of which the kernel and the tunnel take 30, and its loop runs for only 55 to 62% of the time. Each step costs it about three times what it does in a benchmark.
So one loop on a machine that also serves a fifth of the devices stands in the way. Several loops, and a leader without devices, were not built.

**Wrong guess.** I expected cheaper rejoins and a bounded queue to end the violations. The second row changed nothing: the rejoins still took the loop from the peers' renewals, so admitted members had no keys. The order mattered, not the cost.

## The restart of all nodes

| Build | Half resumed, s | 90% | 99.9% |
| --- | --- | --- | --- |
| Release 0.4, set 4 | 6 | 7 | 9 |
| f5180975 | 9 | 11 | 14 |
| 83fd5607 | 6 | 6 | 7 |
| 40bbf7f9, set 4, beside a peer that is cut off | 8 | 8 | 11 |
| 787582b9, the same | 9 | 11 or more | 13.6 at most |

**No gain over release 0.4 is shown,** and the target is 5 s. The last two rows are from `city-restarts`, where a peer is cut off. 0.4 did not run that scenario here.
[The phases](return-of-a-large-server.md#the-phases-of-a-restart) are those of the third row.

## The failover of `site-loss`

| Build | Joins: p99; slowest, s | Resumes of the lost nodes' 23,000 devices: half; 90%; last, s | Adoption of 18,000 rooms, s | The loop's seconds meanwhile: edges; finalisations; adoption; peers |
| --- | --- | --- | --- | --- |
| fcfc1a2c | 10.4 to 11.3; 13.0 | Not recorded | The leader's files were lost in the transfer | |
| f5180975 | 7.3; 8.0 | 4; 5; 5 | 5.7 | 2.0; 1.7; 1.2; 0.4 |
| 83fd5607 | 3.2 to 3.5; 3.8 | 3; 3; 4 | 3.3 for shared rooms, and 4.4 for all | 1.9; 1.5; 0.6; 0.3 |

The limit is the election, about 1 s. In the last run the new leader's machine computed for 45% of the time, had 27% in the kernel and was idle for 24%, while its loop was saturated.
The adoption's own tasks are 0.6 s of that; the rest is mostly resumes, joins and their finalisations. Release 0.4 did not run it here.

## `peak`

[Its earlier tables](where-the-time-goes.md) have the limits. These are 40bbf7f9's, without the X25519 assembly, in ms.

| Phase | Hall: typical | p99 | Meetings: typical | p99 |
| --- | --- | --- | --- | --- |
| Request sent | 12 | 137 | 10 | 59 |
| Roster received | 38 | 296 | 15 | 95 |
| Keys from half of the servers; 90%; the last | 100; 118; 130 | 423; 458; 491 | 60; 70; 70 | 151; 173; 173 |
| Own key on half of the servers; 90%; the last | 93; 105; 115 | 451; 465; 484 | 38; 44; 44 | 132; 142; 142 |
| The whole join | 134 | 510 | 71 | 174 |

The servers' machines computed for 2 to 11% of the time, had 5 to 21% in the kernel, lost up to 33% to their hosts, and were idle for 44 to 89%. The hall's tail is within the range of release 0.4, and already has 137 ms before the request.

## On one idle machine

Release 0.4 and this code took turns on 32 cores.

| Figure | Release 0.4 | 07be7a46 or, for the last three, 787582b9 |
| --- | --- | --- |
| `join-storm`: p99, ms | 160, 128, 188 | 133, no figure, 149 |
| The CPUs' wait for their host in those runs, s | 37, 1, 34 | 6, 322, 3 |
| `one-server`: p99; slowest, ms | 33, 29, 28; 76, 56, 58 | 33, 32, 31; 83, 81, 79 |
| First joins a second, one node | 7,429, 8,919, 9,316 | 10,803, 9,472, 10,104 |
| The same with three nodes and mirrors | 7,487, 8,331, 9,203 | 10,629, 8,798, 10,165 |
| Replay of 1,400 devices' log from memory, ms | 326, 341, 328 | 245, 255, 179 |

The run without a figure had a generator 1.4 s late, and read 2,638 ms. `one-server` is slightly slower in each pair, which is not traced. The replay of 14,000 devices exceeded the time that it was given, in both builds.

`leave-storm` took turns there too. Release 0.4 and db22dc23 each made 249,500 key deliveries. The lockout's p99 was 12.9, 12.9 and 12.9 s in 0.4, and 12.8, 12.8 and 12.9 s in db22dc23.
