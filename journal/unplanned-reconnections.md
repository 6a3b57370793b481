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
