# The return of a large server

## Problem

A server of 47,000 devices on five nodes needed 10 s to resume them after a restart of all nodes. In a run on separate machines each follower used 2.6 of its 8 cores meanwhile, and the leader's event loop was busy for 4.1 s.
The packet budget was the limit: it began at 5,000 packets a second, rose to two for each device once the core had counted them, and then grew by 2% in 0.1 s. A resume needs 8.
After a lost uplink, losses in the first 3 s left the followers at 5,500 to 9,000 packets a second.

## The rate follows the waiting handshakes

**Invariant.** Without a loss or a CPU backlog, the budget delays no resume over 1 s.

The gateway counts the marked connections that wait for the budget or for a thread. Each measurement raises the rate to what lets them resume within 0.5 s. That replaces the initial rate for each device.

| Case | Rule | Reason |
| --- | --- | --- |
| A loss while the rate is spent or resumes wait | For 10 s the rate grows by 10% in 0.1 s instead, while resumes would wait over 1 s | A jump would repeat the overshoot. The dials alone can cause a passing loss, so 2% is too slow |
| Any other loss | It does not hold the rate back | That is an outage |
| A write to a device that has been silent for 8 s | It is not sampled | With really dropped packets, the notices of expired leases took the rate to 200 at 20 s, and it needed 12 s to return to 5,000. The scenarios' cuts hold bytes, and hid that |
| A CPU backlog | The rate stays at what the handshakes need | They wait for a thread, behind the budget, which therefore saw no urgent work and throttled their snapshots |
| Leases have expired | The floor of one packet a second counts the waiting handshakes | The device count is then near zero |

The risk was the overshoot on a host with a hard limit, which [an earlier entry](packet-budget-causes.md#the-start) had rejected doubling for. This is one simulated restart of 3,000 devices for each cell.

| Limit, in packets a second for each device | All resumed within: before; after | Dropped packets: before; after |
| --- | --- | --- |
| None | 4 s; 1 s | 0; 0 |
| 5 | 5 s; 3 s | 172; 648 |
| 3 | 6 s; 5 s | 1,479; 9,362 |
| 2 | 6 s; 6 s | 5,737; 12,302 |

The faster growth after a congestion changed no time there. Its gain after a passing loss is only modelled.

## Other changes

| Finding | Change |
| --- | --- |
| Until the server was ready, each node left key exchanges a quarter of its threads. Only the leader loads and catches up. | A follower uses all of them. |
| Once a second the core read and rewrote the record of each absent membership, and once more at its resume, unless handshakes were late in the budget's own queue. The faster budget would have exposed that for 47,000. | A second with 100 resumes and over 1,024 absent memberships counts as a delay of the resumes, [once in a series of restarts](../../bugs/memberships/storms-keep-a-silent-device.md). |
| After a long outage, the Go SDK's first TCP connection cancelled its other dials, and made their URLs overdue for the sweep. It dialled them again within 0.2 s. | A cancelled dial restores its URL's previous due time. |
| A starved device made further dials while the answer to its first was unread: 2.3 sockets for each device on three cores. | It waits while a dial has unread input. |

I first let any answered dial postpone the others by 1 s. A proxy in front of each hung node answers too, which would have broken the sweep's bound.

## The phases of a restart

These are from that run on separate machines, before the changes, in seconds from the start. The server had 9,554 active rooms and 39 peers.

| Phase | Ends at | Limited by |
| --- | --- | --- |
| Opening the store, and the election | 0.4 | The nodes' reports |
| Loading the rooms | About 1.6 | 1.8 CPU-seconds of reads in parallel, and 0.4 on the event loop |
| Links, and the mirrors' answers | 2.0 | Round trips |
| Catching up with the peers | 4.2 | Its timeout of 2 s, and one finalisation of all rooms. Half of the devices had resumed at the core by then |
| The edges' first batch | About 5.2 | Encoding 0.4 s, decoding 0.3 s and applying 0.3 s, by the profiles |
| `WatchRosters` | 6.4 or later | The SDK gave up its first streams after 5 s |
| The last resumes | About 10, when joins were admitted again | The packet budget |

A TLS handshake cost 0.5 to 0.7 ms there, which is its floor. `net/http` added a tenth.

A second run had the new budget, and **was worse**: it had violations from 10 s after the start, where the first had 10. Its rates reached 70,000 to 120,000 packets a second within 1.5 s, and 83% of the devices had resumed at the core
by readiness. But the handshakes that it no longer held back competed with the leader's load, which ended at 2.8 s, and the server was ready at 5.2 s. The followers were then mostly idle until the first batch arrived, at about 7 s.
80% of the devices had their rosters at 9 s, and the last at 13 s. A leader of several nodes now leaves handshakes an eighth of its threads instead of a quarter.

The Go SDK also gave up 25 `WatchRosters` streams after 5 s, about 1 s after the server was ready. It now waits 15 s once its node has answered a health check.

A third run had those changes, the parallel first batch below, and a trace of the budget. Its restart had no violation. Each build ran once.

| Phase | Ends at, s |
| --- | --- |
| The election | 0.3 |
| Loading 9,588 rooms | 1.6 |
| Links, and the mirrors' answers | 1.8 |
| The followers' handshakes | About 2 |
| Catching up, without a timeout; 98% had resumed at the core | 3.4 |
| The first batch reaches the leader's edge; the followers | 3.6; 4.4 to 4.7 |
| They have applied it and attached their sessions | 4.1; 5.1 to 6.0 |
| 17% of the devices have a roster; 96%; all but 16 | 5; 6; 7 |

**The target of 5 s is missed by 1 to 2 s.** The devices wait from 2 s on for one chain: the load, the catch-up, and about 25 MB of rosters for each follower. Only followers that build the rosters from their own stores, or a start that serves room by room, would shorten it much.

The snapshots and rotations after the first batch went out at 45,000 to 100,000 packets a second, and the nodes lost 15 to 55% of them for about 1 s. I had expected that to be the second run's long tail, and had held the rate at the peak
that the handshakes spent. That peak was 73,000, above what the machines carry, and the rule was off anyway, since it ended at the first shortage. I removed it.

## The first batch

Every resume waits for the batch with all rosters. The leader encoded it once for each follower, under the lock that its heartbeats need, and each follower decoded and applied it on one thread.
Its rooms are now encoded once, and all three stages use every thread. The message on the wire is the same, so release 0.4 reads it.
`BenchmarkFirstBatch` has 100,000 members and four followers. These are three alternating runs on three cores, in ms.

| Stage | Before | After |
| --- | --- | --- |
| Encode | 87, 103, 98 | 52, 53, 49 |
| Decode | 75, 78, 85 | 35, 38, 36 |
| Apply | 138, 104, 108 | 65, 64, 61 |

| Not kept | Reason |
| --- | --- |
| Links during the load, as in a failover | Built, and reverted. With 20,000 devices in one process, the mirrors had answered 0.03 to 0.1 s after the load instead of 0.25 to 0.5 s. But the edges' resumes reach the core in that idle time, so 12,000 to 16,000 were absent at readiness instead of 500 to 6,000, and the last had resumed after 4.3 to 4.8 s instead of 3.9 to 4.3 |
| Serving each room once its own peers have answered | The verdict on the log, and the first renewal, concern all rooms. The server now logs which peers a timed-out catch-up was waiting for |

## On one machine

`BenchmarkReturnFromRestart` and `BenchmarkReturnFromOutage` in `test` run a server of three nodes, three peers and Go SDKs in calls of four, all on three cores. The outage drops packets for 40 s.
The builds took turns. The later one has the other changes of those hours too, and the generator used about half of the CPU time.

| Case | Last roster, s: fcfc1a2c | Later | Server CPU time for each device, ms: fcfc1a2c | Later |
| --- | --- | --- | --- | --- |
| Restart, 4,000 devices | 6.0, 7.3, 5.8 | 4.3, 3.3, 4.4 | 2.5, 3.1, 2.4 | 1.8, 1.3, 1.8 |
| Outage, 2,500 devices | 4.6, 5.4 | 3.3, 3.6 | 2.8, 3.3 | 2.1, 2.3 |

## What stays open

K95, late rosters after a start from old disks, did not show in 14 simulated variants of a rolled-back bare majority with a silent device. Its third node started 0 to 20 s later or never, and rosters came after at most 9.3 s.
The run with a quarantine that found it was not repeated.

On a host that carries about one packet a second for each device, the dials that late heartbeats cause [sustain an overload](../../../test/known-issues/sudden-packet-limit). I tried a floor of a fifth after 4 s of losses.
With 1,200 simulated devices on three nodes of 500 packets a second, that ended the overload within 40 and 60 s in two runs of three, against none of six without it. Both relapsed when the heartbeats returned a minute later,
and the time after the loss of a node did not improve. It was not kept, since a lower floor also slows the recovery from the losses that a storm of dials causes on any host.
