Superseded in part by [return-of-a-large-server](../speed/return-of-a-large-server.md), for restarts and outages, and by [packet-budget-causes](../speed/packet-budget-causes.md): the start, the loss estimate and the answer to a backlog of the core. [congestion-backoff](congestion-backoff.md) changes the loss estimate and the floor.

# One packet budget under feedback

## Problem

Admission watched only the CPU, and a machine runs out of packets first. These are server 0's counters in `busy-hour-small` under a limit of 10,000 packets a second.
They confirm the loop: losses cause redials, each redial a snapshot and key requests, and those more losses.

| | Version 0.1, 5,300 joins | With the budget, 4,600 joins |
| --- | --- | --- |
| Packets; dropped | 3,647,000; 1,755,000 | 853,000; 8,500 |
| Reconnections without a fault, all servers | 41,500 | 0 |
| Key requests | 2,832,000 | 133 |
| Frames to devices | 4,363,000 | 570,000 |
| Frames lost between settled members | 181,000 | 0 |

The 570,000 writes are 238,000 deltas, 191,000 with keys, 116,000 answers to keep-alives and 25,000 others. TCP's own acknowledgements add 192,000 packets.

## Design

One token bucket pays for writes and handshakes, in [strict priority with a minimum share](../../../internal/edge/README.md) for each class. It replaces four gates, the flush grid and the tracking of arriving
connections. Since an [outbox](../interfaces/edge.md) holds state, a write that waits absorbs the later ones, so a low rate sheds work by itself.

## Goodput

![Completed against offered joins](goodput.svg)

The ramp of `busy-hour-small` at half, one, two and four times its speed, under that limit, with one run each on a machine of 8 cores. Goodput is the ramp's joins divided by the time until 99% were complete. With the budget,
every join that began after the ramp took under 1 s. Version 0.1 had slow joins until the end of the churn, even at half the speed.

On separate machines, twice the arrival rate of `busy-hour` shed 871 joins, completed the last 6 s after the ramp, and broke no promise.

## Feedback against a fixed ceiling

One run each, with equal seeds in a row. The ceiling of 9,000 was chosen knowing the limit. Feedback stays on below it.

| Scenario; limit | Dropped packets: feedback; ceiling | Join p99 of assemblies: feedback; ceiling |
| --- | --- | --- |
| `busy-hour-small`; 10,000 | 8,537; 801 | 418; 243 ms |
| With the crash; 10,000 | 19,758; 7,570 | 8.2; 8.6 s |
| `busy-hour-small`; 5,000, so the ceiling is wrong | 24,140; 23,100 | 19.1; 19.0 s |

A correct ceiling avoids the probing, and its 200 ms for each loss. Few operators know their limit, and a virtual machine's varies, so feedback is the default and the ceiling a setting.

## What each change gained

Runs of one seed on a busy machine, so only large differences count. Without a limit, outboxes alone took server 0 from 2.3 to 1.05 million packets. The hard case was a crash of 3 s
under a limit of 5,000, where 3,300 devices need 27,000 packets to return. Successive builds had 490,841, 258,666, 21,225, 11,261, 7,578 and under 20 violations. These changes were in them, not one at a time:

| Guess | What happened | Now |
| --- | --- | --- |
| Work that reaches its deadline is written regardless. | It went in bursts, 40% were lost, and the losses lowered the rate further. | No deadlines. The minimum shares are paced. |
| A socket's retransmission count shows the host's loss. | It includes the handshake's, and kept the rate at its floor long after a storm. | A sample is the difference over 300 ms after a write. |
| Resumes deserve 60% of the rate. | A resume costs twice its handshake, so the total overshot. | 20%, and whatever higher classes leave. |
| A device may redial every 3 s while its handshake waits. | The kernel answers each dial before the budget can, and those packets used up the limit. | 5.5 s. |
| Refused devices can all dial within 1 s of a restart. | The same. | Frames state an interval, from the device count and the rate. |

Two more came from separate machines:

| Guess | What happened | Now |
| --- | --- | --- |
| Every measurement counts. | One that spanned a pause of 45 s had a mean near zero, so the rate fell to its floor. 7,500 devices were served after 5.2 s, and in `peak-faults` after 11 s. | It is ignored: 4.1 s, on fewer cores. |
| A CPU backlog always calls for a lower rate. | A storm of resumes is such a backlog. By the server's log, the rate was low until 10 s after a restart. | Not while resumes or confirmations wait. |
| A joiner can wait for its handshake untold. | After a crash, some waited 7 s and were then admitted to a saturated server, so their keys missed P5's 10 s. | Such a join is shed once, with a hint. |

## Isolated shortages

One late measurement or one burst of retransmissions set the rate to 85% of recent spending, from wherever it had grown, and a hall's rounds then queued for seconds. A host that takes the CPU
away once causes both signs. The first shortage after 5 s without one is now ignored for 0.5 s. The rate's own probing meets a real limit sooner than that, so such a limit costs 0.5 s more of
losses only at its onset. I considered lowering the rate and restoring it, which loses as much under a real limit and still queues writes after a blip. The gain in a hall's p99 was not measured.

## A server that stays short of CPU time

`busy-hour` on separate machines, with server 0 under a CPU quota and 2 threads. Without one it averages 1.44 cores. Neither quota can carry its 17,700 devices, so thousands
of joins stay incomplete in every run. One run each, with different seeds.

| Quota | Variant | Most devices | Wrongful leaves | Frames lost between settled members | Slowest replication |
| --- | --- | --- | --- | --- | --- |
| 0.36 cores | 8 threads, and no backoff of first dials | 2,010 | The run did not finish | | |
| 0.36 cores | The SDK backs off between unanswered first dials (kept) | 6,396 | 202 | 79,120 | 17 s |
| 0.75 cores | The same | 11,569 | 0 | 9,350 | 1.9 s |
| 0.75 cores | Joins also wait while a tenth of the recent measurements were busy | 10,357 | 920 | 85,473 | 2.3 s |
| 0.75 cores | The same, and a twelfth as many handshakes meanwhile | 8,932 | 0 | 24,607 | |

That backoff first began after one dial. Simulation seed 7230005 then restarted a paused server, which ended a dial of 14 s, and the join waited for
up to 28 s beside an idle server (P5). It now begins after the second, which costs each waiting joiner at most one more accept, and the TypeScript SDK no
longer counts its own timeouts. The table was measured before that change.

The server admits joins until it is full, and a later rotation then takes too long. I expected a reserve to cure that. Instead the joiners that it held back used the reserve: each keeps its
connection, its keep-alives and its retries, and one that has no connection yet costs an accept every 10 s. The reserve also prolonged the shedding after a restart from 10 to 19 s. Not kept.
[A reserve by CPU usage](cpu-reserve.md) followed.

These runs backed off from the first unanswered dial. The SDKs now back off from the second.

## The runs of `peak-faults`

Every run on separate machines, in order. Each row adds to the one above.

| Build | Violations | Where |
| --- | --- | --- |
| The first budget | 2 million | The resumes after server 0's crash took 45 s. |
| No deadlines, and a redial interval | 14 million | The host of two servers took over half of their CPU time from 156 s on. |
| A pause and waiting resumes leave the rate alone | 131 | The wiped server was ready after 7.5 s. |
| Replay and load in groups, with the CPU reserve | 3,647 | Joins that server 0 admitted 7 s late. |
| No reserve; a join that waited is shed once | 2,584 | The same, and keys after the pause. |
| A join before the rosters is shed | 3,064 | Joins admitted behind 17,000 unanswered resumes, while the pace was still zero. |
| No join passes unanswered resumes, or writes that have waited 2 s | 62 | Keys at 138 to 139 s after the crash, and at 205 to 214 s after the pause. |
| No report for a removed sender, with servers 4 to 9 on 4 cores; two runs | 5.7 and 11.8 million | Those servers were saturated for 20 to 40 s after their faults. |
| [Cheaper recoveries](catch-up.md), on 8 cores again | 365 | The API omitted unresumed members 10 s after the crash. |
| Those are listed, and late resumes go ahead of keys | 495 | Connections that stalled in TCP's backoff after the crash. |
| Smaller steps while probing; seeds 431, 432, 434 and 435 | 0 | The result of one load host of seed 431 was lost, when it waited for the next run's hosts. Its log had no violation. |

The last three runs had 830 to 1,690 reconnections that no fault explains, against 1 and 165 before. They were [probably silence timeouts](../../bugs/overload/unplanned-reconnections.md). In the runs that I traced, the joins that stay incomplete
are those of devices that came and left while their server was paused for 45 s, and one that left after being shed for 13 s.

## The resulting rules

A handshake counts as an API request or a health check if it is not a WebSocket's, or with TLS if it does not offer HTTP/1.1 alone.
A marked handshake that has waited 0.5 s goes ahead of keys that have waited under 1 s.

The rate falls when TCP retransmits to several accounts, which only Linux reports. It also falls when input waits for the CPU, but not while
confirmations or resumes are waiting. A single shortage of up to 0.5 s after 5 s without one is ignored. Otherwise the rate grows, up to
`limits.max_packets_per_second` if that is set. Feedback never lowers it below 200 packets a second, or below one for each device.

A join is priced by the packets that it adds for its whole call. It is admitted if the pace, plus the time for the resumes that are still expected,
would stay under 0.5 s. Otherwise it is [shed](../../../docs/monitoring.md#overload) after 1 s. An overloaded server also tells its peers, and each then
admits 50 joins a second to the calls that they share. Resumes and automatic rejoins are never shed.

Joins also stop while the process uses over 70% of its CPU capacity and its input or writes mostly wait over 10 ms. A burst may use all of it for 10 s.
The capacity is `GOMAXPROCS`, or the control group's quota if that is less. Unmarked handshakes then get 8% of it, and a shed join's connection is closed.

An unmarked connection has 7 s to get its turn, before any TLS work, and then gets an [overload notice](../../../proto/README.md#staying-connected). A marked one
has 10 s. When file descriptors run out, the listener closes connections that are not
authenticated WebSockets or the admin's. It closes unmarked ones that are waiting at once, and the others after 0.5 to 13 s.

On Linux a few workers read all idle connections, which have no goroutine. Other frames and handshakes queue on semaphores, so that thousands of
runnable goroutines cannot delay the core or the links.
Until the server is ready, key exchanges get a quarter of its threads.
