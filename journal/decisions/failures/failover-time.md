Superseded by [takeover](takeover.md).
Keys no longer pass the leader: [keys without a leader](../keys/leaderless-keys.md) supersedes what this entry says of the relay.

# The failover of a large server

## Problem

P8 gives a failover 4 s. `big-city`'s first run collapsed: on 4 cores a new leader needed 40 s to load. After a fix, 53,000 devices took
4.1 s on 8 idle cores, and one node ran out of open files.

The *gap* below is the time between the last confirmation that an edge got from the old leader and the first from the new. Each node logs it.
The election is 1.15 to 1.25 s of it. The *shared machine* has 32 cores and had a load average of 20 to 110. The *quiet machine* has 32 cores
of an AMD EPYC and ran nothing else, but its host sometimes took CPU time.

## Steps

Each row is one run with two failovers. The scenario is `city-failover`, whose size I raised on the way, and the seeds differ.

| Change | Machine, devices | Gap of the leader's edge | Of the followers | Result |
| --- | --- | --- | --- | --- |
| None | Shared, 42,000 | Ready 5.8 and 12.3 s after the election | | Collapsed. Its ramp was steeper. The load took 5.6 CPU-s, 4.7 of them in the store |
| Followers preload | Shared, 48,000 | 2.0, 1.9 s | 2.7 to 3.2 s | Passed. The load took 0.25 to 0.29 s |
| Digests of the rosters | Shared, 63,000 | 2.2, 2.1 s | 2.8 to 3.4 s | Passed. The lists of leases arrived in the same step, so this is no measure of the digests |
| No further gain | Shared, 36,000 | 3.1 s; 8.8 s | 4.2 s; 8.3 to 12 s | Collapsed in its ramp, which showed the three loops below |
| Two loops fixed | Quiet, 65,000; 8 and 4 threads | 2.2 to 2.4 s | 2.7 to 3.4 s | Passed twice. The last peer's entries were confirmed 3.7 to 4.3 s after the fault |
| The same, with 28% of the CPU time taken by the host | Quiet, 66,000 | 2.7, 2.5 s | 3.3 to 4.5 s | **Failed** with 89 violations |
| One pass for all; whole bundles; the third loop | Quiet, 65,000; 8 and 4 threads | All edges: 2.5 to 3.4 s | | Passed twice. The two larger peers were confirmed 2.8 to 3.5 s after the fault |

`hall-failover`, seed 14, on the quiet machine had 6,181 violations before the last row, and none with it. Its gaps went from 1.8 to 2.6 s to 2.1 to 2.3 s.

## Decisions

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| What does a follower keep? | Each room's resolved graph and live entries, until a write touches its rows. The store reports those writes, so a preloaded room equals a load. It costs about 200 MB for 12,000 rooms. | Decoded rows only: more memory, and the resolution grows with a room's history. A second core that applies the log: two ways to build every state. |
| When does it reload? | After 10 s without a change, and at once when no write has come for 200 ms, which is the election. | For each write: a call that fills would be loaded for each join. |
| How does an edge get the rosters? | It states a salted digest of each room, and gets the members only of those that differ. Encoding and decoding them had taken 0.14 and 0.3 s for each follower. | The roster's own digest, an XOR of prefixes that a server can choose. |
| When is the first seal? | After a wait as long as the load, up to 400 ms, with the links dialled during the load. It then serves every edge and answers the peers' summaries in one pass. This delays the leader's own edge by about 0.5 s. | A shorter election timeout, which busy machines would trigger. |

A load without preloading now reuses its iterators from room to room. For 10,000 rooms on 4 threads of the shared machine, that took it from 4.9 to
3.5 CPU-s and from 1.7 to 1.0 s, in one run of three loads each. Decoding is now a third of the load, and Pebble's blocks a quarter.

What remains is about 1.2 s on the event loop at 65,000 devices: seven passes over the members, each bound by cache misses.

## Loops that kept an overload going

- **Each batch of a follower cost the leader a pass of the scheduler.** The leader's own edge fills its next batch while the core is busy, but a
  follower's write never blocks. A starved leader fell behind without bound, with the keep-alives in that queue. I inferred this from a run
  in which 23,000 leases fired while no stream broke. The leader now merges waiting batches.
- **No edge saw the event loop's queue.** Five edges admitted more joins than it took. The core now sheds new joins once an edge's inputs have been
  over 1 s old for 1 s. A probe for the packet budget was rejected: a dead leader would lower the budget just before the resumes.
- **A renewal over 2.5 s old attached and detached every shared room**, which with 5,500 rooms took longer than the next renewal took to arrive.
  Such renewals now apply once a second.
- **The relay held one part for each bundle and member.** After a failover no member has an edge, so one rotation of a hall became a million
  messages and as many reports, under one mutex that was held for 11 of 15 s. A bundle is now held and released whole.
  Splitting one for 480 members also went from 130 to 60 µs (`BenchmarkRelay`).

## Runs of `big-city` on separate machines

| Build | Violations | Where |
| --- | --- | --- |
| Preloaded rooms, with server 0's followers on 4 cores | 119 million | From the first failover on. Keep-alives fell 20 s behind. |
| The same on 8 cores | 42 million | From the second failover, with a full hall. The relay's mutex was held for 11 of 15 s. |
| The relay holds whole bundles | 3,696 | Keys that senders drew just as the leader paused, 5 to 6 s later |
| Cheaper routing, an earlier release, and [spread writes](catch-up.md#the-packets-of-a-restart) | 147, on 47 of 48 hosts | The same, at 5.0 s. That failover took 3.0 to 3.3 s. |

A rotation leads its switch by 4.75 s, so the failover and the resend must fit into that. The resend includes each unconfirmed current key, which is less urgent than the pending one.

## Wrong guesses

- **"The load is the failover."** It was the largest part, but the run with a full hall failed with gaps of 2.8 s.
- **"Attaching an edge in the commit lane puts it in the first seal."** Under the lost node's handshakes, the followers' goroutines ran too late.
- **"Devices use up the open files."** They are limited. Forwarded API requests were not, and each had a connection. They now share one, with HTTP/2.
  A full node also left further dials in its accept queue for 5.5 s, and now closes them.
- **"The placement follows the Zipf weights."** It applied them twice, so server 0 got 60,700 devices instead of 47,200. It now gets 47,700.

## Limits that remain

- The slowest join of a failover took 8.6 to 9.3 s at 65,000 devices, and 6.3 to 6.6 s at 32,000. A join is complete only when the lost node's
  devices have its key, and they need up to 6.5 s to notice the loss.
- Devices do not move back to a node that returns.

## The cost of nodes, and of the rebuilt core

7655c86 is the last commit with the edge and without the rebuilt core. It ran alternately with b282ae0 on the quiet machine, each with its own SDK
and generator, on seeds 41, 42 and 43. `join-storm` had 24 cores, and `busy-hour-small`, without a packet limit, ran beside it on 8. No run had a violation.
The host took 142 CPU-s from the first run of b282ae0, and at most 17 from the others.

| Figure | 7655c86 | b282ae0 |
| --- | --- | --- |
| `join-storm`: join p50, ms | 94.2, 95.2, 93.2 | 85.5, 80.9, 80.4 |
| p99 | 438, 424, 447 | 610, 418, 430 |
| CPU-s of all servers | 203, 195, 191 | 332, 287, 289 |
| Device writes a second of server 0 | 2,713, 2,959, 2,720 | 3,582, 4,034, 3,707 |
| `busy-hour-small`: assemblies' join p50; p99 | 66.0, 66.6, 65.0; 108, 108, 97 | 67.1, 61.2, 61.4; 110, 81, 77 |
| Meetings' join p50; p99 | 57.1, 57.9, 55.8; 146, 148, 141 | 56.1, 55.6, 54.0; 155, 135, 135 |
| CPU-s of server 0 | 46.2, 47.9, 42.6 | 62.5, 56.9, 53.4 |

Joins are no slower, but the servers use about 50% and 20% more CPU time. I did not find the cause. The commits between the two also removed the 4 ms
between fsyncs and changed how connections are read, and smaller commits would explain the storm's additional writes.

`one-server` with one and three nodes, alternately, had a join p50 of 5.4 and 12.0 ms at acc79df. At 0cf3fca it had 6.2, 6.0 and 6.8 ms, and
12.3, 12.4 and 12.2 ms. The p99 was 25 to 27 ms, and 28 to 35 ms.

`node-capacity` offers 5,000 joins a second. At acc79df, before a follower's batches were merged, five nodes completed about 2,200 a second, and
three about 1,300 on a starved host. At b282ae0 they completed about 3,200 and 3,800, with the event loop at a full core. One node reached 3,900 in
its sixth second, because its packet budget starts low. No run had a violation.
