# The rejoins after an outage

When a server of 47,000 devices regains its uplink, each device resumes, learns that its lease has fired, and rejoins. The target is 5 s for all, or 106 µs of the event loop for each.
[The earlier passes](join-rate.md) timed only first joins on a small store, with 512 outstanding.

| Benchmark | What it has |
| --- | --- |
| `BenchmarkJoinRate/rejoins` in `test/` | Real processes: 12,000 devices in 2,600 mostly federated rooms, an outage of 40 s, and then every request at once |
| `BenchmarkRejoins` in `internal/core` | One engine and its store: 47,000 devices, with the loop's CPU time and the allocated bytes |

## What the profiles showed

| Finding | Change |
| --- | --- |
| Only a live membership's resume reads nothing. That of an expired one read six rows on the loop: 140 of its 346 µs | A resume whose stated lease age allows an expiry is prefetched, once the grace period is over |
| The rejoin read the same rows again, and counted its user's rooms | A fired lease pins them for 2 minutes. A rejoin counts no rooms |
| Pebble charges waiting memtables to the block cache, which a burst of writes thus emptied. Each lookup then read a filter for each level | The cache has 48 MiB more while memtables fill within a second |
| Each rejoin with a context rechecked every local member of its room, since its record was stored one effect later | Only an incomplete state does that |
| A rejoin decoded two rows eight times | A pinned `Expiry` is decoded once, before the loop |
| A fired lease read its entry from the store, and so split the batch, for control parents that the roster has | It takes those of the roster |
| A room without requests was unloaded as soon as its last lease had fired, and loaded on the loop for the rejoin | A fired lease counts as a use |
| Without an idle core, the loop computed most signatures itself | The commit's goroutine computes them before it asks for the next batch |
| Returning peers asked for the leaves and rejoins of every shared room. The scans of the store took 70 of the loop's 248 µs | A room with other servers keeps its own call events of the last minute in memory, up to 96 MiB in all |
| The loop was idle for 45% of a burst. A trace showed the edge's goroutine waiting for a core between two tasks of 16 joins | A batch keeps three tasks queued, and each continues where the last has stopped |
| A hang-up looked up its tombstone, which in a large room reads the store | A live membership has none |

## What each change gained

Every run shared a machine with a load average of 30 to 50, on which equal runs differ by up to 25%.

`BenchmarkRejoins` with 30,000 devices on three cores, two rounds in turns. Each row omits one change. The figures are for one device's resume and rejoin.

| Build | Loop, µs | Wall time, µs | Allocated, KB |
| --- | --- | --- | --- |
| All changes | 90, 88 | 131, 130 | 20, 21 |
| No pins at the expiry | 80, 88 | 141, 149 | 29, 28 |
| Neither those, nor the prefetch of resumes | 102, 103 | 143, 145 | 27, 27 |
| The block cache keeps its size | 94, 91 | 167, 145 | 135, 84 |
| A rejoin rechecks its room, of five members | 117, 90 | 169, 122 | 21, 21 |
| The commit's goroutine does not sign | 82, 97 | 120, 141 | 20, 20 |
| No decoded rows | 89, 92 | 123, 130 | 23, 23 |

The last three are within the noise here. The recheck was 61 of the loop's 310 µs in a profile of `city-cut`'s load on separate machines, which has calls of 2,000.
The pins shorten no task of the loop, and move reads off the other cores. The row without them is also the cost after a failover during the outage.

With 47,000 devices, in single runs, the loop went from 171 to between 94 and 103 µs for a rejoin, and from 82 to between 56 and 58 for an expiry. A rejoin allocated 86 KB, and then 23.

| Change, with real processes on 11 cores | Before | After |
| --- | --- | --- |
| Recent events in memory, with the edges' new window: the loop's µs for a rejoin, in single profiles | 195 | 143 |
| Queued tasks: first joins a second on one node, in turns. Tests ran on three of the cores during all but the last | 7,134, 7,426, 7,187 | 8,883, 8,487, 10,251 |

## Beside release 0.4

`BenchmarkJoinRate`, in turns, with the generator and every server on the same eight cores. `ROLLCALL_TEST_EXECUTABLE` selects the build. This one also has the edges' window.

| Case | Release 0.4 | This build |
| --- | --- | --- |
| First joins a second, one node | 7,105, 9,022, 8,402 | 11,610, 8,685, 9,155 |
| The same with three nodes and mirrors | 5,799, 6,010, 6,329 | 6,972, 5,969, 6,227 |
| Rejoins a second after the outage, three nodes and three peers | 1,981, 2,011 | 2,867, 3,257 |
| The leader's CPU time for a rejoin, µs | 1,343, 1,318 | 904, 790 |
| The same for an expiry, which now includes the rejoin's reads | 416, 338 | 445, 371 |

First joins have gained little, or nothing beyond the noise. Rejoins are 1.5 times as fast in only two pairs of runs, whose rate the seven processes on those cores also limit.

## What stands in the way

**Neither 12,000 joins a second nor 25 µs for a rejoin was reached.** On this machine the loop needs 68 µs for a first join, 50 for an expiry, and 143 for a resume with its rejoin and the peers' summaries.

| Part of those 143 µs | µs |
| --- | --- |
| Three decisions: the resume's, and the rejoin's before and after the room's bootstrap | 42 |
| Building, storing and applying the entry and its records | 33 |
| Summaries and renewals of peers, and the pushes and answers to them | 28 |
| Publishing the roster, the own renewal, and the rest of the finalisation | 24 |
| Reading the requests, and the rest | 16 |

No leaf of that profile has over 5%, and most are first accesses to a room's objects. Only several loops would divide it, and they were not built: memberships, leases, limits, the batch and the renewals' order span rooms.

The leader's process needs 0.9 ms for a rejoin on an open connection. Of 1.15 ms in an earlier profile, garbage collection was 0.2, devices' sockets 0.22, and flushes and compactions 0.13.
It allocates 104 KB for each, mostly copies of Raft entries and mirror records: Pebble's writer enlarges its buffers for those values in each table.

| Considered, and not built | Why |
| --- | --- |
| Postponing compactions during a burst | Each further table in level 0 slows the scans that remain on the loop |
| Separate tables for Raft entries | By Pebble's source they would stay in level 0 until 500 files force a compaction after each flush |
| Answering an expired resume without its removals, since the rejoin checks them | About 15 µs, but a removed device would first be told to rejoin |
| One decision for a join of a current room | About 7 µs, for a second path through the admission |
| Converting the rows of release 0.2 once | A row names no room, so that needs a scan of all events, a marker, and a wait of rejoins for both, also after each replay. The check now uses the decoded row outside the loop, and reads nothing for other rows |

## After the run on separate machines

In that run 47,000 devices took 14 s: about 600 rejoined in each of the first 4 s, while [late peers](../failures/request-window.md) went first, and then 5,000 a second.

**A peer is late only while it has a backlog.** It used to stay late until its next message, up to 1 s later, and the joins' delay then lasted up to 0.5 s more. The run's fourth second had the fewest rejoins, and a third of the leader's machine idle.
In the simulation, with 7 peers, one iteration of 0.9 s was followed by 100 joins of 2 ms each. In 30 rounds each, they ended after a median of 770 ms before the change, and 260 ms after it. With an iteration of 1.9 s the means were 430 and 260 ms.

**A shed rejoin retries within 1.5 s, plus the SDK's jitter.** A later run had no unmirrored receipt, and reached 7,700 rejoins a second. But its last 9,000 took 5 s, while new joins, which wait behind all rejoins, took under 1.7 s.
So those devices were not waiting at the edges. It had shed 18,000 requests, whose hints of up to 5 s follow a rate that includes the slow first seconds. In the simulation, 300 rejoins met a loop that was ten times slower for 6 or 8 s.
In three runs each, the last was back after 11.9 to 12.1 s and 11.9 to 12.5 s before the change, and after 9.1 and 10.9 s with it. By calculation, a server that stays starved sheds each rejoin up to 1.7 times as often.

| Not kept, or not built | Why |
| --- | --- |
| The larger garbage allowance after one short interval, for heaps over 576 MiB | With a synthetic heap of 0.8 GB and 350 MB a second for 5 s, both policies collected four times, in three runs each. The new one took 3.0 to 3.6 CPU-seconds, the old one 2.0 to 2.5 |
| A leader that leaves handshakes to its followers while peers are late | They took 1.8 of its 17 CPU-seconds in the first 5 s |
| Encoding pushes and summaries outside the loop; warming graph pages | 0.22 s and 0.13 s of the loop's 3.1 s in those 5 s |
| Postponing compactions | They take 0.4 of 8 cores on each node |

At 5,000 a second the loop used only 3.7 CPU-seconds of 8 s, while requests waited at the edges and the leader's machine was 75 to 80% busy. The profiles do not show what it waited for. That needs a trace on such machines.

## Wrong guesses

- I expected the reads to be the rejoins'. Nearly all of the loop's were the resumes', which no benchmark had.
- [The first pass](join-rate.md#a-wrong-guess-the-block-cache) had found that the block cache's size does not matter. It does once memtables wait for their flushes. Pinning rows at the expiry first raised a rejoin's allocations to 225 KB.
- That pass also found the loop busy for 80 to 90% of a burst. With the load offered at once it was 55%.
