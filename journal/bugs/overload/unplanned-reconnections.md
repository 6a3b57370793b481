# Reconnections that no fault explains

**Found by** the developers, in `peak-faults` on separate machines: 830 to 1,690 of 200,000 devices, in three runs without a violation.

**They need load or a fault.** The three kept reports of `peak`, which has as many devices and no fault, count none. The checker calls a reconnection unplanned once a fault's 10 s are over, and an overload never excuses one.

**Reproduction.** A model developer logged the time and the SDK's reason for each one, on real processes on one machine.

| Run | Unplanned | Reason |
| --- | --- | --- |
| `node-faults` | 0 | |
| A crash under a limit of 4,000 packets a second, with 12% dropped | 0 | |
| A server with a tenth of a core | 1 | A keep-alive had no answer in time |
| The same, 6 to 8 s into heavy churn | 13 | The same |
| Two crashes on saturated cores, 10 and 12 s after the restart | 1 each | The same |

**Cause.** A device dials again after 2.5 to 4 s without an answer, since it cannot tell a slow server from a lost node (P8). That is intended, and the checker gives such a reconnection no allowance, so nothing was changed.

**Not shown.** The original runs recorded no reasons, and could not be repeated. The runs before them had connections in TCP's backoff after the crash, which fits.
The last two runs above also broke P3 and P5, and each removed one live device. Their generators lagged by up to 7 s, and the removals were not traced.

**Later runs.** A model developer repeated `busy-hour-small-crash` 12 times with a server of three nodes, on one to four cores of a busy machine. The two runs whose generator lagged by 9 s passed. The others lagged by 14 s or more,
and five of them removed live devices. One of those had a build that logged each dial and resume. Its server was ready after 0.7 s, and ended its grace period after 22.7 s, once resumes had been under 100 a second for 7 s.
The three removed devices that were traced had each completed a WebSocket upgrade, and then been too starved to send `Hello` within the server's 10 s. Their own timers ran up to 8 s late.
So that run shows devices that did not run, and no fault of the server. The two single removals at a lag of 7 s did not recur.

## The city scenarios

A model developer compared the reattachments of each second with the machines' counters, in three runs with 3,800 to 5,500 unplanned reconnections. The reports had no reasons, so these causes are inferred from the times.

| Run | Reattachments | Meanwhile |
| --- | --- | --- |
| `city-cut`, seeds 20107 and 20112 | 2,472 and 1,384, from 7 to 9 s after the partition | That is when the shared calls rotate without the other servers' members. The followers retransmitted up to 26,000 segments a second, in the second run without any stolen CPU time |
| The first of them | 1,051 at the heal | Two followers retransmitted 17,000 a second |
| `city-restarts`, seed 20111 | About 3,200 from 120 to 127 s | One follower's host took 37 to 55% of its CPU time, and it retransmitted up to 21,000 a second |

So bursts of lost packets are a cause besides [the failover's disconnection of moved devices](../nodes/failover-disconnects-a-moved-device.md), and about half of the count is not placed. A report now counts these reconnections by time, node and the SDK's error.
