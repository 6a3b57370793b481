Superseded by [packet-budget](packet-budget.md). The packet budget has replaced the gates of this entry.

# New work waits behind open connections

## Problem

A federation that ran out of CPU did not recover when the load stopped. With 79,000 devices joining in 45 s on a machine that other work
shared, 26,000 were still waiting at the end, and 600 after another 390 s. About half of the generator's time, and a quarter of the servers', went into dials.

The loop had three parts:

1. Go runs timers at every scheduling point, but polls sockets only when a thread has nothing else to do, or from its monitor thread: 128 sockets every 10 ms. A busy
   process therefore keeps sending keep-alives, and stops reading.
2. The SDK took an unread answer for silence, and dialled every second. Each dial kept the process busy.
3. The server checked for an abandoned connection at accept, before the wait for a handshake, and so ran key exchanges for dials that had ended during that wait. Its limit on
   concurrent key exchanges freed a slot after 2 ms, so it limited nothing on a starved machine.

## Decision

- **`admission.Gate`** makes a pipe readable and waits for the poller to report it, and then yields. Whoever passes has queued behind all input that had
  arrived. An idle process adds microseconds, and there is no threshold to tune. The server admits 256 TLS handshakes for each pass, and checks for a close afterwards.
- **The SDK polls its socket before it declares silence.**
- **A worker of the generator starts a device only after a pass of at most 50 ms.** Real devices do not share a CPU. The wait counts in the join's latency.

## Options

`peak` on one machine of 32 cores, which is too small for it, beside other work. One run each. The schedule has 131,000 devices in calls at 60 s.

| Variant | Devices in calls at 60 s | Later |
| --- | --- | --- |
| None | 95,000 | 29,000 dialling, and growing |
| Workers call `runtime.Gosched` before a join | 100,000 | Growing backlog. It returns at once when the backlog is in the sockets. |
| The same under `SCHED_BATCH` | 108,000 | Context switches fell from 172,000 to 67,000 a second, which gained little. |
| The gate in servers and workers, workers at nice 10 | 101,000 | 155,000 at 120 s, with under 200 dialling |
| The same with [cheaper messages](../speed/thread-wake-ups.md) | 114,000 and 120,000 | Stuck at 175,000: the workers were dialling again |
| The same without nice, under `SCHED_BATCH` | 110,000 | Growing backlog. The largest server lags before the workers do, so their gates stay open. |
| With nice, the 50 ms bound and the SDK's poll (kept) | 117,000 | 188,000 at 150 s, with about 100 dialling |

On a quiet machine, alternately and three times each: a5ba353 reached 139,000 to 177,000 devices and never finished its final comparison. def5057 reached
199,000 to 203,000 and finished, with 49,000 to 265,000 violations. [Performance](../speed/earlier-measurements.md#on-one-machine) has the runs after the hall's worker got a larger heap.

## Wrong guesses

- One group of `GOMAXPROCS` handshakes for each pass protects running calls best, but a restart then readmits its devices too slowly; see [resume-storm](resume-storm.md).
- Niceness did not keep other work out of these runs, because Linux schedules sessions as groups first.

- Letting a late call catch up at most a quarter faster than its schedule (5da73f2) was meant to stop bursts of joins into a hall. Each wait at the gate
  adds to that spacing, so the lag could grow: `join-storm` had a p99 of 13.6 s, and `leave-storm` needed 520,000 deliveries. Without it they had 461 ms and 249,500.
  These are single runs on a busy host. In three alternating runs of `peak`, the hall's p99 was 32, 32 and 17 s with it (1,103, 0 and 2 violations),
  and 72, 4.5 and 7.8 s without (89,149, 0 and 0). Removed.

## The generator's share

One join for each pass also held joins back on a machine that was busy and not saturated, as in `soak` on 8 cores. A worker of small calls now starts 8 for each
pass. With the bound of 50 ms that let one run of `peak` break P5 in its ramp, so the bound is 20 ms. The two changes were not timed separately.

At nice 10 the worker of a draining hall got 1 to 2 cores while it was 10 s behind, since 20 other workers had 4 runnable threads each. A worker of a large call then got nice 2.
In one pair of `peak` runs, nice 3 moved the hall's p99 from 1.8 to 1.3 s, and the meetings' from 0.3 to 0.9 s.

That gave the workers too much. `peak` had passed 2 of 3 runs at c5247d7, with nice 5 and 10. With 2 and 10, six runs in a row on a contended host did not finish; in the three with a log, 5,000 to
16,000 joins were pending, because the servers lagged first and the gates stayed open. Nice 8 and 16 keep the ratio between the workers, and a run with them passed just after the sixth, on the same machine. The governor's probe timeout came
with nice 2, so the cause is not isolated.

## Shedding in the server

Priorities only shielded the benchmark. To overload the servers alone, three of them with 3,350 devices in calls were pinned to one core with `taskset`, and 16,000 more devices, with six halls of 500,
then joined within 10 s. The generator had other cores. Each row is one run, and adds to the one above.

| Variant | Threads of a server | Joined 65 s after the flood began | Running calls: wrongful leaves in the run; frames lost; slowest replication |
| --- | --- | --- | --- |
| 256 handshakes for each pass (4758caf) | 8 | 570 | 3,978; 159,000; 25 s |
| Groups that follow the backlog, and a gate for joins with a retry hint | 8 | 610 | 4,070; 147,000; 34 s |
| A gate before `accept`, with a larger target than the handshakes' | 8 | 8,200 | 0; 0; 1.5 s |
| | 1 | 260 | 3,618; 105,000; 14 s |
| `accept` has the smallest target | 8 | 9,100 | 0; 0; 0.6 s |
| | 1 | 870 | 4,341; 144,000; 14 s |

- I expected the key exchange to be the cost to ration. On a third of a core, accepting 900 connections a second, parsing their hellos and scanning their stacks was enough to
  starve everything else. With the accept gate yielding last, 11,000 handshakes waited in memory. The kernel's queue is the only free one.
- The last row is another defect, a [lock convoy](lock-convoys.md). With that fixed, no run of 1 or 4 threads lost a frame or a membership.
- A gate now admits its first group at once and measures afterwards, so an idle server adds no pass to a join.
- A shed join's connection is closed. Left open, it sends keep-alives, which are most of a member's cost.
- These runs end while joins are still being admitted, so their final comparisons read a changing roster and report differences.

| Not built | Reason |
| --- | --- |
| Shedding when a peer or the devices are late | Whoever fakes lateness could then stop other servers' joins. |
| Holding back leases while input is unread | A server must not renew with an overdue lease, so all its members would expire elsewhere. |

## Returning devices pass the joiners

I had rejected a mark for resumes, because reading it needs the accept that was too expensive. The [audit](../checking/promise-audit.md#seventh-review-overload) then restarted a server during the flood, and 930 members lost
their leases in the queue. The expense had been the state of `net/http` and TLS, not the accept. The server now accepts at once, peeks at the first bytes, and holds only a small goroutine until the gate opens.

The same flood, with the three servers on two cores and the joiners hanging up from 60 s on. Single runs, on a host that took about a tenth of the CPU time.

| Variant | The largest server restarts: ready after; wrongful leaves and expiries | It pauses for 11 s while 30% of the members reconnect: wrongful leaves |
| --- | --- | --- |
| No mark | 37 s; 2,184 | 504 |
| The mark, beside the row above. Six runs at once starved the generators | 18 s; 0 | 22 |
| The same, two runs at once | 23 s; 0 | 0 |
| Without a third gate, of 100 ms, for unmarked connections in a grace period | 14 s; 7 | 0 |

The 7 were in a flood call, probably committed without a snapshot, so the mark now starts with the `Join`. Every run broke P3 and P5: a server on 0.6 cores does not catch up within 10 s, and
one that has admitted joins up to its last spare cycle has none for a wave of leaves. On one core, the restarted server lost about a third of its devices even with the mark.

This mark was a fixed text. The server now [issues it](resume-mark.md).

### The gates slowed an ordinary restart

I had tuned only against floods. `peak-faults` at 2503d62 had its crashed server ready after 11, 11 and 25 s. To compare, a server of 10,900 devices restarted on three cores. The runs of a column were side by side.

| Variant | Ready after, s | | |
| --- | --- | --- | --- |
| 4758caf | 8.3 | 6.8 | 7.1 |
| Every gate waits for the engine's queues, which run 32 changes in a hold | 11.0 | | |
| The same with 256 changes | | 7.1 | |
| The marked gate waits only for the scheduler | | 6.6 | |
| The same with fixed groups of 256 | | 8.7 | |
| The marked gate waits only for the scheduler, and 128 changes (kept) | | | 6.6 |
| The same, but no device sends the mark | | | 10.0 |

The last row is a server whose devices are browsers, so the third gate is back. With it they were ready after 6.2 s, marked devices after 6.4 s, and 4758caf after 6.8 s.

In most of these runs the engine reported a stall of over 1 s. My reading is that its mutex's holder is preempted, and waits behind the handshakes. A target of 70 ms with groups of 128 ended the stalls, but
took 7.2 and 7.5 s instead of 6.0 and 6.0. Not kept.

The mark's price is the turnover of the waiting connections, which redial every 10 s: 18% of the servers' core for about 13,000 of them.

## More threads for a late worker

On a contended host, `peak` had 27,622 violations, and single workers were up to 24 s late while the others went on joining. Linux shares a saturated machine by threads, so I let a late
worker have 16 instead of 4. The next run of the same seed had 91,437: the meetings lost a tenth as many frames, and the draining hall's worker fell behind instead. Not kept.

## A starved worker

In the ramp of `peak`, single calls broke P1, P3 or P5 while no server's commit took much over a second. Each worker then logged its probe's delay with the kernel's scheduler statistics. One was 15 s late: its
four threads had waited for 66 s and run for 2.7 s, while the other workers went on admitting joins. At nice 16, a thread that shares a core with a server gets 3% of it. Four such threads cannot
carry 10,000 settled devices, which need a third of a core.

The scenario is the ramp alone, one run each, on a host that was too slow to finish it in time.

| Nice of small and of large calls' workers | Longest delay of a probe | Frames' lag, p99 and max | Replication p99, meetings | Violations |
| --- | --- | --- | --- | --- |
| 16 and 8 | 15.1 s | 2.7 and 16.0 s | 453 ms | 1,500 |
| 9 and 5 | 6.6 s | 3.3 and 14.0 s | 852 ms | 1,207 |
| 5 and 3 | 3.5 s | 1.4 and 6.4 s | 1,204 ms | 0 |

I chose 6 and 3, which was a mistake: it moves the starvation to the servers. On a machine that ran nothing else, f373edc then had 40 million violations in `peak` and 3.6 million in `peak-faults`, with the frames
under 5 s late. That exposed a [lock convoy of the peers](lock-convoys.md#peers).

The values are 16 and 8 again, and no worker starts a join while another is over 1.5 s late. The next `peak-faults` had no example of a violation in its ramp. Its frames were still up to 29 s late
in the faults. A suspended join delays its call's later steps too, which the report shows only as lag and as incomplete joins.
